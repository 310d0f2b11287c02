package org.mailrewind.bench.report;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One undo under live traffic and its verification, as one or more partitions saw it.
 *
 * @param execution present if the first partition is among them
 * @param intervals by traffic group and start in epoch milliseconds
 * @param failures the number of failed attempts by description
 */
public record Round(
        @Nullable UndoExecution execution,
        Map<String, SortedMap<Long, Interval>> intervals,
        Map<String, Long> failures,
        @Nullable MailboxReads reads,
        Verification verification,
        double verifySeconds) {
    public static Round of(
            @Nullable UndoExecution execution,
            Map<String, LatencyRecorder> recorders,
            @Nullable MailboxReads reads,
            Verification verification,
            double verifySeconds) {
        Map<String, SortedMap<Long, Interval>> intervals = new TreeMap<>();
        Map<String, Long> failures = new TreeMap<>();
        recorders.forEach((group, recorder) -> {
            intervals.put(group, recorder.getIntervals());
            recorder.getFailures().forEach((description, count) -> failures.merge(description, count, Long::sum));
        });
        return new Round(execution, intervals, failures, reads, verification, verifySeconds);
    }

    Round add(Round other) {
        Map<String, SortedMap<Long, Interval>> allIntervals = new TreeMap<>();
        Map<String, Long> allFailures = new TreeMap<>();
        for (Round round : List.of(this, other)) {
            round.intervals.forEach((group, series) -> series.forEach((startMillis, interval) -> allIntervals
                    .computeIfAbsent(group, _ -> new TreeMap<>())
                    .merge(startMillis, interval, (left, right) -> Interval.sum(List.of(left, right)))));
            round.failures.forEach((description, count) -> allFailures.merge(description, count, Long::sum));
        }
        return new Round(
                execution != null ? execution : other.execution,
                allIntervals,
                allFailures,
                reads == null || other.reads == null ? null : reads.add(other.reads),
                verification.add(other.verification),
                Math.max(verifySeconds, other.verifySeconds));
    }

    UndoExecution requireExecution() {
        if (execution == null) {
            throw new IllegalStateException("The result of partition 0, which runs the undo, is missing");
        }
        return execution;
    }

    /** Summarizes the commands of some groups that were due from {@code fromMillis} to before {@code toMillis}. */
    LatencySummary summarize(Iterable<String> groups, long fromMillis, long toMillis) {
        Interval total = new Interval();
        for (String group : groups) {
            intervals
                    .getOrDefault(group, new TreeMap<>())
                    .subMap(fromMillis, toMillis)
                    .values()
                    .forEach(total::add);
        }
        return total.summarize((toMillis - fromMillis) / 1000.0);
    }
}
