package org.mailrewind.backup;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.catalog.Progress;

/** Tasks that outlast a request. A client repeats its request until the result is there. Thread-safe. */
public final class Jobs<T> {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RESULT_LIFETIME = Duration.ofHours(1);

    /** The work of a job. */
    @FunctionalInterface
    public interface Task<T> {
        T run(Progress progress) throws Exception;
    }

    /** {@code result} is null while the job runs. */
    public record Status<T>(
            long doneBytes, long totalBytes, @Nullable T result) {}

    private static final class Job<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        volatile Status<T> status = new Status<>(0, 0, null);
        String clientId = "";
        long lastPollNanos;
    }

    private final Map<String, Job<T>> jobsByKey = new HashMap<>();

    /**
     * Starts {@code task} unless a job with {@code key} is running or has ended for {@code clientId}, and waits for it briefly.
     *
     * @throws ExecutionException if the job has failed
     */
    public Status<T> pollJob(String key, String clientId, Task<T> task)
            throws InterruptedException, ExecutionException {
        Job<T> job = findOrStartJob(key, clientId, task);
        try {
            return new Status<>(0, 0, job.result.get(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        } catch (TimeoutException _) {
            return job.status;
        }
    }

    /** Returns whether no client has polled the job with {@code key} within {@code timeout}. */
    public synchronized boolean isIdle(String key, Duration timeout) {
        Job<T> job = jobsByKey.get(key);
        return job == null || System.nanoTime() - job.lastPollNanos > timeout.toNanos();
    }

    private synchronized Job<T> findOrStartJob(String key, String clientId, Task<T> task) {
        jobsByKey
                .values()
                .removeIf(job ->
                        job.result.isDone() && System.nanoTime() - job.lastPollNanos > RESULT_LIFETIME.toNanos());
        Job<T> job = jobsByKey.compute(
                key,
                (_, known) -> known == null || (known.result.isDone() && !known.clientId.equals(clientId))
                        ? startJob(task)
                        : known);
        job.clientId = clientId;
        job.lastPollNanos = System.nanoTime();
        return job;
    }

    private Job<T> startJob(Task<T> task) {
        Job<T> job = new Job<>();
        Thread.ofPlatform().name("backup-job").daemon().start(() -> {
            try {
                job.result.complete(
                        task.run((doneBytes, totalBytes) -> job.status = new Status<>(doneBytes, totalBytes, null)));
            } catch (Throwable e) {
                job.result.completeExceptionally(e);
            }
        });
        return job;
    }
}
