package org.mailrewind.store.segment;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which segment a replica builds next, and which it deletes. Thread-safe. */
public final class SegmentPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPlanner.class);

    static final int MAX_SEGMENT_COUNT = 512;
    private static final long MAX_VERBS_PER_SEGMENT = 1 << 18;

    /** A segment is merged once its successors hold this many times its verbs, so it grows fourfold per rewrite. */
    private static final int MERGE_RATIO = 3;

    /** Evicted segments are built again after this many successive updates with room, so that a compaction causes no cycle. */
    private static final int REBUILD_DELAY_UPDATE_COUNT = 10;

    /** Supplies the verbs of a new segment. */
    @FunctionalInterface
    public interface Source {
        /** Writes each mailbox's verbs after {@code after} up to {@code last}, in the order of the mailbox ids. */
        void writeRange(long after, long last, SegmentWriter writer);
    }

    /**
     * What a replica should hold at present.
     *
     * @param horizonPosition no segment may hold this position or an earlier one, whose rows are being deleted
     * @param startPosition missing segments are built for the positions after this one up to {@code endPosition}
     * @param minVerbCount fewer new verbs than this are left to {@link RecentVerbs}
     */
    public record Bounds(
            long horizonPosition, long startPosition, long endPosition, int minVerbCount, long maxSizeBytes) {}

    private record Range(long after, long last) {}

    private final ReplaySegments segments;
    private long maxVerbCount = MAX_VERBS_PER_SEGMENT;

    /** The end of the last segment that was deleted to meet a limit. Building it again would only evict it again. */
    private long evictedPosition;

    private long evictedSegmentBytes;
    private int updateCountWithRoom;

    SegmentPlanner(ReplaySegments segments) {
        this.segments = segments;
    }

    /** Deletes the segments that violate {@code bounds}, oldest first. */
    public synchronized void deleteExcessSegments(Bounds bounds) {
        segments.deleteSegments(segment -> segment.startPosition < bounds.horizonPosition());
        List<ReplaySegment> newestFirst = segments.listSegments().reversed();
        long sizeBytes = 0;
        for (int index = 0; index < newestFirst.size(); index++) {
            sizeBytes += newestFirst.get(index).sizeBytes;
            if (index >= MAX_SEGMENT_COUNT || sizeBytes > bounds.maxSizeBytes()) {
                evictedPosition = newestFirst.get(index).endPosition;
                evictedSegmentBytes = newestFirst.get(index).sizeBytes;
                updateCountWithRoom = 0;
                LOG.info(
                        "Deleting the replay segments in {} up to position {}: they exceed {} bytes or {} files",
                        segments.directory,
                        evictedPosition,
                        bounds.maxSizeBytes(),
                        MAX_SEGMENT_COUNT);
                break;
            }
        }
        segments.deleteSegments(segment -> segment.endPosition <= evictedPosition);
    }

    /** Builds the newest missing segment. Returns whether older ones may be missing too. */
    public synchronized boolean buildNextSegment(Bounds bounds, Source source) throws IOException {
        endEvictionIfPossible(bounds);
        Range gap = bounds.maxSizeBytes() > 0 ? findNewestGap(bounds) : null;
        if (gap == null) {
            return false;
        }
        long after = findMergeStart(Math.max(gap.after(), gap.last() - maxVerbCount), gap.last());
        try (SegmentWriter writer = new SegmentWriter(Files.createDirectories(segments.directory), after)) {
            source.writeRange(after, gap.last(), writer);
            segments.addSegment(writer.finishSegment(gap.last()));
        } catch (SegmentWriter.TooLargeException _) {
            maxVerbCount = Math.max(1, (gap.last() - after) / 2);
        }
        deleteExcessSegments(bounds);
        return findNewestGap(bounds) != null;
    }

    private void endEvictionIfPossible(Bounds bounds) {
        boolean hasRoom = segments.listSegments().size() < MAX_SEGMENT_COUNT * 7 / 8
                && bounds.maxSizeBytes() - segments.getSizeBytes() > 2 * evictedSegmentBytes;
        updateCountWithRoom = hasRoom && evictedPosition != 0 ? updateCountWithRoom + 1 : 0;
        if (updateCountWithRoom == REBUILD_DELAY_UPDATE_COUNT) {
            evictedPosition = 0;
        }
    }

    private @Nullable Range findNewestGap(Bounds bounds) {
        long start = Math.max(bounds.startPosition(), evictedPosition);
        long last = bounds.endPosition();
        for (ReplaySegment segment : segments.listSegments().reversed()) {
            long after = Math.max(start, segment.endPosition);
            if (needsSegment(after, last, bounds)) {
                return new Range(after, last);
            }
            last = Math.min(last, segment.startPosition);
        }
        return needsSegment(start, last, bounds) ? new Range(start, last) : null;
    }

    private boolean needsSegment(long after, long last, Bounds bounds) {
        return last > after
                && (last < bounds.endPosition()
                        || last - after >= bounds.minVerbCount()
                        || !segments.getRecentVerbs().coversRange(after, last));
    }

    /** Extends a new range backwards over the adjacent segments that are small beside their successors. */
    private long findMergeStart(long after, long last) {
        long mergeStart = after;
        long adjacentEnd = after;
        long sizeBytes = 0;
        for (ReplaySegment segment : segments.listSegments().reversed()) {
            if (segment.endPosition == adjacentEnd) {
                sizeBytes += segment.sizeBytes;
                if (last - segment.startPosition > maxVerbCount || sizeBytes > SegmentWriter.MAX_FILE_BYTES / 2) {
                    break;
                }
                adjacentEnd = segment.startPosition;
                if (MERGE_RATIO * (segment.endPosition - segment.startPosition) <= last - segment.endPosition) {
                    mergeStart = adjacentEnd;
                }
            }
        }
        return mergeStart;
    }
}
