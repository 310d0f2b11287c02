package org.mailrewind.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.HmacAlgorithms;
import org.apache.commons.codec.digest.HmacUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.security.GuessThrottle.Attempter;
import org.mailrewind.security.GuessThrottle.Bucket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies passwords on its own threads. Thread-safe.
 *
 * <p>{@link GuessThrottle} limits guessing. Hashing runs first for the clients with the fewest failed and pending attempts, so a flood
 * queues behind everyone else. Results are cached by a keyed digest that covers the stored hash, so a password change
 * takes effect at once.
 */
public final class LoginVerifier implements AutoCloseable {
    /** The outcome of one attempt. */
    public enum Result {
        ACCEPTED,
        REJECTED,
        /** The reply says nothing about the password. The client may retry later. */
        THROTTLED
    }

    /** The token buckets that all front-ends share. */
    public interface ClusterBuckets {
        /** Adds {@code cost} to the time until the bucket {@code name} is full again, and returns that time. */
        CompletableFuture<Duration> chargeBucket(String name, Duration cost);
    }

    private static final Duration REPORT_TIMEOUT = Duration.ofMillis(500);
    private static final Logger LOG = LoggerFactory.getLogger(LoginVerifier.class);
    private static final Duration MAX_DELAY = Duration.ofSeconds(6);
    static final int MAX_DELAYED_ATTEMPTS_PER_CLIENT = 16;
    private static final int MAX_PASSWORD_CHARS = 1024;
    private static final int MAX_CACHE_ENTRIES = 500_000;
    /** A client with no failed or pending attempt is admitted up to twice this bound. */
    private static final int MAX_QUEUED_HASHES = 20_000;

    private record HashTask(int penalty, Runnable action) implements Runnable, Comparable<HashTask> {
        @Override
        public void run() {
            action.run();
        }

        @Override
        public int compareTo(HashTask other) {
            return Integer.compare(penalty, other.penalty);
        }
    }

    private final AsyncCache<String, Boolean> results = Caffeine.newBuilder()
            .maximumSize(MAX_CACHE_ENTRIES)
            .expireAfterWrite(Duration.ofHours(1))
            .buildAsync();
    private final Cache<IpNetwork, AtomicInteger> penalties = Caffeine.newBuilder()
            .maximumSize(MAX_CACHE_ENTRIES)
            .expireAfterWrite(Duration.ofMinutes(15))
            .build();
    private final Map<IpNetwork, Integer> delayedCounts = new HashMap<>();
    private final byte[] cacheKey = new byte[32];
    /** Verified in place of a missing mailbox's hash, so that response time does not reveal which mailboxes exist. */
    private final String decoyHash =
            PasswordHashes.hashPassword(UUID.randomUUID().toString());

    private final byte[] proofKey;
    private final AtomicBoolean isRehashing = new AtomicBoolean();
    private final ThreadPoolExecutor executor;
    private final GuessThrottle throttle;
    private final MeterRegistry registry;

    /** Creates a verifier whose {@linkplain #computeProof proofs} no other accepts. */
    public LoginVerifier(int threadCount, MeterRegistry registry) {
        this(threadCount, registry, System::nanoTime);
    }

    /** Creates a verifier that accepts the {@linkplain #computeProof proofs} of all with the same {@code clusterSecret}. */
    public LoginVerifier(int threadCount, MeterRegistry registry, String clusterSecret) {
        this(threadCount, registry, clusterSecret, System::nanoTime);
    }

    LoginVerifier(int threadCount, MeterRegistry registry, LongSupplier nanoClock) {
        this(threadCount, registry, UUID.randomUUID().toString(), nanoClock);
    }

    private LoginVerifier(int threadCount, MeterRegistry registry, String clusterSecret, LongSupplier nanoClock) {
        proofKey = new HmacUtils(HmacAlgorithms.HMAC_SHA_256, clusterSecret).hmac("mailrewind login proof");
        this.registry = registry;
        throttle = new GuessThrottle(nanoClock);
        new SecureRandom().nextBytes(cacheKey);
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                Thread.ofPlatform().name("login-verifier-", 0).daemon().factory());
    }

    /**
     * Returns a proof that {@code password} matches {@code storedHash}, for other front-ends. Pass it on only after an
     * accepted login, and never store it: with the cluster secret, it tests a guess without the cost of the hash.
     */
    public byte[] computeProof(String storedHash, byte[] password) {
        return computeDigest(proofKey, storedHash, password);
    }

    /** Spares {@link #verifyLogin} the hashing if {@code proof} is that of these arguments. The limits on guesses still apply. */
    public void adoptProof(String storedHash, byte[] password, byte[] proof) {
        if (MessageDigest.isEqual(computeProof(storedHash, password), proof)) {
            results.put(computeCacheKey(storedHash, password), CompletableFuture.completedFuture(true));
        }
    }

    /** Verifies a login with this front-end's limits alone. */
    public CompletableFuture<Result> verifyLogin(
            String login, String password, @Nullable String storedHash, InetAddress clientAddress) {
        return verifyLogin(
                login,
                password.getBytes(UTF_8),
                storedHash,
                clientAddress,
                (_, _) -> CompletableFuture.completedFuture(Duration.ZERO));
    }

    /**
     * Checks {@code password} without blocking. The future completes on an arbitrary thread.
     *
     * @param login the case-folded address
     * @param storedHash null if the mailbox does not exist
     */
    public CompletableFuture<Result> verifyLogin(
            String login,
            byte[] password,
            @Nullable String storedHash,
            InetAddress clientAddress,
            ClusterBuckets cluster) {
        Attempter attempter = new Attempter(IpNetwork.ofClient(clientAddress), login);
        CompletableFuture<Result> result = new String(password, UTF_8).length() > MAX_PASSWORD_CHARS
                ? CompletableFuture.completedFuture(Result.REJECTED)
                : delayIfSlowed(attempter, () -> scheduleAttempt(attempter, password, storedHash, cluster));
        return result.thenApply(outcome -> {
            registry.counter("mailrewind.logins", "result", outcome.name().toLowerCase(Locale.ROOT))
                    .increment();
            if (outcome == Result.REJECTED) {
                // Without the login name, which can be a password typed into the wrong field.
                LOG.info("Rejected a login from {}", clientAddress.getHostAddress());
            }
            return outcome;
        });
    }

    /**
     * Passes a strong hash of the verified {@code password} to {@code consumer}, on a hashing thread. It does nothing while
     * logins wait for those threads, or another such hash is being computed.
     */
    public void rehashIfIdle(byte[] password, Consumer<String> consumer) {
        if (executor.getQueue().isEmpty() && isRehashing.compareAndSet(false, true)) {
            executor.execute(new HashTask(Integer.MAX_VALUE, () -> {
                try {
                    String hash = PasswordHashes.hashPassword(password);
                    results.put(computeCacheKey(hash, password), CompletableFuture.completedFuture(true));
                    consumer.accept(hash);
                } finally {
                    isRehashing.set(false);
                }
            }));
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** Delays the check and not its reply, since a success that was recorded early would show in the next attempt. */
    private CompletableFuture<Result> delayIfSlowed(Attempter attempter, Supplier<CompletableFuture<Result>> attempt) {
        boolean isSlowed;
        synchronized (this) {
            isSlowed = throttle.isClientSlowed(attempter);
            if (isSlowed && delayedCounts.getOrDefault(attempter.client(), 0) >= MAX_DELAYED_ATTEMPTS_PER_CLIENT) {
                return CompletableFuture.completedFuture(Result.THROTTLED);
            }
            if (isSlowed) {
                delayedCounts.merge(attempter.client(), 1, Integer::sum);
            }
        }
        if (!isSlowed) {
            return attempt.get();
        }
        return CompletableFuture.runAsync(
                        () -> endDelay(attempter.client()),
                        CompletableFuture.delayedExecutor(
                                GuessThrottle.FAILURE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS))
                .thenCompose(_ -> attempt.get());
    }

    private synchronized void endDelay(IpNetwork client) {
        delayedCounts.computeIfPresent(client, (_, count) -> count > 1 ? count - 1 : null);
    }

    /** Charges the attempt before it runs, so that parallel guesses are throttled like sequential ones. */
    private CompletableFuture<Result> scheduleAttempt(
            Attempter attempter, byte[] password, @Nullable String storedHash, ClusterBuckets cluster) {
        String passwordDigest = computeCacheKey("password", password);
        long delayNanos;
        List<Bucket> chargedBuckets;
        CompletableFuture<Result> localResult;
        synchronized (this) {
            List<Bucket> buckets = throttle.listBuckets(attempter);
            delayNanos = throttle.computeDelayNanos(buckets);
            if (delayNanos > MAX_DELAY.toNanos() || throttle.isPasswordThrottled(attempter, passwordDigest)) {
                return CompletableFuture.completedFuture(Result.THROTTLED);
            }
            // If missing mailboxes shared a cache entry, they would answer faster than existing ones.
            String scope = storedHash == null ? "\0" + attempter.login() : storedHash;
            String key = computeCacheKey(scope, password);
            CompletableFuture<Boolean> verified = results.getIfPresent(key);
            // A repeated password, such as parallel logins of one client, is free unless it is known to be wrong.
            boolean charged = verified == null || !verified.getNow(true);
            if (verified == null) {
                AtomicInteger penalty = penalties.get(attempter.client(), _ -> new AtomicInteger());
                if (executor.getQueue().size() >= MAX_QUEUED_HASHES * (penalty.get() == 0 ? 2 : 1)) {
                    // A cached right password would have been accepted, so this reply also tests a guess.
                    throttle.chargeAttempt(attempter, buckets);
                    return CompletableFuture.completedFuture(Result.THROTTLED);
                }
                verified = submitHash(penalty, password, storedHash == null ? decoyHash : storedHash);
                results.put(key, verified);
            }
            if (charged) {
                throttle.chargeAttempt(attempter, buckets);
            }
            chargedBuckets = charged ? buckets : List.of();
            localResult =
                    verified.thenApply(accepted -> finishAttempt(attempter, passwordDigest, chargedBuckets, accepted));
        }
        // The call of cluster must not hold this lock, which its completion takes.
        CompletableFuture<Result> result = localResult.thenCompose(outcome -> outcome == Result.REJECTED
                ? reportFailure(nameClusterBuckets(attempter, chargedBuckets, password, passwordDigest), cluster)
                : CompletableFuture.completedFuture(outcome));
        return delayNanos <= 0
                ? result
                : result.thenApplyAsync(
                        outcome -> outcome, CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS));
    }

    /** Parallel guesses all pass the first check of their password's bucket, so this withholds the results beyond it. */
    private synchronized Result finishAttempt(
            Attempter attempter, String passwordDigest, List<Bucket> chargedBuckets, boolean accepted) {
        if (throttle.isPasswordThrottled(attempter, passwordDigest)) {
            return Result.THROTTLED;
        }
        if (!accepted) {
            throttle.chargePassword(attempter, passwordDigest);
            throttle.chargeClient(attempter);
            return Result.REJECTED;
        }
        throttle.recordSuccess(attempter, chargedBuckets);
        return Result.ACCEPTED;
    }

    private synchronized Map<Bucket, String> nameClusterBuckets(
            Attempter attempter, List<Bucket> chargedBuckets, byte[] password, String passwordDigest) {
        return throttle.nameClusterBuckets(attempter, chargedBuckets, password, passwordDigest);
    }

    /** Each local bucket adopts the cluster's count. Without an answer, it keeps its own. */
    private CompletableFuture<Result> reportFailure(Map<Bucket, String> namesByBucket, ClusterBuckets cluster) {
        return CompletableFuture.allOf(namesByBucket.entrySet().stream()
                        .map(entry -> cluster.chargeBucket(entry.getValue(), GuessThrottle.FAILURE_INTERVAL)
                                .thenAccept(refillTime -> adoptRefillTime(entry.getKey(), refillTime)))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> Result.REJECTED)
                .completeOnTimeout(Result.REJECTED, REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private synchronized void adoptRefillTime(Bucket bucket, Duration refillTime) {
        throttle.adoptRefillTime(bucket, refillTime);
    }

    private String computeCacheKey(String scope, byte[] password) {
        return HexFormat.of().formatHex(computeDigest(cacheKey, scope, password));
    }

    private static byte[] computeDigest(byte[] key, String scope, byte[] password) {
        return new HmacUtils(HmacAlgorithms.HMAC_SHA_256, key)
                .hmac(scope + "\0" + HexFormat.of().formatHex(password));
    }

    private CompletableFuture<Boolean> submitHash(AtomicInteger penalty, byte[] password, String hash) {
        int priority = penalty.getAndIncrement();
        return CompletableFuture.supplyAsync(
                () -> {
                    boolean accepted = PasswordHashes.verifyPassword(password, hash);
                    if (accepted) {
                        penalty.decrementAndGet();
                    }
                    return accepted;
                },
                action -> executor.execute(new HashTask(priority, action)));
    }
}
