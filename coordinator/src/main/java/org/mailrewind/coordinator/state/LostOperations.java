package org.mailrewind.coordinator.state;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.mailrewind.client.proto.CatchUpStatusOrBuilder;
import org.mailrewind.client.proto.ShardOperation;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Origin;

/**
 * Lists the operations that a shard has applied and a recovery has dropped from the coordinator's log,
 * so that an undo can cancel them. They count as completed, so they remove nothing more.
 */
public final class LostOperations {
    private LostOperations() {}

    /** Returns the operations of {@code status} whose part on that shard {@code state} lacks. */
    public static List<ShardOperation> listLost(CoordinatorStateOrBuilder state, CatchUpStatusOrBuilder status) {
        NavigableMap<Long, Operation> operationsById = indexOperations(state);
        // A full list drops its oldest operations.
        long minId = operationsById.size() < Catalog.MAX_OPERATION_COUNT ? 0 : operationsById.firstKey();
        return status.getOperationsList().stream()
                .filter(part -> {
                    Operation known = operationsById.get(part.getId());
                    return known == null
                            ? part.getId() > minId
                            : isAdopted(known) && !known.getSourceShardsList().contains(status.getShard());
                })
                .toList();
    }

    static boolean isAdopted(Operation operation) {
        return operation.getSourceShardsCount() > 0;
    }

    static void adoptOperations(CoordinatorState.Builder state, CatchUpStatusOrBuilder status) {
        NavigableMap<Long, Operation> operationsById = indexOperations(state);
        for (ShardOperation part : listLost(state, status)) {
            Operation.Builder operation =
                    operationsById.getOrDefault(part.getId(), Operation.getDefaultInstance()).toBuilder();
            addPart(operation, part);
            operationsById.put(
                    part.getId(),
                    operation
                            .addSourceShards(status.getShard())
                            .setCompletedMs(state.getTimeMs())
                            .build());
        }
        while (operationsById.size() > Catalog.MAX_OPERATION_COUNT
                && operationsById.sequencedValues().getFirst().getCompletedMs() != 0) {
            operationsById.pollFirstEntry();
        }
        state.clearOperations().addAllOperations(operationsById.values());
    }

    private static void addPart(Operation.Builder operation, ShardOperation part) {
        long timeMs = operation.getSourceShardsCount() == 0
                ? part.getRewindTimeMs()
                : Math.min(operation.getRewindTimeMs(), part.getRewindTimeMs());
        operation
                .setId(part.getId())
                .setOrigin(Origin.newBuilder().setActor("recovery").setTimeMs(timeMs))
                .setRewindTimeMs(timeMs)
                .setMessagesRemoved(operation.getMessagesRemoved() + part.getMessagesRemoved());
        if (part.hasPurge()) {
            operation.setPurge(part.getPurge());
        } else if (part.hasDeleteMailbox()) {
            operation.setDeleteMailbox(part.getDeleteMailbox());
        } else if (part.hasRestore()) {
            operation.setRestore(part.getRestore());
        } else if (part.hasStartImport()) {
            operation.setStartImport(part.getStartImport());
        }
        if (!part.getIsFinished()) {
            operation.setError("a recovery of the coordinator has stopped this "
                    + (part.hasRestore()
                            ? "restore; repeat it for the remaining messages"
                            : "purge; repeat it to remove the remaining messages"));
        }
    }

    private static NavigableMap<Long, Operation> indexOperations(CoordinatorStateOrBuilder state) {
        NavigableMap<Long, Operation> operationsById = new TreeMap<>();
        state.getOperationsList().forEach(operation -> operationsById.put(operation.getId(), operation));
        return operationsById;
    }
}
