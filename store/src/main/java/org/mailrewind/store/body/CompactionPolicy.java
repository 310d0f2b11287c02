package org.mailrewind.store.body;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the segment to compact next. A segment without garbage is never rewritten.
 *
 * @param freeBytes the free space of the disk
 */
public record CompactionPolicy(List<BodySegment> segments, long freeBytes) {
    /** Relative to the live bytes. */
    private static final double MAX_GARBAGE_RATIO = 0.1;

    private static final long MIN_RECLAIMED_BYTES = 1 << 20;

    /** A compacted file stays until the next checkpoint, so its copy must leave most of the free space. */
    private static final double MAX_FREE_SPACE_FRACTION = 0.25;

    /** Also leaves half of the space above {@code minFreeBytes}, below which not even the next step could be logged. */
    public static CompactionPolicy createAboveLimit(List<BodySegment> segments, long freeBytes, long minFreeBytes) {
        return new CompactionPolicy(segments, Math.min(freeBytes, 2 * (freeBytes - minFreeBytes)));
    }

    /** Returns the segment with the oldest garbage, if that is older than {@code interval} at the shard's time. */
    public @Nullable BodySegment findSegmentToErase(long timeMs, Duration interval) {
        return listCandidates()
                .filter(segment -> isDue(segment, timeMs, interval))
                .min(Comparator.comparingLong(BodySegment::garbageSinceMs))
                .orElse(null);
    }

    /** Returns whether a segment is due for erasure, but too large for the free space. */
    public boolean isErasureBlocked(long timeMs, Duration interval) {
        return segments.stream()
                .anyMatch(segment ->
                        segment.getGarbageBytes() > 0 && !fitsFreeSpace(segment) && isDue(segment, timeMs, interval));
    }

    /** A time in the future is from before a correction of the shard's time. */
    private static boolean isDue(BodySegment segment, long timeMs, Duration interval) {
        return segment.garbageSinceMs() > timeMs || timeMs - segment.garbageSinceMs() >= interval.toMillis();
    }

    private boolean fitsFreeSpace(BodySegment segment) {
        return segment.liveBytes() <= MAX_FREE_SPACE_FRACTION * freeBytes;
    }

    /** Returns a partly compacted segment or, while the shard has too much garbage, the one with the largest share. */
    public @Nullable BodySegment findSegmentToReclaim() {
        long garbageBytes =
                segments.stream().mapToLong(BodySegment::getGarbageBytes).sum();
        long liveBytes = segments.stream().mapToLong(BodySegment::liveBytes).sum();
        boolean overLimit = garbageBytes > Math.max(MIN_RECLAIMED_BYTES, (long) (MAX_GARBAGE_RATIO * liveBytes));
        return listCandidates()
                .filter(segment -> overLimit || segment.compactedOffset() > 0)
                .min(Comparator.comparing((BodySegment segment) -> segment.compactedOffset() == 0)
                        .thenComparingDouble(segment -> (double) segment.liveBytes() / segment.sizeBytes()))
                .orElse(null);
    }

    private Stream<BodySegment> listCandidates() {
        return segments.stream().filter(segment -> segment.getGarbageBytes() > 0 && fitsFreeSpace(segment));
    }
}
