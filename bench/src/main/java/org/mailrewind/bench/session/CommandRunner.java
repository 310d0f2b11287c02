package org.mailrewind.bench.session;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ProtocolException;
import java.security.cert.CertificateException;
import java.time.Duration;
import org.mailrewind.bench.report.LatencyRecorder;

/**
 * Runs one client's commands, retries them and measures them. A command's latency starts when it was due, which is the
 * scheduled time or the end of the previous command, and includes every retry. Not thread-safe.
 */
public final class CommandRunner {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    /** One attempt. It throws {@link ProtocolException} for a failure that a retry cannot cure. */
    @FunctionalInterface
    interface Attempt<T> {
        T run() throws IOException;
    }

    private final LatencyRecorder recorder;
    private long dueNanos = System.nanoTime();
    private long commandCount;

    public CommandRunner(LatencyRecorder recorder) {
        this.recorder = recorder;
    }

    /** Sets the {@link System#nanoTime} at which the next command is due. */
    public void schedule(long nanos) {
        dueNanos = nanos;
    }

    public long getCommandCount() {
        return commandCount;
    }

    <T> T run(LatencyRecorder.CommandType type, Attempt<T> attempt) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                T result = attempt.run();
                long endNanos = System.nanoTime();
                recorder.recordCommand(type, dueNanos, endNanos);
                dueNanos = endNanos;
                commandCount++;
                return result;
            } catch (ProtocolException e) {
                throw e;
            } catch (IOException e) {
                if (e.getCause() instanceof CertificateException) {
                    throw new IOException("The server's certificate is not trusted: " + e.getMessage(), e);
                }
                recorder.recordFailure(e instanceof TemporaryRefusalException, e.toString());
                if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
                    throw new IOException("A command still failed after " + RETRY_TIMEOUT.toSeconds() + " s: " + e, e);
                }
                sleep(RETRY_DELAY);
            }
        }
    }

    /** Sleeps; an interrupt becomes the exception that it is for socket operations. */
    public static void sleep(Duration duration) throws InterruptedIOException {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted");
        }
    }
}
