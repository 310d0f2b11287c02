package org.mailrewind.raft.jraft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The positions of commands that a replica has applied: the last one, and the first one of each recent term. They are
 * stored outside the log, so they still prove what was committed when the log is damaged or a leader contradicts it.
 *
 * <p>The file is one sector, which is overwritten after each batch and synced in the background once per term. Every
 * version of it is true, so an outdated or unreadable one only proves less. One thread records; any thread may read.
 */
final class CommitHistory {
    private static final Logger LOG = LoggerFactory.getLogger(CommitHistory.class);
    private static final int MAX_TERM_COUNT = 30;
    private static final int CONTENT_BYTES = (MAX_TERM_COUNT + 1) * 2 * Long.BYTES;

    private final Path file;
    private volatile List<LogPosition> termStarts = List.of();
    private volatile LogPosition lastEntry = LogPosition.EMPTY;
    private LogPosition writtenEntry = LogPosition.EMPTY;
    private @Nullable FileChannel channel;
    private boolean writeFailing;

    /** Reads {@code file}, if it exists and is intact. */
    CommitHistory(Path file) {
        this.file = file;
        try {
            if (Files.exists(file)) {
                ChecksummedFiles.readContent(file).ifPresent(this::decodeContent);
            }
        } catch (IOException e) {
            LOG.warn("Ignoring {}, which is unreadable", file, e);
        }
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

    LogPosition getLastEntry() {
        return lastEntry;
    }

    /** Returns a lower bound on the term of the committed entry {@code index}, exact for a recently applied command. */
    long findTerm(long index) {
        return termStarts.stream()
                .filter(start -> start.index() <= index)
                .mapToLong(LogPosition::term)
                .max()
                .orElse(0);
    }

    /** Notes in memory that the entry {@code index} of {@code term} is committed. */
    void recordEntry(long term, long index) {
        LogPosition entry = new LogPosition(term, index);
        if (lastEntry.isAtLeast(entry)) {
            return;
        }
        if (term > lastEntry.term()) {
            List<LogPosition> starts = new ArrayList<>(termStarts);
            starts.add(entry);
            termStarts = List.copyOf(starts.subList(Math.max(0, starts.size() - MAX_TERM_COUNT), starts.size()));
        }
        lastEntry = entry;
    }

    /** Writes the recorded entries without waiting for a sync. A failure is logged, and the next call tries again. */
    synchronized void writeEntries() {
        LogPosition entry = lastEntry;
        if (entry.equals(writtenEntry)) {
            return;
        }
        ByteBuffer content =
                ByteBuffer.allocate(CONTENT_BYTES).putLong(entry.term()).putLong(entry.index());
        termStarts.forEach(start -> content.putLong(start.term()).putLong(start.index()));
        try {
            if (channel == null || !channel.isOpen()) {
                channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            }
            channel.write(ChecksummedFiles.prependChecksum(content.array()), 0);
            if (entry.term() != writtenEntry.term()) {
                Workers.runBlocking(this::syncFile);
            }
            writtenEntry = entry;
            writeFailing = false;
        } catch (IOException e) {
            if (!writeFailing) {
                LOG.warn("Failed to write {}", file, e);
            }
            writeFailing = true;
        }
    }

    private void syncFile() {
        try {
            DurableFiles.sync(file);
            DurableFiles.sync(file.resolveSibling("."));
        } catch (IOException e) {
            LOG.debug("Failed to sync {}, which may have been deleted", file, e);
        }
    }

    /** Forgets all entries durably, because the replica abandons the history that they belong to. */
    synchronized void clearEntries() throws IOException {
        closeFile();
        Files.deleteIfExists(file);
        DurableFiles.sync(file.resolveSibling("."));
        termStarts = List.of();
        lastEntry = LogPosition.EMPTY;
        writtenEntry = LogPosition.EMPTY;
    }

    /** The next write opens the file again. */
    synchronized void closeFile() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
