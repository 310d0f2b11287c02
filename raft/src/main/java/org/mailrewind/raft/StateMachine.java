package org.mailrewind.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group on one node.
 *
 * <p>Unless stated otherwise, methods are called one at a time, each call happening-before the next (the "apply thread"). An exception
 * from any method but {@link #writeCheckpoint} takes the replica out of service: see {@link #reset()}. A command that
 * is merely invalid must therefore produce a result, not an exception.
 *
 * <p>The caller of {@link RaftNode#startGroup} opens the underlying storage beforehand, and closes it after
 * {@link RaftNode#stopGroup}.
 *
 * @param <A> the attachment of a proposal, typically the parsed command
 * @param <R> the result of applying a command
 */
public interface StateMachine<A, R> {
    /** Applies the readable part of a replica's checkpoint and log to an empty state. */
    @FunctionalInterface
    interface Replayer {
        void replayInto(StateMachine<?, ?> target) throws IOException;
    }

    /**
     * Returns the index of the last entry that the state contains; entries up to it are not applied again.
     *
     * <p>Called at start and after {@link #installCheckpoint}. A persistent store returns the {@code lastIndex} that
     * it wrote atomically with its last surviving batch. An in-memory state may always return 0, in which case the
     * latest local checkpoint is installed at start, and the state is {@linkplain #reset() reset} before a restart.
     */
    long getAppliedIndex();

    /**
     * Applies one committed command, deterministically. Indexes increase, with gaps for Raft's own entries.
     *
     * @param attachment the object passed to {@link RaftGroup#propose}, or null on any replica but the proposing one
     * @return the value of the proposer's future, which completes after {@link #endBatch}
     */
    R apply(long index, ByteString command, @Nullable A attachment);

    /**
     * Ends a run of {@link #apply} calls. On return, their effects must be visible to readers on other threads; they
     * need not be durable. Proposals and read barriers complete only afterwards. No other method is called between
     * an {@code apply} and its {@code endBatch}.
     */
    default void endBatch(long lastIndex) throws IOException {}

    /**
     * Supplies an executor that runs a write of {@link #apply} or {@link #endBatch} on the calling thread, and repeats it
     * while it throws {@link DiskFullException}. If the replica stops meanwhile, the executor throws that exception. The
     * state machine must then drop its unwritten changes and rethrow it, and is not {@linkplain #reset() reset}.
     */
    default void setWriteRetrier(Executor retrier) {}

    /**
     * Returns a directory that belongs to the present state and is removed with it. The caller keeps a small file there,
     * so that the state's term is known if the Raft directory is lost.
     */
    default Optional<Path> findStateDirectory() {
        return Optional.empty();
    }

    /**
     * Returns the damage that was found when the stored state was opened, until the state is replaced. The replica does not
     * start with such a state. If {@link #getAppliedIndex()} is 0 meanwhile, the files may hold any entry.
     */
    default Optional<? extends Throwable> findOpenFailure() {
        return Optional.empty();
    }

    /** Tries again to open files that did not open, because a read error may have passed. */
    default void retryOpen() throws IOException {}

    /** Saves the files that did not open, if any, because the state is about to be replaced without a proven copy. */
    default void keepUnopenedFiles() throws IOException {}

    /** Returns whether the leader of {@code term} may make a learner a voter, which could then lead. Any thread may call this. */
    default boolean allowsPromotion(long term) {
        return true;
    }

    /** This replica leads {@code term} and has applied every entry of earlier terms. */
    default void onLeaderStart(long term) {}

    /** Ends the leadership that {@link #onLeaderStart} announced. */
    default void onLeaderStop() {}

    /**
     * Writes the state into {@code directory}, which does not exist yet and is on the same file system as the log.
     *
     * <p>The checkpoint consists of regular files directly in the directory, and they must never change afterwards
     * (hard links to immutable files are ideal), except that {@link GrowingFiles} may grow.
     * The caller syncs and checksums them. The work may continue on another
     * thread while entries apply, and may then include later whole batches, provided that {@link #getAppliedIndex()}
     * says so after an install. Once the future completes, the log up to the current entry may be deleted. A failure
     * is logged and the checkpoint is attempted again later; after a {@link CorruptCheckpointException}, the state is
     * {@linkplain #reset() reset} first.
     */
    CompletableFuture<Void> writeCheckpoint(Path directory) throws IOException;

    /**
     * Verifies a checkpoint against the checksums that its files contain, and repairs what it can. The caller's own
     * checksums are computed from the disk, so they would certify earlier damage. Any thread may call this, at any time.
     *
     * @param verifiedSizes by file name, the size of the prefix that need not be read
     * @throws CorruptCheckpointException if damage remains
     * @throws java.util.concurrent.CancellationException if it stops early, as it may once {@code isCancelled} is true
     */
    default void verifyCheckpoint(Path directory, Map<String, Long> verifiedSizes, BooleanSupplier isCancelled)
            throws IOException {}

    /**
     * Returns whether a repair may overwrite bytes of a checkpoint's file. Then {@link #verifyCheckpoint} alone decides
     * whether the file is intact. Any thread may call this.
     */
    default boolean isRepairedInPlace(String fileName) {
        return false;
    }

    /** Returns whether {@link #salvage} must not get a checkpoint's file that differs from its recorded checksum. */
    default boolean isUsableOnlyIntact(String fileName) {
        return false;
    }

    /**
     * Replaces the state with a checkpoint, written here or on a peer, whose checksums are verified. The files must
     * stay unchanged, so copy or hard-link them. If the process crashes meanwhile, the next start must find the old
     * state, the new state or an empty one.
     */
    void installCheckpoint(Path directory) throws IOException;

    /**
     * Discards all state, so that {@link #getAppliedIndex()} returns 0. Called after an exception from another method
     * or {@link RaftGroup#reportCorruption}; the state is then rebuilt from a verified checkpoint and the log, from
     * peers if necessary.
     */
    void reset() throws IOException;

    /**
     * Saves what an operator may need of the state, which is about to be {@linkplain #reset() reset} although the group
     * may lack some of its entries. After an exception, the replica keeps its data and the call is repeated.
     */
    default void keepDiscardedState() throws IOException {}

    /** Returns the argument of {@link #keepChangesAfter} for the present state, or nothing if that method saves nothing. */
    default OptionalLong findPosition() {
        return OptionalLong.empty();
    }

    /** Like {@link #keepDiscardedState}, but saves only the changes after {@code position}, or with 0 all of them. */
    default void keepChangesAfter(long position) throws IOException {}

    /**
     * Durably replaces the state by the part of it that is readable, for a forced recovery from a damaged replica.
     *
     * @param checkpoint if not null, the unverified files to read instead of the state, which is older than they are
     * @param replayer rebuilds a second copy of the state, from which unreadable parts may be taken
     * @throws IOException if no usable state results
     */
    default void salvage(@Nullable Path checkpoint, Replayer replayer) throws IOException {
        throw new IOException("this group's state is usable only as a whole");
    }
}
