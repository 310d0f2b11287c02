package org.mailrewind.admin.incident;

import java.time.Duration;
import java.util.ArrayList;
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

    /** A step at the start of the bucket {@code index}. The window after it ends before {@code endIndex}. */
    private record Step(int beforeIndex, int index, int endIndex, Window before, Window after, double deviance) {
        double getDirection() {
            return Math.signum(after.getShare() - before.getShare());
        }

        boolean isReversedBy(Step later) {
            return later.getDirection() != getDirection()
                    && Math.abs(later.after.getShare() - before.getShare())
                            < Math.abs(after.getShare() - before.getShare()) / 2;
        }

        boolean containsStep(Step other) {
            return other.index > beforeIndex && other.index < endIndex;
        }
    }

    private final Timeline timeline;
    private final String domain;
    private final ActivityKind kind;
    private final double minLogOddsRatio;
    private final ShareSeries series;
    private final ShareSeries previousDay;

    ShareDetector(Activity activity, Activity previousDayActivity, String domain, ActivityKind kind) {
        this.timeline = activity.timeline;
        this.domain = domain;
        this.kind = kind;
        // The rate of corrections also follows the users' working day.
        this.minLogOddsRatio = Math.log(kind.isVerdict() ? 2.5 : 4);
        this.series = new ShareSeries(activity, domain, kind);
        this.previousDay = new ShareSeries(previousDayActivity, domain, kind);
    }

    List<Change.Share> findChanges() {
        List<Step> steps = findSteps();
        List<Change.Share> changes = new ArrayList<>();
        while (!steps.isEmpty()) {
            Step step = steps.removeFirst();
            if ((!kind.isVerdict() && step.getDirection() < 0) || resemblesPreviousDay(step)) {
                continue;
            }
            boolean isReversed = !steps.isEmpty() && step.isReversedBy(steps.getFirst());
            changes.add(new Change.Share(
                    domain,
                    kind,
                    timeline.getStartMs(step.index()),
                    findSafeStartMs(step),
                    isReversed
                            ? Long.valueOf(
                                    timeline.getStartMs(steps.removeFirst().index()))
                            : null,
                    step.before().getShare(),
                    step.after().getShare(),
                    !kind.isVerdict() || isSustained(step)));
        }
        return changes;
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
        int beforeIndex = index - 1;
        while (beforeIndex > 0 && !isFullWindow(beforeIndex, index)) {
            beforeIndex--;
        }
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
                && before.computeDeviance(after) >= MIN_DEVIANCE
                && step.getDirection() * (after.getLogOdds() - before.getLogOdds()) >= minLogOddsRatio;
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

    private boolean resemblesPreviousDay(Step step) {
        Window earlier = previousDay.getWindow(step.index(), step.endIndex());
        return earlier.trialCount() >= MIN_TRIAL_COUNT
                && (step.getDirection() * (step.after().getLogOdds() - earlier.getLogOdds()) < 0.75 * minLogOddsRatio
                        || step.after().computeDeviance(earlier) < MIN_DEVIANCE / 2);
    }

    /** The first faulty verdicts can look ordinary, so the margin is at least one bucket and some trials. */
    private long findSafeStartMs(Step step) {
        int index = step.index() - 1;
        while (index > step.beforeIndex()
                && series.getWindow(index, step.index()).trialCount() < MIN_TRIAL_COUNT) {
            index--;
        }
        return timeline.getStartMs(index);
    }
}
