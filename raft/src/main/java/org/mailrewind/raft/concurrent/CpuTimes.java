package org.mailrewind.raft.concurrent;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The times of the CPUs on which this process may run, since an arbitrary instant.
 *
 * @param stolenNanos the time for which a hypervisor has withheld them
 * @param niceNanos the part of {@code busyNanos} that threads of a low priority have spent in user mode
 */
public record CpuTimes(
        int cpuCount, long busyNanos, long idleNanos, long diskWaitNanos, long stolenNanos, long niceNanos) {
    private static final Pattern AFFINITY = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");

    /** The CPU's number, and its user, nice, system, idle, iowait, irq, softirq and steal time. */
    private static final Pattern CPU_LINE = Pattern.compile("cpu(\\d+)" + " (\\d+)".repeat(8));

    private static final int NICE_GROUP = 3;
    private static final int IDLE_GROUP = 5;
    private static final int IOWAIT_GROUP = 6;
    private static final int STEAL_GROUP = 9;

    /** {@code USER_HZ} is 100. */
    private static final long NANOS_PER_TICK = 10_000_000;

    /** Returns nothing without Linux's {@code /proc}, or without a free file descriptor. */
    public static Optional<CpuTimes> readCurrent() {
        try {
            return parse(
                    Files.readString(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1),
                    Files.readAllLines(Path.of("/proc/stat")));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static Optional<CpuTimes> parse(String processStatus, List<String> machineStatistics) {
        Matcher affinity = AFFINITY.matcher(processStatus);
        if (!affinity.find()) {
            return Optional.empty();
        }
        BigInteger allowedCpus = new BigInteger(affinity.group(1).replace(",", ""), 16);
        long[] nanosByGroup = new long[STEAL_GROUP + 1];
        long totalNanos = 0;
        int cpuCount = 0;
        for (String line : machineStatistics) {
            Matcher times = CPU_LINE.matcher(line);
            if (times.lookingAt() && allowedCpus.testBit(Integer.parseInt(times.group(1)))) {
                cpuCount++;
                for (int group = 2; group <= STEAL_GROUP; group++) {
                    long nanos = Long.parseLong(times.group(group)) * NANOS_PER_TICK;
                    nanosByGroup[group] += nanos;
                    totalNanos += nanos;
                }
            }
        }
        long idleNanos = nanosByGroup[IDLE_GROUP];
        long diskWaitNanos = nanosByGroup[IOWAIT_GROUP];
        long stolenNanos = nanosByGroup[STEAL_GROUP];
        return Optional.of(new CpuTimes(
                cpuCount,
                totalNanos - idleNanos - diskWaitNanos - stolenNanos,
                idleNanos,
                diskWaitNanos,
                stolenNanos,
                nanosByGroup[NICE_GROUP]));
    }
}
