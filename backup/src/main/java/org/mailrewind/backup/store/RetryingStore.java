package org.mailrewind.backup.store;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A read-only view that repeats a read after a transient failure, with exponential backoff. */
record RetryingStore(ObjectStore store) implements ObjectStore {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final long FIRST_DELAY_MS = 100;
    private static final long MAX_DELAY_MS = 10_000;

    @Override
    public Optional<byte[]> findObject(String name) {
        return retryRead(() -> store.findObject(name));
    }

    @Override
    public Stream<String> listObjects(String directory, String startAfter) {
        return retryRead(() -> store.listObjects(directory, startAfter).toList()).stream();
    }

    @Override
    public Stream<String> listDirectories(String directory) {
        return retryRead(() -> store.listDirectories(directory).toList()).stream();
    }

    private static <T> T retryRead(Supplier<T> read) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        for (long delayMs = FIRST_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_DELAY_MS)) {
            try {
                return read.get();
            } catch (BackupException.TransientException failure) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw failure;
                }
                try {
                    Thread.sleep(ThreadLocalRandom.current().nextLong(delayMs / 2, delayMs));
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw failure;
                }
            }
        }
    }

    @Override
    public void putObject(String name, byte[] content) {
        throw new UnsupportedOperationException("a restore or verification must not write " + name);
    }

    @Override
    public void deleteObject(String name) {
        throw new UnsupportedOperationException("a restore or verification must not delete " + name);
    }
}
