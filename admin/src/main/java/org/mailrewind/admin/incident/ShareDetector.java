package org.mailrewind.admin.incident;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.mailrewind.admin.incident.ShareSeries.Window;
import org.mailrewind.model.ActivityKind;

/** Finds the times at which a share differs both from the time just before and from the same time on the previous day. */
final class ShareDetector {
    /** A window is complete with this duration and {@link #FULL_TRIAL_COUNT} trials. */
    private static final long FULL_WINDOW_MS = Duration.ofHours(1).toMillis();

    private static final int FULL_TRIAL_COUNT = 300;
    private static final int MIN_TRIAL_COUNT = 20;
    private static final long SUSTAINED_MS = Duration.ofMinutes(5).toMillis();

    /** Chance exceeds this in one of 10 million comparisons. */
    private static final double MIN_DEVIANCE = 28;

    /** An end is sought only after a step, so far fewer comparisons are made. */
    private static final double MIN_END_DEVIANCE = MIN_DEVIANCE / 2;

    /** A step at the start of the bucket {@code index}. The window after it ends before {@code endIndex}. */
    private record Step(int beforeIndex, int index, int endIndex, Window before, Window after, double deviance) {
        double getDirection() {
            return Math.signum(after.getShare() - before.getShare());
        }

        boolean containsStep(Step other) {
            return other.index >= beforeIndex && other.index <= endIndex;
        }
    }

    /** A step, and the buckets from before its first faulty verdict to the one in which the share is back. */
    private record Fault(Step step, int safeStartIndex, int endIndex, Change.Share change) {
        /** Returns whether {@code other} leads in the same direction, and has a part of this fault in one of its windows. */
        boolean isNear(Step other) {
            return other.getDirection() == step.getDirection()
                    && (step.containsStep(other)
                            || (other.beforeIndex() < endIndex && other.endIndex() >= step.index()));
        }
    }

    private final Activity activity;
    private final Timeline timeline;
    private final String domain;
    private final ActivityKind kind;
    private final double minLogOddsRatio;
    private final ShareSeries series;
    private final ShareSeries previousDay;

    ShareDetector(Activity activity, Activity previousDayActivity, String domain, ActivityKind kind) {
        this(activity, new ShareSeries(previousDayActivity, domain, kind, new BitSet()), domain, kind, new BitSet());
    }

    private ShareDetector(
            Activity activity, ShareSeries previousDay, String domain, ActivityKind kind, BitSet omittedIndexes) {
        this.activity = activity;
        this.timeline = activity.timeline;
        this.domain = domain;
        this.kind = kind;
        // The rate of corrections also follows the users' working day.
        this.minLogOddsRatio = Math.log(kind.isVerdict() ? 2.5 : 4);
        this.series = new ShareSeries(activity, domain, kind, omittedIndexes);
        this.previousDay = previousDay;
    }

    List<Change.Share> findChanges() {
        List<Fault> faults = findFaults(findSteps());
        for (List<Fault> hidden = findHiddenFaults(faults); !hidden.isEmpty(); hidden = findHiddenFaults(faults)) {
            faults.addAll(hidden);
        }
        return faults.stream().map(Fault::change).toList();
    }

    /** A fault hides a weaker one within its windows, so the search is repeated without the buckets of {@code faults}. */
    private List<Fault> findHiddenFaults(List<Fault> faults) {
        if (faults.isEmpty()) {
            return List.of();
        }
        BitSet omittedIndexes = new BitSet();
        faults.forEach(fault -> omittedIndexes.set(fault.safeStartIndex(), fault.endIndex() + 1));
        ShareDetector detector = new ShareDetector(activity, previousDay, domain, kind, omittedIndexes);
        return detector.findFaults(detector.findSteps().stream()
                .filter(step -> faults.stream().anyMatch(fault -> fault.isNear(step)))
                .toList());
    }

    private List<Fault> findFaults(List<Step> steps) {
        List<Fault> faults = new ArrayList<>();
        for (Step step : steps) {
            if ((!kind.isVerdict() && step.getDirection() < 0)
                    || resemblesPreviousDay(step)
                    || faults.stream().anyMatch(fault -> isRecovery(step, fault.step(), fault.endIndex()))) {
                continue;
            }
            int safeStartIndex = findSafeStartIndex(step);
            int endIndex = findEndIndex(step);
            Change.Share change = new Change.Share(
                    domain,
                    kind,
                    timeline.getStartMs(step.index()),
                    timeline.getStartMs(safeStartIndex),
                    endIndex < timeline.getBucketCount() ? Long.valueOf(timeline.getStartMs(endIndex)) : null,
                    step.before().getShare(),
                    step.after().getShare(),
                    !kind.isVerdict() || isSustained(step),
                    getPreviousDay(step).trialCount() >= MIN_TRIAL_COUNT);
            faults.add(new Fault(step, safeStartIndex, endIndex, change));
        }
        return faults;
    }

    /** Returns whether {@code step} leads part or all of the way back from {@code fault}, and not beyond. */
    private boolean isRecovery(Step step, Step fault, int faultEndIndex) {
        return step.getDirection() != fault.getDirection()
                && step.beforeIndex() < faultEndIndex
                && !differsFrom(step.after(), fault.before(), step.getDirection(), MIN_DEVIANCE);
    }

    /**
     * Returns the bucket from which the share is back at its value before {@code step}, or the bucket count. A short fault
     * ends without a step of its own, because the hour before its end is mostly ordinary.
     */
    private int findEndIndex(Step step) {
        int bestIndex = timeline.getBucketCount();
        double bestDeviance = MIN_END_DEVIANCE;
        for (int index = step.index() + 1; index < timeline.getBucketCount(); index++) {
            int afterIndex = index + 1;
            while (afterIndex < timeline.getBucketCount() && !isFullWindow(index, afterIndex)) {
                afterIndex++;
            }
            Window during = series.getWindow(Math.max(step.index(), findBeforeIndex(index)), index);
            Window after = series.getWindow(index, afterIndex);
            double deviance = during.computeDeviance(after);
            double remainingShare =
                    step.getDirection() * (after.getShare() - step.before().getShare());
            if (deviance > bestDeviance
                    && step.getDirection() * (during.getShare() - after.getShare()) > 0
                    && remainingShare
                            < Math.abs(step.after().getShare() - step.before().getShare()) / 2
                    && !differsFrom(after, step.before(), step.getDirection(), MIN_END_DEVIANCE / 2)) {
                bestIndex = index;
                bestDeviance = deviance;
            }
            if (index >= bestIndex && isFullWindow(bestIndex, index)) {
                break;
            }
        }
        return bestIndex;
    }

    private boolean differsFrom(Window window, Window reference, double direction, double minDeviance) {
        return direction * (window.getLogOdds() - reference.getLogOdds()) >= minLogOddsRatio
                && window.computeDeviance(reference) >= minDeviance;
    }

    private int findBeforeIndex(int index) {
        int beforeIndex = index - 1;
        while (beforeIndex > 0 && !isFullWindow(beforeIndex, index)) {
            beforeIndex--;
        }
        return beforeIndex;
    }

    /** A step also shows at its neighbouring buckets, so only the strongest of those is returned. */
    private List<Step> findSteps() {
        List<Step> steps = new ArrayList<>();
        IntStream.range(1, timeline.getBucketCount())
                .mapToObj(this::findStepAt)
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingDouble(Step::deviance).reversed())
                .forEachOrdered(step -> {
                    if (steps.stream()
                            .noneMatch(other -> other.getDirection() == step.getDirection()
                                    && (step.containsStep(other) || other.containsStep(step)))) {
                        steps.add(step);
                    }
                });
        steps.sort(Comparator.comparingInt(Step::index));
        return steps;
    }

    private Optional<Step> findStepAt(int index) {
        int beforeIndex = findBeforeIndex(index);
        Window before = series.getWindow(beforeIndex, index);
        if (before.trialCount() < MIN_TRIAL_COUNT
                || series.getWindow(index, index + 1).trialCount() == 0) {
            return Optional.empty();
        }
        Step best = null;
        for (int endIndex = index + 1;
                endIndex <= timeline.getBucketCount() && !isFullWindow(index, endIndex - 1);
                endIndex++) {
            Window after = series.getLimitedWindow(index, endIndex);
            double deviance = before.computeDeviance(after);
            if (deviance > (best == null ? MIN_DEVIANCE : best.deviance())
                    && Math.abs(after.getLogOdds() - before.getLogOdds()) >= minLogOddsRatio) {
                best = new Step(beforeIndex, index, endIndex, before, after, deviance);
            }
        }
        return Optional.ofNullable(best);
    }

    /** A burst of mail fills one bucket, so the step must remain without the most extreme bucket on each side. */
    private boolean isSustained(Step step) {
        Window before = removeExtremeBucket(step.beforeIndex(), step.index(), -step.getDirection(), step.after());
        Window after = removeExtremeBucket(step.index(), step.endIndex(), step.getDirection(), step.before());
        return timeline.getDurationMs(step.index(), step.endIndex()) >= SUSTAINED_MS
                && differsFrom(after, before, step.getDirection(), MIN_DEVIANCE);
    }

    private Window removeExtremeBucket(int startIndex, int endIndex, double direction, Window reference) {
        return series.getWindow(startIndex, endIndex)
                .subtract(IntStream.range(startIndex, endIndex)
                        .mapToObj(index -> series.getWindow(index, index + 1))
                        .max(Comparator.comparingDouble(bucket ->
                                direction * (bucket.eventCount() - bucket.trialCount() * reference.getShare())))
                        .orElseThrow());
    }

    private boolean isFullWindow(int startIndex, int endIndex) {
        return timeline.getDurationMs(startIndex, endIndex) >= FULL_WINDOW_MS
                && series.getWindow(startIndex, endIndex).trialCount() >= FULL_TRIAL_COUNT;
    }

    private Window getPreviousDay(Step step) {
        return previousDay.getWindow(step.index(), step.endIndex());
    }

    private boolean resemblesPreviousDay(Step step) {
        Window earlier = getPreviousDay(step);
        return earlier.trialCount() >= MIN_TRIAL_COUNT
                && (step.getDirection() * (step.after().getLogOdds() - earlier.getLogOdds()) < 0.75 * minLogOddsRatio
                        || step.after().computeDeviance(earlier) < MIN_DEVIANCE / 2);
    }

    /** The first faulty verdicts can look ordinary, so the margin is at least one bucket and some trials. */
    private int findSafeStartIndex(Step step) {
        int index = step.index() - 1;
        while (index > step.beforeIndex()
                && series.getWindow(index, step.index()).trialCount() < MIN_TRIAL_COUNT) {
            index--;
        }
        return index;
    }
}
