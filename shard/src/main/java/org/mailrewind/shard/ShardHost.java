package org.mailrewind.shard;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.ShardMethods;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.maintenance.BackgroundDeferral;
import org.mailrewind.shard.maintenance.ConsistencyChecker;
import org.mailrewind.shard.maintenance.Eraser;
import org.mailrewind.shard.maintenance.PasswordHashWrapper;
import org.mailrewind.shard.maintenance.ReplaySegmentUpdater;
import org.mailrewind.shard.maintenance.Scrubber;
import org.mailrewind.shard.proto.FollowerMessage;
import org.mailrewind.shard.proto.SegmentValueReference;
import org.mailrewind.shard.recovery.KeptData;
import org.mailrewind.shard.recovery.NodeRenewals;
import org.mailrewind.shard.recovery.ValueOffers;
import org.mailrewind.shard.recovery.ValueRepairer;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.ShardUndo;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;
import org.mailrewind.shard.undo.warmup.UndoRehearsal;
import org.mailrewind.shard.undo.warmup.UndoWarmUp;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;

/**
 * The shard replicas of one storage node, and the RPC methods that they serve. Thread-safe. The lifecycle methods
 * block on disk I/O. Close it before the {@link RaftNode}.
 */
public final class ShardHost implements AutoCloseable {

    private static final long TICK_MS = 200;

    private final NodeResources resources;
    private final RaftNode raftNode;
    private final ShardUndo.Factory undoFactory;
    private final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("shard-timer").daemon().factory());
    private final ScheduledExecutorService scrubTimer =
            Executors.newSingleThreadScheduledExecutor(BackgroundThreads.createFactory("shard-scrub-"));
    private final ScheduledExecutorService comparisonTimer =
            Executors.newSingleThreadScheduledExecutor(BackgroundThreads.createFactory("shard-comparison-"));
    private final ScheduledExecutorService erasureTimer =
            Executors.newSingleThreadScheduledExecutor(BackgroundThreads.createFactory("shard-erasure-"));
    private final ScheduledExecutorService hashingTimer =
            Executors.newSingleThreadScheduledExecutor(BackgroundThreads.createFactory("shard-hashing-"));
    private final ReplaySegmentUpdater segmentUpdater;
    private final UndoRehearsal rehearsal;
    private final ScheduledExecutorService rehearsalTimer =
            Executors.newSingleThreadScheduledExecutor(BackgroundThreads.createFactory("undo-rehearsal-"));
    private final ScheduledExecutorService warmUpTimer =
            Executors.newSingleThreadScheduledExecutor(BackgroundThreads.createFactory("undo-warm-up-"));
    private final BackgroundDeferral deferral = new BackgroundDeferral();
    private final AtomicInteger lastCopyNumber = new AtomicInteger(Integer.MAX_VALUE);
    private final Timer requestTimer;
    private final Future<?> maintenanceTask;
    private volatile @Nullable NodeRenewals nodeRenewals;
    /** Starts share it, so that {@link #close} waits for them. */
    private final ReadWriteLock startLock = new ReentrantReadWriteLock();

    private boolean closed;

    public ShardHost(
            ShardOptions options,
            RaftNode raftNode,
            RpcServer rpcServer,
            RpcClient rpcClient,
            ShardUndo.Factory undoFactory,
            MeterRegistry registry) {
        this.raftNode = raftNode;
        requestTimer = NodeResources.getRequestTimer(registry);
        this.undoFactory = undoFactory;
        resources = new NodeResources(options, rpcServer, rpcClient, registry);
        raftNode.setUnflushedBytesProbe(resources.engine::getUnflushedBytes);
        resources.engine.setMinFreeBytes(raftNode.getMinFreeBytes());
        rpcServer.register(ShardMethods.MAILBOX, this::handle);
        rpcServer.register(ShardMethods.CONTROL, this::handle);
        rpcServer.register(ReplicaContext.CALL_FOLLOWER, this::handle);
        ValueRepairer.registerMethod(rpcServer, this::findRepairer, shard -> Files.exists(getDirectory(shard)));
        new ValueOffers(resources).registerMethod(rpcServer, this::findRepairer);
        Gauge.builder("mailrewind.shard.over.budget", replicas, ShardHost::countShardsOverBudget)
                .description("Led shards whose byte budget has shortened the retention window")
                .register(registry);
        Gauge.builder("mailrewind.shard.retained", replicas, ShardHost::sumRetainedBytes)
                .description("History and removed mail that the led shards keep for undos, before compression")
                .baseUnit("bytes")
                .register(registry);
        maintenanceTask = timer.scheduleWithFixedDelay(this::startMaintenance, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
        timer.scheduleWithFixedDelay(this::updateDeferral, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
        ConsistencyChecker checker = new ConsistencyChecker(replicas, resources, rpcServer);
        comparisonTimer.scheduleWithFixedDelay(
                deferral.wrapTask(checker::compareNextRange),
                0,
                ConsistencyChecker.RANGE_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
        Scrubber scrubber = new Scrubber(replicas.values(), options.scrubBytesPerSecond());
        scrubTimer.scheduleWithFixedDelay(
                deferral.wrapTask(scrubber::verifyNextSlice),
                0,
                Scrubber.SLICE_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
        segmentUpdater = new ReplaySegmentUpdater(replicas.values(), options.dataDirectory(), deferral, registry);
        long warmUpMs = UndoWarmUp.CHECK_INTERVAL.toMillis();
        UndoWarmUp warmUp = new UndoWarmUp(
                resources.engine,
                options.dataDirectory().resolve("undo-warm-up"),
                this::countRetainedVerbs,
                deferral::isActive);
        warmUpTimer.scheduleWithFixedDelay(warmUp, warmUpMs, warmUpMs, TimeUnit.MILLISECONDS);
        rehearsal = new UndoRehearsal(
                () -> replicas.values().stream()
                        .map(replica -> replica.getUndo().getContext())
                        .toList(),
                () -> warmUp.isFinished() && !deferral.isActive());
        long rehearsalMs = UndoRehearsal.CHECK_INTERVAL.toMillis();
        rehearsalTimer.scheduleWithFixedDelay(rehearsal, rehearsalMs, rehearsalMs, TimeUnit.MILLISECONDS);
        long checkMs = Eraser.CHECK_INTERVAL.toMillis();
        erasureTimer.scheduleWithFixedDelay(
                new Eraser(replicas.values(), options.getErasureInterval())::eraseDueReplicas,
                checkMs,
                checkMs,
                TimeUnit.MILLISECONDS);
    }

    private Optional<ValueRepairer> findRepairer(int shard) {
        return Optional.ofNullable(replicas.get(shard))
                .map(replica -> replica.getDamagedValues().getRepairer());
    }

    /** See {@link NodeResources#storageNodes}. */
    public void setStorageNodes(Supplier<List<NodeAddress>> storageNodes) {
        resources.storageNodes = storageNodes;
    }

    /** See {@link NodeResources#backupValues}. */
    public void setBackupValues(BiFunction<Integer, ValuePointer, Optional<byte[]>> backupValues) {
        resources.backupValues = backupValues;
    }

    /** Returns the pointer that the row with the value at {@code pointer} has in {@code checkpoint}, which needs no segment file. Blocks. */
    public Optional<ValuePointer> findCheckpointPointer(int shard, ValuePointer pointer, Path checkpoint) {
        ShardReplica replica = getReplica(shard);
        return replica.read(view -> view.findValueOwner(pointer))
                .flatMap(owner -> replica.getDatabase().findCheckpointPointer(checkpoint, owner));
    }

    /** Makes each led shard exceed the bounds of {@code witness}. Call it before the first replica starts. */
    public void setRenewalWitness(RenewalWitness witness) {
        nodeRenewals = new NodeRenewals(witness, System::nanoTime);
    }

    /** Starts applying {@code wrapIfWeak} to the stored password hashes of the led shards, on one background thread. */
    public void startHashWrapping(UnaryOperator<String> wrapIfWeak) {
        PasswordHashWrapper wrapper = createHashWrapper(wrapIfWeak);
        long repeatMs = PasswordHashWrapper.REPEAT_INTERVAL.toMillis();
        hashingTimer.scheduleWithFixedDelay(wrapper::resetCompletedShards, repeatMs, repeatMs, TimeUnit.MILLISECONDS);
        long intervalMs = PasswordHashWrapper.CHECK_INTERVAL.toMillis();
        hashingTimer.scheduleWithFixedDelay(wrapper::wrapDueShards, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    PasswordHashWrapper createHashWrapper(UnaryOperator<String> wrapIfWeak) {
        return new PasswordHashWrapper(replicas.values(), wrapIfWeak);
    }

    /** Returns a live view of the running replicas. */
    public Collection<? extends ShardAccess> getReplicas() {
        return replicas.values();
    }

    /** Leaves the times of {@link #startMaintenance} to the caller, so that a simulation is repeatable. */
    public void stopMaintenanceTimer() {
        maintenanceTask.cancel(false);
    }

    /** Starts the due background commands of the led shards. It does not block. */
    public void startMaintenance() {
        for (ShardReplica replica : replicas.values()) {
            replica.getGapService().submitGapIfDue();
            replica.getMaintenance().runDueSteps();
        }
    }

    public boolean isMaintenanceRunning() {
        return replicas.values().stream()
                .anyMatch(replica -> replica.getMaintenance().isRunning());
    }

    private void updateDeferral() {
        deferral.update(
                replicas.values().stream().anyMatch(replica -> replica.getUndo().isNodeBusy()), TICK_MS);
        resources.engine.setCompactionDeferred(deferral.isActive());
        raftNode.setCheckpointsDeferred(deferral.isActive());
    }

    private long countRetainedVerbs() {
        long verbCount = 0;
        for (ShardReplica replica : replicas.values()) {
            try (ShardView view = replica.openBulkView()) {
                verbCount += view.countVerbsAfter(view.getHorizonPosition());
            }
        }
        return verbCount;
    }

    private static double sumRetainedBytes(Map<Integer, ShardReplica> replicas) {
        return (double) replicas.values().stream()
                .mapToLong(replica -> replica.getMaintenance().getRetainedBytes())
                .sum();
    }

    private static double countShardsOverBudget(Map<Integer, ShardReplica> replicas) {
        return (double) replicas.values().stream()
                .filter(replica -> replica.getMaintenance().isOverBudget())
                .count();
    }

    /**
     * Starts this node's replica of a shard, from its data if there is any, or returns the running one. Different shards
     * may start concurrently, but no other lifecycle method may run for {@code shard} meanwhile.
     *
     * @param initialVoters see {@link RaftNode#startGroup}
     */
    public RaftGroup<?, ?> startReplica(int shard, List<NodeAddress> initialVoters) throws IOException {
        startLock.readLock().lock();
        try {
            return openReplica(shard, initialVoters);
        } finally {
            startLock.readLock().unlock();
        }
    }

    private RaftGroup<?, ?> openReplica(int shard, List<NodeAddress> initialVoters) throws IOException {
        if (closed) {
            throw new IllegalStateException("the shard host is closed");
        }
        Optional.ofNullable(nodeRenewals).ifPresent(NodeRenewals::onReplicaStart);
        ShardReplica replica = replicas.get(shard);
        if (replica == null) {
            replica = new ShardReplica(shard, getDirectory(shard), resources, raftNode, undoFactory);
            try {
                replica.start(initialVoters);
            } catch (IOException | RuntimeException e) {
                replica.close();
                throw e;
            }
            replicas.put(shard, replica);
        }
        return replica.getGroup();
    }

    /** Opens the data of a shard that does not run on this node. */
    public StoppedReplica openStoppedReplica(int shard) throws IOException {
        return new StoppedReplica(new ShardReplica(shard, getDirectory(shard), resources, raftNode, undoFactory));
    }

    /** Opens a state in {@code directory} that belongs to none of the cluster's shards. */
    public StoppedReplica openShardCopy(Path directory) throws IOException {
        return new StoppedReplica(
                new ShardReplica(lastCopyNumber.decrementAndGet(), directory, resources, raftNode, undoFactory));
    }

    /** Stops a replica, if it runs, and keeps its data. */
    public synchronized void stopReplica(int shard) {
        ShardReplica replica = replicas.remove(shard);
        if (replica != null) {
            replica.close();
        }
    }

    /**
     * Describes the forced recovery that is about to start from this node's replica.
     *
     * @param isComplete whether it loses nothing
     * @param precedingFilterVersion the highest version that the coordinator has accepted, or zero if that is unknown
     */
    public void prepareRecovery(int shard, boolean isComplete, long precedingFilterVersion) {
        ShardReplica replica = replicas.get(shard);
        if (replica != null) {
            replica.getGapService().prepareRecovery(isComplete, precedingFilterVersion);
        }
    }

    /** Returns the time of the last entry that an undamaged replica has applied, and otherwise zero. */
    public long getStateTimeMs(int shard) {
        ShardReplica replica = replicas.get(shard);
        if (replica == null || replica.getGroup().isDamaged()) {
            return 0;
        }
        try (ShardView view = replica.openBulkView()) {
            return view.getTimeMs();
        } catch (StorageException _) {
            return 0;
        }
    }

    /** Makes each shard keep all of its history while {@code isPaused} holds for its number and its test of whether it has an undo. */
    public void setExpiryPause(BiPredicate<Integer, LongPredicate> isPaused) {
        resources.isExpiryPaused = isPaused;
    }

    /** Makes a shard refuse clients' and operators' writes as retryable, or ends that. Its replica need not run. */
    public void setWritesDeferred(int shard, boolean isDeferred) {
        var _ = isDeferred ? resources.deferringShards.add(shard) : resources.deferringShards.remove(shard);
    }

    /** Returns the term of the last log entry of a stopped replica. */
    public long getLastLogTerm(int shard) throws IOException {
        return raftNode.getLastLogTerm(ShardAccess.getGroupId(shard));
    }

    /**
     * Describes the history that is about to replace that of this node's replica, which decides what the replica keeps.
     *
     * @param isComplete whether it has every acknowledged entry of the replica
     */
    public void setLeaderHistory(int shard, boolean isComplete, List<Gap> leaderGaps) {
        ShardReplica replica = replicas.get(shard);
        if (replica != null) {
            replica.setLeaderHistory(new KeptData.LeaderHistory(isComplete, leaderGaps));
        }
    }

    /** See {@link RaftNode#setHosts}. */
    public void setHosts(int shard, List<NodeAddress> hosts) {
        raftNode.setHosts(ShardAccess.getGroupId(shard), hosts);
    }

    /** Stops a replica that has moved, and keeps the mail that a leader with {@code leaderGaps} may have lost, or has damaged. */
    public synchronized void keepUnsharedMail(int shard, List<Gap> leaderGaps) throws IOException {
        stopReplica(shard);
        supplyDamagedValues(shard);
        if (leaderGaps.isEmpty() && RaftGroup.getRecoveryEpoch(getLastLogTerm(shard)) == 0) {
            return;
        }
        try (ShardReplica replica = new ShardReplica(shard, getDirectory(shard), resources, raftNode, undoFactory)) {
            replica.keepUnsharedMail(leaderGaps);
        }
    }

    private void supplyDamagedValues(int shard) throws IOException {
        ValueOffers offers = new ValueOffers(resources);
        Map<NodeAddress, List<SegmentValueReference>> valuesByNode = offers.fetchDamagedValues(shard);
        if (!valuesByNode.isEmpty()) {
            try (ShardReplica replica =
                    new ShardReplica(shard, getDirectory(shard), resources, raftNode, undoFactory)) {
                offers.supplyValues(replica.getDamagedValues().getRepairer(), valuesByNode);
            }
        }
    }

    /** Stops a replica, and deletes its log and its data. After a crash in between, the shard is still listed. */
    public synchronized void deleteReplica(int shard) throws IOException {
        stopReplica(shard);
        // The data goes first: a log can rebuild missing data, but data without its log would look current.
        Database.discard(getDirectory(shard));
        new ValueOffers(resources).deleteMarkers(shard);
        raftNode.deleteGroup(ShardAccess.getGroupId(shard));
    }

    /** Returns the shards that have data on this node, running or not. */
    public Set<Integer> listStoredShards() {
        Path directory = resources.options.dataDirectory();
        try (Stream<Path> entries = Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
            return Stream.concat(entries.map(entry -> entry.getFileName().toString()), raftNode.listGroups().stream())
                    .filter(name -> name.matches("shard-\\d+"))
                    .map(name -> Integer.valueOf(name.substring("shard-".length())))
                    .collect(Collectors.toUnmodifiableSet());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory, e);
        }
    }

    /** Describes the recent failed commands and checksum mismatches, and the data kept from recoveries, for an operator. */
    public List<String> listRecentAlerts() {
        return Stream.of(
                        resources.alerts.listRecentAlerts().stream(),
                        replicas.values().stream()
                                .flatMap(replica -> replica.getDamagedValues().findWarning().stream()),
                        new KeptData(resources.options.dataDirectory()).findWarning().stream())
                .flatMap(Function.identity())
                .toList();
    }

    /** See {@link Scrubber#findOldestPassAge}. */
    public Optional<Duration> findScrubAge() {
        return Scrubber.findOldestPassAge(replicas.values());
    }

    /** Returns the recent alerts, and the present warnings about retention and slow filters. */
    public List<String> listWarnings() {
        Stream<String> retentionWarnings =
                replicas.values().stream().flatMap(replica -> replica.getMaintenance().listWarnings().stream());
        return Stream.of(
                        listRecentAlerts().stream(),
                        retentionWarnings.distinct().sorted(),
                        resources.filterScheduler.listWarnings().stream())
                .flatMap(warnings -> warnings)
                .toList();
    }

    private Path getDirectory(int shard) {
        return resources.options.dataDirectory().resolve(ShardAccess.getGroupId(shard));
    }

    private CompletableFuture<MailboxResponse> handle(MailboxRequest request) {
        Timer.Sample sample = Timer.start();
        CompletableFuture<MailboxResponse> response = serve(
                request.getShard(),
                request.getFeatureLevel(),
                replica -> handleMailboxRequest(replica, request),
                failure -> MailboxResponse.newBuilder().setFailure(failure).build());
        return request.hasWatch() ? response : response.whenComplete((_, _) -> sample.stop(requestTimer));
    }

    private CompletableFuture<MailboxResponse> handleMailboxRequest(ShardReplica replica, MailboxRequest request) {
        MailboxId mailbox = MailboxId.of(new Address(request.getAddress()));
        NodeRenewals renewals = nodeRenewals;
        return replica.getGapService()
                .exchangeRenewals(
                        renewals == null ? request : renewals.addBound(request, replica.getFeatureLevel()),
                        checked -> replica.getMailboxService().handle(mailbox, checked));
    }

    private CompletableFuture<ControlResponse> handle(ControlRequest request) {
        return serve(
                request.getShard(),
                request.getFeatureLevel(),
                replica -> replica.getControlService().handle(request),
                failure -> ControlResponse.newBuilder().setFailure(failure).build());
    }

    /** A node without the replica gives an empty payload. */
    private CompletableFuture<FollowerMessage> handle(FollowerMessage request) {
        ShardReplica replica = replicas.get(request.getShard());
        return replica == null
                ? CompletableFuture.completedFuture(FollowerMessage.getDefaultInstance())
                : replica.getUndo()
                        .handleLeaderCall(request.getPayload())
                        .thenApply(payload ->
                                FollowerMessage.newBuilder().setPayload(payload).build());
    }

    /** For tests. */
    ShardReplica getReplica(int shard) {
        return Objects.requireNonNull(replicas.get(shard));
    }

    private <R> CompletableFuture<R> serve(
            int shard,
            int senderLevel,
            Function<ShardReplica, CompletableFuture<R>> handler,
            Function<Failure, R> toResponse) {
        ShardReplica replica = replicas.get(shard);
        if (replica == null) {
            return CompletableFuture.completedFuture(toResponse.apply(Failures.create(
                    FailureCode.FAILURE_CODE_NOT_LEADER, raftNode.getAddress() + " has no replica of shard " + shard)));
        }
        CompletableFuture<R> response;
        try {
            replica.checkLeader();
            replica.adoptFeatureLevel(FeatureLevel.fromNumber(senderLevel));
            response = handler.apply(replica);
        } catch (RuntimeException e) {
            response = CompletableFuture.failedFuture(e);
        }
        return response.exceptionally(failure -> toResponse.apply(replica.handleRequestFailure(failure)));
    }

    @Override
    public synchronized void close() {
        startLock.writeLock().lock();
        try {
            closed = true;
        } finally {
            startLock.writeLock().unlock();
        }
        timer.close();
        resources.engine.setCompactionDeferred(false);
        scrubTimer.close();
        hashingTimer.shutdownNow();
        hashingTimer.close();
        rehearsal.stopRuns();
        rehearsalTimer.close();
        warmUpTimer.shutdownNow();
        warmUpTimer.close();
        segmentUpdater.close();
        comparisonTimer.shutdownNow();
        comparisonTimer.close();
        // Closing a replica cancels its rewrite and waits for it.
        erasureTimer.shutdownNow();
        // Each replica hands over its leadership and flushes, which mostly waits.
        try (var closers = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("shard-close-", 1).factory())) {
            replicas.values().forEach(replica -> closers.execute(replica::close));
        }
        replicas.clear();
        resources.close();
    }
}
