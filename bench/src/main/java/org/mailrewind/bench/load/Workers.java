package org.mailrewind.bench.load;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs blocking work on virtual threads. The first failure interrupts the other threads and is thrown. */
public final class Workers {
    /** Work that is identified by an index. */
    @FunctionalInterface
    public interface Task {
        void run(int index) throws IOException;
    }

    private Workers() {}

    /** Runs {@code task} for each index below {@code threadCount}, all at once. */
    public static void runAll(int threadCount, Task task) throws IOException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
            for (int index = 0; index < threadCount; index++) {
                int threadIndex = index;
                completions.submit(() -> {
                    task.run(threadIndex);
                    return true;
                });
            }
            try {
                for (int index = 0; index < threadCount; index++) {
                    completions.take().get();
                }
            } catch (ExecutionException e) {
                throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted");
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Runs {@code task} for each index below {@code taskCount}, in order, at most {@code concurrency} at a time. */
    public static void runEach(int taskCount, int concurrency, Task task) throws IOException {
        AtomicInteger counter = new AtomicInteger();
        runAll(Math.min(taskCount, concurrency), _ -> {
            for (int index = counter.getAndIncrement(); index < taskCount; index = counter.getAndIncrement()) {
                task.run(index);
            }
        });
    }
}
