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

    private static final long FIRST_RETRY_DELAY_MS = 500;
    private static final int MAX_RETRY_DOUBLINGS = 6;

    private final NodeAddress self;
    private final Predicate<NodeAddress> isSlow;
    private long returnDueMs = Long.MAX_VALUE;
    private boolean preferredWasSlow;
    private long evacuationDueMs = Long.MIN_VALUE;
    private int evacuationCount;

    TransferPolicy(NodeAddress self, Predicate<NodeAddress> isSlow) {
        this.self = self;
        this.isSlow = isSlow;
    }

    /** Returns whether this node is slow, and so gives up the leadership. */
    boolean isEvacuating() {
        return isSlow.test(self);
    }

    void onFollowing() {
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
        List<NodeAddress> candidates =
                currentVoters.stream().filter(isSlow.negate()).toList();
        if (isEvacuating()) {
            return chooseEvacuationTarget(candidates, nowMs);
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

    /** An attempt that fails interrupts the group's service, so retries back off and alternate between the candidates. */
    private Optional<NodeAddress> chooseEvacuationTarget(List<NodeAddress> candidates, long nowMs) {
        if (candidates.isEmpty() || nowMs < evacuationDueMs) {
            return Optional.empty();
        }
        evacuationDueMs = nowMs + (FIRST_RETRY_DELAY_MS << Math.min(evacuationCount, MAX_RETRY_DOUBLINGS));
        return Optional.of(candidates.get(evacuationCount++ % candidates.size()));
    }
}
