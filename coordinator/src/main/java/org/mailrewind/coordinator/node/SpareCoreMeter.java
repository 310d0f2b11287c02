package org.mailrewind.coordinator.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import org.mailrewind.raft.concurrent.CpuTimes;

/** Measures how many more cores this process could use. Not thread-safe. */
final class SpareCoreMeter {
    /** @param coreCount the limit of the process's affinity and of its cgroup */
    record Counters(long monotonicNanos, CpuTimes machine, long processCpuNanos, int coreCount) {}

    private final Supplier<Optional<Counters>> counters;
    private Optional<Counters> previous;

    SpareCoreMeter(Supplier<Optional<Counters>> counters) {
        this.counters = counters;
        previous = counters.get();
    }

    /** Returns nothing on a system without Linux's {@code /proc}. */
    static Optional<Counters> readCounters() {
        return CpuTimes.readCurrent()
                .map(times -> new Counters(
                        System.nanoTime(),
                        times,
                        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                .getProcessCpuTime(),
                        Runtime.getRuntime().availableProcessors()));
    }

    /** Returns the mean since the previous call. */
    OptionalDouble takeSpareCores() {
        Optional<Counters> start = previous;
        previous = counters.get();
        return start.isPresent() && previous.isPresent()
                ? OptionalDouble.of(computeSpareCores(start.get(), previous.get()))
                : OptionalDouble.empty();
    }

    private static long sumUnusedNanos(CpuTimes times) {
        return times.idleNanos() + times.diskWaitNanos();
    }

    private static double computeSpareCores(Counters start, Counters end) {
        double durationNanos = (double) Math.max(1, end.monotonicNanos() - start.monotonicNanos());
        // Background work pauses for an undo.
        double niceCores = (end.machine().niceNanos() - start.machine().niceNanos()) / durationNanos;
        double idleCores = (sumUnusedNanos(end.machine()) - sumUnusedNanos(start.machine())) / durationNanos;
        double busyCores = (end.machine().busyNanos() - start.machine().busyNanos()) / durationNanos;
        double stolenCores = (end.machine().stolenNanos() - start.machine().stolenNanos()) / durationNanos;
        double unusedCores = end.coreCount() - (end.processCpuNanos() - start.processCpuNanos()) / durationNanos;
        // A hypervisor would take the same share of further work. The added core damps that share on an idle machine.
        double grantedShare = (busyCores + 1) / (busyCores + 1 + stolenCores);
        return Math.max(0, Math.min(idleCores * grantedShare, unusedCores)) + niceCores;
    }
}
