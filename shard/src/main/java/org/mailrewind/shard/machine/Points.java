package org.mailrewind.shard.machine;

import java.time.Instant;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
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
                        : shard.getPositionBefore(point.getTimeMs());
            case SNAPSHOT ->
                shard.findSnapshotPosition(point.getSnapshot())
                        .orElseThrow(() -> refuse("there is no snapshot named " + point.getSnapshot()));
            case FILTER_VERSION ->
                shard.findFilterPosition(point.getFilterVersion())
                        .orElseThrow(() -> refuse("there is no filter version " + point.getFilterVersion()));
            case KIND_NOT_SET -> throw refuse("the point names no time, snapshot or filter version");
        };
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
