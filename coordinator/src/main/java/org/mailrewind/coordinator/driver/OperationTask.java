package org.mailrewind.coordinator.driver;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.coordinator.driver.ShardTask.Next;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.OperationResult;
import org.mailrewind.coordinator.state.Operations;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;

/** Runs an operation, page by page, on the shards that it concerns. */
final class OperationTask implements ShardTask {
    private final Operation operation;
    private final Environment environment;
    private final Map<Integer, ByteString> nextPages = new HashMap<>();
    private final Map<Integer, Long> removedCounts = new HashMap<>();
    private final OperationResult.Builder result;

    OperationTask(Operation operation, Environment environment) {
        this.operation = operation;
        this.environment = environment;
        this.result = OperationResult.newBuilder().setId(operation.getId());
    }

    @Override
    public int[] listShards() {
        String address = Operations.getMailboxAddress(operation);
        return address.isEmpty()
                ? environment.listShards()
                : new int[] {MailboxId.of(new Address(address)).getShardIndex(environment.getShardCount())};
    }

    @Override
    public ControlRequest.Builder createRequest(int shard) {
        ControlRequest.Builder request =
                ControlRequest.newBuilder().setPage(nextPages.getOrDefault(shard, ByteString.EMPTY));
        return switch (operation.getKindCase()) {
            case PURGE -> request.setPurge(operation.getPurge().toBuilder().setAcceptedMs(getLatestAcceptanceMs()));
            case RESTORE -> request.setRestore(operation.getRestore());
            case START_IMPORT -> request.setStartImport(operation.getStartImport());
            case DELETE_MAILBOX, KIND_NOT_SET -> request.setDeleteMailbox(operation.getDeleteMailbox());
        };
    }

    /** Returns the latest time that any node had when the coordinator accepted the operation. */
    private long getLatestAcceptanceMs() {
        long clockSkewMs = operation.getOrigin().getTimeMs() - operation.getRewindTimeMs();
        return operation.getOrigin().getTimeMs() + clockSkewMs;
    }

    @Override
    public Next onResponse(int shard, ControlResponse response) {
        removedCounts.put(shard, response.getCount());
        nextPages.put(shard, response.getNextPage());
        return response.getNextPage().isEmpty() ? Next.NOTHING : Next.CONTINUE;
    }

    @Override
    public Next onRefusal(int shard, RefusedException refusal) {
        result.setError(refusal.getMessage());
        return Next.NOTHING;
    }

    @Override
    public Command.Builder createResult() {
        long removedCount =
                removedCounts.values().stream().mapToLong(Long::longValue).sum();
        return Command.newBuilder().setOperationFinished(result.setMessagesRemoved(removedCount));
    }
}
