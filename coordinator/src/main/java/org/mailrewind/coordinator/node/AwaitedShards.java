package org.mailrewind.coordinator.node;

import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.proto.HeartbeatResponse;

/**
 * Whether an open undo may need a shard's history without having pinned it, because the undo continued while the shard was
 * stopped or cut off. Only the coordinator knows that. Thread-safe.
 */
final class AwaitedShards {
    /** An undo omits no shard that has been silent for less. */
    private static final long MAX_AGE_MS = 5_000;

    private record Answer(Set<Integer> shards, long requestedMs) {}

    private final LongSupplier monotonicMs;
    private volatile @Nullable Answer latest;

    AwaitedShards(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** @param requestedMs when the heartbeat was sent */
    void adoptResponse(HeartbeatResponse leaderResponse, long requestedMs) {
        latest = new Answer(Set.copyOf(leaderResponse.getAwaitedShardsList()), requestedMs);
    }

    /** Returns true unless the coordinator's leader has just denied it. */
    boolean mayBeAwaited(int shard) {
        Answer answer = latest;
        return answer == null
                || monotonicMs.getAsLong() - answer.requestedMs() > MAX_AGE_MS
                || answer.shards().contains(shard);
    }
}
