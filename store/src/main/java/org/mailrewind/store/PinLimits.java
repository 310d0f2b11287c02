package org.mailrewind.store;

import java.util.Comparator;
import java.util.List;
import org.mailrewind.model.MailboxId;

/** How far the pins let one horizon advance: that of the shard, or that of one mailbox. */
public record PinLimits(ShardReader shard, Horizon horizon, List<HistoryPin> pins) {
    /**
     * Returns the limits of the shard's horizon on its way to {@code targetPosition}. A committed undo of some mailboxes stops
     * it only while the undo's own span holds the target, which keeps its revert possible without a scope. The spans that this
     * one overlaps hold only their mailboxes, so a series of small undos cannot stop the shard's retention.
     *
     * @param minPosition such an undo that starts earlier holds only its mailboxes too; not before the shard's horizon
     */
    public static PinLimits forShard(ShardReader shard, long targetPosition, long minPosition) {
        return new PinLimits(
                shard,
                shard.getHorizon(),
                shard.listPins().stream()
                        .filter(pin -> pin.mailboxes() == null
                                || (pin.to() != Long.MAX_VALUE
                                        && pin.from() >= minPosition
                                        && pin.contains(targetPosition)))
                        .toList());
    }

    /** Returns the limits of a mailbox at {@code horizon}, given all of the shard's pins. */
    public static PinLimits forMailbox(ShardReader shard, MailboxId id, Horizon horizon, List<HistoryPin> allPins) {
        return new PinLimits(
                shard,
                horizon,
                allPins.stream().filter(pin -> pin.holdsMailbox(id)).toList());
    }

    /**
     * Returns {@code timeMs}, or the earlier time at which a pin stops the horizon: just after the last verb before its
     * span. The result is not after the present horizon if that cannot advance.
     */
    public long limitTime(long timeMs) {
        long limitMs = timeMs;
        for (HistoryPin pin : sortPins().reversed()) {
            if (limitMs > horizon.timeMs() && pin.contains(shard.getPositionBefore(limitMs))) {
                long startMs = shard.findTimeAfter(pin.from(), horizon.timeMs());
                // The span's first verb can share its millisecond with the last one before it.
                limitMs = shard.getPositionBefore(startMs) > pin.from() ? startMs - 1 : startMs;
            }
        }
        return limitMs;
    }

    /** Returns the first position from {@code position} on that no pin contains, or {@link Long#MAX_VALUE}. */
    public long findUnpinnedPosition(long position) {
        long unpinned = position;
        for (HistoryPin pin : sortPins()) {
            unpinned = pin.contains(unpinned) ? pin.to() : unpinned;
        }
        return unpinned;
    }

    /** Returns the horizon at {@code timeMs}, or as near to that as the pins allow. It never precedes the present one. */
    Horizon advanceTo(long timeMs) {
        long limitMs = limitTime(timeMs);
        if (limitMs <= horizon.timeMs()) {
            return horizon;
        }
        long position = shard.getPositionBefore(limitMs);
        // A point before the shard's first verb stays valid, however early it is.
        return position > 0 && pins.stream().noneMatch(pin -> position > pin.from() && position < pin.to())
                ? new Horizon(position, limitMs)
                : horizon;
    }

    private List<HistoryPin> sortPins() {
        return pins.stream().sorted(Comparator.comparingLong(HistoryPin::from)).toList();
    }
}
