package org.mailrewind.coordinator.state;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.OperationOrBuilder;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.model.FeatureLevel;

/**
 * Orders recorded events even if a wrong clock stamped some of them. The audit log holds every operator command in log
 * order, so it shows where the time went back: the events between two such points form an <em>era</em>, in which the
 * order of the stamps is the real order.
 */
public final class EventOrder {
    private static final int UNKNOWN_ERA = -1;

    /** An event with the stamp {@code recordedMs}, whose real time is in {@code [earliestMs, latestMs]}. */
    record Event(int era, long recordedMs, long earliestMs, long latestMs) {
        static Event atTime(long timeMs) {
            return new Event(UNKNOWN_ERA, timeMs, timeMs, timeMs);
        }

        /** Returns whether this event is proven to be earlier than {@code other}. */
        boolean isBefore(Event other) {
            if (era == UNKNOWN_ERA || other.era == UNKNOWN_ERA) {
                return latestMs < other.earliestMs;
            }
            return era == other.era ? recordedMs < other.recordedMs : era < other.era;
        }
    }

    /** Earlier releases compare the stamps as they are, and every replica must decide alike. */
    private final boolean trustsStamps;

    private final long nowMs;
    private final long[] stampsMs;
    private final int[] eras;

    /** Per audit entry, the nearest stamps at or before it, and at or after it, that no other stamp contradicts. */
    private final long[] lowerBoundsMs;

    private final long[] upperBoundsMs;
    private final Map<Long, Integer> indexesByStamp = new HashMap<>();

    /** @param nowMs the cluster's time, which is taken to be right */
    public EventOrder(CoordinatorStateOrBuilder state, long nowMs) {
        this.nowMs = nowMs;
        trustsStamps = !States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3);
        stampsMs = state.getAuditEntriesList().stream()
                .mapToLong(entry -> entry.getOrigin().getTimeMs())
                .toArray();
        eras = new int[stampsMs.length];
        lowerBoundsMs = new long[stampsMs.length];
        upperBoundsMs = new long[stampsMs.length];
        BitSet contradicted = findContradictedStamps();
        for (int index = 0; index < stampsMs.length; index++) {
            indexesByStamp.putIfAbsent(stampsMs[index], index);
            eras[index] = index == 0 ? 0 : eras[index - 1] + (stampsMs[index] < stampsMs[index - 1] ? 1 : 0);
            int previous = contradicted.previousClearBit(index);
            int next = contradicted.nextClearBit(index);
            lowerBoundsMs[index] = previous < 0 ? 0 : stampsMs[previous];
            upperBoundsMs[index] = next < stampsMs.length ? stampsMs[next] : nowMs;
        }
    }

    /** Finds the stamps that are in the future, and among the others both stamps of each pair that is out of order. */
    private BitSet findContradictedStamps() {
        BitSet contradicted = new BitSet();
        long minMs = Long.MAX_VALUE;
        for (int index = stampsMs.length - 1; index >= 0; index--) {
            contradicted.set(index, isInFuture(stampsMs[index]) || stampsMs[index] > minMs);
            minMs = Math.min(minMs, stampsMs[index]);
        }
        long maxMs = 0;
        for (int index = 0; index < stampsMs.length; index++) {
            if (stampsMs[index] < maxMs) {
                contradicted.set(index);
            } else if (!isInFuture(stampsMs[index])) {
                maxMs = stampsMs[index];
            }
        }
        return contradicted;
    }

    private boolean isInFuture(long timeMs) {
        return timeMs - Commands.MAX_CLOCK_SKEW_MS > nowMs;
    }

    /** Returns a time that precedes {@code operation}, and is not in the future. */
    public long getRewindTimeMs(OperationOrBuilder operation) {
        return !trustsStamps && isInFuture(operation.getRewindTimeMs())
                ? locateCommand(operation.getOrigin()).earliestMs()
                : operation.getRewindTimeMs();
    }

    Event locateCommand(Origin origin) {
        return locateEvent(origin, origin.getTimeMs(), 0);
    }

    /**
     * Locates the event with the stamp {@code recordedMs}, which is the command of {@code origin} or follows it.
     *
     * @param clockSkewMs the largest difference between the leader's clock and another at that command, or zero
     */
    Event locateEvent(Origin origin, long recordedMs, long clockSkewMs) {
        if (trustsStamps) {
            return Event.atTime(recordedMs);
        }
        Integer index = indexesByStamp.getOrDefault(recordedMs, indexesByStamp.get(origin.getTimeMs()));
        if (index == null) {
            return isInFuture(recordedMs) ? new Event(UNKNOWN_ERA, recordedMs, 0, nowMs) : Event.atTime(recordedMs);
        }
        long commandMs = stampsMs[index];
        boolean sameClock = recordedMs >= commandMs && isInFuture(recordedMs) == isInFuture(commandMs);
        int era = sameClock ? eras[index] : UNKNOWN_ERA;
        long earliestMs = lowerBoundsMs[index];
        long latestMs = sameClock ? upperBoundsMs[index] : nowMs;
        boolean plausible = sameClock ? earliestMs == latestMs : isInFuture(commandMs);
        if (plausible && !isInFuture(recordedMs)) {
            return new Event(era, recordedMs, recordedMs, recordedMs);
        }
        // Release 0.1.0 did not limit the skew, so that of a leader whose clock was ahead is the clock's error.
        long correctedMs = recordedMs - clockSkewMs;
        return recordedMs > latestMs && correctedMs >= earliestMs && correctedMs <= latestMs
                ? new Event(era, recordedMs, correctedMs, correctedMs)
                : new Event(era, recordedMs, earliestMs, latestMs);
    }
}
