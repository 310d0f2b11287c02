package org.mailrewind.shard.machine;

import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.HistoryGap;
import org.mailrewind.store.Horizon;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredOperation;

/** Resolves points in the log to positions. */
public final class Points {
    private Points() {}

    /** Returns the horizon of an undo with {@code scope}: the latest among the mailboxes that it names, or else the shard's. */
    public static Horizon findHorizon(ShardReader shard, UndoScope scope) {
        if (scope.getDomainsCount() > 0) {
            return shard.getHorizon();
        }
        return scope.getAddressesList().stream()
                .map(address -> MailboxId.of(new Address(address)))
                .filter(id -> shard.findAccount(id) != null)
                .map(id -> MailboxHorizons.get(shard, id))
                .max(Comparator.naturalOrder())
                .orElse(shard.getHorizon());
    }

    /**
     * Returns the position of the last verb before {@code point}.
     *
     * @throws RefusedException with POINT_UNAVAILABLE if the point is unknown or precedes {@code horizon}
     */
    public static long resolve(ShardReader shard, Point point, Horizon horizon) {
        long position = switch (point.getKindCase()) {
            case TIME_MS ->
                horizon.timeMs() != 0 && point.getTimeMs() < horizon.timeMs()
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
        return checkRetained(horizon, position);
    }

    /** Like {@link #resolve}, for the start of a range. A filter version that a recovery has lost starts at that recovery. */
    public static long resolveStart(ShardReader shard, Point point, Horizon horizon) {
        long position = resolve(shard, point, horizon);
        return checkRetained(horizon, findLostFilterPosition(shard, point).orElse(position));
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

    private static long checkRetained(Horizon horizon, long position) {
        if (position < horizon.position()) {
            throw refuse("the point is older than the retained history; the oldest possible point is "
                    + Instant.ofEpochMilli(horizon.timeMs()));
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
