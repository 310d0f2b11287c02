package org.mailrewind.coordinator.state;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.StateDigest;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.model.Sha256;
import org.mailrewind.raft.HaltException;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.StateMachine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects {@link Commands} to a Raft group. The state is in memory, and a checkpoint is one file. */
public final class CoordinatorStateMachine implements StateMachine<Command, CoordinatorResponse> {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorStateMachine.class);
    static final String CHECKPOINT_FILE = "coordinator-state.pb";

    /** Called on the apply thread; must not block. */
    public interface Listener {
        void onStateChange();

        void onLeaderStart();

        void onLeaderStop();
    }

    private final Listener listener;
    private final AtomicInteger failedCommandCount = new AtomicInteger();
    private volatile CoordinatorState state = CoordinatorState.getDefaultInstance();

    /** Changes with {@link #state}. */
    private volatile AppliedState appliedState = new AppliedState(0, state);

    /** @param index of the last command, or zero for the state of a checkpoint */
    private record AppliedState(long index, CoordinatorState state) {}

    public CoordinatorStateMachine(Listener listener) {
        this.listener = listener;
    }

    /** Returns a state machine for a restore, which has no coordinator. */
    public static CoordinatorStateMachine createStopped() {
        return new CoordinatorStateMachine(new Listener() {
            @Override
            public void onStateChange() {}

            @Override
            public void onLeaderStart() {}

            @Override
            public void onLeaderStop() {}
        });
    }

    /** Replaces the nodes of a backup's source, stops the operations that would remove mail, and audits the restore. */
    public void moveToCluster(Topology topology, Origin origin, String detail) {
        Command audit = Command.newBuilder()
                .setOrigin(origin)
                .setRecordAction(
                        AuditEntry.newBuilder().setAction("backup restore").setDetail(detail))
                .build();
        CoordinatorState.Builder moved = state.toBuilder().setTopology(topology);
        for (Operation.Builder operation : moved.getOperationsBuilderList()) {
            if (operation.getCompletedMs() == 0 && (operation.hasPurge() || operation.hasDeleteMailbox())) {
                operation.setCompletedMs(state.getTimeMs()).setError(Operations.STOPPED_BY_RESTORE);
            }
        }
        // The level rises without a log entry if an earlier release wrote the backup.
        if (Topologies.getFeatureLevel(topology) != Topologies.getFeatureLevel(state.getTopology())) {
            UndoCommands.invalidateReplay(moved);
            UndoConflicts.recordOverlappingCommits(moved);
        }
        state = Commands.apply(moved.build(), audit).state();
    }

    /** Returns the state after the last applied command. Any thread may call. */
    public CoordinatorState getState() {
        return state;
    }

    /**
     * Returns a digest of the state that decides requests to shards. It omits texts and bookkeeping, which two releases
     * derive differently from one log. Any thread may call.
     *
     * @param checkpointIndex the index to report if no command has followed the checkpoint
     */
    public StateDigest computeDigest(long checkpointIndex) {
        AppliedState applied = appliedState;
        CoordinatorState.Builder compared = applied.state().toBuilder()
                .clearAuditEntries()
                .clearStoredResults()
                .clearUndos();
        for (Undo undo : applied.state().getUndosList()) {
            compared.addUndos(Undo.newBuilder()
                    .setId(undo.getId())
                    .setState(undo.getState())
                    .setRewindPoint(undo.getRewindPoint())
                    .setScope(undo.getScope())
                    .setRepair(undo.getRepair())
                    .addAllSkippedAddresses(undo.getSkippedAddressesList()));
        }
        return StateDigest.newBuilder()
                .setIndex(applied.index() != 0 ? applied.index() : checkpointIndex)
                .setTimeMs(compared.getTimeMs())
                .setSha256(ByteString.copyFrom(
                        Sha256.createDigest().digest(compared.build().toByteArray())))
                .build();
    }

    /** Returns how many commands have thrown something other than a refusal. Any thread may call. */
    public int getFailedCommandCount() {
        return failedCommandCount.get();
    }

    @Override
    public long getAppliedIndex() {
        return 0;
    }

    @Override
    public CoordinatorResponse apply(long index, ByteString command, @Nullable Command attachment) {
        Command parsed = attachment != null ? attachment : LogRecords.parseRecord(Command.parser(), command);
        LogRecords.parseFeatureLevel(parsed.getBootstrap().getFeatureLevel());
        try {
            Commands.Outcome outcome = Commands.apply(state, parsed);
            state = outcome.state();
            // Only the leader that proposed the command has its attachment.
            if (attachment != null) {
                Commands.describeOutcome(parsed, outcome).forEach(text -> LOG.info("Audit: {}", text));
            }
            return outcome.response();
        } catch (HaltException e) {
            throw e;
        } catch (RuntimeException e) {
            // A bug that one command triggers fails on every replica alike, so it costs that command and not the group.
            LOG.error("The {} command at index {} failed and changed nothing", parsed.getKindCase(), index, e);
            failedCommandCount.incrementAndGet();
            return CoordinatorResponse.newBuilder()
                    .setFailure(Failure.newBuilder()
                            .setCode(FailureCode.FAILURE_CODE_INTERNAL)
                            .setMessage("the command failed and changed nothing: " + e))
                    .build();
        } finally {
            appliedState = new AppliedState(index, state);
        }
    }

    @Override
    public void endBatch(long lastIndex) {
        listener.onStateChange();
    }

    @Override
    public void onLeaderStart(long term) {
        listener.onLeaderStart();
    }

    @Override
    public void onLeaderStop() {
        listener.onLeaderStop();
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint(Path directory) throws IOException {
        Files.write(Files.createDirectories(directory).resolve(CHECKPOINT_FILE), state.toByteArray());
        return completedFuture(null);
    }

    @Override
    public void installCheckpoint(Path directory) throws IOException {
        CoordinatorState stored = LogRecords.parseRecord(
                CoordinatorState.parser(), ByteString.copyFrom(Files.readAllBytes(directory.resolve(CHECKPOINT_FILE))));
        LogRecords.parseFeatureLevel(stored.getTopology().getFeatureLevel());
        state = stored;
        appliedState = new AppliedState(0, state);
        listener.onStateChange();
    }

    @Override
    public void reset() {
        state = CoordinatorState.getDefaultInstance();
        appliedState = new AppliedState(0, state);
    }
}
