package org.mailrewind.server;

import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.AdminServer;
import org.mailrewind.admin.routes.Backend;
import org.mailrewind.admin.routes.IncidentMonitor;
import org.mailrewind.backup.BackupService;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.DirectoryStore;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.backup.store.ObjectStore;
import org.mailrewind.backup.store.S3Store;
import org.mailrewind.backup.store.TimeoutStore;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.coordinator.node.ClusterClock;
import org.mailrewind.coordinator.node.InitialNode;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.node.ShardReplicas;
import org.mailrewind.coordinator.node.SlowNodes;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.node.StorageAgentOptions;
import org.mailrewind.coordinator.node.UpgradePathCheck;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.DiscardHistoryRequest;
import org.mailrewind.coordinator.proto.ForceRecoverRequest;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.node.JRaftNode;
import org.mailrewind.rpc.NettyTransport;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.security.PasswordHashes;
import org.mailrewind.security.SecretBox;
import org.mailrewind.security.SecretFiles;
import org.mailrewind.server.config.Addresses;
import org.mailrewind.server.config.BackupSettings;
import org.mailrewind.server.config.ClusterSettings;
import org.mailrewind.server.config.NodeConfiguration;
import org.mailrewind.server.config.ScannerSettings;
import org.mailrewind.server.config.StorageSettings;
import org.mailrewind.shard.ShardHost;
import org.mailrewind.shard.outbox.OutboxService;
import org.mailrewind.shard.outbox.RelayOptions;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.rescan.ScannerOptions;
import org.mailrewind.shard.undo.worker.UndoOptions;

/** Assembles a storage node. Stopping a replica hands over its leadership, so the transport is closed last. */
final class StorageNode {
    private static final Duration BACKUP_DIRECTORY_TIMEOUT = Duration.ofMinutes(1);

    private StorageNode() {}

    static void start(NodeContext context) throws IOException {
        NodeConfiguration configuration = context.configuration;
        NodeAddress address = configuration.rpc().getAdvertisedAddress();
        NettyTransport transport = context.createTransport();
        StorageAgentOptions agentOptions = createAgentOptions(configuration);
        UpgradePathCheck.checkStorageNode(transport.getClient(), agentOptions);
        RpcServer rpcServer = context.register(
                transport.listen(Addresses.toSocketAddress(configuration.rpc().listen()), address));
        ShardClient shardClient = context.createShardClient(transport);
        shardClient.registerRelay(rpcServer, NodeMethods.HEARTBEAT, NodeMethods.GET_STATUS, NodeMethods.COORDINATOR);
        RaftNode raft = context.register(
                JRaftNode.open(createRaftSettings(configuration), rpcServer, transport.getClient(), context.registry));
        ClusterClock clock =
                new ClusterClock(rpcServer, transport.getClient(), InstantSource.system(), System::nanoTime);
        SlowNodes slowNodes = new SlowNodes(System::nanoTime);
        ScannerSettings scanner = configuration.scanner();
        UndoService undo = context.register(new UndoService(
                UndoOptions.defaults().withSlowNodes(slowNodes::contains),
                new ScannerOptions(scanner.url(), scanner.concurrency(), scanner.timeout(), readRecordKeys(scanner)),
                context.registry));
        ShardHost shards = context.register(new ShardHost(
                createShardOptions(configuration)
                        .withClock(clock)
                        .withClusterFeatureLevel(shardClient::getFeatureLevel),
                raft,
                rpcServer,
                transport.getClient(),
                undo,
                context.registry));
        shards.setRenewalWitness(shardClient.getRenewalWitness());

        OutboxService outbox = context.register(new OutboxService(
                new RelayOptions(
                        configuration.relay().address(),
                        configuration.relay().rejectDelay(),
                        RelayOptions.DEFAULT_RETRY_INTERVAL),
                shards.getReplicas(),
                shardClient,
                context.registry));
        AtomicReference<@Nullable BackupService> backup = new AtomicReference<>();
        NodeDescription.Builder description = context.describeNode().setHost(address.host());
        agentOptions.initialNodes().stream()
                .filter(node -> node.rpcAddress().equals(address))
                .forEach(node -> description.setZone(node.zone()));
        StorageAgent agent = context.register(StorageAgent.open(
                agentOptions,
                clock,
                slowNodes,
                description.build(),
                raft,
                rpcServer,
                transport.getClient(),
                shardClient,
                new HostedReplicas(shards, outbox, backup),
                context.registry));
        transport.requirePeerLevel(
                () -> Topologies.getRequiredPeerLevel(agent.getTopology()).max(FeatureLevel.MIN_SERVING));
        Optional<BackupService.Options> backupOptions = createBackupOptions(configuration);
        if (backupOptions.isPresent()) {
            backup.set(context.register(new BackupService(backupOptions.get(), agent, raft, shards, rpcServer)));
        }
        Gauge.builder(
                        "mailrewind.backup.lag",
                        () -> Optional.ofNullable(backup.get())
                                .map(BackupService::getLagSeconds)
                                .orElse(Double.NaN))
                .description("Age of the latest restorable instant that this node knows of; NaN without a backup")
                .baseUnit("seconds")
                .register(context.registry);
        Supplier<List<NodeAddress>> storageNodes = () -> Topologies.listStorageNodes(agent.getTopology()).stream()
                .map(Topologies::getAddress)
                .toList();
        undo.shareScans(rpcServer, transport.getClient(), storageNodes);
        shards.setStorageNodes(storageNodes);
        agent.start();
        shards.startHashWrapping(PasswordHashes::wrapIfWeak);
        context.register(
                new IncidentMonitor(new Backend(agent, shardClient), agent::leadsCoordinator, context.registry));
        context.bindAdminPort(new AdminServer(
                context.credentials.tokens(),
                agent,
                shardClient,
                backup.get(),
                configuration.scanner().url() != null,
                configuration.relay().address() != null,
                context.registry::scrape));
    }

    /** Reads the secrets that only a storage node has. It contacts neither the scanner nor the backup's store. */
    static void checkFiles(NodeConfiguration configuration) throws IOException {
        readRecordKeys(configuration.scanner());
        createBackupOptions(configuration).ifPresent(options -> options.store().close());
    }

    private static List<SecretBox> readRecordKeys(ScannerSettings scanner) throws IOException {
        List<SecretBox> recordKeys = new ArrayList<>();
        for (Path keyFile : Stream.concat(Stream.ofNullable(scanner.keyFile()), scanner.previousKeyFiles().stream())
                .toList()) {
            recordKeys.add(new SecretBox(SecretFiles.readToken(keyFile)));
        }
        return recordKeys;
    }

    private static Optional<BackupService.Options> createBackupOptions(NodeConfiguration configuration)
            throws IOException {
        BackupSettings backup = configuration.backup();
        URI url = backup.url();
        if (url == null) {
            return Optional.empty();
        }
        String secret = SecretFiles.readToken(Objects.requireNonNull(backup.keyFile()));
        ObjectStore store;
        try {
            store = url.getAuthority() == null
                    ? new TimeoutStore(new DirectoryStore(Path.of(url.getPath())), BACKUP_DIRECTORY_TIMEOUT)
                    : new S3Store(
                            url, backup.endpoint(), backup.region(), Objects.requireNonNull(backup.credentialsFile()));
        } catch (BackupException e) {
            throw new IOException(e.getMessage(), e);
        }
        return Optional.of(new BackupService.Options(
                new EncryptedStore(store, secret),
                backup.retention(),
                configuration.dataDirectory().resolve("backup-downloads"),
                configuration.dataDirectory().resolve("backup-end")));
    }

    private static RaftSettings createRaftSettings(NodeConfiguration configuration) {
        RaftSettings defaults = RaftSettings.defaults(new DataDirectory(configuration.dataDirectory())
                .getRaftDirectory()
                .root());
        StorageSettings storage = configuration.storage();
        return new RaftSettings(
                defaults.directory(),
                configuration.cluster().electionTimeout(),
                RaftSettings.computeDemotionTimeout(configuration.cluster().electionTimeout()),
                storage.logSize().bytes(),
                storage.diskReserve().bytes(),
                storage.transferRate().bytes(),
                Collections.min(List.of(
                        defaults.checkpointInterval(),
                        createShardOptions(configuration).getErasureInterval())));
    }

    private static ShardOptions createShardOptions(NodeConfiguration configuration) {
        StorageSettings storage = configuration.storage();
        return ShardOptions.defaults(configuration.dataDirectory().resolve("shards"))
                .withMemoryBytes(storage.memory().bytes())
                .withRetention(storage.retention(), storage.retentionBudget().bytes())
                .withDuplicateWindow(storage.duplicateWindow())
                .withScrubBytesPerSecond(storage.scrubRate().bytes());
    }

    private static StorageAgentOptions createAgentOptions(NodeConfiguration configuration) {
        ClusterSettings cluster = configuration.cluster();
        List<InitialNode> initialNodes = cluster.storageNodes().stream()
                .map(node -> new InitialNode(node.name(), node.address(), Objects.requireNonNullElse(node.zone(), "")))
                .toList();
        return new StorageAgentOptions(
                configuration.dataDirectory().resolve("cluster"),
                initialNodes,
                cluster.getShardCount(),
                cluster.rebuildDelay());
    }

    private record HostedReplicas(ShardHost host, OutboxService outbox, AtomicReference<@Nullable BackupService> backup)
            implements ShardReplicas {
        @Override
        public RaftGroup<?, ?> start(int shard, int shardCount, List<NodeAddress> initialVoters) throws IOException {
            return host.startReplica(shard, initialVoters);
        }

        @Override
        public void setHosts(int shard, List<NodeAddress> hosts) {
            host.setHosts(shard, hosts);
        }

        @Override
        public void prepareRecovery(ForceRecoverRequest request) {
            host.prepareRecovery(request.getGroup(), request.getIsComplete(), request.getPrecedingFilterVersion());
        }

        @Override
        public long getStateTimeMs(int shard) {
            return host.getStateTimeMs(shard);
        }

        @Override
        public void setExpiryPause(BiPredicate<Integer, LongPredicate> isPaused) {
            host.setExpiryPause(isPaused);
        }

        @Override
        public void setWritesDeferred(int shard, boolean isDeferred) {
            host.setWritesDeferred(shard, isDeferred);
        }

        @Override
        public long stop(int shard) throws IOException {
            host.stopReplica(shard);
            return host.getLastLogTerm(shard);
        }

        @Override
        public void prepareDiscard(DiscardHistoryRequest request) {
            host.setLeaderHistory(request.getGroup(), request.getIsComplete(), request.getLeaderGapsList());
        }

        @Override
        public void keepUnsharedMail(int shard, List<Gap> leaderGaps) throws IOException {
            host.keepUnsharedMail(shard, leaderGaps);
        }

        @Override
        public void delete(int shard) throws IOException {
            host.deleteReplica(shard);
        }

        @Override
        public Set<Integer> list() throws IOException {
            return host.listStoredShards();
        }

        @Override
        public Optional<Duration> findScrubAge() {
            return host.findScrubAge();
        }

        @Override
        public List<String> listWarnings() {
            return Stream.of(
                            host.listWarnings().stream(),
                            outbox.findWarning().stream(),
                            Stream.ofNullable(backup.get()).flatMap(service -> service.findWarning().stream()))
                    .flatMap(Function.identity())
                    .toList();
        }

        @Override
        public void describeOutbox(NodeReport.Builder report) {
            report.setOutboxEntries(outbox.getEntryCount())
                    .setOutboxAgeSeconds(outbox.getAge().toSeconds());
        }
    }
}
