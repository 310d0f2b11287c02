package org.mailrewind.coordinator.node;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures how many more cores this process could use. Not thread-safe. */
final class SpareCoreMeter {
    private static final Pattern AFFINITY = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");
    /** The CPU's number, and its user, nice, system, idle, iowait, irq, softirq and steal time. */
    private static final Pattern CPU_TIMES = Pattern.compile("cpu(\\d+)" + " (\\d+)".repeat(8));

    private static final int IDLE_GROUP = 5;
    private static final int IOWAIT_GROUP = 6;
    private static final int STEAL_GROUP = 9;
    /** {@code USER_HZ} is 100. */
    private static final long NANOS_PER_TICK = 10_000_000;

    /** The times of the CPUs on which this process may run, since an arbitrary instant. */
    record CpuTimes(long busyNanos, long idleNanos, long stolenNanos) {}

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
        try {
            return parseCpuTimes(
                            Files.readString(Path.of("/proc/self/status")), Files.readAllLines(Path.of("/proc/stat")))
                    .map(times -> new Counters(
                            System.nanoTime(),
                            times,
                            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                    .getProcessCpuTime(),
                            Runtime.getRuntime().availableProcessors()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static Optional<CpuTimes> parseCpuTimes(String processStatus, List<String> machineStatistics) {
        Matcher affinity = AFFINITY.matcher(processStatus);
        if (!affinity.find()) {
            return Optional.empty();
        }
        BigInteger allowedCpus = new BigInteger(affinity.group(1).replace(",", ""), 16);
        long[] nanosByGroup = new long[STEAL_GROUP + 1];
        long totalNanos = 0;
        for (String line : machineStatistics) {
            Matcher times = CPU_TIMES.matcher(line);
            if (times.lookingAt() && allowedCpus.testBit(Integer.parseInt(times.group(1)))) {
                for (int group = 2; group <= STEAL_GROUP; group++) {
                    long nanos = Long.parseLong(times.group(group)) * NANOS_PER_TICK;
                    nanosByGroup[group] += nanos;
                    totalNanos += nanos;
                }
            }
        }
        long idleNanos = nanosByGroup[IDLE_GROUP] + nanosByGroup[IOWAIT_GROUP];
        long stolenNanos = nanosByGroup[STEAL_GROUP];
        return Optional.of(new CpuTimes(totalNanos - idleNanos - stolenNanos, idleNanos, stolenNanos));
    }

    /** Returns the mean since the previous call. */
    OptionalDouble takeSpareCores() {
        Optional<Counters> start = previous;
        previous = counters.get();
        return start.isPresent() && previous.isPresent()
                ? OptionalDouble.of(computeSpareCores(start.get(), previous.get()))
                : OptionalDouble.empty();
    }

    private static double computeSpareCores(Counters start, Counters end) {
        double durationNanos = (double) Math.max(1, end.monotonicNanos() - start.monotonicNanos());
        double idleCores = (end.machine().idleNanos() - start.machine().idleNanos()) / durationNanos;
        double busyCores = (end.machine().busyNanos() - start.machine().busyNanos()) / durationNanos;
        double stolenCores = (end.machine().stolenNanos() - start.machine().stolenNanos()) / durationNanos;
        double unusedCores = end.coreCount() - (end.processCpuNanos() - start.processCpuNanos()) / durationNanos;
        // A hypervisor would take the same share of further work. The added core damps that share on an idle machine.
        double grantedShare = (busyCores + 1) / (busyCores + 1 + stolenCores);
        return Math.max(0, Math.min(idleCores * grantedShare, unusedCores));
    }
}
