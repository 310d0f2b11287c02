package org.mailrewind.client;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The threads for the file operations of {@link EmailSpool}s. On an event loop, or on the carrier of a virtual thread, a
 * stalled disk would stall connections that need no file.
 */
public final class SpoolThreads {
    private static final int THREAD_COUNT = 8;

    public static final Executor EXECUTOR = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("spool-", 0).daemon().factory());

    interface FileOperation {
        void run() throws IOException;
    }

    private SpoolThreads() {}

    /** Runs {@code operation} and waits for it. A virtual thread releases its carrier meanwhile. */
    static void runOperation(FileOperation operation) throws IOException {
        if (!Thread.currentThread().isVirtual()) {
            operation.run();
            return;
        }
        Runnable task = () -> {
            try {
                operation.run();
            } catch (IOException e) {
                throw new CompletionException(e);
            }
        };
        try {
            CompletableFuture.runAsync(task, EXECUTOR).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        }
    }
}
