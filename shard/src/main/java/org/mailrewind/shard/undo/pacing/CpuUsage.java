package org.mailrewind.shard.undo.pacing;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Totals for the CPUs on which this process may run, at one instant.
 *
 * @param foreignNanos the time that those CPUs have spent on other processes, in interrupts, or waiting for a disk. It
 *     omits steal time, which no scheduling within the machine can change.
 */
record CpuUsage(long timeNanos, int cpuCount, long foreignNanos, long idleNanos) {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final String AFFINITY_PREFIX = "Cpus_allowed:";

    /** In a CPU's line of /proc/stat: user, nice, system, iowait, irq and softirq. */
    private static final int[] BUSY_COLUMNS = {1, 2, 3, 5, 6, 7};

    private static final int IDLE_COLUMN = 4;

    /** Needs Linux. */
    static CpuUsage readTotals() {
        try {
            return parseTotals(
                    System.nanoTime(),
                    Files.readAllLines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1),
                    Files.readAllLines(Path.of("/proc/stat"), StandardCharsets.ISO_8859_1),
                    SYSTEM.getProcessCpuTime());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static CpuUsage parseTotals(long timeNanos, List<String> statusLines, List<String> statLines, long processNanos) {
        BigInteger affinity = statusLines.stream()
                .filter(line -> line.startsWith(AFFINITY_PREFIX))
                .map(line -> line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""))
                .map(digits -> new BigInteger(digits, 16))
                .findFirst()
                .orElseThrow();
        int cpuCount = 0;
        long tickCount = 0;
        long idleTickCount = 0;
        for (String line : statLines) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] columns = line.split(" ", -1);
                if (affinity.testBit(Integer.parseInt(columns[0].substring("cpu".length())))) {
                    cpuCount++;
                    idleTickCount += Long.parseLong(columns[IDLE_COLUMN]);
                    tickCount += IntStream.of(BUSY_COLUMNS)
                            .mapToLong(column -> Long.parseLong(columns[column]))
                            .sum();
                }
            }
        }
        return new CpuUsage(timeNanos, cpuCount, tickCount * TICK_NANOS - processNanos, idleTickCount * TICK_NANOS);
    }
}
