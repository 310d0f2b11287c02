package org.mailrewind.raft.replication;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.mailrewind.raft.concurrent.GroupExecutor;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.jraft.MessageSender;
import org.mailrewind.raft.replication.ReplicationPacer.AppendSummary;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** Sends one replica's library messages. Responses never run on the sending thread, which holds library locks. */
public final class OutboundMessages implements MessageSender {
    private final NodeContext context;
    private final GroupExecutor executor;
    private final ReplicationPacer pacer;
    private final Map<Endpoint, NodeAddress> addresses = new ConcurrentHashMap<>();
    private final Set<NodeAddress> downloadingPeers = ConcurrentHashMap.newKeySet();

    public OutboundMessages(NodeContext context, GroupExecutor executor, ReplicationPacer pacer) {
        this.context = context;
        this.executor = executor;
        this.pacer = pacer;
    }

    /** Returns whether a follower is downloading this replica's checkpoint. */
    public boolean isTransferringCheckpoint() {
        return !downloadingPeers.isEmpty();
    }

    @Override
    public void send(Endpoint endpoint, Object request, InvokeCallback callback, Duration timeout) {
        NodeAddress peer = addresses.computeIfAbsent(endpoint, _ -> NodeAddress.parse(endpoint.toString()));
        if (request instanceof AppendEntriesRequest append) {
            sendEntries(endpoint, peer, append, callback, timeout);
            return;
        }
        RpcClient client = context.client();
        CompletableFuture<? extends Message> response = switch (request) {
            case RequestVoteRequest vote
            when vote.getPreVote() ->
                CompletableFuture.completedFuture(RequestVoteResponse.newBuilder()
                        .setTerm(0)
                        .setGranted(false)
                        .build()); // Only the Elector starts elections.
            case RequestVoteRequest vote -> client.call(peer, LibraryProtocol.REQUEST_VOTE, vote, timeout);
            case TimeoutNowRequest handOver -> client.call(peer, LibraryProtocol.TIMEOUT_NOW, handOver, timeout);
            case InstallSnapshotRequest install -> offerCheckpoint(peer, install, timeout);
            case GetFileRequest read ->
                client.call(peer, LibraryProtocol.GET_FILE, read, timeout)
                        .thenCompose(chunk -> context.transferThrottle().delay(chunk));
            default ->
                throw new IllegalArgumentException(
                        "unsupported message " + request.getClass().getName());
        };
        response.whenCompleteAsync(callback::complete, Workers::runBlocking);
    }

    private void sendEntries(
            Endpoint endpoint,
            NodeAddress peer,
            AppendEntriesRequest request,
            InvokeCallback callback,
            Duration timeout) {
        AppendSummary summary = new AppendSummary(request);
        boolean heartbeat = request.getEntriesCount() == 0 && !request.hasData();
        CompletableFuture<AppendEntriesResponse> result =
                context.client().call(peer, LibraryProtocol.APPEND_ENTRIES, request, timeout);
        AtomicBoolean sending = new AtomicBoolean(true);
        result.whenComplete((response, failure) -> {
            Runnable delivery = () -> callback.complete(response, failure);
            boolean accepted = response != null && response.getSuccess() && response.getTerm() == summary.term();
            if (heartbeat) {
                executor.execute(delivery);
            } else if (sending.get()) {
                executor.execute(() -> pacer.onResponse(endpoint, summary, accepted, delivery));
            } else {
                pacer.onResponse(endpoint, summary, accepted, delivery);
            }
        });
        sending.set(false);
    }

    /**
     * While a learner is promoted, the library runs two replicators for it. A second offer would end the first, which
     * closes the files that the peer is downloading, and the two would go on interrupting each other.
     */
    private CompletableFuture<? extends Message> offerCheckpoint(
            NodeAddress peer, InstallSnapshotRequest request, Duration timeout) {
        if (!downloadingPeers.add(peer)) {
            return CompletableFuture.completedFuture(
                    LibraryProtocol.createError(RaftError.EBUSY, "the peer is downloading a checkpoint"));
        }
        return context.client()
                .call(peer, LibraryProtocol.INSTALL_CHECKPOINT, request, timeout)
                .whenComplete((_, _) -> downloadingPeers.remove(peer));
    }
}
