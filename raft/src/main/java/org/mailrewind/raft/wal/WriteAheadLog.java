package org.mailrewind.raft.wal;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.wal.GroupIndex.Location;

/**
 * The logs and votes of all groups of a node, in one sequence of checksummed segment files.
 *
 * <p>Entries come from the {@link LogWriter}, votes from any thread. A writer that finds no sync in progress writes
 * and syncs the records of all waiting writers. After a failed write or sync the state of the file is unknown, so every
 * later write fails until {@link #repairTail} succeeds. A full disk is not such a failure, because it shows before a segment is
 * started.
 *
 * <p>Callers must not be interrupted, since an interrupt closes the shared file channel.
 */
public final class WriteAheadLog implements Closeable {
    public static final String FAILURE_DESCRIPTION =
            "a write or sync of the Raft log has failed, and is being retried; check the disk";

    private static final int BUFFER_BYTES = 1 << 20;
    /** Entries are copied out of the oldest segment once the log exceeds twice its live size plus this many. */
    private static final int SLACK_SEGMENTS = 4;
    /** Counting small entries as this large makes a limit on the age bound the index in memory too. */
    private static final long MIN_ENTRY_COST_BYTES = 1024;

    /** Told that synced records are lost, before the log is cut. */
    @FunctionalInterface
    public interface DamageListener {
        /** {@code lostEntries} has the last lost entry of each group, as far as the readable records show it. */
        void onDamage(String description, Map<String, LogPosition> lostEntries) throws IOException;
    }

    private record UnsyncedWrite(int offset, ByteBuffer bytes) {}

    private final SegmentFiles files;
    private final PositionFile syncedFile;
    private final RuntimeRecord runtimeRecord;
    private final int segmentBytes;
    private final Timer syncTimer;
    private final Map<String, GroupIndex> groups;
    private final Deque<Segment> segments;

    private final ReentrantLock lock = new ReentrantLock();
    private Condition currentSyncEnded = lock.newCondition();
    private Condition nextSyncEnded = lock.newCondition();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    /** The last segment's bytes from its last successful sync on. */
    private final Deque<UnsyncedWrite> unsyncedWrites = new ArrayDeque<>();
    /** The last segment has its seal, and no successor yet. */
    private boolean rolling;

    private int firstDataOffset;
    private int writtenOffset;
    private int syncedOffset;
    private long appendedRecordCount;
    private long syncedRecordCount;
    private long syncingRecordCount;
    private boolean syncInProgress;
    private volatile @Nullable IOException failure;

    private WriteAheadLog(
            SegmentFiles files,
            PositionFile syncedFile,
            RuntimeRecord runtimeRecord,
            int segmentBytes,
            LogRecovery recovery,
            MeterRegistry registry) {
        this.syncedFile = syncedFile;
        this.runtimeRecord = runtimeRecord;
        this.files = files;
        this.segmentBytes = segmentBytes;
        this.groups = new ConcurrentHashMap<>(recovery.groups);
        this.segments = new ConcurrentLinkedDeque<>(recovery.segments);
        this.syncTimer = registry.timer("mailrewind.raft.log.sync");
        long startBytes = 0;
        for (Segment segment : segments) {
            segment.startBytes = startBytes;
            startBytes = computeEndBytes(segment);
        }
    }

    /** Recovers the log in {@code directory}, or creates it. Closing the log closes {@code runtimeRecord}. */
    public static WriteAheadLog open(
            Path directory,
            int segmentBytes,
            RuntimeRecord runtimeRecord,
            RuntimeRecord.VerdictListener verdictListener,
            DamageListener damageListener,
            MeterRegistry registry)
            throws IOException {
        SegmentFiles files = new SegmentFiles(directory, segmentBytes);
        LogRecovery recovery = new LogRecovery(files, damageListener);
        PositionFile syncedFile = new PositionFile(directory.resolve(SyncedPosition.FILE_NAME));
        recovery.run(SyncedPosition.readFrom(syncedFile));
        boolean intact = !recovery.damaged
                && recovery.groups.values().stream()
                        .allMatch(group -> group.getLastContiguousIndex() == group.getLastIndex());
        runtimeRecord.attachLog(directory, recovery.logEnd, intact, verdictListener);
        WriteAheadLog log = new WriteAheadLog(files, syncedFile, runtimeRecord, segmentBytes, recovery, registry);
        files.fillSpare();
        log.lock.lock();
        try {
            log.startSegment();
        } finally {
            log.lock.unlock();
        }
        try {
            // The previous position lies beyond a log that was cut.
            new SyncedPosition(log.segments.getLast().sequence, Segment.HEADER_BYTES).writeTo(syncedFile);
        } catch (IOException e) {
            log.failure = e;
        }
        for (Map.Entry<String, GroupIndex> group : log.groups.entrySet()) {
            long lastIndex = group.getValue().getLastContiguousIndex();
            if (lastIndex != group.getValue().getLastIndex()) {
                GroupLog groupLog = log.openGroup(group.getKey());
                LogPosition lostEntry =
                        new LogPosition(groupLog.getEntryTerm(groupLog.getLastIndex()), groupLog.getLastIndex());
                damageListener.onDamage(
                        "entry " + (lastIndex + 1) + " of group " + group.getKey() + " is missing",
                        Map.of(group.getKey(), lostEntry));
                groupLog.truncateSuffix(lastIndex);
            }
        }
        registry.gauge("mailrewind.raft.log.bytes", log, WriteAheadLog::getTotalBytes);
        return log;
    }

    /** Returns the log of {@code groupId}, which is ASCII and at most 127 characters long. */
    public GroupLog openGroup(String groupId) {
        return new GroupLog(this, groupId, groups.computeIfAbsent(groupId, GroupIndex::new));
    }

    public Set<String> listGroups() {
        return Set.copyOf(groups.keySet());
    }

    /** Deletes a group durably. Its {@link GroupLog} must not be used again. */
    public void deleteGroup(String groupId) throws IOException {
        GroupIndex index = groups.remove(groupId);
        if (index == null) {
            return;
        }
        try {
            write(index, List.of(index.createRecord(LogRecord.Type.DELETE, 1)));
        } catch (IOException e) {
            groups.put(groupId, index);
            throw e;
        }
    }

    public long getTotalBytes() {
        return (long) segments.size() * segmentBytes;
    }

    /** Returns by how much the log has grown since {@code segment} was started, in whole segments. */
    long getAgeBytes(Segment segment) {
        return segments.getLast().startBytes - segment.startBytes;
    }

    private long computeEndBytes(Segment segment) {
        return segment.startBytes + Math.max(segmentBytes, MIN_ENTRY_COST_BYTES * segment.entryCount);
    }

    void write(GroupIndex index, List<LogRecord> records) throws IOException {
        writeWithoutSync(index, records);
        sync();
    }

    void writeWithoutSync(GroupIndex index, List<LogRecord> records) throws IOException {
        lock.lock();
        try {
            for (LogRecord record : records) {
                ensureSpace(record.getSizeBytes());
                index.apply(record, append(record));
                checkUsable();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns once every record written so far is durable. */
    public void sync() throws IOException {
        lock.lock();
        try {
            awaitSync();
        } finally {
            lock.unlock();
        }
    }

    /** May release the lock while it waits. A record larger than a segment gets one of its own. */
    private void ensureSpace(int recordBytes) throws IOException {
        checkUsable();
        while (getEndOffset() > firstDataOffset
                && (long) getEndOffset() + recordBytes + LogRecord.SEAL.getSizeBytes() > segmentBytes) {
            if (syncInProgress) {
                currentSyncEnded.awaitUninterruptibly();
                checkUsable();
                continue;
            }
            rollSegment();
        }
    }

    /** The caller holds the lock, and no sync is in progress. */
    private void rollSegment() throws IOException {
        files.reserveSpace();
        rolling = true;
        append(LogRecord.SEAL);
        flushBuffer();
        checkUsable();
        try {
            syncTail();
        } catch (IOException e) {
            throw recordFailure(e);
        }
    }

    /** Syncs the last segment, and starts the next one if it is sealed. The caller holds the lock. */
    private void syncTail() throws IOException {
        segments.getLast().sync();
        unsyncedWrites.clear();
        if (rolling) {
            segments.getLast().markSealed(writtenOffset);
            startSegment();
            rolling = false;
        }
    }

    /**
     * Makes a {@linkplain #hasFailed failed} log usable again, with every record that its index holds. A repeated sync
     * alone could succeed although the kernel has dropped the failed pages, so all unsynced bytes are written again.
     */
    public void repairTail() throws IOException {
        lock.lock();
        try {
            while (syncInProgress) {
                currentSyncEnded.awaitUninterruptibly();
            }
            flushBuffer();
            for (UnsyncedWrite write : unsyncedWrites) {
                segments.getLast().write(write.bytes().duplicate(), write.offset());
            }
            if (rolling) {
                files.reserveSpace();
            }
            syncTail();
            failure = null;
        } finally {
            lock.unlock();
        }
    }

    /** Each segment begins with every group's state, so earlier segments are needed only for their entries. */
    private void startSegment() throws IOException {
        Segment previous = segments.peekLast();
        Segment segment = files.activateSpare(previous == null ? 1 : previous.sequence + 1);
        segment.startBytes = previous == null ? 0 : computeEndBytes(previous);
        segments.add(segment);
        writtenOffset = Segment.HEADER_BYTES;
        syncedOffset = Segment.HEADER_BYTES;
        runtimeRecord.recordPosition(new SyncedPosition(segment.sequence, syncedOffset));
        for (GroupIndex index : groups.values()) {
            append(index.createStateRecord());
        }
        firstDataOffset = getEndOffset();
    }

    private int getEndOffset() {
        return writtenOffset + buffer.position();
    }

    /** Always adds the record to the log. The caller then checks for a failed write. */
    private Location append(LogRecord record) {
        Segment segment = segments.getLast();
        Location location = new Location(segment, getEndOffset(), record);
        if (record.getSizeBytes() > buffer.remaining()) {
            flushBuffer();
        }
        ByteBuffer target =
                record.getSizeBytes() <= buffer.remaining() ? buffer : ByteBuffer.allocate(record.getSizeBytes());
        record.writeTo(target, segment.salt, syncedOffset);
        if (!target.isDirect()) {
            writeToSegment(target);
        }
        appendedRecordCount++;
        return location;
    }

    private void flushBuffer() {
        writeToSegment(buffer);
        buffer.clear();
    }

    private void writeToSegment(ByteBuffer bytes) {
        ByteBuffer copy = ByteBuffer.allocate(bytes.position()).put(bytes.flip());
        unsyncedWrites.add(new UnsyncedWrite(writtenOffset, copy.flip()));
        try {
            if (failure == null) {
                segments.getLast().write(bytes.rewind(), writtenOffset);
            }
        } catch (IOException e) {
            recordFailure(e);
        }
        writtenOffset += bytes.limit();
    }

    /**
     * Returns once every record appended so far is durable. Releases the lock while it waits or syncs. Context switches
     * are most of the cost of a small entry, so a writer sleeps until the one sync that covers its records has ended.
     */
    private void awaitSync() throws IOException {
        long requiredCount = appendedRecordCount;
        while (syncedRecordCount < requiredCount) {
            checkUsable();
            if (!syncInProgress) {
                syncAppendedRecords();
            } else {
                (requiredCount <= syncingRecordCount ? currentSyncEnded : nextSyncEnded).awaitUninterruptibly();
            }
        }
    }

    private void syncAppendedRecords() throws IOException {
        flushBuffer();
        checkUsable();
        Segment segment = segments.getLast();
        int offset = writtenOffset;
        Condition coveredWriters = nextSyncEnded;
        nextSyncEnded = currentSyncEnded;
        currentSyncEnded = coveredWriters;
        syncingRecordCount = appendedRecordCount;
        syncInProgress = true;
        IOException syncFailure = syncWithoutLock(segment, offset);
        syncInProgress = false;
        if (syncFailure != null) {
            throw recordFailure(syncFailure);
        }
        syncedRecordCount = syncingRecordCount;
        syncedOffset = offset;
        unsyncedWrites.removeIf(write -> write.offset() < offset);
        nextSyncEnded.signal(); // One of the later writers performs the next sync.
        currentSyncEnded.signalAll();
    }

    private @Nullable IOException syncWithoutLock(Segment segment, int endOffset) {
        lock.unlock();
        try {
            long startNanos = System.nanoTime();
            segment.sync();
            SyncedPosition position = new SyncedPosition(segment.sequence, endOffset);
            runtimeRecord.recordPosition(position);
            // A second sync, so that damage to these records cannot pass for a torn tail even after a power loss.
            position.writeTo(syncedFile);
            syncTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            return null;
        } catch (IOException e) {
            return e;
        } finally {
            lock.lock();
        }
    }

    private IOException recordFailure(IOException cause) {
        failure = cause;
        currentSyncEnded.signalAll();
        nextSyncEnded.signalAll();
        return cause;
    }

    /** Returns whether a write or sync has failed since the last {@link #repairTail}. Does not block. */
    public boolean hasFailed() {
        return failure != null;
    }

    private void checkUsable() throws IOException {
        if (failure != null) {
            throw new IOException(FAILURE_DESCRIPTION, failure);
        }
    }

    /**
     * Recycles the segments that hold no live entry and prepares the next one. If a group keeps too many segments
     * alive, its entries of at least {@code minCopiedAgeBytes} are copied to the end of the log first. Call
     * periodically, from one thread.
     *
     * @throws DamagedLogException if an entry to copy is damaged; its segment stays until the entry is truncated
     */
    public void reclaimSegments(long minCopiedAgeBytes) throws IOException {
        for (int remaining = segments.size() - 1; remaining > 0; remaining--) {
            Segment oldest = segments.getFirst();
            if (oldest.liveBytes.get() > 0 && getAgeBytes(oldest) >= minCopiedAgeBytes && isMostlyGarbage()) {
                relocateEntries(oldest);
            }
            if (oldest.liveBytes.get() > 0) {
                break;
            }
            // The truncations and copies that emptied the segment must be durable before it disappears.
            lock.lock();
            try {
                awaitSync();
                segments.removeFirst();
            } finally {
                lock.unlock();
            }
            files.recycle(oldest);
        }
        files.extendSpare();
        for (Segment segment : segments) {
            segment.eraseUnusedSpace();
        }
    }

    /**
     * Bounds the time for which removed entries stay in the files, however little is logged. It ends the current
     * segment, deletes the recycled files, and copies the live entries out of the segments older than {@code
     * maxSegmentAge}. Call it at a fixed interval, from the thread that calls {@link #reclaimSegments}.
     */
    public void expireSegments(Duration maxSegmentAge) throws IOException {
        lock.lock();
        try {
            while (syncInProgress) {
                currentSyncEnded.awaitUninterruptibly();
            }
            checkUsable();
            rollSegment();
        } finally {
            lock.unlock();
        }
        files.deleteRecycled();
        for (Segment segment : List.copyOf(segments)) {
            if (segment.liveBytes.get() > 0 && System.nanoTime() - segment.openNanos > maxSegmentAge.toNanos()) {
                relocateEntries(segment);
            }
        }
    }

    /** Deletes the files that were set aside when the log was cut at a damaged record. */
    public void deleteDamagedSegments() throws IOException {
        files.deleteQuarantined();
    }

    private boolean isMostlyGarbage() {
        long liveBytes =
                groups.values().stream().mapToLong(GroupIndex::getLiveBytes).sum();
        return getTotalBytes() > 2 * liveBytes + (long) SLACK_SEGMENTS * segmentBytes;
    }

    private void relocateEntries(Segment source) throws IOException {
        for (GroupIndex index : groups.values()) {
            for (long entryIndex : index.listIndexes(entry -> entry.segment().sequence == source.sequence)) {
                Location location = index.find(entryIndex);
                if (location != null && location.segment().sequence == source.sequence) {
                    relocateEntry(index, entryIndex, location);
                }
            }
        }
    }

    private void relocateEntry(GroupIndex index, long entryIndex, Location location) throws IOException {
        LogRecord record = location.segment().readEntry(index.groupId, entryIndex, location.offset(), location.size());
        lock.lock();
        try {
            ensureSpace(record.getSizeBytes());
            if (location.equals(index.find(entryIndex))) {
                Location copy = append(record);
                flushBuffer();
                checkUsable();
                index.apply(record, copy);
            }
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() throws IOException {
        for (Segment segment : segments) {
            segment.close();
        }
        syncedFile.close();
        runtimeRecord.close();
    }
}
