package org.mailrewind.admin.incident;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.incident.ShareSeries.Window;
import org.mailrewind.model.ActivityKind;

/**
 * The changes that have one cause, oldest first.
 *
 * @param firstSuspect the earliest version that may have the fault, which precedes or equals {@code cause}; null unless that is a filter
 * @param correctingFilter the version whose activation ended the fault of a filter, or null
 */
public record Incident(
        Cause cause,
        List<Change> changes,
        Cause.@Nullable Filter firstSuspect,
        Cause.@Nullable Filter correctingFilter) {
    /** The estimated time of a change in verdicts can differ from that of its cause by this much. */
    private static final long VERDICT_TOLERANCE_MS = Duration.ofMinutes(30).toMillis();

    /** Users correct a verdict when they next read their mail. */
    private static final long MAX_CORRECTION_DELAY_MS = Duration.ofDays(1).toMillis();

    /** A longer fault fills a window of its own, and is found by itself. */
    private static final long MAX_HIDDEN_FAULT_MS = Duration.ofMinutes(75).toMillis();

    /** An adjacent version takes one comparison, which chance passes once in 250 times. */
    private static final double MIN_ADJACENT_DEVIANCE = 7;

    private static final double MIN_ADJACENT_LOG_ODDS_RATIO = Math.log(1.5);

    /** A version that spans this many bounds has one whole bucket. */
    private static final int MAX_BRIEF_BOUND_COUNT = 2;

    /** Returns the incidents newest first. {@code previousDay} has the same domains as {@code activity}. */
    public static List<Incident> findIncidents(Activity activity, Activity previousDay, List<Cause.Filter> filters) {
        Map<Cause, List<Change>> changesByCause = new LinkedHashMap<>();
        filters.forEach(filter -> changesByCause.put(filter, new ArrayList<>()));
        activity.weights.values().stream()
                .flatMap(buckets -> WeightDetector.findChanges(activity.timeline, buckets).stream())
                .forEach(change -> changesByCause.put(new Cause.Symbol(change), new ArrayList<>(List.of(change))));
        activity.counts.keySet().stream()
                .flatMap(domain -> Stream.of(ActivityKind.values())
                        .filter(kind -> kind != ActivityKind.INBOX)
                        .flatMap(kind -> new ShareDetector(activity, previousDay, domain, kind).findChanges().stream()))
                .sorted(Comparator.comparingLong(Change::startMs))
                .forEachOrdered(change -> findCause(change, changesByCause)
                        .filter(cause -> !isEffectOfRepair(change, cause))
                        .ifPresent(cause -> changesByCause
                                .computeIfAbsent(cause, _ -> new ArrayList<>())
                                .add(change)));
        return changesByCause.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(entry -> new Incident(entry.getKey(), entry.getValue(), null, null)
                        .findFirstSuspect(filters)
                        .findCorrection(activity.timeline, filters)
                        .includeWeakerVersions(activity, filters))
                .sorted(Comparator.comparingLong(
                                (Incident incident) -> incident.cause().timeMs())
                        .reversed())
                .toList();
    }

    /** A fault that began before the examined time shows only as the fall with which its undo ends it. */
    private static boolean isEffectOfRepair(Change.Share change, Cause cause) {
        return cause instanceof Cause.Filter filter
                && filter.isRepair()
                && change.after() < change.before()
                && !change.hasPreviousDay();
    }

    /** The time of a change is that of a bucket, so it does not tell apart the versions that precede it closely. */
    private Incident findFirstSuspect(List<Cause.Filter> filters) {
        if (!(cause instanceof Cause.Filter nearest)) {
            return this;
        }
        long safeStartMs = getSafeStartMs();
        return new Incident(
                cause,
                changes,
                filters.stream()
                        .filter(filter -> filter.timeMs() >= safeStartMs && filter.version() < nearest.version())
                        .min(Comparator.comparingLong(Cause.Filter::version))
                        .orElse(nearest),
                correctingFilter);
    }

    /** Takes the latest version that fits the estimated end, so that a repair up to it misses no misfiled mail. */
    private Incident findCorrection(Timeline timeline, List<Cause.Filter> filters) {
        Long endMs = findEndMs();
        if (endMs == null || !(cause instanceof Cause.Filter)) {
            return this;
        }
        long toleranceMs = 2 * timeline.getWidthMs(endMs);
        return filters.stream()
                .filter(filter -> filter.timeMs() > cause.timeMs() && Math.abs(filter.timeMs() - endMs) <= toleranceMs)
                .max(Comparator.comparingLong(Cause.Filter::timeMs))
                .map(filter -> new Incident(cause, changes, firstSuspect, filter))
                .orElse(this);
    }

    /** A strong fault hides a weaker one of an adjacent version, such as a partial correction. */
    private Incident includeWeakerVersions(Activity activity, List<Cause.Filter> filters) {
        if (firstSuspect == null) {
            return this;
        }
        List<Cause.Filter> versions = filters.stream()
                .sorted(Comparator.comparingLong(Cause.Filter::version))
                .toList();
        int firstIndex = versions.indexOf(firstSuspect);
        while (firstIndex > 0) {
            long endMs = versions.get(firstIndex).timeMs();
            int startIndex = firstIndex - 1;
            if (!showsEarlierFault(activity, versions.get(startIndex).timeMs(), endMs)) {
                while (startIndex > 0
                        && isBrief(activity.timeline, versions, startIndex)
                        && isBrief(activity.timeline, versions, startIndex - 1)
                        && endMs - versions.get(startIndex - 1).timeMs() <= MAX_HIDDEN_FAULT_MS) {
                    startIndex--;
                }
                if (!showsEarlierFault(activity, versions.get(startIndex).timeMs(), endMs)) {
                    break;
                }
            }
            firstIndex = startIndex;
        }
        Cause.Filter first = versions.get(firstIndex);
        int correctionIndex = correctingFilter == null ? versions.size() : versions.indexOf(correctingFilter);
        while (correctionIndex < versions.size()) {
            long startMs = versions.get(correctionIndex).timeMs();
            // The estimated end can lie among the brief versions, and leave too few of them for a comparison.
            int startIndex = correctionIndex;
            while (startIndex - 1 > versions.indexOf(cause)
                    && isBrief(activity.timeline, versions, startIndex)
                    && isBrief(activity.timeline, versions, startIndex - 1)) {
                startIndex--;
            }
            int endIndex = correctionIndex + 1;
            while (isBrief(activity.timeline, versions, endIndex - 1)
                    && isBrief(activity.timeline, versions, endIndex)) {
                endIndex++;
            }
            if (showsFault(
                    activity, getStartMs(versions, startIndex), getStartMs(versions, endIndex), first.timeMs())) {
                correctionIndex = endIndex;
            } else if (showsFault(activity, startMs, getStartMs(versions, correctionIndex + 1), first.timeMs())) {
                correctionIndex++;
            } else {
                break;
            }
        }
        return new Incident(
                cause, changes, first, correctionIndex < versions.size() ? versions.get(correctionIndex) : null);
    }

    private static long getStartMs(List<Cause.Filter> versions, int index) {
        return index < versions.size() ? versions.get(index).timeMs() : Long.MAX_VALUE;
    }

    /** Such a version has too few whole buckets to show a fault, so consecutive ones are compared together. */
    private static boolean isBrief(Timeline timeline, List<Cause.Filter> versions, int index) {
        return index + 1 < versions.size()
                && timeline.countBoundsBefore(versions.get(index + 1).timeMs())
                                - timeline.countBoundsBefore(versions.get(index).timeMs())
                        <= MAX_BRIEF_BOUND_COUNT;
    }

    private boolean showsEarlierFault(Activity activity, long startMs, long endMs) {
        return endMs - startMs <= MAX_HIDDEN_FAULT_MS && showsFault(activity, startMs, endMs, startMs);
    }

    /** Returns whether a share from {@code startMs} on differs, in the direction of its change, from that before {@code baselineEndMs}. */
    private boolean showsFault(Activity activity, long startMs, long maxEndMs, long baselineEndMs) {
        long endMs = Math.min(startMs + MAX_HIDDEN_FAULT_MS, maxEndMs);
        return changes.stream()
                .filter(Incident::isVerdictChange)
                .map(Change.Share.class::cast)
                .anyMatch(change -> {
                    ShareSeries series = new ShareSeries(activity, change.domain(), change.kind(), new BitSet());
                    Window own = series.getWindowWithin(startMs, endMs);
                    Window baseline = series.getWindowWithin(baselineEndMs - MAX_HIDDEN_FAULT_MS, baselineEndMs);
                    return Math.signum(change.after() - change.before()) * (own.getLogOdds() - baseline.getLogOdds())
                                    >= MIN_ADJACENT_LOG_ODDS_RATIO
                            && own.computeDeviance(baseline) >= MIN_ADJACENT_DEVIANCE;
                });
    }

    /** Returns a time before the fault. */
    public long getRewindTimeMs() {
        return switch (cause) {
            case Cause.Filter filter ->
                Objects.requireNonNullElse(firstSuspect, filter).timeMs();
            case Cause.Symbol symbol -> symbol.change().startMs();
            case Cause.Unknown _ -> getSafeStartMs();
        };
    }

    private long getSafeStartMs() {
        return changes.stream()
                .map(Change.Share.class::cast)
                .mapToLong(change -> change.kind().isVerdict() || hasVerdictChange()
                        ? change.safeStartMs()
                        : change.safeStartMs() - MAX_CORRECTION_DELAY_MS / 4)
                .min()
                .orElseThrow();
    }

    /** Returns when the fault stopped misfiling new mail, or null. That repairs none of the earlier mail. */
    public @Nullable Long findEndMs() {
        if (cause instanceof Cause.Symbol symbol) {
            return symbol.change().endMs();
        }
        // Users go on correcting earlier verdicts.
        List<Change> signals = hasVerdictChange()
                ? changes.stream().filter(Incident::isVerdictChange).toList()
                : changes;
        return signals.stream().anyMatch(change -> change.endMs() == null)
                ? null
                : signals.stream()
                        .map(change -> Objects.requireNonNull(change.endMs()))
                        .max(Long::compare)
                        .orElseThrow();
    }

    private boolean hasVerdictChange() {
        return changes.stream().anyMatch(Incident::isVerdictChange);
    }

    private static boolean isVerdictChange(Change change) {
        return change instanceof Change.Share share && share.kind().isVerdict();
    }

    /** Prefers a known cause to an unknown one, then one that has other changes, and then the nearest in time. */
    private static Optional<Cause> findCause(Change.Share change, Map<Cause, List<Change>> changesByCause) {
        long maxDelayMs = change.kind().isVerdict() ? VERDICT_TOLERANCE_MS : MAX_CORRECTION_DELAY_MS;
        return changesByCause.entrySet().stream()
                .filter(entry -> entry.getKey().timeMs() >= change.safeStartMs() - maxDelayMs
                        && entry.getKey().timeMs() <= change.startMs() + VERDICT_TOLERANCE_MS)
                .filter(entry -> !(entry.getKey() instanceof Cause.Filter filter)
                        || mayCauseChange(filter, change, changesByCause.keySet()))
                .filter(entry -> change.isSustained() || coincidesWith(change, entry.getKey()))
                .min(Comparator.comparing(
                                (Map.Entry<Cause, List<Change>> entry) -> entry.getKey() instanceof Cause.Unknown)
                        .thenComparing(entry ->
                                !change.kind().isVerdict() && entry.getValue().isEmpty())
                        .thenComparingLong(entry -> getDistanceMs(change, entry.getKey())))
                .map(Map.Entry::getKey)
                .or(() -> change.isSustained() ? Optional.of(new Cause.Unknown(change.startMs())) : Optional.empty());
    }

    /** Excludes the filters that operators set against a fault: one after its start, and the last one before its end. */
    private static boolean mayCauseChange(Cause.Filter filter, Change.Share change, Set<Cause> causes) {
        if (filter.timeMs() <= change.startMs()) {
            return true;
        }
        long marginMs = change.startMs() - change.safeStartMs();
        Long endMs = change.endMs();
        return coincidesWith(change, filter)
                && (endMs == null
                        || endMs - filter.timeMs() > marginMs
                        || causes.stream()
                                .anyMatch(other -> other instanceof Cause.Filter
                                        && other.timeMs() > filter.timeMs()
                                        && other.timeMs() <= endMs + marginMs));
    }

    private static boolean coincidesWith(Change.Share change, Cause cause) {
        return Math.abs(cause.timeMs() - change.startMs()) <= change.startMs() - change.safeStartMs();
    }

    /** A cause precedes its effect, so one that follows the estimated time counts as further away. */
    private static long getDistanceMs(Change.Share change, Cause cause) {
        long delayMs = change.startMs() - cause.timeMs();
        return delayMs >= 0 ? delayMs : -2 * delayMs;
    }
}
