package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One undo's repair. A point is the position of the last verb before it.
 *
 * @param lastFilterVersion a later version supersedes {@code filter}
 */
public record Repair(
        long undo,
        long rewindPosition,
        long sincePosition,
        long untilPosition,
        @Nullable Filter filter,
        long lastFilterVersion,
        Set<Long> cancelledOperations,
        Set<String> cancelledClients,
        List<Repair> revertedRepairs) {

    boolean revertsUndo(long otherUndo) {
        return revertedRepairs.stream().anyMatch(reverted -> reverted.undo == otherUndo);
    }

    /** Returns the first position after the rewind point of any undo that this one reverts, directly or not. */
    long getFirstRevertedPosition() {
        return revertedRepairs.stream()
                .mapToLong(reverted -> Math.min(reverted.rewindPosition + 1, reverted.getFirstRevertedPosition()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    long getRangeStart() {
        return Math.max(rewindPosition, sincePosition);
    }

    boolean coversDelivery(long position) {
        return filter != null && isInRange(position);
    }

    boolean cancelsVerb(Entry entry) {
        if (entry.client() != null) {
            return !(entry.verb() instanceof Verb.Fetch)
                    && cancelledClients.contains(entry.client())
                    && isInRange(entry.position());
        }
        return entry.position() > rewindPosition && cancelledOperations.contains(entry.operationId());
    }

    private boolean isInRange(long position) {
        return position > getRangeStart() && position <= untilPosition;
    }
}
