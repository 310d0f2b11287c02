package org.mailrewind.bench.report;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Collects latencies by the wall-clock interval in which each command was due. Thread-safe. */
public final class LatencyRecorder {
    private static final int MAX_FAILURE_DESCRIPTIONS = 20;

    /** What a command is to the client. A delivery is a write too. */
    public enum CommandType {
        READ,
        WRITE,
        DELIVERY
    }

    private final long originNanos = System.nanoTime();
    private final long originMillis = System.currentTimeMillis();
    private final Map<Long, Interval> intervals = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> failures = new ConcurrentHashMap<>();
    private final boolean keepsLatencies;

    private LatencyRecorder(boolean keepsLatencies) {
        this.keepsLatencies = keepsLatencies;
    }

    public static LatencyRecorder create() {
        return new LatencyRecorder(true);
    }

    /** Returns a recorder for unmeasured bulk work, which keeps only failures. */
    public static LatencyRecorder createForFailures() {
        return new LatencyRecorder(false);
    }

    public void recordCommand(CommandType type, long dueNanos, long endNanos) {
        if (keepsLatencies) {
            getInterval(dueNanos).recordCommand(type, (endNanos - dueNanos) / 1000);
        }
    }

    /** Records a failed attempt: a refusal, or else a disconnect. */
    public void recordFailure(boolean refused, String description) {
        getInterval(System.nanoTime()).recordFailure(refused);
        boolean fits = failures.size() < MAX_FAILURE_DESCRIPTIONS || failures.containsKey(description);
        failures.computeIfAbsent(fits ? description : "other", _ -> new LongAdder())
                .increment();
    }

    /** Returns the intervals by their start in epoch milliseconds. */
    public SortedMap<Long, Interval> getIntervals() {
        return new TreeMap<>(intervals);
    }

    /** Returns the number of failed attempts by description. */
    public SortedMap<String, Long> getFailures() {
        SortedMap<String, Long> counts = new TreeMap<>();
        failures.forEach((description, count) -> counts.put(description, count.sum()));
        return counts;
    }

    private Interval getInterval(long nanos) {
        long startMillis = Interval.roundDown(originMillis + (nanos - originNanos) / 1_000_000);
        return intervals.computeIfAbsent(startMillis, _ -> new Interval());
    }
}
