package org.mailrewind.raft.wal;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The wall-clock times that this process has written to its {@link RuntimeRecord}. A peer that has seen any other time
 * since the process started proves that the machine was reverted with its memory: the time is either still to come, or in
 * the interval that the clock skipped when it was set. A pause or a step alone proves nothing. Thread-safe.
 */
final class RecordedTimes {
    /** The record is written every 200 ms. */
    private static final long MIN_GAP_MS = 1000;

    private static final int MAX_GAP_COUNT = 16;

    /** By its start, the end of each interval above all earlier times that was skipped. Both are exclusive. */
    private final NavigableMap<Long, Long> gapEndsMs = new TreeMap<>();

    private long highestTimeMs;

    synchronized void addTime(long timeMs) {
        // A clock that is set back passes through the intervals that it had skipped.
        gapEndsMs.values().removeIf(endMs -> endMs > timeMs);
        if (highestTimeMs > 0 && timeMs - highestTimeMs > MIN_GAP_MS) {
            gapEndsMs.put(highestTimeMs, timeMs);
            if (gapEndsMs.size() > MAX_GAP_COUNT) {
                gapEndsMs.pollFirstEntry();
            }
        }
        highestTimeMs = Math.max(highestTimeMs, timeMs);
    }

    /** Returns whether {@code timeMs} follows the first recorded time, and has certainly not been recorded. */
    synchronized boolean isUnrecorded(long timeMs) {
        var gap = gapEndsMs.lowerEntry(timeMs);
        return highestTimeMs > 0 && (timeMs > highestTimeMs || (gap != null && timeMs < gap.getValue()));
    }
}
