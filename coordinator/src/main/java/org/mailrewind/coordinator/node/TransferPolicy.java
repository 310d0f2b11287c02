package org.mailrewind.coordinator.node;

import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/** Decides when the leader of one group hands over, and to whom. Not thread-safe. */
final class TransferPolicy {
    /** The preferred leader must be current for this long first, so that a node that is stopping gets no leaderships. */
    private static final long RETURN_DELAY_MS = 3_000;
    /** A node that was slow regains one leadership per interval, so a relapse under load affects few shards. */
    private static final long RETURN_INTERVAL_MS = 1_500;

    private static final long RETRY_DELAY_MS = 500;
    private static final long STARTUP_MS = 60_000;

    private final Predicate<NodeAddress> isSlow;
    private final long startedMs;
    private long returnDueMs = Long.MAX_VALUE;
    private boolean preferredWasSlow;
    private long retryDueMs = Long.MIN_VALUE;

    TransferPolicy(Predicate<NodeAddress> isSlow, long startedMs) {
        this.isSlow = isSlow;
        this.startedMs = startedMs;
    }

    /**
     * Returns whether a successor may have other replicas with a backlog, as most nodes do in a commit. After a restart of
     * all nodes, such a backlog would make the hand-over time out.
     */
    boolean isUrgent(boolean undoRunning, long nowMs) {
        return undoRunning && nowMs - startedMs >= STARTUP_MS;
    }

    void onFollowing() {
        returnDueMs = Long.MAX_VALUE;
        preferredWasSlow = false;
    }

    /**
     * Returns the node to hand over to now. Call it periodically while this replica leads.
     *
     * @param assigned the coordinator's choice, which may be this node; without one, the group returns to {@code preferred}
     * @param currentVoters the other voters that have caught up
     * @param returnRank the group's index among those that {@code preferred} should lead
     * @param undoRunning if true, the group does not return, because a hand-over would delay the undo
     */
    Optional<NodeAddress> chooseSuccessor(
            NodeAddress preferred,
            @Nullable NodeAddress assigned,
            List<NodeAddress> currentVoters,
            IntSupplier returnRank,
            boolean undoRunning,
            long nowMs) {
        preferredWasSlow |= isSlow.test(preferred);
        if (assigned != null || undoRunning || isSlow.test(preferred) || !currentVoters.contains(preferred)) {
            returnDueMs = Long.MAX_VALUE;
        } else if (returnDueMs == Long.MAX_VALUE) {
            returnDueMs = nowMs + RETURN_DELAY_MS + (preferredWasSlow ? returnRank.getAsInt() * RETURN_INTERVAL_MS : 0);
        } else if (nowMs >= returnDueMs) {
            returnDueMs = Long.MAX_VALUE;
            return Optional.of(preferred);
        }
        if (assigned == null || !currentVoters.contains(assigned) || nowMs < retryDueMs) {
            return Optional.empty();
        }
        retryDueMs = nowMs + RETRY_DELAY_MS;
        return Optional.of(assigned);
    }
}
