package org.mailrewind.replay;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ClientNetwork;
import org.mailrewind.model.ClientNetworks;
import org.mailrewind.model.Verbs;

/**
 * One undo's repair, in the positions of one shard. Whatever its ranges say, it affects only verbs after
 * {@code rewindPosition} and before the Cutover of the mailbox at hand, and no mailbox that has no Cutover for it.
 *
 * @param rewindPosition the last position before the rewind point, as the operator chose it
 * @param cutoverEndPosition at least the position of the shard's last Cutover for this undo, or {@link #OPEN}
 * @param filterRange the deliveries that the replacement filter decides, or null without a filter
 * @param clientRange bounds {@code cancelledClients}
 * @param rescanRange the deliveries that may have a new answer from the spam scanner, or null without a rescan
 * @param userFilterRange the deliveries for which the repair replaces the user's script, or null
 */
public record Repair(
        long undo,
        long rewindPosition,
        long cutoverEndPosition,
        @Nullable PositionRange filterRange,
        Set<Long> cancelledOperations,
        ClientNetworks cancelledClients,
        PositionRange clientRange,
        Set<Long> revertedUndos,
        @Nullable PositionRange rescanRange,
        @Nullable PositionRange userFilterRange) {
    /** The {@code cutoverEndPosition} of an undo whose commit has not finished. */
    public static final long OPEN = Long.MAX_VALUE;

    public Repair {
        cancelledOperations = Set.copyOf(cancelledOperations);
        revertedUndos = Set.copyOf(revertedUndos);
        for (long revertedUndo : revertedUndos) {
            if (revertedUndo >= undo) {
                throw new IllegalArgumentException("undo " + undo + " cannot revert undo " + revertedUndo);
            }
        }
    }

    /** Creates a repair without a rescan. */
    public Repair(
            long undo,
            long rewindPosition,
            long cutoverEndPosition,
            @Nullable PositionRange filterRange,
            Set<Long> cancelledOperations,
            ClientNetworks cancelledClients,
            PositionRange clientRange,
            Set<Long> revertedUndos) {
        this(
                undo,
                rewindPosition,
                cutoverEndPosition,
                filterRange,
                cancelledOperations,
                cancelledClients,
                clientRange,
                revertedUndos,
                null,
                null);
    }

    /** Returns an open repair that changes nothing.  */
    public static Repair createEmpty(long undo, long rewindPosition) {
        return new Repair(undo, rewindPosition, OPEN, null, Set.of(), ClientNetworks.NONE, PositionRange.ALL, Set.of());
    }

    /** Returns whether the repair can change a verdict. */
    public boolean refiltersDeliveries() {
        return filterRange != null || rescanRange != null || userFilterRange != null;
    }

    public boolean replacesUserFilter(long position) {
        return userFilterRange != null && position > rewindPosition && userFilterRange.contains(position);
    }

    public boolean filtersDelivery(long position) {
        return filterRange != null && position > rewindPosition && filterRange.contains(position);
    }

    /** Returns whether the repair names the verb's operation or client, which {@link #cancelsVerb} requires. */
    private boolean cancelsOrigin(RecordOutline outline) {
        return outline.getOperationId() != 0
                ? cancelledOperations.contains(outline.getOperationId())
                : !cancelledClients.isEmpty() && cancelledClients.contains(outline.getClientAddress());
    }

    /** Returns those of {@code cancelledClients} for which the repair cancels the verb. */
    public List<ClientNetwork> listCancelledNetworks(RecordOutline outline) {
        return outline.getOperationId() == 0 && cancelsVerb(outline)
                ? cancelledClients.listContaining(outline.getClientAddress())
                : List.of();
    }

    public boolean cancelsVerb(RecordOutline outline) {
        long position = outline.getPosition();
        return position > rewindPosition
                && cancelsOrigin(outline)
                && (outline.getOperationId() != 0 || clientRange.contains(position))
                && Verbs.isCancellable(outline.parseRecord().getVerb());
    }
}
