package org.mailrewind.shard;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.FollowerMessage;
import org.mailrewind.shard.replica.FilterScheduler;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;

/** Gives the undo engine access to its replica. */
final class ReplicaContext implements ShardContext {
    static final RpcMethod<FollowerMessage, FollowerMessage> CALL_FOLLOWER =
            RpcMethod.of("shard.CallFollower", FollowerMessage.parser(), FollowerMessage.parser());

    private final RpcClient rpcClient;
    private final FilterScheduler filterScheduler;
    private final ShardReplica replica;
    private final NodeAddress nodeAddress;

    ReplicaContext(
            ShardReplica replica, NodeAddress nodeAddress, RpcClient rpcClient, FilterScheduler filterScheduler) {
        this.filterScheduler = filterScheduler;
        this.rpcClient = rpcClient;
        this.replica = replica;
        this.nodeAddress = nodeAddress;
    }

    @Override
    public int getShard() {
        return replica.getShard();
    }

    @Override
    public NodeAddress getNodeAddress() {
        return nodeAddress;
    }

    @Override
    public long getTimeMs() {
        return replica.getTimeMs();
    }

    @Override
    @SuppressWarnings("unchecked") // The result is what ShardUndo.apply returned.
    public CompletableFuture<List<CutoverOutcome>> propose(ByteString command) {
        return replica.getProposer()
                .submit(Command.newBuilder().setUndo(command))
                .thenApply(result -> (List<CutoverOutcome>) result);
    }

    @Override
    public boolean hasRecentLongBatch() {
        return replica.hasRecentLongBatch();
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return replica.readBarrier();
    }

    @Override
    public void learnCommit(long term, long index) {
        replica.getGroup().learnCommit(term, index);
    }

    @Override
    public ShardView openView() {
        return replica.openBulkView();
    }

    @Override
    public CompletableFuture<Void> holdWrites(MailboxId mailbox, Duration timeout) {
        return replica.getProposer().holdWrites(mailbox, timeout).thenAccept(_ -> {});
    }

    @Override
    public void releaseWrites(MailboxId mailbox) {
        replica.getProposer().releaseWrites(mailbox);
    }

    @Override
    public void setWritesRefused(MailboxId mailbox, boolean refused) {
        replica.getProposer().setWritesRefused(mailbox, refused);
    }

    @Override
    public boolean hasActiveSession(MailboxId mailbox) {
        return replica.getMailboxService().hasActiveSession(mailbox);
    }

    @Override
    public List<NodeAddress> listFollowers() {
        return replica.getGroup().getStatus().voters().stream()
                .filter(voter -> !voter.equals(nodeAddress))
                .toList();
    }

    @Override
    public CompletableFuture<ByteString> callFollower(NodeAddress follower, ByteString request, Duration timeout) {
        FollowerMessage message = FollowerMessage.newBuilder()
                .setShard(getShard())
                .setPayload(request)
                .build();
        return rpcClient.call(follower, CALL_FOLLOWER, message, timeout).thenApply(FollowerMessage::getPayload);
    }

    @Override
    public void reportSlowFilter(Address address) {
        filterScheduler.reportSlowFilter(MailboxId.of(address), address.value());
    }

    @Override
    public void reportIfCorrupt(Throwable failure) {
        // An undo does not repeat a failed mailbox by itself, so another replica must take over.
        replica.rebuildIfCorrupt(failure);
    }
}
