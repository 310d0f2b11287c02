package org.mailrewind.coordinator.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.FilterForecast;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoOrBuilder;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;

/** Relates an undo's repair to the filter versions. */
public final class RepairFilters {
    private RepairFilters() {}

    /** Returns {@code undo} with its {@code filter_forecast}, unless it has ended or its last commit has begun. */
    public static Undo addForecast(CoordinatorStateOrBuilder state, Undo undo) {
        if (!UndoTransitions.isRevisable(undo.getState()) && !undo.getExtent().getKeepsOpen()) {
            return undo;
        }
        FilterForecast.Builder forecast = FilterForecast.newBuilder()
                .setActiveVersion(States.getActiveFilter(state).getVersion());
        findSourceToActivate(state, undo).ifPresent(source -> {
            forecast.setActivates(true);
            if (source.isEmpty()) {
                forecast.setSameAsVersion(0);
            } else {
                findLatestWithSource(state, source)
                        .ifPresent(filter ->
                                forecast.setSameAsVersion(filter.getScript().getVersion()));
            }
        });
        return undo.toBuilder().setFilterForecast(forecast).build();
    }

    /**
     * Returns the repair's filter if its range is open. Otherwise, if the repair's reverts change which filter version
     * is in force, returns that one. An undo with a scope activates none.
     */
    static Optional<String> findSourceToActivate(CoordinatorStateOrBuilder state, UndoOrBuilder undo) {
        if (!undo.getScope().equals(UndoScope.getDefaultInstance())) {
            return Optional.empty();
        }
        Repair repair = undo.getRepair();
        if (repair.hasFilterSource() && !repair.hasUntil() && repair.getSupersedingFilterVersion() == 0) {
            return Optional.of(repair.getFilterSource());
        }
        if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)) {
            List<Undo> undosBeforeCommit = state.getUndosList().stream()
                    .map(other -> UndoConflicts.isDegradedCommit(state, other)
                            ? other.toBuilder()
                                    .setState(UndoState.UNDO_STATE_COMMITTED)
                                    .build()
                            : other)
                    .toList();
            List<Undo> undosAfterCommit = new ArrayList<>(undosBeforeCommit);
            undosAfterCommit.add(Undo.newBuilder()
                    .setId(undo.getId())
                    .setState(UndoState.UNDO_STATE_COMMITTED)
                    .setRepair(repair)
                    .build());
            FilterScript inForce = findFilterInForce(state, new CommittedUndos(undosAfterCommit));
            return inForce.equals(findFilterInForce(state, new CommittedUndos(undosBeforeCommit)))
                    ? Optional.empty()
                    : Optional.of(inForce.getSource());
        }
        FilterScript restored = States.findFirst(
                        state.getFiltersList().reversed(),
                        filter -> !repair.getRevertedUndosList().contains(filter.getUndo()))
                .map(Filter::getScript)
                .orElse(FilterScript.getDefaultInstance());
        return restored.equals(States.getActiveFilter(state)) ? Optional.empty() : Optional.of(restored.getSource());
    }

    /**
     * Returns the latest version that an operator set, or that is the filter of a repair in force. A version that a
     * revert added only repeats an earlier one, and does not count.
     */
    private static FilterScript findFilterInForce(CoordinatorStateOrBuilder state, CommittedUndos committed) {
        return States.findFirst(
                        state.getFiltersList().reversed(),
                        filter -> States.findUndo(state, filter.getUndo())
                                .map(undo -> undo.getRepair().hasFilterSource()
                                        && !undo.getRepair().hasUntil()
                                        && undo.getRepair()
                                                .getFilterSource()
                                                .equals(filter.getScript().getSource())
                                        && committed.isInForceOutsideScopes(undo))
                                .orElse(true))
                .map(Filter::getScript)
                .orElse(FilterScript.getDefaultInstance());
    }

    static Optional<Filter> findLatestWithSource(CoordinatorStateOrBuilder state, String source) {
        List<String> lines = listSignificantLines(source);
        return States.findFirst(
                state.getFiltersList().reversed(),
                filter -> listSignificantLines(filter.getScript().getSource()).equals(lines));
    }

    /** Two copies of a script may differ in byte order mark, line endings, indentation, blank lines and comment lines. */
    private static List<String> listSignificantLines(String source) {
        return source.replace("\uFEFF", "")
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .toList();
    }
}
