package org.mailrewind.coordinator.node;

import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.mailrewind.rpc.NodeAddress;

/** Decides when the leader of one group hands over, and to whom. Not thread-safe. */
final class TransferPolicy {
    /** The preferred leader must be current for this long first, so that a node that is stopping gets no leaderships. */
    private static final long RETURN_DELAY_MS = 3_000;
    /** A node that was slow regains one leadership per interval, so a relapse under load affects few shards. */
    private static final long RETURN_INTERVAL_MS = 1_500;

    private static final long MIN_REPEATED_LEADERSHIP_MS = 60_000;
    private static final long FIRST_RETRY_DELAY_MS = 500;
    private static final int MAX_RETRY_DOUBLINGS = 6;

    private final NodeAddress self;
    private final Predicate<NodeAddress> isSlow;
    private long returnDueMs = Long.MAX_VALUE;
    private boolean preferredWasSlow;
    private long evacuationDueMs = Long.MIN_VALUE;
    private int evacuationCount;
    private long leadingSinceMs = Long.MAX_VALUE;
    private boolean hasTriedEvacuation;
    /** How many leaderships this node has given up for being slow since it last led without an undo. */
    private int undoEvacuationCount;

    TransferPolicy(NodeAddress self, Predicate<NodeAddress> isSlow) {
        this.self = self;
        this.isSlow = isSlow;
    }

    /** Returns whether this node is slow, and so gives up the leadership. */
    boolean isEvacuating() {
        return isSlow.test(self);
    }

    void onFollowing() {
        undoEvacuationCount += hasTriedEvacuation ? 1 : 0;
        hasTriedEvacuation = false;
        leadingSinceMs = Long.MAX_VALUE;
        returnDueMs = Long.MAX_VALUE;
        preferredWasSlow = false;
    }

    /**
     * Returns the node to hand over to now. Call it periodically while this replica leads.
     *
     * @param currentVoters the other voters that have caught up, in the order of the placement
     * @param returnRank the group's index among those that {@code preferred} should lead
     * @param undoRunning if true, only a slow leader hands over, because its successor must replay again
     */
    Optional<NodeAddress> chooseSuccessor(
            NodeAddress preferred,
            List<NodeAddress> currentVoters,
            IntSupplier returnRank,
            boolean undoRunning,
            long nowMs) {
        leadingSinceMs = Math.min(leadingSinceMs, nowMs);
        undoEvacuationCount = undoRunning ? undoEvacuationCount : 0;
        List<NodeAddress> candidates =
                currentVoters.stream().filter(isSlow.negate()).toList();
        if (isEvacuating()) {
            return mayEvacuate(undoRunning, nowMs) ? chooseEvacuationTarget(candidates, nowMs) : Optional.empty();
        }
        evacuationCount = 0;
        preferredWasSlow |= isSlow.test(preferred);
        if (undoRunning || !candidates.contains(preferred)) {
            returnDueMs = Long.MAX_VALUE;
        } else if (returnDueMs == Long.MAX_VALUE) {
            returnDueMs = nowMs + RETURN_DELAY_MS + (preferredWasSlow ? returnRank.getAsInt() * RETURN_INTERVAL_MS : 0);
        } else if (nowMs >= returnDueMs) {
            returnDueMs = Long.MAX_VALUE;
            return Optional.of(preferred);
        }
        return Optional.empty();
    }

    /**
     * An undo's work can make each leader slow in turn, and each successor starts it again. So a node that has handed over
     * before keeps the leadership for a time that doubles.
     */
    private boolean mayEvacuate(boolean undoRunning, long nowMs) {
        return !undoRunning
                || undoEvacuationCount == 0
                || nowMs - leadingSinceMs
                        >= MIN_REPEATED_LEADERSHIP_MS << Math.min(undoEvacuationCount - 1, MAX_RETRY_DOUBLINGS);
    }

    /** An attempt that fails interrupts the group's service, so retries back off and alternate between the candidates. */
    private Optional<NodeAddress> chooseEvacuationTarget(List<NodeAddress> candidates, long nowMs) {
        if (candidates.isEmpty() || nowMs < evacuationDueMs) {
            return Optional.empty();
        }
        hasTriedEvacuation = true;
        evacuationDueMs = nowMs + (FIRST_RETRY_DELAY_MS << Math.min(evacuationCount, MAX_RETRY_DOUBLINGS));
        return Optional.of(candidates.get(evacuationCount++ % candidates.size()));
    }
}
