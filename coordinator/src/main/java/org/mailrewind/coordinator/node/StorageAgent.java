package org.mailrewind.coordinator.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.ShardMethods;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.coordinator.driver.Coordinator;
import org.mailrewind.coordinator.driver.ThreadScheduler;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.HeartbeatResponse;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.NodeSilences;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.StateDigest;
import org.mailrewind.coordinator.proto.StatusResponse;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.disk.DiskOperation;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;

/**
 * Makes a storage node a member of its cluster. It obtains and serves the topology, runs the replicas that the topology
 * places here, and sends heartbeats. Only heartbeats need the coordinator. Thread-safe.
 */
public final class StorageAgent implements AutoCloseable {
    /** For an operator, while the node has no topology. */
    public static final String NO_CLUSTER_DESCRIPTION = "this node has found no cluster. For a new installation, run"
            + " `mailrewind cluster init`; otherwise the node joins as soon as it reaches a member of its cluster";

    private static final long RECONCILE_INTERVAL_MS = 250;
    private static final long DISCOVERY_INTERVAL_MS = 100;
    private static final long FRONTEND_TIMEOUT_MS = 2_500;
    private static final long MIN_CLOCK_INTERVAL_MS = 200;
    private static final long MAX_CLOCK_INTERVAL_MS = 4_000;
    /** All nodes sample the same few clocks. This keeps each of those at 100 requests per second, up to 400 nodes. */
    private static final long CLOCK_INTERVAL_PER_NODE_MS = 10;

    private static final int MAX_CLOCK_SOURCE_COUNT = 7;
    /** How long a starting node waits for a third clock to decide between two that disagree. */
    private static final long CLOCK_DISPUTE_TIMEOUT_MS = 15_000;

    private record FrontendHeartbeat(NodeReport report, long receivedMs) {}

    private final NodeDescription description;
    private final RpcClient rpc;
    private final ClusterClock clock;
    private final ThreadScheduler coordinatorThread;
    private final ThreadScheduler clockThread = new ThreadScheduler("node-clock");
    private final long startedMs = clockThread.getMonotonicMs();
    private final ThreadScheduler heartbeatThread = new ThreadScheduler("node-heartbeat");
    private final ThreadScheduler replicaThread = new ThreadScheduler("node-replicas");
    private final ThreadScheduler discoveryThread = new ThreadScheduler("node-discovery");
    private final ThreadScheduler installationThread = new ThreadScheduler("node-installation");
    private final ThreadScheduler delayThread = new ThreadScheduler("node-delays");
    private final ThreadScheduler readProbeThread = new ThreadScheduler("node-read-probe");
    private final AwaitedShards awaitedShards = new AwaitedShards(heartbeatThread::getMonotonicMs);
    private final SpareCoreMeter spareCoreMeter = new SpareCoreMeter(SpareCoreMeter::readCounters);
    private final ReadProbe readProbe;
    private final RaftNode raft;
    private final CommitExchange commitExchange;
    private final DelayMeter delayMeter;
    private final LinkMonitor linkMonitor;
    private final RpcClient idempotentRpc;
    private final SlowNodes slowNodes;
    private final TopologyStore topologyStore;
    private final NodeIdentity identity;
    private final InstallationCheck installationCheck;
    private final TopologyDiscovery discovery;
    private final ClusterInitializer initializer;
    private final CoordinatorClient coordinatorClient;
    private final GroupHost groupHost;
    private final UnfinishedRestore unfinishedRestore;
    private final boolean startedWithReplicas;
    private final ReplicaReconciler reconciler;
    private final WriteDeferrals writeDeferrals;
    private final RecoveryService recoveryService;
    private final Map<String, FrontendHeartbeat> frontends = new ConcurrentHashMap<>();
    private volatile ShardMap shardMap = ShardMap.getDefaultInstance();
    private volatile long clockOffsetMs;
    private @Nullable NodeSilences silences;
    private volatile boolean clocksSampled;
    /** The stored topology has one node, and may be a copy from before the cluster grew. */
    private volatile boolean awaitsOffer;

    private StorageAgent(
            StorageAgentOptions options,
            ClusterClock clock,
            SlowNodes slowNodes,
            NodeDescription description,
            RaftNode raft,
            RpcClient rpc,
            ShardClient shardClient,
            ShardReplicas shards)
            throws IOException {
        this.description = description.toBuilder()
                .setRole(NodeRole.NODE_ROLE_STORAGE)
                .setRpcAddress(raft.getAddress().toString())
                .build();
        this.rpc = rpc;
        this.clock = clock;
        this.raft = raft;
        commitExchange = new CommitExchange(raft);
        this.slowNodes = slowNodes;
        delayMeter = new DelayMeter(delayThread, rpc, DelayMeter::getCollectionTime);
        linkMonitor = new LinkMonitor(shardClient);
        idempotentRpc = shardClient.getIdempotentClient();
        coordinatorThread = new ThreadScheduler("coordinator", clock);
        unfinishedRestore = new UnfinishedRestore(options.directory());
        topologyStore = new TopologyStore(options.directory(), raft.getAddress(), topology -> {
            raft.setInstallationId(InstallationCheck.getEffectiveId(topology, raft.getAddress()));
            shardMap = Topologies.toShardMap(topology);
            shardClient.updateShardMap(shardMap);
            Topologies.findByAddress(topology, raft.getAddress().toString())
                    .map(node -> Topologies.listAddresses(topology, Topologies.listPeers(topology, node.getId())))
                    .ifPresent(peers -> {
                        delayMeter.setPeers(peers);
                        linkMonitor.setPeers(peers);
                    });
        });
        installationCheck = new InstallationCheck(rpc, raft.getAddress());
        identity = new NodeIdentity(options.directory(), raft.getAddress());
        readProbe = new ReadProbe(() -> ReadProbe.readBlock(identity.getFile()), readProbeThread::getMonotonicMs);
        discovery = new TopologyDiscovery(rpc, options);
        initializer = new ClusterInitializer(
                raft.getAddress(),
                options,
                discovery,
                topologyStore,
                () -> Duration.ofMillis(clockThread.getMonotonicMs() - startedMs));
        coordinatorClient = new CoordinatorClient(idempotentRpc, topologyStore::get);
        groupHost = new GroupHost(
                shards,
                raft,
                new Coordinator.Options(coordinatorThread, shardClient, topologyStore::get, options.rebuildDelay()));
        startedWithReplicas =
                !unfinishedRestore.isAwaitingTopology() && !groupHost.list().isEmpty();
        reconciler = new ReplicaReconciler(raft.getAddress(), groupHost, slowNodes, replicaThread::getMonotonicMs);
        shards.setExpiryPause(awaitedShards::mayBeAwaited);
        writeDeferrals = new WriteDeferrals(options.directory(), shards::setWritesDeferred);
        recoveryService = new RecoveryService(reconciler, shards, writeDeferrals, topologyStore::get);
    }

    /**
     * Reads the stored topology; no replica runs before {@link #start}. The agent keeps the map of {@code shardClient}
     * current. Close it before the shard replicas and {@code raft}.
     */
    public static StorageAgent open(
            StorageAgentOptions options,
            ClusterClock clock,
            SlowNodes slowNodes,
            NodeDescription description,
            RaftNode raft,
            RpcServer server,
            RpcClient rpc,
            ShardClient shardClient,
            ShardReplicas shards,
            MeterRegistry registry)
            throws IOException {
        StorageAgent agent = new StorageAgent(options, clock, slowNodes, description, raft, rpc, shardClient, shards);
        agent.topologyStore.load();
        agent.identity.checkAddress(agent.getTopology(), agent.startedWithReplicas);
        agent.identity.recordTopology(agent.getTopology());
        agent.awaitsOffer = Topologies.listStorageNodes(agent.getTopology()).size() == 1 && !raft.isDiskCurrent();
        agent.registerMethods(server, shardClient.getRenewalWitness());
        raft.setProposalGuard(agent::findStampRefusal);
        CoordinatorMetrics.register(
                registry,
                agent::getTopology,
                agent::findLeaderState,
                clock::getSystemClockErrorMs,
                agent.reconciler,
                () -> agent.listLiveFrontends().size());
        CoordinatorMetrics.registerFailedCommands(registry, agent.groupHost);
        CoordinatorMetrics.registerBlockedShards(registry, agent.groupHost);
        slowNodes.registerMetrics(registry);
        return agent;
    }

    /** Starts the replicas and the heartbeats, without waiting for other nodes. */
    public void start() {
        clockThread.execute(this::synchronizeClockRepeatedly);
        replicaThread.repeat(RECONCILE_INTERVAL_MS, this::reconcileReplicas);
        replicaThread.repeat(RECONCILE_INTERVAL_MS, recoveryService::endObsoleteDeferrals);
        heartbeatThread.execute(this::joinCluster);
        installationThread.repeat(RECONCILE_INTERVAL_MS, () -> installationCheck.checkTopology(getTopology()));
        discoveryThread.repeat(
                NodeMethods.HEARTBEAT_INTERVAL_MS, () -> discovery.offerTopology(raft.getAddress(), getTopology()));
        delayMeter.start();
        delayThread.repeat(LinkMonitor.INTERVAL_MS, linkMonitor::checkNextLink);
        readProbeThread.repeat(ReadProbe.INTERVAL_MS, readProbe::measureRead);
    }

    /**
     * Creates the cluster from the configured initial nodes. Blocks for a few seconds.
     *
     * @return false if this node is a member of a cluster already, which stays unchanged
     * @throws org.mailrewind.client.RefusedException if another node belongs to a cluster, or is configured differently
     * @throws org.mailrewind.client.UnavailableException if an initial node does not answer, or this node is not one
     */
    public boolean initializeCluster() throws InterruptedException {
        return initializer.initializeCluster();
    }

    /** Returns the topology that a restore will {@linkplain #adoptTopology adopt}. It refuses like {@link #initializeCluster}. */
    public Topology planRestoredCluster(int shardCount) throws InterruptedException {
        return initializer.planRestoredCluster(shardCount);
    }

    public void checkDirectsRestore() {
        initializer.checkDirectsRestore();
    }

    /** Deletes the replicas of an earlier restore. Those that follow are discarded unless the topology has {@code installationId}. */
    public void beginRestore(String installationId) {
        prepareRestore(() -> unfinishedRestore.beginRestore(groupHost, installationId));
    }

    /** Deletes the replica of {@code group} that an earlier attempt of this restore has left. */
    public void beginGroupRestore(int group) {
        prepareRestore(() -> groupHost.deleteStoppedGroup(group));
    }

    private void prepareRestore(DiskOperation deletion) {
        if (getTopology().getEpoch() > 0 || startedWithReplicas) {
            throw new RefusedException(FailureCode.FAILURE_CODE_NOT_PERMITTED, "this node belongs to a cluster");
        }
        try {
            deletion.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the groups that this node believes to lead, by their number. */
    public Map<Integer, RaftGroup<?, ?>> getLedGroups() {
        return reconciler.getLedGroups();
    }

    /** Returns whether every replica that belongs here has caught up and knows its leader. */
    public boolean isReady() {
        Topology topology = getTopology();
        return Topologies.hasServingLevel(topology) && reconciler.areAllServing(topology);
    }

    public boolean leadsCoordinator() {
        return findLeaderState().isPresent();
    }

    /** Returns this node's latest topology, whose epoch is zero until the cluster exists. */
    public Topology getTopology() {
        return topologyStore.get();
    }

    /** Takes a topology that the coordinator has returned, without waiting for the next heartbeat. Blocks. */
    public void adoptTopology(Topology topology) {
        topologyStore.adopt(topology);
    }

    public CoordinatorClient getCoordinatorClient() {
        return coordinatorClient;
    }

    public ClusterClock getClock() {
        return clock;
    }

    /** See {@link ShardClient#getIdempotentClient}. */
    public RpcClient getIdempotentClient() {
        return idempotentRpc;
    }

    public RpcClient getRpcClient() {
        return rpc;
    }

    @Override
    public void close() {
        heartbeatThread.close();
        discoveryThread.close();
        installationThread.close();
        delayThread.close();
        readProbeThread.close();
        clockThread.close();
        replicaThread.close();
        groupHost.stopCoordinator();
        coordinatorThread.close();
    }

    private void registerMethods(RpcServer server, RenewalWitness witness) {
        server.register(ShardMethods.GET_SHARD_MAP, request -> {
            ShardMap map = shardMap;
            commitExchange.acceptEntries(
                    request.getCommittedEntries(), getTopology().getInstallationId());
            // A front-end keeps the highest epoch, even if another installation has counted it.
            boolean trusted = installationCheck.getVerdict() != InstallationCheck.Verdict.UNCHECKED && !isForeign();
            // A witness that knows its installation rejects foreign bounds itself.
            if (trusted || !witness.getBounds().getInstallationId().isEmpty()) {
                witness.mergeBounds(request.getWitnessedRenewals());
            }
            if (!trusted) {
                return completedFuture(ShardMap.getDefaultInstance());
            }
            ShardMap response = (map.getEpoch() > request.getKnownEpoch() ? map.toBuilder() : ShardMap.newBuilder())
                    .setWitnessedRenewals(witness.getBounds())
                    .setCommittedEntries(
                            commitExchange.listLedEntries(getTopology().getInstallationId()))
                    .build();
            return witness.getLastWrite().thenApply(_ -> response);
        });
        server.register(
                NodeMethods.GET_TOPOLOGY,
                request -> isForeign()
                        ? CompletableFuture.failedFuture(
                                new IllegalStateException(InstallationCheck.FOREIGN_DESCRIPTION))
                        : completedFuture(answerTopologyRequest(request)));
        server.register(
                NodeMethods.GET_STATUS,
                _ -> CompletableFuture.supplyAsync(this::createStatus, Thread::startVirtualThread));
        server.register(NodeMethods.HEARTBEAT, this::answerHeartbeat);
        server.register(NodeMethods.COORDINATOR, this::answerCoordinatorRequest);
        recoveryService.registerMethods(server);
    }

    private void synchronizeClockRepeatedly() {
        try {
            synchronizeClock();
        } finally {
            int nodeCount = clock.isSynchronized()
                    ? Topologies.listStorageNodes(getTopology()).size()
                    : 0;
            clockThread.schedule(
                    Math.clamp(nodeCount * CLOCK_INTERVAL_PER_NODE_MS, MIN_CLOCK_INTERVAL_MS, MAX_CLOCK_INTERVAL_MS),
                    this::synchronizeClockRepeatedly);
        }
    }

    /**
     * Returns why this node must not stamp a log entry with its time. The survivor of a forced recovery has no other clock
     * to ask.
     */
    private Optional<String> findStampRefusal(BooleanSupplier isSoleVoter) {
        boolean mayStamp = clock.isSynchronized() || (!clock.isDisputed() && isSoleVoter.getAsBoolean());

        return mayStamp
                ? Optional.empty()
                : Optional.of("no other storage node's clock confirms the time of " + description.getName());
    }

    /** Every node samples the same sources, so all arrive at the same time. Those may be down while a node starts. */
    private List<NodeAddress> listClockSources() {
        List<Node> nodes = Topologies.listStorageNodes(getTopology());
        return nodes.stream()
                .sorted(Comparator.comparing(Node::getDead))
                .limit(clock.isSynchronized() ? MAX_CLOCK_SOURCE_COUNT : nodes.size())
                .map(Topologies::getAddress)
                .toList();
    }

    private void synchronizeClock() {
        List<NodeAddress> sources = listClockSources();
        clock.synchronize(sources);
        if (!clocksSampled && !sources.isEmpty()) {
            clocksSampled = true;
            replicaThread.execute(this::reconcileReplicas);
        }
    }

    /** A replica may lead as soon as it starts, so it first waits for the time with which it would stamp entries. */
    private void reconcileReplicas() {
        if (awaitsOffer && clockThread.getMonotonicMs() - startedMs < TopologyDiscovery.OFFER_TIMEOUT.toMillis()) {
            return;
        }
        boolean awaitsMajority =
                clock.isDisputed() && clockThread.getMonotonicMs() - startedMs < CLOCK_DISPUTE_TIMEOUT_MS;
        if (clocksSampled && !awaitsMajority && commitExchange.isReady()) {
            // Read first, so that the topology includes the answers of the other seeds.
            List<NodeAddress> silentSeeds = discovery.listSilentSeeds();
            Topology topology = getTopology();
            unfinishedRestore.endRestore(groupHost, topology);
            identity.recordTopology(topology);
            if (identity.wasListed()) {
                reconciler.reconcile(topology, silentSeeds);
            }
            if (isForeign()) {
                reconciler.haltReplicas(InstallationCheck.FOREIGN_DESCRIPTION);
            }
            if (Topologies.hasGroupOnOneNode(topology)) {
                discovery.querySilentSeeds(topologyStore);
            }
        }
    }

    private boolean isForeign() {
        return installationCheck.getVerdict() == InstallationCheck.Verdict.FOREIGN;
    }

    private void joinCluster() {
        if (getTopology().getEpoch() == 0) {
            heartbeatThread.schedule(DISCOVERY_INTERVAL_MS, this::joinCluster);
            initializer.joinExistingCluster();
            clockThread.execute(this::synchronizeClock);
        } else {
            heartbeatThread.repeat(NodeMethods.HEARTBEAT_INTERVAL_MS, this::sendHeartbeat);
        }
    }

    /** The leader's answer has its latest topology. */
    private void reportLostTopology(Topology recovered) {
        NodeReport report =
                NodeReport.newBuilder().setLostTopology(getTopology()).build();
        for (NodeAddress host : Topologies.listAddresses(recovered, Topologies.listHosts(recovered.getCoordinator()))) {
            rpc.call(host, NodeMethods.HEARTBEAT, report, NodeMethods.PROBE_TIMEOUT)
                    .thenAcceptAsync(
                            response -> topologyStore.adopt(Topologies.decode(response.getTopology())),
                            heartbeatThread);
        }
    }

    private void sendHeartbeat() {
        topologyStore.findDeferred().ifPresent(this::reportLostTopology);
        NodeReport.Builder report = createReport();
        listLiveFrontends()
                .forEach(frontend ->
                        report.addConnectedFrontends(frontend.getDescription().getName()));
        Optional.ofNullable(silences).ifPresent(report::setSilences);
        double logSyncMs = raft.takeLogSyncDelay().toNanos() / 1e6;
        long readMs = readProbe.takeDelayMs();
        OptionalDouble spareCores = spareCoreMeter.takeSpareCores();
        delayMeter.takeDelays().ifPresent(delays -> {
            spareCores.ifPresent(delays::setSpareCores);
            report.setDelays(delays.setLogSyncMs(logSyncMs).setReadMs((double) readMs));
        });
        long sentMs = heartbeatThread.getMonotonicMs();
        long sentTimeMs = clock.millis();
        Optional<HeartbeatResponse> response =
                coordinatorClient.sendHeartbeat(report.build()).filter(HeartbeatResponse::getFromLeader);
        if (response.isEmpty()) {
            // The coordinator may have moved to other nodes while this one was down.
            discovery.fetchNewer(getTopology()).ifPresent(topologyStore::adopt);
            return;
        }
        clockOffsetMs = computeClockOffsetMs(sentTimeMs, response.get().getClockMs(), clock.millis());
        slowNodes.adoptVerdicts(response.get());
        silences = response.get().hasSilences() ? response.get().getSilences() : silences;
        Topology newer = Topologies.decode(response.get().getTopology());
        topologyStore.adopt(newer);
        if (isForeign()) {
            return;
        }
        awaitedShards.adoptResponse(response.get(), sentMs);
        Map<Integer, NodeAddress> assignedLeaders = response.get().getAssignedLeadersMap().entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> NodeAddress.parse(entry.getValue())));
        reconciler.confirm(new ReplicaReconciler.Confirmation(
                Math.max(report.getEpoch(), newer.getEpoch()),
                sentMs,
                response.get().getUndoRunning(),
                assignedLeaders));
        if (!assignedLeaders.values().stream().allMatch(raft.getAddress()::equals)) {
            replicaThread.execute(this::reconcileReplicas);
        }
    }

    /** The leader read its clock during the call, so only a reading outside the call's interval proves an offset. */
    static long computeClockOffsetMs(long sentMs, long leaderClockMs, long receivedMs) {
        return Math.max(0, sentMs - leaderClockMs) + Math.min(0, receivedMs - leaderClockMs);
    }

    private NodeReport.Builder createReport() {
        Topology topology = getTopology();
        List<ReplicaReport> replicas = reconciler.createReports(topology).stream()
                .map(replica -> replica.toBuilder()
                        .setDefersWrites(writeDeferrals.contains(replica.getGroup()))
                        .build())
                .toList();
        return NodeReports.startReport(description, topology, slowNodes, heartbeatThread.getTimeMs())
                .addAllReplicas(replicas)
                .addAllRelayedNodes(linkMonitor.listUnreachableNodes())
                .addAllUndeletedShards(reconciler.listUndeletedShards())
                .setDiskShortage(raft.findDiskShortage().orElse(""))
                .setLacksDownloadSpace(raft.lacksDownloadSpace())
                .setClockOffsetMs(clockOffsetMs);
    }

    private StatusResponse createStatus() {
        StatusResponse.Builder status = StatusResponse.newBuilder()
                .setReport(createReport())
                .addAllFrontends(listLiveFrontends())
                .setTimeDisputed(
                        clock.isDisputed() && findStampRefusal(() -> true).isPresent())
                .addAllWarnings(groupHost.listWarnings());
        groupHost.describeOutbox(status.getReportBuilder());
        groupHost.findScrubAge().ifPresent(age -> status.getReportBuilder().setScrubAgeSeconds(age.toSeconds()));
        findCoordinatorDigest().ifPresent(status::setCoordinatorDigest);
        findLeaderState()
                .flatMap(States::findOpenUndo)
                .ifPresent(undo -> status.getOpenUndoBuilder()
                        .setId(undo.getId())
                        .setState(undo.getState())
                        .setOpenedMs(undo.getOrigin().getTimeMs())
                        .setRunning(UndoDirectives.isRunning(undo)));
        return status.build();
    }

    private Optional<StateDigest> findCoordinatorDigest() {
        return reconciler
                .findReplica(Topologies.COORDINATOR_GROUP)
                .filter(LocalReplica::isServing)
                .flatMap(replica -> groupHost
                        .findCoordinator()
                        .map(coordinator -> coordinator
                                .getStateMachine()
                                .computeDigest(replica.getGroup().getStateIndex())));
    }

    private List<NodeReport> listLiveFrontends() {
        long oldestMs = heartbeatThread.getMonotonicMs() - FRONTEND_TIMEOUT_MS;
        frontends.values().removeIf(heartbeat -> heartbeat.receivedMs() < oldestMs);
        return frontends.values().stream().map(FrontendHeartbeat::report).toList();
    }

    private TopologyResponse answerTopologyRequest(TopologyRequest request) {
        discovery.recordOffer(request);
        discovery.fetchOfferedTopology(request, topologyStore);
        discovery.answerLostOffer(request, raft.getAddress(), getTopology());
        TopologyResponse.Builder response = discovery
                .describeConfiguration()
                .setHoldsReplicas(startedWithReplicas)
                .setHoldsUnfinishedRestore(unfinishedRestore.hasBegunSinceStart());
        Topology topology = getTopology();
        if (topology.getEpoch() > request.getKnownEpoch()) {
            response.setTopology(topology);
        }
        return response.setInstallationId(topology.getInstallationId()).build();
    }

    private CompletableFuture<HeartbeatResponse> answerHeartbeat(NodeReport report) {
        if (report.getDescription().getRole() == NodeRole.NODE_ROLE_FRONTEND) {
            frontends.put(
                    report.getDescription().getName(), new FrontendHeartbeat(report, heartbeatThread.getMonotonicMs()));
        }
        return groupHost
                .findCoordinator()
                .map(coordinator -> coordinator.handleHeartbeat(report))
                .orElseGet(() -> completedFuture(HeartbeatResponse.getDefaultInstance()));
    }

    private CompletableFuture<CoordinatorResponse> answerCoordinatorRequest(CoordinatorRequest request) {
        return groupHost
                .findCoordinator()
                .map(coordinator -> coordinator.handle(request))
                .orElseGet(() -> completedFuture(CoordinatorResponse.newBuilder()
                        .setFailure(Failure.newBuilder().setCode(FailureCode.FAILURE_CODE_NOT_LEADER))
                        .build()));
    }

    private Optional<CoordinatorState> findLeaderState() {
        return reconciler
                .findReplica(Topologies.COORDINATOR_GROUP)
                .filter(replica -> replica.getGroup().isLeader())
                .flatMap(_ -> groupHost.findCoordinator())
                .map(coordinator -> coordinator.getStateMachine().getState());
    }
}
