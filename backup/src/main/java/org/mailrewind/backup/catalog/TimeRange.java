package org.mailrewind.backup.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Run;

/** The instants from {@code startMs} to {@code endMs}, both included. */
public record TimeRange(long startMs, long endMs) {
    /** Returns the instants that {@code run} can restore, which needs a checkpoint and the log beyond it. */
    public static Optional<TimeRange> findRestorable(Run run) {
        return findFromFirst(
                run, run.getCheckpointsList().stream().filter(checkpoint -> !checkpoint.getIsIncomplete()));
    }

    /** Like {@link #findRestorable}, but without the instants from each checkpoint's intact end to the next checkpoint. */
    static List<TimeRange> listRestorable(Run run, Map<String, Long> intactEndsByManifestId) {
        List<TimeRange> ranges = new ArrayList<>();
        long endMs = run.getCompleteMs();
        for (CheckpointSummary checkpoint : run.getCheckpointsList().reversed()) {
            if (checkpoint.getIsIncomplete()) {
                continue;
            }
            long intactEndMs = Math.min(
                    endMs, intactEndsByManifestId.getOrDefault(GroupBackup.getManifestId(run, checkpoint), endMs));
            if (checkpoint.getTimeMs() <= intactEndMs) {
                ranges.add(new TimeRange(checkpoint.getTimeMs(), intactEndMs));
                endMs = checkpoint.getTimeMs();
            } else {
                endMs = Math.min(endMs, checkpoint.getTimeMs() - 1);
            }
        }
        return mergeRanges(ranges.stream());
    }

    /** Like {@link #findRestorable}, but includes the checkpoints that lacked an object, which may have returned. */
    static Optional<TimeRange> findUploaded(Run run) {
        return findFromFirst(run, run.getCheckpointsList().stream());
    }

    private static Optional<TimeRange> findFromFirst(Run run, Stream<CheckpointSummary> checkpoints) {
        return checkpoints
                .findFirst()
                .map(checkpoint -> new TimeRange(checkpoint.getTimeMs(), run.getCompleteMs()))
                .filter(range -> range.startMs <= range.endMs);
    }

    /** Returns the same instants as disjoint ranges, in order. */
    static List<TimeRange> mergeRanges(Stream<TimeRange> ranges) {
        List<TimeRange> merged = new ArrayList<>();
        for (TimeRange range :
                ranges.sorted(Comparator.comparingLong(TimeRange::startMs)).toList()) {
            TimeRange last = merged.isEmpty() || merged.getLast().endMs < range.startMs ? range : merged.removeLast();
            merged.add(new TimeRange(last.startMs, Math.max(last.endMs, range.endMs)));
        }
        return merged;
    }

    static List<TimeRange> intersectRanges(List<TimeRange> first, List<TimeRange> second) {
        return mergeRanges(first.stream()
                .flatMap(left -> second.stream()
                        .map(right -> new TimeRange(
                                Math.max(left.startMs, right.startMs), Math.min(left.endMs, right.endMs))))
                .filter(range -> range.startMs <= range.endMs));
    }

    boolean contains(long timeMs) {
        return startMs <= timeMs && timeMs <= endMs;
    }
}
