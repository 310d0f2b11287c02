package org.mailrewind.raft.recovery;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.jraft.WalLogManager;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.DurableFiles;

/**
 * Saves the end of a replica's log before the leader of a resumed term overwrites it. Raft overwrites only uncommitted
 * entries, but a group that has resumed from a restored disk can lack acknowledged ones, and a replica that never learned
 * of their commit cannot tell the two kinds apart.
 *
 * <p>The stopped replica applies the entries, so that its state machine can {@linkplain StateMachine#keepChangesAfter
 * keep their effects}. A marker file requires a reset of that state from then on, also after a crash.
 */
public final class UnsharedEntries {
    private record Suffix(long firstIndex, LogPosition lastEntry) {}

    private static final long UNKNOWN_POSITION = -1;

    private final ReplicaStorage storage;
    private final Path marker;
    private volatile @Nullable Suffix requested;
    private volatile @Nullable Suffix saved;
    private boolean isMarkedSuffixSaved;

    public UnsharedEntries(ReplicaStorage storage) {
        this.storage = storage;
        this.marker = storage.directory().getUnsharedEntriesMarker();
    }

    /** Returns the index of the first entry of {@code log} that {@code request} would overwrite. */
    public static OptionalLong findOverwrittenIndex(WalLogManager log, AppendEntriesRequest request) {
        long index = request.getPrevLogIndex();
        if (index >= log.getLastLogIndex()
                || (log.getTerm(index) != request.getPrevLogTerm() && !log.isCompacted(index))) {
            return OptionalLong.empty();
        }
        for (int i = 0; i < request.getEntriesCount(); i++) {
            long term = log.getTerm(++index);
            if (term != 0 && term != request.getEntries(i).getTerm()) {
                return OptionalLong.of(index);
            }
        }
        return OptionalLong.empty();
    }

    /**
     * Returns whether the entries from {@code firstIndex} to {@code lastEntry} may be replaced by those of {@code newTerm}.
     * If not, the replica must stop and call {@link #saveEntries}. Does not block.
     */
    public boolean admitOverwrite(long firstIndex, long firstTerm, LogPosition lastEntry, long newTerm) {
        Suffix kept = saved;
        if (firstIndex > lastEntry.index()
                || !Epochs.isGapBetween(firstTerm, newTerm)
                || (kept != null
                        && kept.firstIndex() <= firstIndex
                        && kept.lastEntry().equals(lastEntry))) {
            return true;
        }
        requested = new Suffix(firstIndex, lastEntry);
        return false;
    }

    /** Saves the requested entries, or completes an interrupted save. Returns whether the state must be reset. Blocks. */
    public boolean saveEntries() throws IOException {
        Suffix suffix = requested;
        if (suffix != null && Files.notExists(marker) && hasCommandsToKeep(suffix)) {
            writeMarker(suffix.firstIndex(), UNKNOWN_POSITION);
        }
        boolean isMarked = Files.exists(marker);
        if (isMarked && !isMarkedSuffixSaved) {
            saveMarkedSuffix();
            isMarkedSuffixSaved = true;
        }
        if (suffix != null) {
            saved = suffix;
            requested = null;
        }
        return isMarked;
    }

    private boolean hasCommandsToKeep(Suffix suffix) {
        long controlEntryCount = storage.log().listControlIndexes().stream()
                .filter(index -> index >= suffix.firstIndex())
                .count();
        return storage.stateMachine().findPosition().isPresent()
                && suffix.firstIndex() + controlEntryCount <= suffix.lastEntry().index();
    }

    /** If the position before the suffix cannot be determined, all changes are kept. */
    private void saveMarkedSuffix() throws IOException {
        StateMachine<?, ?> stateMachine = storage.stateMachine();
        Optional<ByteBuffer> content = ChecksummedFiles.readContent(marker);
        long firstIndex = content.map(ByteBuffer::getLong).orElse(0L);
        long position = content.map(ByteBuffer::getLong).orElse(0L);
        if (position == UNKNOWN_POSITION) {
            storage.applyReadableEntries(firstIndex - 1);
            position = stateMachine.getAppliedIndex() < firstIndex
                    ? stateMachine.findPosition().orElseThrow()
                    : 0;
            writeMarker(firstIndex, position);
        }
        storage.applyReadableEntries(Long.MAX_VALUE);
        stateMachine.keepChangesAfter(position);
    }

    private void writeMarker(long firstIndex, long position) throws IOException {
        ChecksummedFiles.writeContent(
                marker,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(firstIndex)
                        .putLong(position)
                        .array());
    }

    /** Notes that the state no longer holds the saved entries. Blocks. */
    public void clearMarker() throws IOException {
        if (Files.deleteIfExists(marker)) {
            DurableFiles.sync(marker.resolveSibling("."));
        }
        isMarkedSuffixSaved = false;
    }
}
