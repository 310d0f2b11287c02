package org.mailrewind.shard.machine;

import java.time.Instant;
import java.util.Optional;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.store.HistoryGap;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredOperation;

/** Resolves points in the log to positions. */
public final class Points {
    private Points() {}

    /**
     * Returns the position of the last verb before {@code point}.
     *
     * @throws RefusedException with POINT_UNAVAILABLE if the point is unknown or precedes the retention horizon
     */
    public static long resolve(ShardReader shard, Point point) {
        long position = switch (point.getKindCase()) {
            case TIME_MS ->
                shard.getHorizonMs() != 0 && point.getTimeMs() < shard.getHorizonMs()
                        ? -1
                        : shard.getPositionBefore(point.getTimeMs() + (point.getIncludesTime() ? 1 : 0));
            case SNAPSHOT ->
                shard.findSnapshotPosition(point.getSnapshot())
                        .orElseThrow(() -> refuse("there is no snapshot named " + point.getSnapshot()));
            case FILTER_VERSION ->
                shard.findFilterPosition(point.getFilterVersion())
                        .orElseThrow(() -> refuse("there is no filter version " + point.getFilterVersion()));
            case KIND_NOT_SET -> throw refuse("the point names no time, snapshot or filter version");
        };
        return checkRetained(shard, position);
    }

    /** Like {@link #resolve}, for the start of a range. A filter version that a recovery has lost starts at that recovery. */
    public static long resolveStart(ShardReader shard, Point point) {
        long position = resolve(shard, point);
        return checkRetained(shard, findLostFilterPosition(shard, point).orElse(position));
    }

    /** Returns the end of the first gap between the acceptance of the filter version of {@code point} and its activation here. */
    public static Optional<Long> findLostFilterPosition(ShardReader shard, Point point) {
        if (!point.hasFilterVersion() || shard.listGaps().isEmpty()) {
            return Optional.empty();
        }
        long activationPosition =
                shard.findFilterPosition(point.getFilterVersion()).orElse(0);
        Optional<HistoryGap> gap = point.getFilterAcceptedMs() != 0
                ? shard.findFirstGapAfterFilter(
                        point.getFilterVersion(), point.getFilterAcceptedMs(), point.getFilterRecoveryEpoch())
                : shard.findFirstFilterFrom(point.getFilterVersion())
                        .flatMap(filter -> shard.findFirstGapAfterFilter(
                                point.getFilterVersion(), filter.acceptedMs(), filter.recoveryEpoch()));
        return gap.map(HistoryGap::endPosition).filter(position -> position <= activationPosition);
    }

    private static long checkRetained(ShardReader shard, long position) {
        if (position < shard.getHorizonPosition()) {
            throw refuse("the point is older than the retained history; the oldest possible point is "
                    + Instant.ofEpochMilli(shard.getHorizonMs()));
        }
        return position;
    }

    /** Returns the position after which arriving messages are safe from a purge. */
    public static long resolvePurgeStart(ShardReader shard, PurgeRequest purge) {
        StoredOperation operation = shard.getOperation(purge.getOperationId());
        if (operation.started()) {
            return operation.startPosition();
        }
        return purge.hasAcceptedMs() ? shard.getPositionBefore(purge.getAcceptedMs() + 1) : shard.getPosition();
    }

    private static RefusedException refuse(String message) {
        return new RefusedException(FailureCode.FAILURE_CODE_POINT_UNAVAILABLE, message);
    }
}
