package org.mailrewind.raft.wal;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the records of one group add up to: its term, its vote and the location of each entry. Writing and recovery
 * both go through {@link #apply}. It takes about 44 bytes per entry, and the log's limit bounds the number of entries.
 */
final class GroupIndex {
    record Location(Segment segment, int offset, int size, long term, boolean control) {
        Location(Segment segment, int offset, LogRecord record) {
            this(segment, offset, record.getSizeBytes(), record.term(), record.type() == LogRecord.Type.CONTROL);
        }
    }

    final String groupId;
    /** Null elements occur only during recovery, for entries that a later segment holds. */
    private final List<@Nullable Location> locations = new ArrayList<>();

    private long firstIndex = 1;
    private long term;
    private String vote = "";
    private long liveBytes;

    GroupIndex(String groupId) {
        this.groupId = groupId;
    }

    synchronized void apply(LogRecord record, Location location) {
        switch (record.type()) {
            case COMMAND, CONTROL -> put(record.index(), location);
            case STATE -> {
                term = record.term();
                vote = StandardCharsets.UTF_8
                        .decode(record.payload().duplicate())
                        .toString();
                remove(0, record.index() - firstIndex);
                firstIndex = Math.max(firstIndex, record.index());
            }
            case TRUNCATE -> remove(record.index() + 1 - firstIndex, locations.size());
            case RESET, DELETE -> {
                remove(0, locations.size());
                firstIndex = record.index();
            }
            case SEAL -> throw new IllegalArgumentException("a seal belongs to no group");
        }
    }

    private void put(long index, Location location) {
        int position = Math.toIntExact(index - firstIndex);
        while (locations.size() <= position) {
            locations.add(null);
        }
        addLiveBytes(locations.set(position, location), -1);
        addLiveBytes(location, 1);
        location.segment().entryCount++;
    }

    private void remove(long fromPosition, long toPosition) {
        int from = Math.clamp(fromPosition, 0, locations.size());
        List<@Nullable Location> removed = locations.subList(from, Math.clamp(toPosition, from, locations.size()));
        for (Location location : removed) {
            addLiveBytes(location, -1);
        }
        removed.clear();
    }

    private void addLiveBytes(@Nullable Location location, int sign) {
        if (location != null) {
            liveBytes += (long) sign * location.size();
            location.segment().liveBytes.addAndGet((long) sign * location.size());
        }
    }

    synchronized @Nullable Location find(long index) {
        return index < firstIndex || index > getLastIndex() ? null : locations.get((int) (index - firstIndex));
    }

    synchronized List<Long> listIndexes(Predicate<Location> filter) {
        List<Long> indexes = new ArrayList<>();
        for (int position = 0; position < locations.size(); position++) {
            Location location = locations.get(position);
            if (location != null && filter.test(location)) {
                indexes.add(firstIndex + position);
            }
        }
        return indexes;
    }

    /** Returns the last index up to which no entry is missing. */
    synchronized long getLastContiguousIndex() {
        int gap = locations.indexOf(null);
        return gap < 0 ? getLastIndex() : firstIndex + gap - 1;
    }

    LogRecord createStateRecord(long newFirstIndex, long newTerm, String newVote) {
        ByteBuffer payload = ByteBuffer.wrap(newVote.getBytes(StandardCharsets.UTF_8));
        return new LogRecord(LogRecord.Type.STATE, groupId, newFirstIndex, newTerm, payload);
    }

    synchronized LogRecord createStateRecord() {
        return createStateRecord(firstIndex, term, vote);
    }

    LogRecord createRecord(LogRecord.Type type, long index) {
        return new LogRecord(type, groupId, index, 0, LogRecord.NO_PAYLOAD);
    }

    synchronized long getFirstIndex() {
        return firstIndex;
    }

    synchronized long getLastIndex() {
        return firstIndex + locations.size() - 1;
    }

    synchronized long getTerm() {
        return term;
    }

    synchronized String getVote() {
        return vote;
    }

    synchronized long getLiveBytes() {
        return liveBytes;
    }
}
