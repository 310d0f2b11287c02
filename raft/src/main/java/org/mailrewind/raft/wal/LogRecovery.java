package org.mailrewind.raft.wal;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.wal.GroupIndex.Location;

/**
 * Reads the segments at start-up and seals the last one after its last valid record.
 *
 * <p>An invalid record is damage if a later record or the {@link SyncedPosition} shows that it was synced, and a torn
 * tail otherwise. The log is cut there in both cases, so what remains is always a state that the disk once had.
 *
 * <p>A valid record after the synced position may exist only in the page cache, so it is written again. That concerns
 * only the last segment, sealed or not, because a segment is synced before its successor is created.
 */
final class LogRecovery {
    final Deque<Segment> segments = new ArrayDeque<>();
    final Map<String, GroupIndex> groups = new HashMap<>();

    /** The highest position that the segments or the synced position show. */
    SyncedPosition logEnd = new SyncedPosition(0, 0);
    /** Whether synced records were lost. */
    boolean damaged;

    private enum Ending {
        SEALED,
        TORN,
        DAMAGED
    }

    private final SegmentFiles files;
    private final WriteAheadLog.DamageListener damageListener;
    private int endOffset;

    LogRecovery(SegmentFiles files, WriteAheadLog.DamageListener damageListener) {
        this.files = files;
        this.damageListener = damageListener;
    }

    void run(SyncedPosition synced) throws IOException {
        List<Long> sequences = files.listSequences();
        Ending ending = Ending.SEALED;
        long sequence = sequences.isEmpty() ? 0 : sequences.getFirst() - 1;
        while (ending == Ending.SEALED && sequences.contains(sequence + 1)) {
            ending = readSegment(++sequence);
        }
        logEnd = synced.isAfter(sequence, endOffset) ? synced : new SyncedPosition(sequence, endOffset);
        damaged = ending == Ending.DAMAGED
                || (!sequences.isEmpty() && sequence != sequences.getLast())
                || synced.isAfter(sequence, endOffset);
        if (damaged) {
            damageListener.onDamage(
                    files.getPath(sequence) + " is damaged or lacks its successor, at offset " + endOffset,
                    findLostEntries(sequences, sequence));
            quarantineTail(sequences, sequence);
        }
        if (!segments.isEmpty() && segments.getLast().sequence == sequence) {
            segments.getLast().rewriteRange(synced.sequence() == sequence ? synced.offset() : 0, endOffset);
            ByteBuffer seal = ByteBuffer.allocate(LogRecord.SEAL.getSizeBytes());
            LogRecord.SEAL.writeTo(seal, segments.getLast().salt, 0);
            segments.getLast().write(seal.flip(), endOffset);
            segments.getLast().sync();
            segments.getLast().markSealed(endOffset + seal.limit());
        }
    }

    /** Returns each group's highest entry among the valid records that follow the damage. */
    private Map<String, LogPosition> findLostEntries(List<Long> sequences, long damagedSequence) throws IOException {
        Map<String, LogPosition> lostEntries = new HashMap<>();
        for (long sequence : sequences.subList(Math.max(0, sequences.indexOf(damagedSequence)), sequences.size())) {
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(files.getPath(sequence)));
            if (content.limit() < Segment.HEADER_BYTES + LogRecord.HEADER_BYTES) {
                continue;
            }
            int salt = Segment.readSalt(content);
            for (int offset = sequence == damagedSequence ? endOffset : 0; offset < content.limit(); ) {
                LogRecord record = LogRecord.readFrom(content, offset, salt);
                if (record != null
                        && (record.type() == LogRecord.Type.COMMAND || record.type() == LogRecord.Type.CONTROL)) {
                    lostEntries.merge(
                            record.groupId(), new LogPosition(record.term(), record.index()), LogPosition::max);
                }
                offset += record == null ? 1 : record.getSizeBytes();
            }
        }
        return lostEntries;
    }

    private void quarantineTail(List<Long> sequences, long damagedSequence) throws IOException {
        long lastKept = segments.isEmpty() ? 0 : segments.getLast().sequence;
        for (long sequence : sequences.reversed()) {
            if (sequence > lastKept) {
                files.quarantine(sequence);
            }
        }
        if (!segments.isEmpty() && lastKept == damagedSequence) {
            Files.copy(files.getPath(lastKept), files.getQuarantinePath(lastKept), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private Ending readSegment(long sequence) throws IOException {
        Path file = files.getPath(sequence);
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(file)) {
            ByteBuffer content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                    .asByteBuffer();
            Segment segment = Segment.open(file, sequence, content);
            if (segment == null) {
                endOffset = 0;
                return Ending.DAMAGED;
            }
            segments.add(segment);
            for (endOffset = Segment.HEADER_BYTES; ; ) {
                LogRecord record = LogRecord.readFrom(content, endOffset, segment.salt);
                if (record == null) {
                    return wasSyncedBeyond(content, endOffset, segment.salt) ? Ending.DAMAGED : Ending.TORN;
                }
                if (record.type() == LogRecord.Type.SEAL) {
                    segment.markSealed(endOffset + record.getSizeBytes());
                    return Ending.SEALED;
                }
                groups.computeIfAbsent(record.groupId(), GroupIndex::new)
                        .apply(record, new Location(segment, endOffset, record));
                if (record.type() == LogRecord.Type.DELETE) {
                    groups.remove(record.groupId());
                }
                endOffset += record.getSizeBytes();
            }
        }
    }

    private static boolean wasSyncedBeyond(ByteBuffer content, int invalidOffset, int salt) {
        for (int offset = invalidOffset + 1; offset < content.limit(); offset++) {
            if (LogRecord.readFrom(content, offset, salt) != null
                    && LogRecord.readSyncedOffset(content, offset) > invalidOffset) {
                return true;
            }
        }
        return false;
    }
}
