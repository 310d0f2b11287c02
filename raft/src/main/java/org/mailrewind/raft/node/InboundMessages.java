package org.mailrewind.raft.node;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.RecoveryFence;
import org.mailrewind.raft.integrity.StoredIndexes;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.proto.HeartbeatRequest;
import org.mailrewind.raft.proto.HeartbeatResponse;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.proto.VerifyCheckpointRequest;
import org.mailrewind.raft.recovery.UnsharedEntries;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the Raft layer's requests to the node's replicas, and refuses those that the recovery fence forbids. */
final class InboundMessages {
    private static final Logger LOG = LoggerFactory.getLogger(InboundMessages.class);
    private static final ErrorResponse NOT_RUNNING =
            LibraryProtocol.createError(RaftError.ENOENT, "the replica is not running");
    private static final ErrorResponse FENCED = LibraryProtocol.createError(RaftError.EBUSY, "the replica is fenced");
    private static final ErrorResponse DISK_FULL = LibraryProtocol.createError(RaftError.EBUSY, "the disk is full");

    private final NodeContext context;
    private final Map<String, ReplicaSupervisor<?, ?>> replicas;

    /** Returns the response, or null if it is passed to {@code done}. */
    private interface LibraryHandler {
        @Nullable
        Message handle(Incarnation<?, ?> replica, RpcRequestClosure done);
    }

    InboundMessages(NodeContext context, Map<String, ReplicaSupervisor<?, ?>> replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    void register(RpcServer server) {
        context.client().addDisconnectListener(this::handleDisconnect);
        server.register(LibraryProtocol.APPEND_ENTRIES, this::handleAppendEntries);
        server.register(LibraryProtocol.REQUEST_VOTE, this::handleVoteRequest);
        server.register(LibraryProtocol.TIMEOUT_NOW, this::handleHandOver);
        server.register(LibraryProtocol.INSTALL_CHECKPOINT, this::handleInstallCheckpoint);
        server.register(LibraryProtocol.GET_FILE, this::handleGetFile);
        server.register(LibraryProtocol.HEARTBEAT, this::handleHeartbeat);
        server.register(LibraryProtocol.PROBE, this::handleProbe);
        server.register(LibraryProtocol.VERIFY_CHECKPOINT, this::handleVerifyCheckpoint);
    }

    private void handleDisconnect(NodeAddress peer) {
        for (String groupId : replicas.keySet()) {
            Optional.ofNullable(findRunning(groupId)).ifPresent(replica -> replica.elector.onDisconnect(peer));
        }
    }

    private @Nullable Incarnation<?, ?> findRunning(String groupId) {
        ReplicaSupervisor<?, ?> supervisor = replicas.get(groupId);
        return supervisor == null ? null : supervisor.getRunning();
    }

    private <R extends Message> CompletableFuture<R> dispatch(
            String groupId,
            Class<R> responseType,
            BiConsumer<Incarnation<?, ?>, Runnable> scheduler,
            LibraryHandler handler) {
        Incarnation<?, ?> replica = findRunning(groupId);
        if (replica == null) {
            return CompletableFuture.completedFuture(LibraryProtocol.toResponse(NOT_RUNNING, responseType));
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        scheduler.accept(replica, () -> {
            // A replica that fails meanwhile may have misjudged the request, so its answer is withheld.
            Consumer<Message> respond = response -> result.complete(
                    LibraryProtocol.toResponse(replica.isInService() ? response : NOT_RUNNING, responseType));
            try {
                Message response = replica.isInService()
                        ? handler.handle(replica, LibraryProtocol.createClosure(respond))
                        : NOT_RUNNING;
                if (response != null) {
                    respond.accept(response);
                }
            } catch (RuntimeException e) {
                LOG.debug("Group {} failed to handle a request", groupId, e);
                respond.accept(LibraryProtocol.createError(RaftError.EINTERNAL, e.toString()));
            }
        });
        return result;
    }

    private static void scheduleBlocking(Incarnation<?, ?> replica, Runnable task) {
        Workers.runBlocking(task);
    }

    /** A new leader serves no read before it has committed the entries of earlier terms. */
    private boolean tryReserveSpace(Incarnation<?, ?> replica, AppendEntriesRequest request) {
        if (!context.disk().isLow() || request.getData().isEmpty()) {
            return true;
        }
        boolean unblocking = request.getEntries(0).getTerm() < request.getTerm() || replica.needsEntryForCheckpoint();
        return context.disk().tryAcceptEntries(request.getData().size(), replica.isRequiredForQuorum(), unblocking);
    }

    private CompletableFuture<AppendEntriesResponse> handleAppendEntries(AppendEntriesRequest request) {
        BiConsumer<Incarnation<?, ?>, Runnable> scheduler = (replica, task) -> {
            if (!replica.executor.isIdle() || !replica.node.tryRunAsFollower(request, task)) {
                replica.executor.execute(task);
            }
        };
        return dispatch(request.getGroupId(), AppendEntriesResponse.class, scheduler, (replica, done) -> {
            if (!admitLeader(replica, request.getTerm())
                    || request.getCommittedIndex() < replica.elector.getWitnessedCommitIndex(request.getTerm())
                    || !replica.historyGuard.admitEntries(request, () -> request.getTerm() >= replica.node.getTerm())
                    || !admitOverwrite(replica, request)) {
                return FENCED;
            }
            if (!tryReserveSpace(replica, request)) {
                return DISK_FULL;
            }
            return replica.node.handleAppendEntriesRequest(
                    replica.applyPacer.pace(matchCompactedEntry(replica, request)), done);
        });
    }

    /**
     * Every leader holds the entries of this replica's checkpoint, so they match. The library would compare the term of a
     * dropped entry to 0 and refuse it, and a leader whose own checkpoint is older would never advance.
     */
    private static AppendEntriesRequest matchCompactedEntry(Incarnation<?, ?> replica, AppendEntriesRequest request) {
        return replica.node.getLogManager().isCompacted(request.getPrevLogIndex())
                ? request.toBuilder().setPrevLogTerm(0).build()
                : request;
    }

    private CompletableFuture<RequestVoteResponse> handleVoteRequest(RequestVoteRequest request) {
        return dispatch(
                request.getGroupId(),
                RequestVoteResponse.class,
                InboundMessages::scheduleBlocking,
                (replica, _) -> replica.elector.onVoteRequest(request)
                        ? replica.node.handleRequestVoteRequest(request)
                        : FENCED);
    }

    private CompletableFuture<TimeoutNowResponse> handleHandOver(TimeoutNowRequest request) {
        return dispatch(
                request.getGroupId(),
                TimeoutNowResponse.class,
                InboundMessages::scheduleBlocking,
                (replica, done) -> replica.elector.onHandOver(request.getTerm())
                        ? replica.node.handleTimeoutNowRequest(request, done)
                        : FENCED);
    }

    private CompletableFuture<InstallSnapshotResponse> handleInstallCheckpoint(InstallSnapshotRequest request) {
        return dispatch(
                request.getGroupId(),
                InstallSnapshotResponse.class,
                InboundMessages::scheduleBlocking,
                (replica, done) -> admitLeader(replica, request.getTerm()) && admitCheckpoint(replica, request)
                        ? replica.node.handleInstallSnapshot(request, done)
                        : FENCED);
    }

    private static boolean admitLeader(Incarnation<?, ?> replica, long term) {
        return replica.elector.admitTerm(term, true)
                && replica.elector.getFence().allowsAcknowledgement(term);
    }

    private static boolean admitOverwrite(Incarnation<?, ?> replica, AppendEntriesRequest request) {
        OptionalLong index = UnsharedEntries.findOverwrittenIndex(replica.node.getLogManager(), request);
        return index.isEmpty()
                || request.getTerm() < replica.node.getTerm()
                || replica.admitOverwrite(index.getAsLong(), request.getTerm());
    }

    private static boolean admitCheckpoint(Incarnation<?, ?> replica, InstallSnapshotRequest request) {
        LogPosition entry = new LogPosition(
                request.getMeta().getLastIncludedTerm(), request.getMeta().getLastIncludedIndex());
        boolean replacesLog = request.getTerm() >= replica.node.getTerm()
                && entry.index() > replica.node.getCheckpointIndex()
                && replica.node.getLogManager().getTerm(entry.index()) != entry.term();
        return replica.historyGuard.admitEntry(entry, () -> request.getTerm() >= replica.node.getTerm())
                && (!replacesLog || replica.admitOverwrite(replica.findFirstUncommittedIndex(), entry.term()));
    }

    private CompletableFuture<GetFileResponse> handleGetFile(GetFileRequest request) {
        return CompletableFuture.supplyAsync(() -> readCheckpointFile(request), Workers::runBlocking)
                .thenCompose(context.transferThrottle()::delay);
    }

    private GetFileResponse readCheckpointFile(GetFileRequest request) {
        Message response = FileService.getInstance().handleGetFile(request, null);
        if (response instanceof ErrorResponse error && error.getErrorCode() == RaftError.EIO.getNumber()) {
            // The request does not name its group.
            for (ReplicaSupervisor<?, ?> supervisor : replicas.values()) {
                Incarnation<?, ?> replica = supervisor.getRunning();
                if (replica != null && replica.isTransferringCheckpoint()) {
                    supervisor.scheduleVerification();
                }
            }
        }
        return LibraryProtocol.toResponse(response, GetFileResponse.class);
    }

    private CompletableFuture<HeartbeatResponse> handleHeartbeat(HeartbeatRequest request) {
        NodeAddress leader = NodeAddress.parse(request.getLeader());
        context.electionTimeouts().recordHeartbeat(leader);
        HeartbeatResponse.Builder response = context.disk()
                .getState()
                .writeTo(HeartbeatResponse.newBuilder())
                .setRecordedTimeMs(context.runtimeRecord().getRecordedTimeMs())
                .setApplyBacklog(context.applyMonitor().hasBacklog());
        for (HeartbeatRequest.Group group : request.getGroupsList()) {
            HeartbeatResponse.Group.Builder answer = HeartbeatResponse.Group.newBuilder();
            Incarnation<?, ?> replica = findRunning(group.getId());
            if (replica != null && replica.elector.admitTerm(group.getTerm(), true)) {
                if (group.getTerm() >= replica.node.getTerm()) {
                    replica.setCatchingUp(group.getCatchingUp());
                    replica.setRequiredForQuorum(group.getRequiresEntries());
                }
                boolean acknowledged = replica.elector.onHeartbeat(leader, group.getTerm());
                answer.setLeaderState(StoredIndexes.findWitnessedState(
                                replica.storedIndexes.getIndexes(), request.getLeader(), replica.node.getTerm())
                        .toBuilder()
                        .setCommitIndex(replica.elector.getWitnessedCommitIndex(replica.node.getTerm())));
                if (acknowledged && group.hasStoredIndexes()) {
                    replica.storedIndexes.replaceIndexes(group.getStoredIndexes());
                }
                answer.setAcknowledged(acknowledged)
                        .setStoredIndex(replica.node.getLogManager().getStoredIndex())
                        .setFenced(replica.isFenced() || context.syncMonitor().isLate())
                        .setLastLogIndex(replica.node.getLastIndex())
                        .setUnappliedEntries(replica.node.countUnappliedEntries())
                        .setTerm(getAnnouncedTerm(replica));
            } else if (replica == null) {
                Optional.ofNullable(replicas.get(group.getId()))
                        .ifPresent(supervisor -> supervisor.onPeerContact(
                                leader, new LogPosition(group.getTerm(), Long.MAX_VALUE), false));
            }
            response.addGroups(answer);
        }
        return CompletableFuture.completedFuture(response.build());
    }

    /** A higher term deposes the leader, so a replica keeps its own to itself until the voters have answered it. */
    private static long getAnnouncedTerm(Incarnation<?, ?> replica) {
        RecoveryFence.Floors floors = replica.elector.getFence().floors();
        return floors == null ? 0 : Math.max(replica.node.getTerm(), floors.term());
    }

    private CompletableFuture<ProbeResponse> handleProbe(ProbeRequest request) {
        ReplicaSupervisor<?, ?> supervisor = replicas.get(request.getGroupId());
        if (supervisor != null && request.getVerifyCopy()) {
            return CompletableFuture.supplyAsync(
                    () -> answerProbe(supervisor.verifyCopy(), request), Workers::runBlocking);
        }
        if (supervisor != null) {
            supervisor.onPeerContact(
                    NodeAddress.parse(request.getSender()),
                    new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()),
                    request.getHoldsAllCommittedEntries());
        }
        Optional.ofNullable(findRunning(request.getGroupId()))
                .ifPresent(running -> running.stopIfReverted(request.getReceiverState()));
        Incarnation<?, ?> replica = findRunning(request.getGroupId());
        if (replica != null && request.getOffersLeadership()) {
            return replica.elector
                    .findHandOverObstacle()
                    .thenApply(obstacle -> ProbeResponse.newBuilder()
                            .setRunning(true)
                            .setHandOverObstacle(obstacle.orElse(""))
                            .build());
        }
        if (replica != null
                && request.getLastLogIndex() == 0
                && replica.node.getMembership().listAllVoters().contains(NodeAddress.parse(request.getSender()))) {
            // With the report of a deposed leader that was paused, two emptied voters of release 0.2.0 would follow it.
            return replica.confirmIfLeading()
                    .handleAsync(
                            (_, failure) ->
                                    answerProbe(failure == null ? findRunning(request.getGroupId()) : null, request),
                            Workers::runBlocking);
        }
        return CompletableFuture.completedFuture(
                supervisor != null && replica == null
                        ? supervisor.createOutOfServiceResponse()
                        : answerProbe(replica, request));
    }

    private static ProbeResponse answerProbe(@Nullable Incarnation<?, ?> replica, ProbeRequest request) {
        return replica == null ? ProbeResponse.getDefaultInstance() : replica.elector.onProbe(request);
    }

    private CompletableFuture<Empty> handleVerifyCheckpoint(VerifyCheckpointRequest request) {
        ReplicaSupervisor<?, ?> supervisor = replicas.get(request.getGroupId());
        if (supervisor != null) {
            supervisor.scheduleVerification();
        }
        return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
}
