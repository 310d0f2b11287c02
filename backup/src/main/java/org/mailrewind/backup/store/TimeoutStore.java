package org.mailrewind.backup.store;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs a store's calls on its own platform threads, and gives up on each after a timeout. A hung file system would otherwise hold the
 * carriers of virtual threads, which the admin API and new connections need.
 */
public final class TimeoutStore implements ObjectStore {
    private static final int THREAD_COUNT = 32;

    private final ObjectStore store;
    private final Duration timeout;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("backup-store-", 0).daemon().factory());

    public TimeoutStore(ObjectStore store, Duration timeout) {
        this.store = store;
        this.timeout = timeout;
        executor.allowCoreThreadTimeOut(true);
    }

    @Override
    public void createRootDirectory(String name) {
        runCall("create " + name, () -> store.createRootDirectory(name));
    }

    @Override
    public void putObject(String name, byte[] content) {
        runCall("write " + name, () -> store.putObject(name, content));
    }

    @Override
    public Optional<byte[]> findObject(String name) {
        return getResult("read " + name, () -> store.findObject(name));
    }

    @Override
    public void deleteObject(String name) {
        runCall("delete " + name, () -> store.deleteObject(name));
    }

    @Override
    public Stream<String> listObjects(String directory, String startAfter) {
        return getResult(
                "list " + directory + "/",
                () -> store.listObjects(directory, startAfter).toList())
                .stream();
    }

    @Override
    public Stream<String> listDirectories(String directory) {
        return getResult(
                "list " + directory + "/",
                () -> store.listDirectories(directory).toList())
                .stream();
    }

    private void runCall(String action, Runnable call) {
        waitForTask(action, new FutureTask<>(Executors.callable(call, action)));
    }

    private <T> T getResult(String action, Supplier<T> call) {
        return waitForTask(action, new FutureTask<>(call::get));
    }

    private <T> T waitForTask(String action, FutureTask<T> task) {
        executor.execute(task);
        try {
            return task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof BackupException failure
                    ? failure
                    : new BackupException("cannot " + action + ": " + e.getCause(), e);
        } catch (TimeoutException e) {
            executor.remove(task);
            throw new BackupException.TransientException(
                    "cannot " + action + ": backup.url has not answered within " + timeout.toSeconds() + " s", e);
        } catch (InterruptedException e) {
            executor.remove(task);
            Thread.currentThread().interrupt();
            throw new BackupException("cannot " + action + ": the task was cancelled", e);
        }
    }

    @Override
    public void close() {
        executor.shutdown();
        store.close();
    }
}
