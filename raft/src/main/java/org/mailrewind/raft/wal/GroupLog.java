package org.mailrewind.raft.wal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.wal.GroupIndex.Location;

/**
 * One group's share of the {@link WriteAheadLog}. Every change but {@link #append} and {@link #truncatePrefix} is
 * durable on return. One thread at a time changes the entries; any thread may read them or store the vote.
 */
public final class GroupLog {
    private final WriteAheadLog log;
    private final String groupId;
    private final GroupIndex index;

    GroupLog(WriteAheadLog log, String groupId, GroupIndex index) {
        this.log = log;
        this.groupId = groupId;
        this.index = index;
    }

    /** Returns whether a write or sync of any group has failed, so that later ones will until its repair. Does not block. */
    public boolean hasFailed() {
        return log.hasFailed();
    }

    public long getFirstIndex() {
        return index.getFirstIndex();
    }

    /** Returns the last index, or one less than the first if the log is empty. */
    public long getLastIndex() {
        return index.getLastIndex();
    }

    public long getTerm() {
        return index.getTerm();
    }

    /** Returns the vote of {@link #getTerm()}, or the empty string. */
    public String getVote() {
        return index.getVote();
    }

    /** Returns by how much all groups have grown the log since an entry was written, or 0 if there is no such entry. */
    public long getAgeBytes(long entryIndex) {
        Location location = index.find(entryIndex);
        return location == null ? 0 : log.getAgeBytes(location.segment());
    }

    /** Returns the first index whose age is below {@code ageBytes}, which is positive. It stops at {@code maxIndex}. */
    public long findFirstIndexYoungerThan(long ageBytes, long maxIndex) {
        long entryIndex = getFirstIndex();
        while (entryIndex < maxIndex && getAgeBytes(entryIndex) >= ageBytes) {
            entryIndex++;
        }
        return entryIndex;
    }

    /** Returns the indexes of the entries that are not commands, in order. */
    public List<Long> listControlIndexes() {
        return index.listIndexes(Location::control);
    }

    /** Returns the term of an entry without reading the disk, or 0 if the log does not hold the index. */
    public long getEntryTerm(long entryIndex) {
        Location location = index.find(entryIndex);
        return location == null ? 0 : location.term();
    }

    /** Appends entries whose indexes continue the log. They are durable after {@link WriteAheadLog#sync}. */
    public void append(List<WalEntry> entries) throws IOException {
        List<LogRecord> records = new ArrayList<>(entries.size());
        long expectedIndex = getLastIndex() + 1;
        for (WalEntry entry : entries) {
            if (entry.index() != expectedIndex + records.size()) {
                throw new IllegalArgumentException("group " + groupId + " expects index "
                        + (expectedIndex + records.size()) + ", not " + entry.index());
            }
            LogRecord.Type type = entry.command() ? LogRecord.Type.COMMAND : LogRecord.Type.CONTROL;
            records.add(new LogRecord(type, groupId, entry.index(), entry.term(), entry.payload()));
        }
        log.writeWithoutSync(index, records);
    }

    /**
     * Returns an entry that has been synced, or null if the log does not hold the index.
     *
     * @throws DamagedLogException if the stored bytes are unreadable or fail their checksum
     */
    public @Nullable WalEntry read(long entryIndex) throws IOException {
        for (Location location = index.find(entryIndex); location != null; ) {
            IOException failure;
            try {
                LogRecord record =
                        location.segment().readEntry(groupId, entryIndex, location.offset(), location.size());
                return new WalEntry(
                        entryIndex, record.term(), record.type() == LogRecord.Type.COMMAND, record.payload());
            } catch (IOException e) {
                failure = e;
            }
            // The segment may have been recycled during the read.
            Location current = index.find(entryIndex);
            if (location.equals(current)) {
                throw failure;
            }
            location = current;
        }
        return null;
    }

    /** Returns once every entry appended so far is durable, and therefore readable. */
    public void sync() throws IOException {
        log.sync();
    }

    public synchronized void storeVote(long term, String vote) throws IOException {
        log.write(index, List.of(index.createStateRecord(getFirstIndex(), term, vote)));
    }

    /**
     * Removes the entries before {@code firstIndexKept}, which may lie beyond the last entry. It is durable after
     * {@link WriteAheadLog#sync}: all groups truncate when a segment starts, and a sync each would stall every append.
     */
    public synchronized void truncatePrefix(long firstIndexKept) throws IOException {
        log.writeWithoutSync(index, List.of(index.createStateRecord(firstIndexKept, getTerm(), getVote())));
    }

    public void truncateSuffix(long lastIndexKept) throws IOException {
        log.write(index, List.of(index.createRecord(LogRecord.Type.TRUNCATE, lastIndexKept)));
    }

    /** Removes all entries and keeps the vote. */
    public synchronized void reset(long nextIndex) throws IOException {
        log.write(index, List.of(index.createRecord(LogRecord.Type.RESET, nextIndex)));
    }

    /** Returns the size of this group's entries. */
    public long getSizeBytes() {
        return index.getLiveBytes();
    }
}
