package org.mailrewind.shard.undo.userfilter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.mailrewind.model.Address;
import org.mailrewind.model.proto.ChangeScript;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.Repair;
import org.mailrewind.replay.plan.ActiveRepairs;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.store.ScriptTable;

/**
 * A mailbox's scripts in one plan. Mail that arrived between a repair and its revert keeps the scripts that the repair gave it,
 * so the scripts of a delivery can differ from those at the end.
 */
final class ScriptPlan {
    private sealed interface Event {}

    /** @param revertedUndos the undos that cancel the verb, but are out of force in this plan */
    private record Change(long position, ChangeScript change, boolean isCancelled, List<Long> revertedUndos)
            implements Event {}

    private record Cutover(long position, long undo, boolean isReverted) implements Event {}

    private final ShardPlan plan;
    private final List<Event> events = new ArrayList<>(0);
    private final List<Cutover> cutovers = new ArrayList<>(0);

    /** The cutovers, by undo, whose repair is reverted in this plan, and was still in force live at the planned position. */
    private Map<Long, Cutover> retainedCutovers = Map.of();

    /** The committed undos that cancel one of the planned changes, whether or not they are in force. */
    private final Set<Long> cancellingUndos = new HashSet<>(0);

    private ScriptTimeline timeline = new ScriptTimeline();

    ScriptPlan(ShardPlan plan) {
        this.plan = plan;
    }

    /** Returns the scripts of a delivery at the planned position. */
    ScriptTimeline getDeliveryTimeline() {
        return timeline;
    }

    /** Returns the scripts that a cutover at the planned position leaves. */
    ScriptTimeline computeFinalTimeline(ScriptTable table) {
        return retainedCutovers.isEmpty() ? timeline : replayEvents(table, Map.of());
    }

    void planChange(
            ScriptTable table, Address address, RecordOutline outline, boolean isCancelled, LongPredicate isReverted) {
        List<Long> undos = plan.getReplayPlan(address).listCommittedRepairs().stream()
                .filter(repair -> repair.cancelsVerb(outline))
                .map(Repair::undo)
                .toList();
        cancellingUndos.addAll(undos);
        List<Long> revertedUndos = undos.stream().filter(isReverted::test).toList();
        addEvent(
                table,
                new Change(
                        outline.getPosition(),
                        outline.parseRecord().getVerb().getChangeScript(),
                        isCancelled,
                        revertedUndos));
    }

    void planCutover(ScriptTable table, long position, long undo, boolean isReverted) {
        Cutover cutover = new Cutover(position, undo, isReverted);
        cutovers.add(cutover);
        addEvent(table, cutover);
        Map<Long, Cutover> retained = listLiveCutovers().stream()
                .filter(live -> live.isReverted() && !isRevertedBelowLevel5(live.undo()))
                .collect(Collectors.toMap(Cutover::undo, live -> live));
        if (!retained.equals(retainedCutovers)) {
            retainedCutovers = retained;
            timeline = replayEvents(table, retained);
        }
    }

    /** Returns the cutovers whose repairs were in force live at the planned position. */
    private List<Cutover> listLiveCutovers() {
        ActiveRepairs live = new ActiveRepairs(cutovers.stream()
                .map(cutover -> new ActiveRepairs.BoundedRepair(
                        plan.getReplayPlan().getCommittedRepair(cutover.undo()), cutover.position()))
                .toList());
        return cutovers.stream()
                .filter(cutover -> !live.isReverted(cutover.undo()))
                .toList();
    }

    private void addEvent(ScriptTable table, Event event) {
        events.add(event);
        applyEvent(table, event, timeline, retainedCutovers);
    }

    private ScriptTimeline replayEvents(ScriptTable table, Map<Long, Cutover> retained) {
        ScriptTimeline result = new ScriptTimeline();
        events.forEach(event -> applyEvent(table, event, result, retained));
        return result;
    }

    private void applyEvent(ScriptTable table, Event event, ScriptTimeline target, Map<Long, Cutover> retained) {
        switch (event) {
            case Change change ->
                target.planChange(
                        table,
                        change.change(),
                        change.position(),
                        change.isCancelled()
                                || change.revertedUndos().stream()
                                        .map(retained::get)
                                        .anyMatch(
                                                cutover -> cutover != null && change.position() < cutover.position()));
            case Cutover(long position, long undo, boolean isReverted)
            when isReverted && !retained.containsKey(undo) ->
                target.planRevertedCutover(table, position, !isRevertedBelowLevel5(undo));
            case Cutover(long position, long undo, boolean _) ->
                target.planCutover(
                        table, position, undo, mayBeRevisedBelowLevel5(undo) ? null : plan.findInstalledSource(undo));
        }
    }

    private boolean isRevertedBelowLevel5(long undo) {
        return hasRepairBelowLevel5(repair -> repair.revertedUndos().contains(undo));
    }

    /** Returns whether release 0.4.0 has changed the scripts' history after {@code undo}. Its result must stand. */
    private boolean mayBeRevisedBelowLevel5(long undo) {
        return hasRepairBelowLevel5(repair -> repair.undo() > undo
                && (!repair.revertedUndos().isEmpty()
                        || !repair.cancelledClients().isEmpty()));
    }

    /**
     * Returns whether an undo from below feature level 5 may have given the delivery at {@code position} another script.
     *
     * @param userFilterUndo the undo whose script replaces the active one in this plan, or zero
     */
    boolean isChangedBelowLevel5(long position, long userFilterUndo) {
        return hasRepairBelowLevel5(repair -> repair.cutoverEndPosition() > position
                && (repair.undo() == userFilterUndo
                        || cancellingUndos.contains(repair.undo())
                        || !repair.revertedUndos().isEmpty()));
    }

    boolean hasRepairBelowLevel5(Predicate<Repair> predicate) {
        return plan.getReplayPlan().listCommittedRepairs().stream()
                .filter(repair -> repair.cutoverEndPosition() <= plan.getLastPositionBelowLevel5())
                .anyMatch(predicate);
    }
}
