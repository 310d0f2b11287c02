package org.mailrewind.raft.node;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.CorruptCheckpointException;
import org.mailrewind.raft.DiskFullException;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.checkpoint.Checkpoint;
import org.mailrewind.raft.checkpoint.CheckpointVerifier;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.integrity.AppliedTermFile;
import org.mailrewind.raft.integrity.CommitHistory;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.proto.CheckpointManifest;
import org.mailrewind.raft.replication.Proposals;
import org.mailrewind.raft.wal.GroupLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the library's callbacks, all on the group's apply thread, into the contract of {@link StateMachine}. */
public final class StateMachineDriver<A, R> extends StateMachineAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);
    private static final int MAX_BATCH_ENTRIES = 256;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    /** The rest of the replica. */
    interface Listener extends RecoveryAction.Trigger {
        boolean isInService();

        boolean isLatestDownload(SnapshotReader checkpoint);

        /** May block, to let other replicas go first. */
        void awaitTurnToApply(long index);

        void onServingStart(long term);

        void onServingStop();
    }

    private final StateMachine<A, R> stateMachine;
    private final GroupLog log;
    private final GroupDirectory directory;
    private final Listener listener;
    private final AppliedTermFile termFile;
    private final List<Proposals<A, R>.Proposal> appliedProposals = new ArrayList<>();
    private volatile long commandIndex;
    private boolean leading;

    StateMachineDriver(StateMachine<A, R> stateMachine, GroupLog log, GroupDirectory directory, Listener listener) {
        this.stateMachine = stateMachine;
        this.log = log;
        this.directory = directory;
        this.listener = listener;
        this.termFile = new AppliedTermFile(stateMachine);
        this.commandIndex = stateMachine.getAppliedIndex();
    }

    /** Returns the index of the last command that the state machine contains. */
    long getCommandIndex() {
        return commandIndex;
    }

    @Override
    public void onApply(Iterator entries) {
        try {
            while (entries.hasNext() && listener.isInService()) {
                applyBatch(entries);
            }
        } catch (DiskFullException e) {
            listener.fail(RecoveryAction.RESTART, e);
        } catch (IOException | RuntimeException | Error e) {
            listener.fail(RecoveryAction.RESET_STATE, e);
        }
        if (entries.hasNext()) {
            entries.setErrorAndRollback(1, new Status(RaftError.ESTATEMACHINE, "the replica is out of service"));
        }
    }

    private void applyBatch(Iterator entries) throws IOException {
        long lastIndex = commandIndex;
        long batchBytes = 0;
        CommitHistory history = directory.getCommitHistory();
        for (int count = 0; count < MAX_BATCH_ENTRIES && batchBytes < MAX_BATCH_BYTES && entries.hasNext(); count++) {
            batchBytes += entries.getData().remaining();
            history.recordEntry(entries.getTerm(), entries.getIndex(), log::getEntryTerm);
            if (entries.getIndex() > lastIndex) {
                lastIndex = entries.getIndex();
                listener.awaitTurnToApply(lastIndex);
                applyEntry(entries);
            }
            entries.next();
        }
        history.writeEntries();
        if (lastIndex > commandIndex) {
            stateMachine.endBatch(lastIndex);
            commandIndex = lastIndex;
        }
        termFile.recordTerm(history.listTermStarts());
        appliedProposals.forEach(Proposals.Proposal::complete);
        appliedProposals.clear();
    }

    @SuppressWarnings("unchecked") // The only callbacks attached to commands are this group's proposals.
    private void applyEntry(Iterator entries) {
        Proposals<A, R>.Proposal proposal = (Proposals<A, R>.Proposal) entries.done();
        if (proposal == null) {
            stateMachine.apply(entries.getIndex(), UnsafeByteOperations.unsafeWrap(entries.getData()), null);
        } else {
            proposal.applyTo(stateMachine, entries.getIndex());
            appliedProposals.add(proposal);
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        long includedIndex = commandIndex;
        try {
            if (!listener.isInService()) {
                throw new IOException("the replica is out of service");
            }
            Path staging = directory.clearStagingDirectory();
            stateMachine
                    .writeCheckpoint(staging)
                    .thenRunAsync(() -> assembleCheckpoint(staging, writer, includedIndex), Workers::runBlocking)
                    .whenComplete((_, failure) -> finishCheckpoint(done, failure));
        } catch (IOException | RuntimeException e) {
            finishCheckpoint(done, e);
        }
    }

    private void assembleCheckpoint(Path staging, SnapshotWriter writer, long includedIndex) {
        try {
            Optional<Checkpoint> previous = directory.findLatestCheckpoint();
            new CheckpointVerifier(stateMachine, directory)
                    .verifyFiles(staging, previous, () -> !listener.isInService());
            Checkpoint.assemble(staging, writer, writer.getCurrentMeta(), includedIndex, previous);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only damage takes the replica out of service. The library would do so for the code EIO. */
    private void finishCheckpoint(Closure done, @Nullable Throwable failure) {
        if (failure != null) {
            LOG.warn("Failed to write a checkpoint in {}", directory.getCheckpointRoot(), failure);
        }
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof Checkpoint.DamagedException || cause instanceof CorruptCheckpointException) {
                listener.fail(RecoveryAction.RESET_STATE, cause);
                break;
            }
        }
        Status status = failure == null ? Status.OK() : new Status(RaftError.ECANCELED, "%s", failure);
        Workers.runBlocking(() -> done.run(status));
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        Checkpoint checkpoint = new Checkpoint(Path.of(reader.getPath()));
        try {
            CheckpointManifest manifest = checkpoint.readManifest();
            if (!manifest.getRaftMetadata().equals(reader.load().toByteString())) {
                throw new Checkpoint.DamagedException("the metadata of " + checkpoint + " is damaged", null);
            }
            if (reader.load().getLastIncludedIndex() + 1 < log.getFirstIndex()) {
                throw new Checkpoint.DamagedException(checkpoint + " is older than the start of the log", null);
            }
            if (manifest.getCommandIndex() > commandIndex) {
                if (!listener.isLatestDownload(reader)) {
                    new CheckpointVerifier(stateMachine, directory).verifyCheckpoint(checkpoint);
                }
                Path staging = directory.clearStagingDirectory();
                checkpoint.linkFilesInto(staging);
                stateMachine.installCheckpoint(staging);
                directory.clearStagingDirectory();
                long appliedIndex = stateMachine.getAppliedIndex();
                if (appliedIndex != 0 && appliedIndex < manifest.getCommandIndex()) {
                    // A reset would install it again, and the log has no entries for the gap.
                    listener.fail(
                            RecoveryAction.REBUILD_FROM_PEERS,
                            new IOException(checkpoint + " holds entries up to " + appliedIndex + " instead of "
                                    + manifest.getCommandIndex()));
                    return false;
                }
                commandIndex = Math.max(manifest.getCommandIndex(), appliedIndex);
            }
            return true;

        } catch (IOException | RuntimeException e) {
            listener.fail(RecoveryAction.RESET_STATE, e);
        }
        return false;
    }

    @Override
    public void onLeaderStart(long term) {
        if (listener.isInService()) {
            leading = true;
            listener.onServingStart(term);
            notifyStateMachine(() -> stateMachine.onLeaderStart(term));
        }
    }

    @Override
    public void onLeaderStop(Status status) {
        stopLeading();
    }

    @Override
    public void onShutdown() {
        stopLeading();
    }

    private void stopLeading() {
        if (leading) {
            leading = false;
            listener.onServingStop();
            notifyStateMachine(stateMachine::onLeaderStop);
        }
    }

    private void notifyStateMachine(Runnable notification) {
        try {
            notification.run();
        } catch (RuntimeException e) {
            listener.fail(RecoveryAction.RESET_STATE, e);
        }
    }

    @Override
    public void onError(RaftException error) {
        listener.fail(RecoveryAction.RESTART, error);
    }
}
