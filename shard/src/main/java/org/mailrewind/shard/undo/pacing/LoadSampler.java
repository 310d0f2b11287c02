package org.mailrewind.shard.undo.pacing;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Reports the process's CPU time and its clients' latency to a {@link Pacer}. One thread runs it periodically. */
public final class LoadSampler implements Runnable {
    /** The kernel reports a process's CPU time in steps of 10 ms. */
    public static final long INTERVAL_MS = 100;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final Pacer pacer;
    private final Timer requests;
    private final WorkerThreads workers;
    private Pacer.Sample previous;

    public LoadSampler(Pacer pacer, Timer requests, WorkerThreads workers) {
        this.pacer = pacer;
        this.workers = workers;
        this.requests = requests;
        previous = readTotals();
    }

    @Override
    public void run() {
        Pacer.Sample totals = readTotals();
        pacer.recordSample(new Pacer.Sample(
                totals.durationNanos() - previous.durationNanos(),
                totals.processCpuNanos() - previous.processCpuNanos(),
                totals.coreCount(),
                totals.requestCount() - previous.requestCount(),
                totals.latencySumMs() - previous.latencySumMs(),
                totals.areWorkersPreemptible()));
        previous = totals;
    }

    /** {@code availableProcessors} follows the process's CPU affinity and its cgroup's quota. */
    private Pacer.Sample readTotals() {
        return new Pacer.Sample(
                pacer.getNanos(),
                system.getProcessCpuTime(),
                Runtime.getRuntime().availableProcessors(),
                requests.count(),
                requests.totalTime(TimeUnit.MILLISECONDS),
                workers.arePreemptible());
    }
}
