package org.mailrewind.faulttests.check;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waiting, where a timeout is evidence that the cluster does not recover. */
public final class Waits {
    /** Far above any recovery time, so that a slow machine does not cause a violation. */
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** An {@link IOException} means "not yet", and its message explains a timeout. */
    public interface Condition {
        boolean isMet() throws IOException;
    }

    private Waits() {}

    public static void waitUntil(String description, Condition condition) {
        waitUntil(Promise.SERVICE_RESUMES, description, condition);
    }

    public static void waitUntil(Promise promise, String description, Condition condition) {
        waitUntil(promise, description, TIMEOUT, condition);
    }

    public static void waitUntil(Promise promise, String description, Duration timeout, Condition condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        String lastError = "none";
        while (System.nanoTime() < deadlineNanos) {
            try {
                if (condition.isMet()) {
                    return;
                }
            } catch (IOException e) {
                lastError = e.toString();
            }
            sleep(POLL_INTERVAL);
        }
        throw new ViolationException(
                promise, "Waited " + timeout + " for " + description + "; last error: " + lastError);
    }

    /** Waits for {@code task}, and rethrows the violation that it found. */
    public static void awaitTask(Future<?> task) {
        try {
            task.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof ViolationException violation ? violation : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
