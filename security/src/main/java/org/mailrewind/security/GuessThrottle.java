package org.mailrewind.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Limits the rate of wrong passwords for a login, and of logins for a wrong password. Not thread-safe.
 *
 * <p>Each pair of client and login has a token bucket. Clients that have never had the login's password also share one of
 * two buckets for that login: one for their first few failures, and one for the rest. So guesses from many addresses do not
 * affect a client that has logged in before, and affect the user's new address only while the guesses come from new ones too.
 *
 * <p>Those clients also share a bucket per password, whatever the login. Only failures take its tokens, because many
 * accounts can have the same password and log in at once.
 *
 * <p>Finally, each client has a bucket for its failures with such logins. A gateway shares its address among many users, so
 * this one only slows first logins down, and each that succeeds returns a token.
 */
final class GuessThrottle {
    static final int FREE_FAILURE_COUNT = 10;
    static final Duration FAILURE_INTERVAL = Duration.ofSeconds(2);
    static final int SHARED_FREE_FAILURE_COUNT = 30;
    static final int NEW_CLIENT_FAILURE_COUNT = 3;
    static final int CLIENT_FREE_FAILURE_COUNT = 100;

    private static final int MAX_ENTRY_COUNT = 500_000;
    private static final int MAX_FAILED_CLIENT_COUNT = 100_000;

    /** In hexadecimal digits. A whole digest would give a storage node a mistyped password to crack. */
    private static final int PASSWORD_NAME_LENGTH = 5;

    record Attempter(IpNetwork client, String login) {}

    private record SharedKey(String login, boolean isForNewClients) {}

    private record PasswordKey(String digest) {}

    record Bucket(Object key, int freeFailureCount) {}

    /** For each bucket's key, when it is full again. */
    private final Cache<Object, Long> refillNanos = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(FAILURE_INTERVAL.multipliedBy(2L * CLIENT_FREE_FAILURE_COUNT))
            .build();

    private final Cache<Attempter, Boolean> knownClients = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(Duration.ofDays(30))
            .build();
    private final Cache<Attempter, Integer> failureCounts = Caffeine.newBuilder()
            .maximumSize(MAX_FAILED_CLIENT_COUNT)
            .expireAfterWrite(Duration.ofDays(1))
            .build();
    private final LongSupplier nanoClock;

    GuessThrottle(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    List<Bucket> listBuckets(Attempter attempter) {
        Bucket own = new Bucket(attempter, FREE_FAILURE_COUNT);
        if (isKnown(attempter)) {
            return List.of(own);
        }
        Integer failureCount = failureCounts.getIfPresent(attempter);
        boolean isNew = failureCount == null || failureCount < NEW_CLIENT_FAILURE_COUNT;
        return List.of(own, new Bucket(new SharedKey(attempter.login(), isNew), SHARED_FREE_FAILURE_COUNT));
    }

    /** Returns whether the client has failed on many logins, and has never had this login's password. */
    boolean isClientSlowed(Attempter attempter) {
        return !isKnown(attempter) && computeDelayNanos(List.of(getClientBucket(attempter))) > 0;
    }

    private static Bucket getClientBucket(Attempter attempter) {
        return new Bucket(attempter.client(), CLIENT_FREE_FAILURE_COUNT);
    }

    /** The bucket holds at most twice its tokens' time, so the client recovers within minutes of its last guess. */
    void chargeClient(Attempter attempter) {
        Bucket bucket = getClientBucket(attempter);
        if (!isKnown(attempter)
                && getRemainingNanos(bucket) < FAILURE_INTERVAL.toNanos() * CLIENT_FREE_FAILURE_COUNT * 2) {
            addNanos(bucket, FAILURE_INTERVAL.toNanos());
        }
    }

    /** Returns whether {@code attempter} may not learn at present whether the password is right. */
    boolean isPasswordThrottled(Attempter attempter, String passwordDigest) {
        return computeDelayNanos(listPasswordBuckets(attempter, passwordDigest)) > 0;
    }

    void chargePassword(Attempter attempter, String passwordDigest) {
        listPasswordBuckets(attempter, passwordDigest).forEach(bucket -> addNanos(bucket, FAILURE_INTERVAL.toNanos()));
    }

    private List<Bucket> listPasswordBuckets(Attempter attempter, String passwordDigest) {
        return isKnown(attempter)
                ? List.of()
                : List.of(new Bucket(new PasswordKey(passwordDigest), SHARED_FREE_FAILURE_COUNT));
    }

    private boolean isKnown(Attempter attempter) {
        return knownClients.getIfPresent(attempter) != null;
    }

    /** Returns how long an attempt must wait for a token of each bucket. */
    long computeDelayNanos(List<Bucket> buckets) {
        long delayNanos = 0;
        for (Bucket bucket : buckets) {
            long freeNanos = (bucket.freeFailureCount() - 1) * FAILURE_INTERVAL.toNanos();
            delayNanos = Math.max(delayNanos, getRemainingNanos(bucket) - freeNanos);
        }
        return delayNanos;
    }

    void chargeAttempt(Attempter attempter, List<Bucket> buckets) {
        failureCounts.asMap().merge(attempter, 1, Integer::sum);
        buckets.forEach(bucket -> addNanos(bucket, FAILURE_INTERVAL.toNanos()));
    }

    void recordSuccess(Attempter attempter, List<Bucket> chargedBuckets) {
        if (!isKnown(attempter)) {
            addNanos(getClientBucket(attempter), -FAILURE_INTERVAL.toNanos());
        }
        knownClients.put(attempter, true);
        failureCounts.invalidate(attempter);
        chargedBuckets.forEach(bucket -> addNanos(bucket, -FAILURE_INTERVAL.toNanos()));
    }

    /** Returns the cluster-wide name of each bucket that a failure has charged. A known client has none. */
    Map<Bucket, String> nameClusterBuckets(
            Attempter attempter, List<Bucket> chargedBuckets, byte[] password, String passwordDigest) {
        Map<Bucket, String> names = new HashMap<>();
        if (!isKnown(attempter)) {
            for (Bucket bucket : chargedBuckets) {
                String scope = bucket.key() instanceof SharedKey shared
                        ? String.valueOf(shared.isForNewClients())
                        : attempter.client().toString();
                names.put(bucket, DigestUtils.sha256Hex(scope + " " + attempter.login()));
            }
            String passwordName = DigestUtils.sha256Hex(password).substring(0, PASSWORD_NAME_LENGTH);
            listPasswordBuckets(attempter, passwordDigest).forEach(bucket -> names.put(bucket, passwordName));
        }
        return names;
    }

    void adoptRefillTime(Bucket bucket, Duration refillTime) {
        addNanos(bucket, Math.max(0, refillTime.toNanos() - getRemainingNanos(bucket)));
    }

    private void addNanos(Bucket bucket, long deltaNanos) {
        long remainingNanos = getRemainingNanos(bucket) + deltaNanos;
        if (remainingNanos > 0) {
            refillNanos.put(bucket.key(), nanoClock.getAsLong() + remainingNanos);
        } else {
            refillNanos.invalidate(bucket.key());
        }
    }

    private long getRemainingNanos(Bucket bucket) {
        Long refill = refillNanos.getIfPresent(bucket.key());
        return refill == null ? 0 : Math.max(0, refill - nanoClock.getAsLong());
    }
}
