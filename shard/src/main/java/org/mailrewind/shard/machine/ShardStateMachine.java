package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.raft.CorruptCheckpointException;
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
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.kv.CheckpointScan;
import org.mailrewind.store.kv.Database;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.mailrewind.store.segment.ReplaySegments;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a shard's log to its database. An entry's result has one element per command. */
public final class ShardStateMachine implements StateMachine<Entry, List<Object>>, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);

    /** Bounds the heap that a long batch uses while a replica catches up. */
    private static final long MAX_UNCOMMITTED_BYTES = 4 << 20;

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

        /** The rows are about to be replaced by a checkpoint's or by none. It never happens during a leadership. */
        default void onStateReplacement() {}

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

    public ShardStateMachine(
            Database database, UndoApplier undoApplier, Listener listener, Executor checkpointExecutor) {
        this.database = database;
        this.undoApplier = undoApplier;
        this.listener = listener;
        this.checkpointExecutor = checkpointExecutor;
        shard = new ShardWriter(database.openWriteBuffer(), listener);
        applier = new CommandApplier(shard, undoApplier, listener::onCommandFailure);
    }

    /** Any thread may call this. */
    public ReplaySegments getReplaySegments() {
        return shard.getReplaySegments();
    }

    @Override
    public long getAppliedIndex() {
        return shard.getAppliedIndex();
    }

    @Override
    public List<Object> apply(long index, ByteString bytes, @Nullable Entry attachment) {
        Entry entry = attachment != null ? attachment : LogRecords.parseRecord(Entry.parser(), bytes);
        shard.raiseFeatureLevel(LogRecords.parseFeatureLevel(entry.getFeatureLevel()));
        shard.advanceTime(entry.getTimeMs());
        List<Object> results = new ArrayList<>(entry.getCommandsCount());
        DigestRange digestRange = null;
        for (Command command : entry.getCommandsList()) {
            digestRange = command.hasDigestRange() ? command.getDigestRange() : digestRange;
            Object result = applier.apply(command);
            results.add(
                    attachment != null && command.hasMailbox() && result instanceof MailboxResponse response
                            ? extendResponse(command.getMailbox(), response)
                            : result);
        }
        if (digestRange != null) {
            shard.commit(index);
            listener.onDigestRange(digestRange);
        } else if (shard.getUncommittedBytes() > MAX_UNCOMMITTED_BYTES) {
            shard.commit(index);
        }
        return results;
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
        shard.commit(lastIndex);
        listener.onCommit(shard);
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
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        GrowingFiles.writeSizes(directory, database.writeCheckpoint(directory));
                    } catch (StorageException e) {
                        throw new UncheckedIOException(toCheckpointFailure(null, e));
                    }
                },
                checkpointExecutor);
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
    public void salvage(@Nullable Path checkpoint) throws IOException {
        listener.onStateReplacement();
        shard.close();
        try {
            database.salvage(checkpoint);
            LostContent.insertPlaceholders(database);
        } finally {
            reopen();
        }
    }

    private void reopen() {
        shard = new ShardWriter(database.openWriteBuffer(), listener);
        applier = new CommandApplier(shard, undoApplier, listener::onCommandFailure);
    }

    /** Call it after the Raft group has stopped, and before closing the database. */
    @Override
    public void close() {
        shard.close();
    }
}
