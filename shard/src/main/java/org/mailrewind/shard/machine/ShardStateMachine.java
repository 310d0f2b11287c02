package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.CorruptCheckpointException;
import org.mailrewind.raft.DiskFullException;
import org.mailrewind.raft.GrowingFiles;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.DigestRange;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.store.ChangeListener;
import org.mailrewind.store.LostContent;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.database.CheckpointScan;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.mailrewind.store.segment.ReplaySegments;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a shard's log to its database. An entry's result has one element per command. */
public final class ShardStateMachine implements StateMachine<Entry, List<Object>>, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);

    /** Bounds the heap that a long batch uses while a replica catches up, and that of an entry with large commands. */
    private static final long MAX_UNCOMMITTED_BYTES = 4 << 20;

    /** Cutovers' rows do not coalesce, so they are written while the CPU's cache still has them. */
    private static final long MAX_UNCOMMITTED_UNDO_BYTES = 64 << 10;

    /** The responses wait in the heap until their batch ends. The client of a further one asks again. */
    private static final long MAX_BATCH_RESPONSE_BYTES = 8 << 20;

    /** Smaller responses are covered by the bound on pending commands. */
    private static final int MIN_COUNTED_RESPONSE_BYTES = 1024;

    /** A RENAME that was logged below level 3 can take a large part of the heap, so the shards of a node take turns. */
    private static final Object UNBOUNDED_RENAME_LOCK = new Object();

    private static final long LONG_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

    /** Observes the state machine, on the apply thread. */
    public interface Listener extends ChangeListener {
        /** Returns the result that the proposer gets, given the state right after the command. It must not write. */
        default MailboxResponse extendResponse(ShardReader shard, MailboxCommand command, MailboxResponse response) {
            return response;
        }

        /** The changes reported so far are visible to new views. */
        default void onCommit(ShardWriter shard) {}

        /** A command has thrown something other than a refusal, and has been rolled back. */
        default void onCommandFailure(RuntimeException cause) {}

        /** A view that is opened during this call holds exactly the entries up to the one with {@code range}. */
        default void onDigestRange(DigestRange range) {}

        default void onLeaderStart(ShardWriter shard, long term) {}

        default void onLeaderStop() {}

        /** See {@link StateMachine#allowsPromotion}. Any thread may call this. */
        default boolean allowsPromotion(long term) {
            return true;
        }

        /** The rows are about to be replaced by a checkpoint's or by none. It never happens during a leadership. */
        default void onStateReplacement() {}

        /** See {@link StateMachine#keepDiscardedState}. */
        default void onHistoryDiscard(ShardReader shard) throws IOException {}

        /** See {@link StateMachine#keepChangesAfter}. */
        default void onSuffixDiscard(ShardReader shard, long sharedPosition) throws IOException {}

        /** The damaged files in {@code source} are about to be salvaged. Returns the file that lists the lost emails. */
        default Optional<Path> onSalvage(Path source) throws IOException {
            return Optional.empty();
        }

        /** See {@link StateMachine#keepUnopenedFiles}. */
        default void onUnopenedFilesDiscard(Path source) throws IOException {}

        /** A command has given an email a placeholder, but the latest checkpoint still has the damaged value. */
        default void onLostValueReplacement() {}

        /** A command cannot apply, because it reads a value that fails its checksum. */
        default void onDamagedValueRead(ValuePointer pointer) {}

        /** See {@link CheckpointScan.Repairer}. Any thread may call this. */
        default boolean repairValue(ValuePointer pointer, Consumer<byte[]> writer) {
            return false;
        }
    }

    /** Applies an encoded undo command, deterministically. An exception rolls the command back. */
    @FunctionalInterface
    public interface UndoApplier {
        Object apply(ByteString command, ShardTransaction transaction);
    }

    private final Database database;
    private final UndoApplier undoApplier;
    private final Listener listener;
    private final Executor checkpointExecutor;
    private volatile ShardWriter shard;
    private CommandApplier applier;
    private volatile Executor writeRetrier = Runnable::run;
    private long batchResponseBytes;
    private boolean isInBatch;
    private long batchStartNanos;
    private volatile long longBatchExpiryNanos = System.nanoTime();

    /** Whether the running checkpoint may hold part of an entry, although a peer may be too old to resume it. */
    private volatile boolean isCheckpointIncompatible;

    public ShardStateMachine(
            Database database, UndoApplier undoApplier, Listener listener, Executor checkpointExecutor) {
        this.database = database;
        this.undoApplier = undoApplier;
        this.listener = listener;
        this.checkpointExecutor = checkpointExecutor;
        reopen();
    }

    /** Any thread may call this. */
    public ReplaySegments getReplaySegments() {
        return shard.getReplaySegments();
    }

    /** Returns whether a batch of over {@link #LONG_BATCH_NANOS} has ended within twice that time. Any thread may call this. */
    public boolean hasRecentLongBatch() {
        return System.nanoTime() - longBatchExpiryNanos < 0;
    }

    /** Call it only while the Raft group does not run. */
    public ShardReader getStoppedState() {
        return shard;
    }

    @Override
    public long getAppliedIndex() {
        return shard.getAppliedIndex();
    }

    @Override
    public List<Object> apply(long index, ByteString bytes, @Nullable Entry attachment) {
        if (!isInBatch) {
            isInBatch = true;
            batchStartNanos = System.nanoTime();
        }
        Entry entry = attachment != null ? attachment : LogRecords.parseRecord(Entry.parser(), bytes);
        shard.raiseFeatureLevel(LogRecords.parseFeatureLevel(entry.getFeatureLevel()));
        if (shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                || entry.getCommandsList().stream()
                        .noneMatch(command -> command.getMailbox().getRequest().hasRenameFolder())) {
            return applyEntry(index, entry, attachment != null);
        }
        synchronized (UNBOUNDED_RENAME_LOCK) {
            return applyEntry(index, entry, attachment != null);
        }
    }

    private List<Object> applyEntry(long index, Entry entry, boolean isProposer) {
        shard.advanceTime(entry.getTimeMs());
        shard.setIdSalt(entry.getIdSalt());
        List<Object> results = new ArrayList<>(entry.getCommandsCount());
        DigestRange digestRange = null;
        int appliedCommandCount = index == shard.getAppliedIndex() + 1 ? shard.getPartialCommandCount() : 0;
        long startBytes = shard.getUncommittedBytes();
        boolean isResumable = true;
        boolean hasUndoCommand = false;
        for (Command command : entry.getCommandsList()) {
            digestRange = command.hasDigestRange() ? command.getDigestRange() : digestRange;
            hasUndoCommand |= command.hasUndo();
            if (results.size() < appliedCommandCount) {
                results.add(createUnknownOutcome("the command was applied before a restart"));
                continue;
            }
            if (isResumable && shard.getUncommittedBytes() - startBytes > MAX_UNCOMMITTED_BYTES) {
                isCheckpointIncompatible |= !shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
                commitWrites(index - 1, results.size());
                startBytes = 0;
            }
            // The later commands use the time before the correction for segments, and the rows do not hold that time.
            isResumable &= !command.hasCorrectTimeMs();
            Object result = applyCommand(command);
            results.add(
                    command.hasMailbox() && result instanceof MailboxResponse response
                            ? limitResponse(isProposer ? extendResponse(command.getMailbox(), response) : response)
                            : result);
        }
        if (digestRange != null) {
            commitWrites(index, 0);
            listener.onDigestRange(digestRange);
        } else if (shard.getUncommittedBytes()
                > (hasUndoCommand ? MAX_UNCOMMITTED_UNDO_BYTES : MAX_UNCOMMITTED_BYTES)) {
            commitWrites(index, 0);
        }
        return results;
    }

    private Object applyCommand(Command command) {
        try {
            Object result = applier.apply(command);
            if (command.hasReplaceLostValue() && result.equals(true)) {
                listener.onLostValueReplacement();
            }
            return result;
        } catch (StorageException e) {
            Optional.ofNullable(e.getDamagedValue()).ifPresent(listener::onDamagedValueRead);
            throw e;
        }
    }

    @Override
    public void setWriteRetrier(Executor retrier) {
        writeRetrier = retrier;
    }

    private void commitWrites(long appliedIndex, int partialCommandCount) {
        try {
            writeRetrier.execute(() -> {
                try {
                    shard.commit(appliedIndex, partialCommandCount);
                } catch (StorageException e) {
                    throw e.isDiskFull() ? new DiskFullException(e) : e;
                }
            });
        } catch (DiskFullException e) {
            shard.close();
            reopen();
            throw e;
        }
    }

    private MailboxResponse limitResponse(MailboxResponse response) {
        int sizeBytes = response.getSerializedSize();
        if (sizeBytes < MIN_COUNTED_RESPONSE_BYTES) {
            return response;
        }
        if (batchResponseBytes > MAX_BATCH_RESPONSE_BYTES) {
            return createUnknownOutcome("the shard holds " + batchResponseBytes + " bytes of responses");
        }
        batchResponseBytes += sizeBytes;
        return response;
    }

    private static MailboxResponse createUnknownOutcome(String cause) {
        return CommandApplier.createFailure(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, cause);
    }

    /** An exception would rebuild this replica, and the client's retries would do the same to each next leader. */
    private MailboxResponse extendResponse(MailboxCommand command, MailboxResponse response) {
        try {
            return listener.extendResponse(shard, command, response);
        } catch (StorageException e) {
            throw e;
        } catch (RuntimeException e) {
            LOG.error(
                    "Failed to extend the response to a {} request",
                    command.getRequest().getOperationCase(),
                    e);
            return response;
        }
    }

    @Override
    public void endBatch(long lastIndex) {
        batchResponseBytes = 0;
        commitWrites(lastIndex, 0);
        listener.onCommit(shard);
        long nowNanos = System.nanoTime();
        if (isInBatch && nowNanos - batchStartNanos > LONG_BATCH_NANOS) {
            longBatchExpiryNanos = nowNanos + 2 * LONG_BATCH_NANOS;
        }
        isInBatch = false;
    }

    @Override
    public Optional<Path> findStateDirectory() {
        return Optional.of(database.findUnopenedDirectory().orElseGet(database::getGenerationDirectory));
    }

    @Override
    public Optional<StorageException> findOpenFailure() {
        return database.findOpenFailure();
    }

    @Override
    public void retryOpen() throws IOException {
        if (database.findUnopenedDirectory().isEmpty()) {
            return;
        }
        listener.onStateReplacement();
        shard.close();
        try {
            database.retryOpen();
            reopen();
        } catch (StorageException e) {
            database.closeDamagedFiles(e);
            reopen();
        }
    }

    @Override
    public void keepUnopenedFiles() throws IOException {
        Optional<Path> source = database.findUnopenedDirectory();
        if (source.isPresent()) {
            listener.onUnopenedFilesDiscard(source.get());
        }
    }

    @Override
    public boolean allowsPromotion(long term) {
        return listener.allowsPromotion(term);
    }

    @Override
    public void onLeaderStart(long term) {
        listener.onLeaderStart(shard, term);
    }

    @Override
    public void onLeaderStop() {
        listener.onLeaderStop();
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint(Path directory) {
        isCheckpointIncompatible =
                shard.getPartialCommandCount() > 0 && !shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
        return CompletableFuture.runAsync(
                        () -> {
                            try {
                                GrowingFiles.writeSizes(directory, database.writeCheckpoint(directory));
                            } catch (StorageException e) {
                                throw new UncheckedIOException(toCheckpointFailure(null, e));
                            }
                        },
                        checkpointExecutor)
                .thenRun(() -> {
                    if (isCheckpointIncompatible) {
                        throw new IllegalStateException(
                                "the checkpoint may hold part of a log entry, which a node of an earlier release cannot resume");
                    }
                });
    }

    @Override
    public void verifyCheckpoint(Path directory, Map<String, Long> verifiedSizes, BooleanSupplier isCancelled)
            throws IOException {
        CheckpointScan scan = new CheckpointScan(directory, verifiedSizes, listener::repairValue, isCancelled);
        try {
            database.verifyCheckpoint(scan);
        } catch (StorageException e) {
            throw toCheckpointFailure(scan.getFailedFileName(), e);
        }
    }

    private static IOException toCheckpointFailure(@Nullable String fileName, StorageException cause) {
        return cause.getKind() == StorageException.Kind.CORRUPT
                ? new CorruptCheckpointException(fileName, cause)
                : new IOException(cause.getMessage(), cause);
    }

    @Override
    public boolean isRepairedInPlace(String fileName) {
        return CheckpointScan.isRepairedInPlace(fileName);
    }

    @Override
    public boolean isUsableOnlyIntact(String fileName) {
        return Database.isManifestFile(fileName);
    }

    @Override
    public void installCheckpoint(Path directory) throws IOException {
        listener.onStateReplacement();
        shard.close();
        database.install(directory);
        reopen();
    }

    @Override
    public void reset() throws IOException {
        listener.onStateReplacement();
        shard.close();
        database.clear();
        reopen();
    }

    @Override
    public void keepDiscardedState() throws IOException {
        try (ShardView view = new ShardView(database.openBulkSnapshot())) {
            listener.onHistoryDiscard(view);
        }
    }

    @Override
    public OptionalLong findPosition() {
        return OptionalLong.of(shard.getPosition());
    }

    @Override
    public void keepChangesAfter(long position) throws IOException {
        try (ShardView view = new ShardView(database.openBulkSnapshot())) {
            listener.onSuffixDiscard(view, position);
        }
    }

    @Override
    public void salvage(@Nullable Path checkpoint, Replayer replayer) throws IOException {
        Optional<Path> report = listener.onSalvage(checkpoint != null ? checkpoint : database.getFileDirectory());
        listener.onStateReplacement();
        shard.close();
        try {
            database.salvage(checkpoint, fallback -> {
                try (ShardStateMachine target =
                        new ShardStateMachine(fallback, undoApplier, (_, _) -> {}, checkpointExecutor)) {
                    replayer.replayInto(target);
                }
            });
            List<String> lostEmails = LostContent.insertPlaceholders(database);
            if (report.isPresent()) {
                Files.write(report.get(), lostEmails);
            }
        } finally {
            reopen();
        }
    }

    private void reopen() {
        WriteBuffer rows = database.openWriteBuffer();
        try {
            shard = new ShardWriter(rows, listener);
            applier = new CommandApplier(shard, undoApplier, listener::onCommandFailure);
        } catch (RuntimeException e) {
            // An open buffer would keep these rows on disk after they are replaced.
            rows.close();
            throw e;
        }
    }

    /** Call it after the Raft group has stopped, and before closing the database. */
    @Override
    public void close() {
        shard.close();
    }
}
