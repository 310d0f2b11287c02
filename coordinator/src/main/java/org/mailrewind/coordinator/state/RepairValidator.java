package org.mailrewind.coordinator.state;

import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.Snapshot;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoOrBuilder;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.EventOrder.Event;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;

/** Refuses a rewind point or a repair that names something unknown, or that reaches back before the rewind point. */
final class RepairValidator {

    /** The events between which the shards reached a point. */
    private record Interval(Event first, Event last) {}

    private final CoordinatorStateOrBuilder state;
    private final Point rewindPoint;
    private final long clockSkewMs;
    private final EventOrder order;
    private final boolean allowsPendingPoints;

    /** @param allowsPendingPoints whether a snapshot or a filter version counts from its acceptance, although a stopped shard may lack it */
    RepairValidator(CoordinatorStateOrBuilder state, Point rewindPoint, long clockSkewMs, boolean allowsPendingPoints) {
        this.allowsPendingPoints = allowsPendingPoints;
        this.state = state;
        this.rewindPoint = rewindPoint;
        this.clockSkewMs = clockSkewMs;
        order = new EventOrder(state, state.getTimeMs());
    }

    static RepairValidator createForUndo(CoordinatorStateOrBuilder state, UndoOrBuilder undo) {
        boolean needsEveryShard = !undo.getAllowsUnavailable() && !UndoScopes.listsOnlyMailboxes(undo.getScope());
        return new RepairValidator(
                state,
                undo.getRewindPoint(),
                undo.getClockSkewMs(),
                !needsEveryShard && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5));
    }

    /** Returns whether {@link #validate} leaves it to the shards to check that {@code operation} follows the rewind point. */
    boolean needsShardCheck(Operation operation) {
        return allowsPendingPoints
                && !rewindPoint.hasTimeMs()
                && isKnown(rewindPoint)
                && locateStart(operation).isBefore(locate("--to", rewindPoint).last());
    }

    void validate(Repair repair) {
        Interval rewind = locate("--to", rewindPoint);
        Interval since = repair.hasSince() ? locate("--since", repair.getSince()) : rewind;
        if (since.last().isBefore(rewind.first())) {
            throw createTooEarly("--since " + Names.formatPoint(repair.getSince()), repair.getSince());
        }
        if (repair.hasUntil() && locate("--until", repair.getUntil()).last().isBefore(since.first())) {
            throw Refusals.createInvalidArgument(
                    "--until " + Names.formatPoint(repair.getUntil()) + " precedes the start of the range, "
                            + Names.formatPoint(repair.hasSince() ? repair.getSince() : rewindPoint));
        }
        repair.getCancelledOperationsList().forEach(id -> checkOperation(id, rewind));
        repair.getRevertedUndosList().forEach(id -> checkRevertedUndo(id, rewind));
        if (repair.hasFilterSource()
                && !repair.hasUntil()
                && !repair.getOverridesLaterFilters()
                && !States.isAtFirstFeatureLevel(state)) {
            RepairFilters.findLatestWithSource(state, repair.getFilterSource())
                    .filter(filter -> rewindPoint.hasFilterVersion()
                            ? filter.getScript().getVersion() >= rewindPoint.getFilterVersion()
                            : !order.locateCommand(filter.getOrigin()).isBefore(rewind.first()))
                    .ifPresent(filter -> checkNotReplaced(filter.getScript().getVersion()));
        }
    }

    /** Returns whether the range of {@code repair} certainly ends before {@code start}. */
    boolean endsBefore(Repair repair, Point start) {
        if (!repair.hasUntil()) {
            return false;
        }
        if (repair.getUntil().equals(start)) {
            return !start.hasTimeMs();
        }
        return isKnown(repair.getUntil())
                && isKnown(start)
                && locate("--until", repair.getUntil())
                        .last()
                        .isBefore(locate("--since", start).first());
    }

    /** A full list may have dropped the point of an open undo. */
    private boolean isKnown(Point point) {
        return point.hasTimeMs()
                || States.findSnapshot(state, point.getSnapshot()).isPresent()
                || States.findFilter(state, point.getFilterVersion()).isPresent();
    }

    /** The operator may mean either to repair what preceded {@code version}, or to return to it. */
    private void checkNotReplaced(long version) {
        States.findFirst(
                        state.getFiltersList(),
                        filter -> filter.getScript().getVersion() > version && filter.getUndo() == 0)
                .ifPresent(successor -> {
                    long later = successor.getScript().getVersion();
                    throw Refusals.createConflict("the repair's script is filter version " + version + ", and "
                            + successor.getOrigin().getActor() + " set version " + later + " after it, at "
                            + Names.formatTime(successor.getOrigin().getTimeMs()) + ". Choose `--until filter:" + later
                            + "` to keep the later verdicts and the active filter, version "
                            + States.getActiveFilter(state).getVersion()
                            + ", or `--override-later-filters` to use the repair's script instead");
                });
    }

    private void checkOperation(long id, Interval rewind) {
        String name = "operation " + Names.formatOperation(id);
        Operation operation = States.findOperation(state, id)
                .orElseThrow(() -> Refusals.createInvalidArgument(
                        "there is no " + name + "; `operation list` shows the operations"));
        // The commit stops a purge on each of its shards.
        boolean canStop = operation.hasPurge() && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5);
        if (operation.getCompletedMs() == 0 && !canStop) {
            throw Refusals.createConflict(name + " is still running; wait until `operation list` shows it as finished");
        }
        // The point's recorded completion can be that of a repeat or of a stopped shard. An unfinished operation can
        // still overtake the point.
        boolean isCheckedByShards =
                LostOperations.isAdopted(operation) || (allowsPendingPoints && operation.getCompletedMs() != 0);
        Event start = locateStart(operation);
        if (start.isBefore(isCheckedByShards ? rewind.first() : rewind.last())) {
            throw createTooEarly(
                    start.isBefore(rewind.first()) ? name : "on some shard, " + name + " possibly",
                    Point.newBuilder()
                            .setTimeMs(order.getRewindTimeMs(operation))
                            .build());
        }
    }

    private Event locateStart(Operation operation) {
        long startMs = operation.getOrigin().getTimeMs();
        return order.locateEvent(operation.getOrigin(), startMs, startMs - operation.getRewindTimeMs());
    }

    private void checkRevertedUndo(long id, Interval rewind) {
        String name = "undo " + Names.formatUndo(id);
        Undo undo = States.findUndo(state, id)
                .orElseThrow(
                        () -> Refusals.createInvalidArgument("there is no " + name + "; `undo list` shows the undos"));
        if (undo.getState() != UndoState.UNDO_STATE_COMMITTED && !UndoConflicts.isDegradedCommit(state, undo)) {
            throw Refusals.createInvalidArgument(
                    name + " is " + Names.formatState(undo.getState()) + ", and only a committed undo can be reverted"
                            + (undo.getState() == UndoState.UNDO_STATE_STAGED
                                    ? "; `undo abort` ends it with the stages so far"
                                    : ""));
        }
        // Every shard activates an undo's filter before its first cutover.
        boolean atActivation =
                rewindPoint.hasFilterVersion() && rewindPoint.getFilterVersion() == undo.getActivatedFilterVersion();
        // The origin of an adopted undo is its adoption, which does not bound its commit from below.
        Event commit = undo.getOrigin().getActor().equals("recovery")
                ? Event.atTime(undo.getCommitStartedMs())
                : order.locateEvent(undo.getOrigin(), undo.getCommitStartedMs(), undo.getClockSkewMs());
        if (!atActivation
                && !followsRewindFilter(undo, commit, rewind)
                && commit.isBefore(allowsPendingPoints ? rewind.first() : rewind.last())) {
            throw createTooEarly("the commit of " + name, undo.getRewindPoint());
        }
    }

    /**
     * Returns whether the directives of {@code commit} activated the rewind point's filter, or a later one. After a recovery,
     * that filter's recorded completion can be that of a repeat.
     */
    private boolean followsRewindFilter(Undo undo, Event commit, Interval rewind) {
        long epoch = undo.getCommitRecoveryEpoch();
        return rewindPoint.hasFilterVersion()
                && epoch < States.getRecoveryEpoch(state)
                && rewind.first().isBefore(commit)
                && States.findFilter(state, rewindPoint.getFilterVersion())
                        .filter(filter -> filter.getScript().getRecoveryEpoch() == epoch)
                        .isPresent();
    }

    private RefusedException createTooEarly(String subject, Point workingPoint) {
        return Refusals.createInvalidArgument(subject + " precedes the rewind point " + Names.formatPoint(rewindPoint)
                + "; start the undo with --to " + Names.formatPoint(workingPoint) + " or an earlier point");
    }

    private Interval locateTask(Origin origin, long completedMs) {
        return new Interval(
                order.locateCommand(origin),
                completedMs == 0 ? Event.atTime(Long.MAX_VALUE) : order.locateEvent(origin, completedMs, 0));
    }

    private Interval locate(String option, Point point) {
        String subject = option + " " + Names.formatPoint(point);
        return switch (point.getKindCase()) {
            case TIME_MS -> {
                if (point.getTimeMs() > state.getTimeMs() + clockSkewMs) {
                    throw Refusals.createInvalidArgument(subject + " is in the future; the cluster's time is "
                            + Names.formatTime(state.getTimeMs()));
                }
                yield new Interval(Event.atTime(point.getTimeMs()), Event.atTime(point.getTimeMs()));
            }
            case SNAPSHOT -> {
                Snapshot snapshot = States.findSnapshot(state, point.getSnapshot())
                        .orElseThrow(() ->
                                Refusals.createInvalidArgument(subject + " names no snapshot; see `snapshot list`"));
                if (snapshot.getCompletedMs() == 0 && !allowsPendingPoints) {
                    throw Refusals.createConflict(
                            subject + " is not recorded on every shard yet; see `cluster status`");
                }
                // The time of an adopted snapshot follows every verb before it, whenever its adoption completed.
                yield locateTask(
                        snapshot.getOrigin(),
                        snapshot.getIsAdopted() ? snapshot.getOrigin().getTimeMs() : snapshot.getCompletedMs());
            }
            case FILTER_VERSION -> {
                Filter filter = States.findFilter(state, point.getFilterVersion())
                        .orElseThrow(() -> Refusals.createInvalidArgument(
                                subject + " names no filter activation; see `filter list`"));
                yield locateTask(filter.getOrigin(), filter.getCompletedMs());
            }
            case KIND_NOT_SET -> throw Refusals.createInvalidArgument(option + " needs a point");
        };
    }

    /** A scope lists each spelling of an address. */
    static void checkSingleMailbox(UndoScope scope) {
        long mailboxCount = scope.getAddressesList().stream()
                .map(address -> new Address(address).getComparisonKey())
                .distinct()
                .count();
        if (mailboxCount != 1 || scope.getDomainsCount() > 0) {
            throw Refusals.createInvalidArgument(
                    "--user-filter repairs one user's script; start the undo with exactly one --mailbox and no --domain");
        }
    }
}
