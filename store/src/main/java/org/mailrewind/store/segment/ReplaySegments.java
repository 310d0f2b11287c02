package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.StorageFiles;
import org.mailrewind.store.segment.SegmentIndex.Run;
import org.mailrewind.store.text.TextIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of one database generation. They are stored in its directory, so whatever replaces the rows also deletes
 * them. Thread-safe.
 */
public final class ReplaySegments {
    private static final Logger LOG = LoggerFactory.getLogger(ReplaySegments.class);

    final Path directory;
    private final RecentVerbs recentVerbs = new RecentVerbs();
    private final SegmentPlanner planner;
    private final TextIndex textIndex;

    /** In position order, without overlaps. */
    private volatile List<ReplaySegment> segments = List.of();

    /**
     * Loads the stored segments, before any further verb is applied.
     *
     * @param position the last position in the rows. A crash may have lost later verbs for good, so their segments are
     *     deleted.
     */
    public ReplaySegments(Path databaseDirectory, long position) {
        directory = databaseDirectory.resolve("replay-segments");
        textIndex = new TextIndex(databaseDirectory, position);
        planner = new SegmentPlanner(this);
        for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            ReplaySegment segment = ReplaySegment.parsePath(file.toPath());
            if (segment == null || segment.endPosition > position || segment.endPosition <= segment.startPosition) {
                StorageFiles.deleteFileOrWarn(file.toPath());
            } else {
                addSegment(segment);
            }
        }
    }

    public boolean belongsTo(Path databaseDirectory) {
        return databaseDirectory.equals(directory.getParent());
    }

    public RecentVerbs getRecentVerbs() {
        return recentVerbs;
    }

    public TextIndex getTextIndex() {
        return textIndex;
    }

    public SegmentPlanner getPlanner() {
        return planner;
    }

    public SegmentReader openReader() {
        return new SegmentReader(this);
    }

    public long getSizeBytes() {
        return segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
    }

    /** Returns how many positions after {@code after} up to {@code last} are in no segment. */
    public long countMissingPositions(long after, long last) {
        long count = Math.max(0, last - after);
        for (ReplaySegment segment : segments) {
            count -= Math.max(0, Math.min(last, segment.endPosition) - Math.max(after, segment.startPosition));
        }
        return count;
    }

    /**
     * Maps the id of each mailbox that may have a verb after {@code after} up to {@code last} to an upper bound of its
     * positions there. Reads no row. Returns null if a part of the range is in no segment and not recent.
     */
    public @Nullable Long2LongMap findLastPositions(long after, long last) {
        Long2LongMap lastPositions = new Long2LongOpenHashMap();
        long position = after;
        for (ReplaySegment segment : segments) {
            if (segment.endPosition > position && segment.startPosition < last) {
                if (!recentVerbs.collectLastPositions(position, segment.startPosition, lastPositions)
                        || !collectLastPositions(segment, after, last, lastPositions)) {
                    return null;
                }
                position = segment.endPosition;
            }
        }
        return recentVerbs.collectLastPositions(position, last, lastPositions) ? lastPositions : null;
    }

    private boolean collectLastPositions(ReplaySegment segment, long after, long last, Long2LongMap output) {
        try {
            SegmentIndex index = segment.loadIndex();
            for (int runIndex = 0; runIndex < index.getRunCount(); runIndex++) {
                Run run = index.getRun(runIndex);
                if (run.lastPosition() > after) {
                    output.put(run.mailboxId(), Math.min(run.lastPosition(), last));
                }
            }
            return true;
        } catch (IOException e) {
            reportUnreadable(segment, e);
            return false;
        }
    }

    List<ReplaySegment> listSegments() {
        return segments;
    }

    /** Adds a segment, and deletes those that it overlaps. */
    synchronized void addSegment(ReplaySegment added) {
        replaceSegments(
                segment -> segment.startPosition < added.endPosition && segment.endPosition > added.startPosition,
                List.of(added));
    }

    synchronized void deleteSegments(Predicate<ReplaySegment> isDeleted) {
        replaceSegments(isDeleted, List.of());
    }

    /** Deletes the segment, so that it is rebuilt. A reader also fails, harmlessly, on one that has just been merged. */
    synchronized void reportUnreadable(ReplaySegment segment, IOException cause) {
        if (segments.contains(segment)) {
            LOG.warn("The replay segment {} is unreadable and will be rebuilt: {}", segment.path, cause.toString());
            deleteSegments(segment::equals);
        }
    }

    private void replaceSegments(Predicate<ReplaySegment> isDeleted, List<ReplaySegment> added) {
        List<ReplaySegment> previous = segments;
        List<ReplaySegment> next = new ArrayList<>(previous);
        next.removeIf(isDeleted);
        next.addAll(added);
        next.sort(Comparator.comparingLong(segment -> segment.startPosition));
        segments = List.copyOf(next);
        previous.stream().filter(isDeleted).forEach(segment -> StorageFiles.deleteFileOrWarn(segment.path));
    }
}
