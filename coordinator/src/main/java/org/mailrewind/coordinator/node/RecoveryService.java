package org.mailrewind.coordinator.node;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.AcceptSingleCopyRequest;
import org.mailrewind.coordinator.proto.AcceptSingleCopyResponse;
import org.mailrewind.coordinator.proto.DiscardHistoryRequest;
import org.mailrewind.coordinator.proto.DiscardHistoryResponse;
import org.mailrewind.coordinator.proto.ForceRecoverRequest;
import org.mailrewind.coordinator.proto.ForceRecoverResponse;
import org.mailrewind.coordinator.proto.ResumeRequest;
import org.mailrewind.coordinator.proto.ResumeResponse;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.DiscardSafeguard;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcServer;

/** A storage node's part of {@code cluster resume} and {@code cluster force-recover}. Thread-safe. */
final class RecoveryService {
    private final ReplicaReconciler reconciler;
    private final ShardReplicas shards;
    private final WriteDeferrals deferrals;
    private final Supplier<Topology> topology;
    /** These groups may still show the voters from before their forced election. */
    private final Set<Integer> electingGroups = ConcurrentHashMap.newKeySet();

    RecoveryService(
            ReplicaReconciler reconciler, ShardReplicas shards, WriteDeferrals deferrals, Supplier<Topology> topology) {
        this.reconciler = reconciler;
        this.shards = shards;
        this.deferrals = deferrals;
        this.topology = topology;
    }

    void registerMethods(RpcServer server) {
        server.register(NodeMethods.FORCE_RECOVER, this::forceRecover);
        server.register(NodeMethods.DISCARD_HISTORY, this::discardHistory);
        server.register(NodeMethods.ACCEPT_SINGLE_COPY, this::acceptSingleCopy);
        server.register(NodeMethods.RESUME, this::resumeGroup);
    }

    /** Ends the deferral of each shard that has a second voter, or is not meant to get one. Blocks on disk I/O. */
    synchronized void endObsoleteDeferrals() {
        for (int shard : deferrals.listShards()) {
            boolean isObsolete = reconciler
                    .findReplica(shard)
                    .map(replica -> hasSecondVoter(replica.getGroup().getStatus()) || !expectsSecondCopy(shard))
                    .orElse(false);
            if (isObsolete && !electingGroups.contains(shard)) {
                deferrals.setDeferred(shard, false);
            }
        }
    }

    private static boolean hasSecondVoter(GroupStatus status) {
        return status.leader().isPresent() && status.voters().size() > 1;
    }

    /** The coordinator defers nothing, because a second copy may need its commands, such as the addition of a node. */
    private boolean expectsSecondCopy(int group) {
        return group != Topologies.COORDINATOR_GROUP
                && Topologies.getPlacement(topology.get(), group).getReplicasCount() > 1;
    }

    private CompletableFuture<ForceRecoverResponse> forceRecover(ForceRecoverRequest request) {
        RaftGroup<?, ?> group = reconciler.getGroup(request.getGroup());
        return CompletableFuture.supplyAsync(() -> prepareElection(request), Thread::startVirtualThread)
                .thenCompose(response -> group.forceRecover()
                        .thenApply(_ -> response.setTerm(group.getTerm()).build()))
                .whenComplete((_, _) -> electingGroups.remove(request.getGroup()));
    }

    private synchronized ForceRecoverResponse.Builder prepareElection(ForceRecoverRequest request) {
        electingGroups.add(request.getGroup());
        deferrals.setDeferred(request.getGroup(), expectsSecondCopy(request.getGroup()));
        shards.prepareRecovery(request);
        return ForceRecoverResponse.newBuilder().setStateTimeMs(shards.getStateTimeMs(request.getGroup()));
    }

    private CompletableFuture<AcceptSingleCopyResponse> acceptSingleCopy(AcceptSingleCopyRequest request) {
        return CompletableFuture.runAsync(
                        () -> deferrals.setDeferred(request.getShard(), false), Thread::startVirtualThread)
                .thenApply(_ -> AcceptSingleCopyResponse.getDefaultInstance());
    }

    private CompletableFuture<DiscardHistoryResponse> discardHistory(DiscardHistoryRequest request) {
        if (reconciler.discardUnplacedReplica(request.getGroup())) {
            return CompletableFuture.completedFuture(DiscardHistoryResponse.getDefaultInstance());
        }
        DiscardSafeguard safeguard = switch (request.getSafeguard()) {
            case SAFEGUARD_NONE -> DiscardSafeguard.NONE;
            case SAFEGUARD_AWAIT_SECOND_COPY -> DiscardSafeguard.AWAIT_SECOND_COPY;
            case SAFEGUARD_KEEP_BACKUP, UNRECOGNIZED -> DiscardSafeguard.KEEP_BACKUP;
        };
        shards.prepareDiscard(request);
        return reconciler
                .getGroup(request.getGroup())
                .discardAfterVerification(
                        NodeAddress.parse(request.getLeaderAddress()), request.getLeaderTerm(), safeguard)
                .thenApply(_ -> DiscardHistoryResponse.getDefaultInstance());
    }

    private CompletableFuture<ResumeResponse> resumeGroup(ResumeRequest request) {
        String refusal =
                reconciler.getGroup(request.getGroup()).resumeFromMajority().orElse("");
        return CompletableFuture.completedFuture(
                ResumeResponse.newBuilder().setRefusal(refusal).build());
    }
}
