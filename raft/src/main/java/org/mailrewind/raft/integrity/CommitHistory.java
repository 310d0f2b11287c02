package org.mailrewind.raft.integrity;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.wal.PositionFile;

/**
 * The positions of entries that a replica has applied: its last command, and the first entry of each recent term. They
 * are stored outside the log, so they still prove what was committed when the log is damaged or a leader contradicts it.
 *
 * <p>The file is written after each batch, and synced in the background once per term. One thread records; any may read.
 */
public final class CommitHistory {
    private static final int MAX_TERM_COUNT = 30;
    private static final int CONTENT_BYTES = (MAX_TERM_COUNT + 1) * 2 * Long.BYTES;

    private final PositionFile file;
    private volatile List<LogPosition> termStarts = List.of();
    private volatile LogPosition lastEntry = LogPosition.EMPTY;
    private LogPosition writtenEntry = LogPosition.EMPTY;

    /** Reads {@code path}, if it exists and is intact. */
    public CommitHistory(Path path) {
        file = new PositionFile(path);
        file.readContent().ifPresent(this::decodeContent);
    }

    private void decodeContent(ByteBuffer content) {
        List<LogPosition> positions = new ArrayList<>();
        while (content.hasRemaining()) {
            positions.add(new LogPosition(content.getLong(), content.getLong()));
        }
        lastEntry = positions.removeFirst();
        writtenEntry = lastEntry;
        termStarts = positions.stream().filter(start -> start.index() > 0).toList();
    }

    public LogPosition getLastEntry() {
        return lastEntry;
    }

    public List<LogPosition> listTermStarts() {
        return termStarts;
    }

    /** Returns a lower bound on the term of the committed entry {@code index}, exact for a recently applied command. */
    public long findTerm(long index) {
        return termStarts.stream()
                .filter(start -> start.index() <= index)
                .mapToLong(LogPosition::term)
                .max()
                .orElse(0);
    }

    /**
     * Notes in memory that the command {@code index} of {@code term} is committed.
     *
     * @param loggedTerms returns the term of an earlier entry, or 0
     */
    public synchronized void recordEntry(long term, long index, LongUnaryOperator loggedTerms) {
        LogPosition entry = new LogPosition(term, index);
        if (lastEntry.isAtLeast(entry)) {
            return;
        }
        if (term > lastEntry.term()) {
            long firstIndex = index;
            while (loggedTerms.applyAsLong(firstIndex - 1) == term) {
                firstIndex--;
            }
            List<LogPosition> starts = new ArrayList<>(termStarts);
            starts.add(new LogPosition(term, firstIndex));
            termStarts = List.copyOf(starts.subList(Math.max(0, starts.size() - MAX_TERM_COUNT), starts.size()));
        }
        lastEntry = entry;
    }

    /** Writes the recorded entries without waiting for a sync. */
    public synchronized void writeEntries() {
        LogPosition entry = lastEntry;
        if (entry.equals(writtenEntry)) {
            return;
        }
        ByteBuffer content =
                ByteBuffer.allocate(CONTENT_BYTES).putLong(entry.term()).putLong(entry.index());
        termStarts.forEach(start -> content.putLong(start.term()).putLong(start.index()));
        file.writeContent(content.array());
        if (entry.term() != writtenEntry.term()) {
            Workers.runBlocking(file::syncContent);
        }
        writtenEntry = entry;
    }

    /** Forgets all entries durably, because the replica abandons the history that they belong to. */
    public synchronized void clearEntries() throws IOException {
        file.deleteFile();
        termStarts = List.of();
        lastEntry = LogPosition.EMPTY;
        writtenEntry = LogPosition.EMPTY;
    }

    /** The next write opens the file again. */
    public void closeFile() throws IOException {
        file.close();
    }
}
