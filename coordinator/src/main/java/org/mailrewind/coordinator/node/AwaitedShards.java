package org.mailrewind.coordinator.node;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.proto.DegradedUndo;
import org.mailrewind.coordinator.proto.HeartbeatResponse;

/**
 * Whether an open undo may need a shard's history without having pinned it, because the undo continued while the shard was
 * stopped or cut off. Only the coordinator knows that. Thread-safe.
 */
final class AwaitedShards {
    /** An undo omits no shard that has been silent for less. */
    private static final long MAX_AGE_MS = 5_000;

    private record Answer(List<DegradedUndo> undos, long requestedMs) {}

    private final LongSupplier monotonicMs;
    private volatile @Nullable Answer latest;

    AwaitedShards(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** @param requestedMs when the heartbeat was sent */
    void adoptResponse(HeartbeatResponse leaderResponse, long requestedMs) {
        latest = new Answer(leaderResponse.getDegradedUndosList(), requestedMs);
    }

    /** Returns true unless the coordinator's leader has just named only undos that the shard has. */
    boolean mayBeAwaited(int shard, LongPredicate hasUndo) {
        Answer answer = latest;
        return answer == null
                || monotonicMs.getAsLong() - answer.requestedMs() > MAX_AGE_MS
                || answer.undos().stream()
                        .anyMatch(undo -> undo.getShardsList().contains(shard) && !hasUndo.test(undo.getUndo()));
    }
}
