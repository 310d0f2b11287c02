package org.mailrewind.coordinator.driver;

import java.util.List;
import java.util.Optional;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.Query;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.NoticeCommands;
import org.mailrewind.coordinator.state.RepairFilters;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoDirectives;

/** Selects the part of the replicated state that a {@link Query} asks for. */
final class Queries {
    private Queries() {}

    static CoordinatorState.Builder select(CoordinatorState state, Query query) {
        CoordinatorState.Builder result = CoordinatorState.newBuilder();
        boolean listing = query.getSelectorCase() == Query.SelectorCase.SELECTOR_NOT_SET;
        long id = query.getId();
        return switch (query.getSubject()) {
            case SUBJECT_FILTERS ->
                result.addAllFilters(
                        listing
                                ? state.getFiltersList().stream()
                                        .map(Queries::abridge)
                                        .toList()
                                : toList(States.findFilter(
                                        state,
                                        id == 0 ? States.getActiveFilter(state).getVersion() : id)));
            case SUBJECT_SNAPSHOTS ->
                result.addAllSnapshots(
                        listing ? state.getSnapshotsList() : toList(States.findSnapshot(state, query.getName())));
            case SUBJECT_OPERATIONS ->
                result.addAllOperations(listing ? state.getOperationsList() : toList(States.findOperation(state, id)));
            case SUBJECT_UNDOS ->
                result.addAllOpenUndoIds(States.listOpenUndos(state).stream()
                                .map(Undo::getId)
                                .toList())
                        .addAllUndos(
                                listing
                                        ? state.getUndosList().stream()
                                                .map(Queries::abridge)
                                                .toList()
                                        : toList((id == 0 ? States.findCurrentUndo(state) : States.findUndo(state, id))
                                                .map(undo -> RepairFilters.addForecast(state, undo))));
            case SUBJECT_AUDIT -> result.addAllAuditEntries(state.getAuditEntriesList());
            case SUBJECT_TOPOLOGY -> result.setTopology(state.getTopology());
            case SUBJECT_NOTICES ->
                result.setNoticeSettings(state.getNoticeSettings())
                        .addAllUndos(NoticeCommands.listRevisableUndos(state));
            case UNRECOGNIZED -> result;
        };
    }

    /** Returns whether anything in a selection is in progress. */
    static boolean isInProgress(CoordinatorStateOrBuilder selection) {
        return selection.getFiltersList().stream().anyMatch(filter -> filter.getCompletedMs() == 0)
                || selection.getSnapshotsList().stream().anyMatch(snapshot -> snapshot.getCompletedMs() == 0)
                || selection.getOperationsList().stream().anyMatch(operation -> operation.getCompletedMs() == 0)
                || selection.getUndosList().stream().anyMatch(UndoDirectives::isRunning);
    }

    private static Filter abridge(Filter filter) {
        return filter.toBuilder()
                .setScript(filter.getScript().toBuilder().clearSource())
                .build();
    }

    private static Undo abridge(Undo undo) {
        Undo.Builder abridged = undo.toBuilder().clearNotice().clearPreview();
        abridged.getSummaryBuilder()
                .clearNodes()
                .getTotalsBuilder()
                .clearChangeTotals()
                .clearVerdictChanges();
        if (undo.getRepair().hasFilterSource()) {
            abridged.getRepairBuilder().setFilterSource("");
        }
        if (undo.getRepair().hasUserFilterSource()) {
            abridged.getRepairBuilder().setUserFilterSource("");
        }
        return abridged.build();
    }

    private static <T> List<T> toList(Optional<T> item) {
        return item.stream().toList();
    }
}
