package org.mailrewind.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.filter.ActiveFilter;
import org.mailrewind.shard.filter.ShardFilters;
import org.mailrewind.shard.machine.ShardStateMachine;
import org.mailrewind.shard.maintenance.MaintainedReplica;
import org.mailrewind.shard.maintenance.Maintenance;
import org.mailrewind.shard.maintenance.ReplicaDigests;
import org.mailrewind.shard.maintenance.Scrubber;
import org.mailrewind.shard.proto.DigestRange;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.query.ChangeQuery;
import org.mailrewind.shard.recovery.DamagedValues;
import org.mailrewind.shard.recovery.GapService;
import org.mailrewind.shard.recovery.KeptData;
import org.mailrewind.shard.recovery.ValueRepairer;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.Proposer;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.shard.request.ControlService;
import org.mailrewind.shard.request.MailboxService;
import org.mailrewind.shard.request.ServingReplica;
import org.mailrewind.shard.request.Watches;
import org.mailrewind.shard.undo.ShardUndo;
import org.mailrewind.store.HistoryGap;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of one shard: its database, state machine and Raft group, and what it runs while leading. */
final class ShardReplica implements ServingReplica, MaintainedReplica, Scrubber.Target, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

    private final int shard;
    private final NodeResources resources;
    private final RaftNode raftNode;
    private final Database database;
    private final Proposer proposer;
    private final Watches watches = new Watches();
    private final CompletableFuture<RaftGroup<Entry, List<Object>>> group = new CompletableFuture<>();
    private final ShardUndo undo;
    private final ShardStateMachine stateMachine;
    private final MailboxService mailboxService;
    private final ControlService controlService;
    private final Maintenance maintenance;
    private final ReplicaDigests digests;
    private final GapService gapService;
    private final DamagedValues damagedValues;
    private volatile FeatureLevel knownFeatureLevel = FeatureLevel.RELEASE_0_1;
    private volatile ShardFilters filters = ShardFilters.BUILT_IN;
    private volatile KeptData.LeaderHistory leaderHistory = KeptData.LeaderHistory.UNKNOWN;
    private volatile boolean leading;

    /** Set for a replica that has moved. Its log can hold a gap that its flushed state lacks. */
    private volatile Predicate<ShardReader> hasLeaderHistory = _ -> false;

    /** Set from a replacement of the rows until the next leadership; meanwhile they may lack acknowledged writes. */
    private volatile boolean rebuilding;

    /** Opens the database. The replica serves nothing before {@link #start}. */
    ShardReplica(int shard, Path directory, NodeResources resources, RaftNode raftNode, ShardUndo.Factory factory)
            throws IOException {
        this.shard = shard;
        this.resources = resources;
        this.raftNode = raftNode;
        database = new Database(resources.engine, directory);
        proposer = new Proposer(
                this::getWritableGroup,
                resources.options.clock(),
                this::getFeatureLevel,
                resources.availableWriteBytes);
        proposer.deferWritesWhile(() -> resources.deferringShards.contains(shard));
        gapService = new GapService(
                this,
                new Proposer(
                        this::getGroup,
                        resources.options.clock(),
                        this::getFeatureLevel,
                        resources.availableWriteBytes),
                resources.scanPool);
        damagedValues = new DamagedValues(
                new ValueRepairer(
                        this, raftNode.getAddress(), this::findStartedGroup, resources, new ConcurrentHashMap<>()),
                this::rebuildIfCorrupt);
        undo = factory.create(
                new ReplicaContext(this, raftNode.getAddress(), resources.rpcClient, resources.filterScheduler));
        stateMachine = openStateMachine();
        database.findOpenFailure().ifPresent(_ -> resources.corruptions.increment());
        mailboxService = new MailboxService(this, resources);
        controlService = new ControlService(this, undo, resources.scanPool);
        maintenance = new Maintenance(this, resources);
        digests = new ReplicaDigests(this, resources.digestThread);
    }

    private ShardStateMachine openStateMachine() throws IOException {
        try {
            return new ShardStateMachine(database, undo::apply, new MachineListener(), resources.checkpointPool);
        } catch (RuntimeException e) {
            Optional<StorageException> corruption = Failures.findCorruption(e);
            if (corruption.isEmpty()) {
                database.close();
                throw e;
            }
            database.closeDamagedFiles(corruption.get());
            return new ShardStateMachine(database, undo::apply, new MachineListener(), resources.checkpointPool);
        }
    }

    void start(List<NodeAddress> initialVoters) throws IOException {
        long position = stateMachine.getStoppedState().getPosition();
        List<HistoryGap> gaps = stateMachine.getStoppedState().listGaps();
        RaftGroup<Entry, List<Object>> started =
                raftNode.startGroup(ShardAccess.getGroupId(shard), initialVoters, stateMachine);
        if (!started.isDamaged()) {
            gapService.recordAppliedPosition(position, gaps, started.getTerm());
        }
        group.complete(started);
    }

    @Override
    public int getShard() {
        return shard;
    }

    @Override
    public RaftGroup<Entry, List<Object>> getGroup() {
        return group.join();
    }

    private RaftGroup<Entry, List<Object>> getWritableGroup() {
        if (!leading && gapService.isGapDue()) {
            throw new RaftException(
                    RaftException.Reason.DISK_FULL, "shard " + shard + " has no space to log its recovery");
        }
        return getGroup();
    }

    /** @throws RaftException with NOT_LEADER unless this replica leads and has applied all entries of earlier terms */
    void checkLeader() {
        if (!isLeading() && !gapService.isReadOnly()) {
            NodeAddress leader = getGroup()
                    .getLeader()
                    .filter(address -> !address.equals(raftNode.getAddress()))
                    .orElse(null);
            throw new RaftException(
                    RaftException.Reason.NOT_LEADER, raftNode.getAddress() + " does not lead shard " + shard, leader);
        }
    }

    @Override
    public boolean isLeading() {
        return leading;
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return getGroup().readBarrier();
    }

    @Override
    public <T> T read(Function<ShardView, T> reader) {
        return readAndClose(new ShardView(database.openSnapshot()), reader);
    }

    @Override
    public <T> T scan(Function<ShardView, T> reader) {
        return readAndClose(openBulkView(), reader);
    }

    private <T> T readAndClose(ShardView view, Function<ShardView, T> reader) {
        try (view) {
            checkNotRebuilding();
            return reader.apply(view);
        }
    }

    /** A request can wait in a pool's queue long after its barrier. Call this after opening the view. */
    private void checkNotRebuilding() {
        if (rebuilding) {
            throw new RaftException(
                    RaftException.Reason.OUTCOME_UNKNOWN,
                    raftNode.getAddress() + " is rebuilding its replica of shard " + shard);
        }
    }

    boolean hasRecentLongBatch() {
        return stateMachine.hasRecentLongBatch();
    }

    @Override
    public ShardView openBulkView() {
        return new ShardView(database.openBulkSnapshot(), stateMachine.getReplaySegments());
    }

    @Override
    public Database getDatabase() {
        return database;
    }

    @Override
    public void reportIfCorrupt(Throwable failure) {
        Failures.findDamagedContent(failure).ifPresent(damage -> resources.alerts.reportDamagedContent(shard, damage));
        DamagedValues.findDamagedValue(failure)
                .ifPresentOrElse(damagedValues::startRepair, () -> rebuildIfCorrupt(failure));
    }

    /** Starts any repair that {@code failure} calls for, and returns the answer to the request that has met it. */
    Failure handleRequestFailure(Throwable failure) {
        reportIfCorrupt(failure);
        return damagedValues.isUnrepaired(failure)
                ? Failures.create(
                        FailureCode.FAILURE_CODE_DAMAGED_EMAIL,
                        "an email is damaged on disk, and has not been repaired")
                : Failures.classify(failure);
    }

    DamagedValues getDamagedValues() {
        return damagedValues;
    }

    private Optional<RaftGroup<?, ?>> findStartedGroup() {
        return group.state() == Future.State.SUCCESS ? Optional.of(getGroup()) : Optional.empty();
    }

    /** Takes the replica out of service if {@code failure} was caused by corrupt data. */
    void rebuildIfCorrupt(Throwable failure) {
        Failures.findCorruption(failure).ifPresent(cause -> {
            LOG.error("Shard {} is corrupt; taking this replica out of service to rebuild it", shard, cause);
            resources.corruptions.increment();
            getGroup().reportCorruption(cause);
        });
    }

    @Override
    public long getTimeMs() {
        return resources.options.clock().millis();
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return knownFeatureLevel.max(resources.options.clusterFeatureLevel().get());
    }

    /** Notes a level that the cluster has reached. A request or the log can show it before this node's topology does. */
    void adoptFeatureLevel(FeatureLevel level) {
        if (!knownFeatureLevel.isAtLeast(level)) {
            synchronized (this) {
                knownFeatureLevel = knownFeatureLevel.max(level);
            }
        }
    }

    @Override
    public ActiveFilter selectFilter(String address) {
        return filters.selectFilter(address);
    }

    @Override
    public Proposer getProposer() {
        return proposer;
    }

    @Override
    public Watches getWatches() {
        return watches;
    }

    MailboxService getMailboxService() {
        return mailboxService;
    }

    ControlService getControlService() {
        return controlService;
    }

    @Override
    public GapService getGapService() {
        return gapService;
    }

    void setLeaderHistory(KeptData.LeaderHistory history) {
        leaderHistory = history;
    }

    /** Keeps the mail that a leader with {@code leaderGaps} may lack. Call it instead of {@link #start}. */
    void keepUnsharedMail(List<Gap> leaderGaps) throws IOException {
        group.completeExceptionally(new RaftException(RaftException.Reason.NOT_LEADER, "the replica has moved"));
        long term = raftNode.getLastLogTerm(ShardAccess.getGroupId(shard));
        hasLeaderHistory =
                state -> GapService.describeGaps(state.listGaps(), term).equals(leaderGaps);
        if (!read(hasLeaderHistory::test)) {
            leaderHistory = new KeptData.LeaderHistory(false, leaderGaps);
            raftNode.keepDiscardedState(ShardAccess.getGroupId(shard), stateMachine);
        }
    }

    /** Returns the state machine of a replica that will never start. */
    ShardStateMachine detachStateMachine() {
        group.completeExceptionally(
                new RaftException(RaftException.Reason.NOT_LEADER, "the replica is being restored"));
        return stateMachine;
    }

    ShardUndo getUndo() {
        return undo;
    }

    @Override
    public ReplicaDigests getDigests() {
        return digests;
    }

    Maintenance getMaintenance() {
        return maintenance;
    }

    /** Stops the group, then flushes and closes the database. */
    @Override
    public void close() {
        group.completeExceptionally(new RaftException(RaftException.Reason.NOT_LEADER, "the replica did not start"));
        damagedValues.close();
        raftNode.stopGroup(ShardAccess.getGroupId(shard));
        if (leading) {
            stateMachine.onLeaderStop();
        }
        undo.close();
        stateMachine.close();
        database.close();
    }

    private final class MachineListener implements ShardStateMachine.Listener {
        private final List<Watches.Change> changes = new ArrayList<>();
        private long countedPosition;

        /** A leader of an earlier release would serve a recovered shard without a gap. */
        @Override
        public boolean allowsPromotion(long term) {
            return getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3) || !Epochs.isRecoveryBetween(0, term);
        }

        @Override
        public void onFolderChanged(MailboxId mailbox, long folderId) {
            if (leading) {
                changes.add(new Watches.Change(mailbox, folderId));
            }
        }

        @Override
        public MailboxResponse extendResponse(ShardReader state, MailboxCommand command, MailboxResponse response) {
            FolderChanges changes = command.getRequest().hasSync() && !response.hasFailure()
                    ? ChangeQuery.readOwnChange(
                            state,
                            new MailboxId(command.getMailboxId()),
                            command.getRequest().getSync())
                    : null;
            return changes == null
                    ? response
                    : response.toBuilder().setChanges(changes).build();
        }

        @Override
        public void onCommit(ShardWriter state) {
            if (group.state() == Future.State.SUCCESS) {
                gapService.recordAppliedPosition(
                        state.getPosition(), state.listGaps(), getGroup().getTerm());
            }
            if (gapService.getTerm() == 0) {
                return;
            }
            if (gapService.onCommit(state) && leading) {
                // The idling sessions must notice that their logins have ended.
                watches.close();
                watches.open();
                countedPosition = state.getPosition();
            }
            if (!leading) {
                startServingUnlessGapIsDue(state);
                return;
            }
            updateFilter(state);
            resources.appliedVerbs.increment((double) (state.getPosition() - countedPosition));
            countedPosition = state.getPosition();
            if (!changes.isEmpty()) {
                watches.notifyChanges(changes);
                changes.clear();
            }
        }

        @Override
        public void onLeaderStart(ShardWriter state, long term) {
            mailboxService.onLeaderStart();
            adoptFeatureLevel(state.getFeatureLevel());
            updateFilter(state);
            watches.open();
            rebuilding = false;
            gapService.onLeaderStart(state, term);
            startServingUnlessGapIsDue(state);
        }

        private void startServingUnlessGapIsDue(ShardWriter state) {
            if (gapService.isGapDue()) {
                return;
            }
            // The sessions that idled before the gap must notice that their logins have ended.
            watches.close();
            watches.open();
            updateFilter(state);
            countedPosition = state.getPosition();
            leading = true;
            undo.onLeaderStart(gapService.getTerm());
        }

        @Override
        public void onLeaderStop() {
            leading = false;
            proposer.renewIdSalt();
            gapService.onLeaderStop();
            changes.clear();
            watches.close();
            undo.onLeaderStop();
        }

        @Override
        public void onStateReplacement() {
            rebuilding = true;
            gapService.onStateReplacement();
            digests.discardDigest();
            undo.onStateReplacement();
        }

        @Override
        public void onHistoryDiscard(ShardReader state) throws IOException {
            KeptData.LeaderHistory leader = leaderHistory;
            if (!leader.isComplete() && !hasLeaderHistory.test(state)) {
                new KeptData(resources.options.dataDirectory())
                        .keepMail(shard, state, leader, 2 * raftNode.getMinFreeBytes());
            }
            leaderHistory = KeptData.LeaderHistory.UNKNOWN;
        }

        @Override
        public void onSuffixDiscard(ShardReader state, long sharedPosition) throws IOException {
            new KeptData(resources.options.dataDirectory())
                    .keepMailAfter(shard, state, sharedPosition, 2 * raftNode.getMinFreeBytes());
        }

        @Override
        public Optional<Path> onSalvage(Path source) throws IOException {
            return Optional.of(
                    new KeptData(resources.options.dataDirectory()).keepDamagedFiles(shard, source, getTimeMs()));
        }

        @Override
        public void onUnopenedFilesDiscard(Path source) throws IOException {
            new KeptData(resources.options.dataDirectory()).keepUnopenedFiles(shard, source, getTimeMs());
        }

        @Override
        public boolean repairValue(ValuePointer pointer, Consumer<byte[]> writer) {
            return damagedValues.repairCheckpointValue(pointer, writer);
        }

        @Override
        public void onLostValueReplacement() {
            damagedValues.renewCheckpoint();
        }

        @Override
        public void onDamagedValueRead(ValuePointer pointer) {
            damagedValues.recordFailedEntry(pointer);
        }

        @Override
        public void onCommandFailure(RuntimeException cause) {
            resources.alerts.reportFailedCommand(shard, cause);
        }

        @Override
        public void onDigestRange(DigestRange range) {
            digests.startDigest(range);
        }

        private void updateFilter(ShardWriter state) {
            filters = filters.refresh(state);
        }
    }
}
