package org.mailrewind.shard.replica;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.model.OwnerSequencer;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.filter.StepAllowance;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;

/**
 * Keeps long filter runs off the threads that serve requests. A run starts there with a small allowance of steps. Beyond
 * that it starts again on the filter pool or that for large emails, and beyond a larger one on low-priority threads. A mailbox has one run at a
 * time on those pools. Such a run outlasts its request, and the sender's retry gets its result. Thread-safe.
 */
public final class FilterScheduler implements AutoCloseable {
    private static final Allowance SITE_FILTER_ALLOWANCE = new Allowance(1_000_000, 8);
    private static final Allowance USER_SCRIPT_ALLOWANCE = new Allowance(100_000, 2);
    private static final Allowance FILTER_POOL_ALLOWANCE = new Allowance(20_000_000, 8);

    /** A user's script below this many steps is never counted, and never leaves the request pool. */
    private static final long MIN_ALLOWED_STEP_COUNT = 10_000;

    /** About a twentieth of a processor. */
    private static final long MAX_REQUEST_POOL_STEPS_PER_SECOND = 2_500_000;

    private static final int MAX_RUNS_PER_MAILBOX = 64;

    /** A waiting request occupies its front-end's window and a connection of the sender, so those for a mailbox's further runs are refused. */
    private static final int MAX_AWAITED_RUNS_PER_MAILBOX = 4;

    /** Half of a write's timeout during an undo. A request that waited longer could store an email whose sender has given up. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    /** The allowance of a larger email would let it hold a thread of the filter pool for over a second. */
    private static final int MAX_FILTER_POOL_EMAIL_BYTES = 2 << 20;

    private static final Duration MIN_WAIT = Duration.ofMillis(100);
    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration WARNING_CPU_TIME_PER_MINUTE = Duration.ofSeconds(10);
    private static final Duration WARNING_DURATION = Duration.ofMinutes(10);
    private static final int MAX_WARNING_COUNT = 10;
    private static final int MAX_COUNTED_MAILBOX_COUNT = 10_000;

    /** Runs the site filter and the user's script. */
    public interface Task {
        /** Returns the fields of the delivery's command that the filters decide. */
        MailboxCommand runFilters(StepAllowance steps, MemoryBudget.Reservation memory);
    }

    /**
     * What the attempts of one delivery have in common if the filters see the same bytes in them. The state machine detects a change of
     * a script or of the mailbox.
     *
     * @param identity the fingerprint, or the request's id for a further copy of an anonymous email, which has none
     */
    public record DeliveryKey(MailboxId mailbox, String recipient, Object identity, FeatureLevel level) {
        public static DeliveryKey create(MailboxId mailbox, MailboxRequest request, FeatureLevel level) {
            DeliverEmail deliver = request.getDeliver();
            // The copy keeps the request's buffer from staying in the cache.
            Object identity = deliver.getFingerprint().isEmpty()
                    ? (request.hasRequestId() ? request.getRequestId() : new Object())
                    : ByteString.copyFrom(deliver.getFingerprint().asReadOnlyByteBuffer());
            return new DeliveryKey(mailbox, deliver.getEnvelope().getRecipient(), identity, level);
        }
    }

    private record Allowance(long baseStepCount, int stepsPerEmailByte) {
        StepAllowance create(int emailSizeBytes) {
            return new StepAllowance(baseStepCount + (long) stepsPerEmailByte * emailSizeBytes);
        }
    }

    /**
     * @param waitDeadline until when a request waits for the result, or null if none does
     * @param holdsSender whether the front-end goes on asking for the result, instead of deferring the email
     */
    private record Run(
            CompletableFuture<MailboxCommand> result,
            @Nullable RequestDeadline waitDeadline,
            boolean holdsSender) {
        boolean hasOutlastedRequest() {
            return waitDeadline == null || waitDeadline.getRemainingTime().isNegative();
        }
    }

    private final WorkerPool filterPool;
    private final WorkerPool largeEmailPool;
    private final WorkerPool slowFilterPool;
    private final OwnerSequencer sequencer = new OwnerSequencer(MAX_RUNS_PER_MAILBOX);
    private final Map<DeliveryKey, Run> runsByKey = new ConcurrentHashMap<>();
    private final FilterResults results = new FilterResults(Runtime.getRuntime().maxMemory() / 128);
    private final Cache<MailboxId, AtomicLong> requestPoolSteps =
            createCache(Duration.ofSeconds(1), MAX_COUNTED_MAILBOX_COUNT);
    private final Cache<MailboxId, AtomicLong> cpuNanos = createCache(Duration.ofMinutes(1), MAX_COUNTED_MAILBOX_COUNT);
    private final Cache<MailboxId, String> slowAddresses = createCache(WARNING_DURATION, MAX_WARNING_COUNT);
    private volatile boolean isClosed;

    FilterScheduler(int coreCount) {
        filterPool = new WorkerPool("shard-filter", Math.clamp(coreCount / 2, 2, 16), Integer.MAX_VALUE);
        largeEmailPool = new WorkerPool("shard-large-filter", Math.clamp(coreCount / 4, 2, 8), Integer.MAX_VALUE);
        slowFilterPool = new WorkerPool(
                BackgroundThreads.createFactory("shard-slow-filter-"),
                Math.clamp(coreCount / 4, 2, 8),
                Integer.MAX_VALUE);
    }

    private static <V> Cache<MailboxId, V> createCache(Duration lifetime, int maxSize) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterWrite(lifetime)
                .maximumSize(maxSize)
                .build();
    }

    /** Returns the steps that the site filter may take on the request pool. */
    public StepAllowance createSiteAllowance(int emailSizeBytes) {
        return SITE_FILTER_ALLOWANCE.create(emailSizeBytes);
    }

    /** Likewise for a user's script. Pass the result to {@link #recordUserSteps} afterwards. */
    public StepAllowance createUserAllowance(MailboxId mailbox, int emailSizeBytes) {
        AtomicLong recentSteps = requestPoolSteps.getIfPresent(mailbox);
        return recentSteps != null && recentSteps.get() > MAX_REQUEST_POOL_STEPS_PER_SECOND
                ? new StepAllowance(MIN_ALLOWED_STEP_COUNT)
                : USER_SCRIPT_ALLOWANCE.create(emailSizeBytes);
    }

    public void recordUserSteps(MailboxId mailbox, StepAllowance steps) {
        if (steps.getStepCount() > MIN_ALLOWED_STEP_COUNT) {
            requestPoolSteps.get(mailbox, _ -> new AtomicLong()).addAndGet(steps.getStepCount());
        }
    }

    /** Like {@link #startRun}, for a run that an earlier attempt has started. Returns null if there is none. */
    public @Nullable CompletableFuture<MailboxCommand> findRun(DeliveryKey key) {
        // A run stores its result before it leaves the map.
        Run run = runsByKey.get(key);
        if (run != null) {
            return awaitResult(run);
        }
        MailboxCommand result = results.findResult(key);
        return result == null ? null : CompletableFuture.completedFuture(result);
    }

    /** Queues {@code task}. The future fails with OVERLOADED if the result would be too late for the request. */
    public CompletableFuture<MailboxCommand> startRun(DeliveryKey key, MailboxRequest request, Task task) {
        boolean isAwaited = sequencer.countTasks(key.mailbox()) < MAX_AWAITED_RUNS_PER_MAILBOX;
        Run run = new Run(
                new CompletableFuture<>(),
                isAwaited ? RequestDeadline.after(MAX_WAIT) : null,
                // A deferral would waste the upload.
                isAwaited || request.getDeliver().getContent().hasUploadId());
        Run concurrentRun = runsByKey.putIfAbsent(key, run);
        if (concurrentRun != null) {
            return awaitResult(concurrentRun);
        }
        MemoryBudget.Reservation requestMemory = MemoryBudget.PROCESS.openReservation(key.mailbox());
        var _ = CompletableFuture.runAsync(() -> requestMemory.grow(request.getSerializedSize()), Runnable::run)
                .thenCompose(_ -> sequencer.submitTask(key.mailbox(), () -> runOnPools(key.mailbox(), request, task)))
                .whenComplete((result, failure) -> {
                    requestMemory.close();
                    if (failure == null) {
                        if (run.hasOutlastedRequest()) {
                            results.putResult(key, result);
                        }
                        runsByKey.remove(key);
                        run.result().complete(result);
                    } else {
                        runsByKey.remove(key);
                        run.result().completeExceptionally(failure);
                    }
                });
        return awaitResult(run);
    }

    /**
     * For the {@link Task} of {@code key}: returns the result of an earlier attempt with other bytes, such as another signature, or else
     * that of {@code filters}.
     *
     * @param inputDigest covers all that the filters read of the delivery, or is empty. It is called only for a mailbox with slow runs.
     */
    public MailboxCommand reuseOrComputeResult(
            DeliveryKey key, Supplier<ByteString> inputDigest, Supplier<MailboxCommand> filters) {
        ByteString digest = results.hasResults(key.mailbox()) ? inputDigest.get() : null;
        MailboxCommand result = digest == null ? null : results.transferResult(key, digest);
        if (result == null) {
            result = filters.get();
            if (Objects.requireNonNull(runsByKey.get(key)).hasOutlastedRequest()) {
                results.putResult(key, result, digest == null ? inputDigest.get() : digest);
            }
        }
        return result;
    }

    /** Returns whether a later attempt of {@code key} would get a stored result. */
    public boolean hasResult(DeliveryKey key) {
        return results.findResult(key) != null;
    }

    /** From now on only {@link #reuseOrComputeResult} finds the result. */
    public void requireEqualInputs(DeliveryKey key) {
        results.requireEqualInputs(key);
    }

    /** Call it if the result is outdated. That of a stored email stays, because an SMTP client repeats a transaction for all recipients. */
    public void removeResult(DeliveryKey key) {
        results.removeResult(key);
    }

    private static CompletableFuture<MailboxCommand> awaitResult(Run run) {
        long waitNanos = run.waitDeadline() == null
                ? 0
                : Math.max(
                        MIN_WAIT.toNanos(),
                        run.waitDeadline().getRemainingTime().toNanos());
        return run.result()
                .copy()
                .orTimeout(waitNanos, TimeUnit.NANOSECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException
                                ? new RefusedException(Failure.newBuilder()
                                        .setCode(FailureCode.FAILURE_CODE_OVERLOADED)
                                        .setMessage("the email is still being filtered")
                                        .setIsInProgress(run.holdsSender())
                                        .build())
                                : failure));
    }

    private CompletableFuture<MailboxCommand> runOnPools(MailboxId mailbox, MailboxRequest request, Task task) {
        int sizeBytes = IncomingEmail.getSizeBytes(request.getDeliver().getContent());
        StepAllowance steps = FILTER_POOL_ALLOWANCE.create(sizeBytes);
        WorkerPool pool = sizeBytes > MAX_FILTER_POOL_EMAIL_BYTES ? largeEmailPool : filterPool;
        return runOnPool(pool, mailbox, request, task, steps).exceptionallyCompose(failure -> {
            if (!StepAllowance.ExceededException.isCauseOf(failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            reportSlowFilter(mailbox, request.getAddress());
            return runOnPool(slowFilterPool, mailbox, request, task, new StepAllowance(Long.MAX_VALUE));
        });
    }

    /** An upload waits for its memory before it takes a thread, so that smaller emails pass it. */
    private CompletableFuture<MailboxCommand> runOnPool(
            WorkerPool pool, MailboxId mailbox, MailboxRequest request, Task task, StepAllowance steps) {
        EmailContent content = request.getDeliver().getContent();
        CompletableFuture<MemoryBudget.Reservation> reservation = content.hasUploadId()
                ? FilterEvaluator.reserveMemory(mailbox, content.getSizeBytes(), MEMORY_TIMEOUT)
                : CompletableFuture.completedFuture(MemoryBudget.PROCESS.openReservation(mailbox));
        return reservation.thenCompose(memory -> CompletableFuture.supplyAsync(
                        () -> runTask(mailbox, request.getAddress(), task, steps, memory), pool)
                .whenComplete((_, _) -> memory.close()));
    }

    private MailboxCommand runTask(
            MailboxId mailbox, String address, Task task, StepAllowance steps, MemoryBudget.Reservation memory) {
        if (isClosed) {
            throw new OverloadedException("the node is stopping");
        }
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        try {
            return task.runFilters(steps, memory);
        } finally {
            long usedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            if (cpuNanos.get(mailbox, _ -> new AtomicLong()).addAndGet(usedNanos)
                    > WARNING_CPU_TIME_PER_MINUTE.toNanos()) {
                reportSlowFilter(mailbox, address);
            }
        }
    }

    public void reportSlowFilter(MailboxId mailbox, String address) {
        slowAddresses.put(mailbox, address);
    }

    /** Names the mailboxes whose filters have recently been slow. */
    public List<String> listWarnings() {
        return slowAddresses.asMap().values().stream()
                .sorted()
                .map(address -> "filtering the mail of " + address
                        + " is slow, which delays that mailbox's deliveries and undos;"
                        + " look for :regex keys and long variables in `sieve get " + address
                        + "` and in the site filter")
                .toList();
    }

    @Override
    public void close() {
        isClosed = true;
        filterPool.close();
        largeEmailPool.close();
        slowFilterPool.close();
    }
}
