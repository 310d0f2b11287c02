package org.mailrewind.coordinator.driver;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Snapshot;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.States;

/** Keeps exactly those {@link ShardTask}s running that the replicated state has not recorded as finished. */
final class TaskSet {
    /** Identifies a task's work, so that a change of the state restarts only what it changes. */
    private sealed interface Key {
        record OfFilter(long version) implements Key {}

        record OfSnapshot(String name) implements Key {}

        record OfOperation(long id) implements Key {}

        record OfDirective(long sequence) implements Key {}

        record OfOmittedShards(long sequence) implements Key {}
    }

    private final Environment environment;
    private final Map<Key, TaskRunner> runners = new HashMap<>();
    private final Map<Long, UndoTask> undoTasksById = new HashMap<>();

    TaskSet(Environment environment) {
        this.environment = environment;
    }

    void reconcile() {
        CoordinatorState state = environment.state().get();
        if (!state.hasTopology()) {
            return;
        }
        Set<Key> requiredKeys = new HashSet<>();
        Set<Long> pendingUndoIds = new HashSet<>();
        for (Undo undo : States.listPendingUndos(state)) {
            pendingUndoIds.add(undo.getId());
            require(requiredKeys, new Key.OfDirective(undo.getSequence()), () -> createUndoTask(undo));
        }
        undoTasksById.keySet().retainAll(pendingUndoIds);
        for (Undo undo : States.listOpenUndos(state)) {
            if (OmittedShardTask.isNeeded(undo)) {
                require(
                        requiredKeys,
                        new Key.OfOmittedShards(undo.getSequence()),
                        () -> new OmittedShardTask(undo, environment));
            }
        }
        if (state.getFiltersCount() > 0 && state.getFiltersList().getLast().getCompletedMs() == 0) {
            FilterScript script = States.getActiveFilter(state);
            require(requiredKeys, new Key.OfFilter(script.getVersion()), () -> new FilterTask(script, environment));
        }
        for (Snapshot snapshot : state.getSnapshotsList()) {
            if (snapshot.getCompletedMs() == 0) {
                String name = snapshot.getName();
                require(requiredKeys, new Key.OfSnapshot(name), () -> new SnapshotTask(snapshot, environment));
            }
        }
        for (Operation operation : state.getOperationsList()) {
            if (operation.getCompletedMs() == 0) {
                require(
                        requiredKeys,
                        new Key.OfOperation(operation.getId()),
                        () -> new OperationTask(operation, environment));
            }
        }
        cancelAllExcept(requiredKeys);
    }

    /** Returns {@code undo} with the running sums of its present step. */
    Undo addProgress(Undo undo) {
        UndoTask task = undoTasksById.get(undo.getId());
        return task == null ? undo : task.addProgress(undo);
    }

    /** Returns zero if no shard has advanced a pending undo step during this leadership. */
    long getLastUndoProgressMs() {
        return undoTasksById.values().stream()
                .mapToLong(UndoTask::getLastProgressMs)
                .max()
                .orElse(0);
    }

    /** Returns the mailboxes that the running commits have left, for each shard that has reported. */
    Map<Integer, Long> countUncommittedMailboxes() {
        Map<Integer, Long> countsByShard = new HashMap<>();
        undoTasksById.values().forEach(task -> task.addUncommittedCounts(countsByShard));
        return countsByShard;
    }

    void cancelAll() {
        cancelAllExcept(Set.of());
    }

    private UndoTask createUndoTask(Undo undo) {
        UndoTask task = new UndoTask(undo, environment);
        UndoTask previous = undoTasksById.put(undo.getId(), task);
        if (previous != null) {
            task.inheritProgress(previous);
        }
        return task;
    }

    private void require(Set<Key> requiredKeys, Key key, Supplier<ShardTask> task) {
        requiredKeys.add(key);
        if (!runners.containsKey(key)) {
            TaskRunner runner = new TaskRunner(task.get(), environment);
            runners.put(key, runner);
            runner.start();
        }
    }

    private void cancelAllExcept(Set<Key> requiredKeys) {
        for (Key key : List.copyOf(runners.keySet())) {
            if (!requiredKeys.contains(key)) {
                requireNonNull(runners.remove(key)).cancel();
            }
        }
    }
}
