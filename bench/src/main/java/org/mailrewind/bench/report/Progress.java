package org.mailrewind.bench.report;

import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Prints timestamped progress lines. */
public final class Progress {
    private static final long PERIOD_SECONDS = 5;

    private final PrintWriter writer;

    public Progress(PrintWriter writer) {
        this.writer = writer;
    }

    public void print(String line) {
        writer.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + line);
        writer.flush();
    }

    /** Prints a counter every few seconds until the returned step is closed. An unknown {@code total} is 0. */
    public Step startStep(String unit, LongSupplier counter, long total) {
        return new Step(unit, counter, total);
    }

    /** A running step, with its wall-clock time and this process's CPU time. */
    public final class Step implements AutoCloseable {
        private final long startNanos = System.nanoTime();
        private final Duration startCpuTime = getProcessCpuTime();
        private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
        private long previousCount;

        private Step(String unit, LongSupplier counter, long total) {
            Runnable printCount = () -> {
                long count = counter.getAsLong();
                long rate = (count - previousCount) / PERIOD_SECONDS;
                previousCount = count;
                String ofTotal = total == 0 ? "" : String.format(Locale.ROOT, " of %,d", total);
                print(String.format(Locale.ROOT, "  %,d%s %s, %,d/s", count, ofTotal, unit, rate));
            };
            scheduler.scheduleAtFixedRate(printCount, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
        }

        public double getSeconds() {
            return (System.nanoTime() - startNanos) / 1e9;
        }

        public double getCpuSeconds() {
            return getProcessCpuTime().minus(startCpuTime).toNanos() / 1e9;
        }

        @Override
        public void close() {
            scheduler.shutdownNow();
        }
    }

    private static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
