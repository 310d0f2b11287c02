package org.mailrewind.shard.maintenance;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.HistoryPin;
import org.mailrewind.store.Horizon;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.OperatorChanges;
import org.mailrewind.store.PinLimits;
import org.mailrewind.store.RetentionSurvey;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.ShardReader;

/** Decides when one leader advances the retention horizon, and when it sweeps. One thread at a time uses it. */
final class RetentionSchedule {
    /** The retention clock stands still while there is no leader. This margin lets it make up for that. */
    private static final double CATCH_UP_FACTOR = 1.1;

    /** However full the budget and the disks are, this much history stays. */
    private static final long MIN_WINDOW_MS = Duration.ofMinutes(1).toMillis();

    /** However full the budget is, an operator has this long to undo a filter change, a purge or a mailbox deletion. While
     * the disks have room, all history stays this long. */
    private static final long MIN_OPERATOR_WINDOW_MS = Duration.ofDays(1).toMillis();

    private static final long MEASUREMENT_INTERVAL_MS = Duration.ofMinutes(1).toMillis();

    /** A shortage of disk space counts once it has lasted this long, because a change of leader also reads as one. */
    private static final long MIN_SHORTAGE_MS = Duration.ofSeconds(10).toMillis();

    /** The pause after a survey, in multiples of its duration. */
    private static final long SURVEY_PAUSE_FACTOR = 10;

    /** The fraction of the budget that a shortened window aims at. */
    private static final double TARGET_FRACTION = 0.9;

    private final long windowMs;
    private final long budgetBytes;
    private final LongSupplier writableDiskBytes;
    private final Predicate<ShardReader> isPaused;
    private final long advanceIntervalMs;
    private final long sweepIntervalMs;
    private long lastAdvanceMs;
    private long nextSweepMs;
    private long sweptHorizonPosition;
    private Map<MailboxId, Horizon> sweptMailboxHorizons = Map.of();
    /** The shard has been below feature level 4 since the last sweep at that level began. */
    private boolean mayHavePendingReturns;

    private long nextMeasurementMs;
    private SortedMap<Long, Long> deletedBytesByPosition = new TreeMap<>();
    private long deletedMailboxBytes;
    private @Nullable RetentionSweep sweep;
    private @Nullable RetentionSurvey survey;
    private long surveyStartMs;
    private long nextSurveyMs;
    private long lastRoomMs;

    /**
     * Every {@code nowMs} is a reading of a monotonic clock.
     *
     * @param writableDiskBytes returns the free space above the reserve on a quorum of the replicas
     * @param isPaused returns whether the horizon must stay where it is
     */
    RetentionSchedule(
            Duration window,
            long budgetBytes,
            LongSupplier writableDiskBytes,
            Predicate<ShardReader> isPaused,
            long nowMs) {
        this.writableDiskBytes = writableDiskBytes;
        this.isPaused = isPaused;
        nextSurveyMs = nowMs;
        lastRoomMs = nowMs;
        windowMs = window.toMillis();
        this.budgetBytes = budgetBytes;
        advanceIntervalMs =
                Math.clamp(windowMs / 100, 100, Duration.ofMinutes(1).toMillis());
        sweepIntervalMs = Math.clamp(windowMs / 24, 500, Duration.ofHours(6).toMillis());
        lastAdvanceMs = nowMs;
        nextMeasurementMs = nowMs;
        // Early, so that a shard whose leaders change often is still swept.
        nextSweepMs = nowMs + Math.min(sweepIntervalMs, 15 * advanceIntervalMs);
    }

    /** Returns whether a sweep or a survey has further slices. */
    boolean isScanning() {
        return sweep != null || survey != null;
    }

    /** Returns the size that counts against the budget: history, removed mail and deleted mailboxes. */
    long getRetainedBytes(ShardReader shard) {
        return shard.getRetainedBytes() + deletedMailboxBytes;
    }

    /** Returns the next command to log, or null if this step has none. The view must hold the previous command. */
    Command.@Nullable Builder planNextCommand(ShardReader shard, long nowMs) {
        long excessBytes = getRetainedBytes(shard) - budgetBytes;
        // The excess may take as much space as it leaves, so the shards of one disk cannot fill it together.
        if (writableDiskBytes.getAsLong() > excessBytes) {
            lastRoomMs = nowMs;
        }
        // The budget is judged only after a sweep, because expired rows count until they are deleted.
        boolean budgetNeedsSweep = excessBytes > 0 && survey == null && hasUnsweptHorizon(shard);
        boolean hasGuards = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4);
        mayHavePendingReturns |= !hasGuards;
        if (!isScanning() && (nowMs >= nextSweepMs || budgetNeedsSweep || (hasGuards && mayHavePendingReturns))) {
            mayHavePendingReturns = !hasGuards;
            sweep = new RetentionSweep(windowMs);
            sweptHorizonPosition = shard.getHorizonPosition();
            sweptMailboxHorizons = MailboxHorizons.listAll(shard);
        }
        if (sweep != null) {
            Reclaim.Builder reclaim =
                    Reclaim.newBuilder().setWindowMs(windowMs).addAllCandidates(sweep.findCandidates(shard));
            if (sweep.isDone()) {
                sweep = null;
                nextSweepMs = nowMs + sweepIntervalMs;
            }
            return reclaim.getCandidatesCount() == 0
                    ? null
                    : Command.newBuilder().setReclaim(reclaim);
        }
        if (nowMs - lastAdvanceMs < advanceIntervalMs || isPaused.test(shard)) {
            survey = null;
            return null;
        }
        // A size from before an undo of the deletion, or before its expiry, must not shorten the window.
        if (survey == null && (nowMs >= nextMeasurementMs || excessBytes > 0)) {
            deletedBytesByPosition = OperatorChanges.measureDeletedMailboxes(shard);
            deletedMailboxBytes = deletedBytesByPosition.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            nextMeasurementMs = nowMs + MEASUREMENT_INTERVAL_MS;
        }
        boolean isOverBudget = getRetainedBytes(shard) > budgetBytes;
        BudgetShares shares = isOverBudget ? continueSurvey(shard, nowMs) : null;
        if (isOverBudget && survey != null) {
            return null;
        }
        survey = null;
        long elapsedMs = (long) (CATCH_UP_FACTOR * (double) (nowMs - lastAdvanceMs));
        lastAdvanceMs = nowMs;
        AdvanceHorizon.Builder advance = shares == null
                ? AdvanceHorizon.newBuilder()
                        .setElapsedMs(elapsedMs)
                        .setWindowMs(windowMs)
                        .setOverBudget(isOverBudget || (shard.isOverBudget() && isShortened(shard)))
                : planShortening(shard, elapsedMs, shares, nowMs - lastRoomMs < MIN_SHORTAGE_MS);
        return Command.newBuilder().setAdvanceHorizon(advance);
    }

    private boolean hasUnsweptHorizon(ShardReader shard) {
        return shard.getHorizonPosition() > sweptHorizonPosition
                || MailboxHorizons.listAll(shard).entrySet().stream()
                        .anyMatch(entry -> entry.getValue().position()
                                > sweptMailboxHorizons
                                        .getOrDefault(entry.getKey(), shard.getHorizon())
                                        .position());
    }

    private boolean isShortened(ShardReader shard) {
        return shard.getRetentionClockMs() - shard.getHorizonMs() < windowMs;
    }

    /** Returns null while a survey runs or must wait. Only fresh sizes may shorten a window. */
    private @Nullable BudgetShares continueSurvey(ShardReader shard, long nowMs) {
        if (!shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            return BudgetShares.NONE;
        }
        RetentionSurvey running = survey;
        if (running == null) {
            if (nowMs < nextSurveyMs) {
                return null;
            }
            running = new RetentionSurvey();
            surveyStartMs = nowMs;
        }
        if (!running.measureSlice(shard)) {
            survey = running;
            return null;
        }
        survey = null;
        nextSurveyMs = nowMs + SURVEY_PAUSE_FACTOR * (nowMs - surveyStartMs);
        long excessBytes = shard.getRetainedBytes() - (long) (TARGET_FRACTION * (double) budgetBytes);
        return shard.getRetainedBytes() <= budgetBytes
                ? BudgetShares.NONE
                : BudgetShares.compute(running.getBytesByMailbox(), budgetBytes, excessBytes);
    }

    private AdvanceHorizon.Builder planShortening(
            ShardReader shard, long elapsedMs, BudgetShares shares, boolean hasDiskRoom) {
        long minWindowMs = Math.min(MIN_WINDOW_MS, windowMs);
        long limitMs = hasDiskRoom ? getOperatorWindowStartMs(shard) : findOperatorLimitMs(shard);
        long horizonMs = Math.min(findBudgetHorizonMs(shard, shares), limitMs);
        // The horizon cannot pass the retention clock, which lags after an outage, so that catches up as far as needed.
        // Otherwise it stops at the shard's last known time: any more would take the horizon beyond its target.
        long advanceMs = Math.max(
                Math.min(elapsedMs, shard.getTimeMs() - shard.getRetentionClockMs()),
                horizonMs + minWindowMs - shard.getRetentionClockMs());
        long clockMs = shard.getRetentionClockMs() + advanceMs;
        AdvanceHorizon.Builder advance = AdvanceHorizon.newBuilder()
                .setElapsedMs(advanceMs)
                .setWindowMs(Math.clamp(clockMs - horizonMs, minWindowMs, windowMs))
                .setOverBudget(true);
        long mailboxLimitMs = Math.min(limitMs, shard.getTimeMs() - minWindowMs);
        List<HistoryPin> pins = shard.listPins();
        shares.shares().forEach(share -> {
            MailboxId id = share.mailbox();
            PinLimits limits = PinLimits.forMailbox(shard, id, MailboxHorizons.get(shard, id), pins);
            long position = findAffordablePosition(
                    shard, limits.horizon(), (double) share.allowedBytes() / (double) share.sizeBytes());
            long timeMs = Math.min(findUnpinnedTimeMs(limits, position), mailboxLimitMs);
            if (timeMs > limits.horizon().timeMs()) {
                advance.addMailboxHorizonsBuilder().setMailboxId(id.value()).setTimeMs(timeMs);
            }
        });
        return advance;
    }

    /** Returns the latest horizon that keeps the operator's recent changes, whatever users have removed since. */
    private static long findOperatorLimitMs(ShardReader shard) {
        long oldestMs = getOperatorWindowStartMs(shard);
        long oldestPosition = shard.getPositionBefore(oldestMs);
        // An operation's rewind point is a time of the coordinator, which precedes its start here by an unknown delay.
        if (OperatorChanges.hasOperationSince(shard, oldestPosition)) {
            return oldestMs;
        }
        long position = OperatorChanges.findFirstFilterPosition(shard, oldestPosition);
        return position == Long.MAX_VALUE ? Long.MAX_VALUE : shard.findTimeAfter(position + 1) - 1;
    }

    private static long getOperatorWindowStartMs(ShardReader shard) {
        // Unlike the shard's time, the retention clock does not follow a jump of the wall clock or an outage.
        return Math.max(shard.getHorizonMs(), shard.getRetentionClockMs() - MIN_OPERATOR_WINDOW_MS);
    }

    /**
     * Returns the horizon that the budget requires. A deleted mailbox is freed only when the horizon passes its deletion,
     * so it counts only once the horizon may do that, and it moves the horizon no further.
     */
    private long findBudgetHorizonMs(ShardReader shard, BudgetShares shares) {
        long oldestPosition = shard.getPositionBefore(getOperatorWindowStartMs(shard));
        SortedMap<Long, Long> reclaimableBytesByPosition = new TreeMap<>();
        long sizeBytes = shard.getRetainedBytes() - shares.sumExcessBytes();
        for (Map.Entry<Long, Long> deletion : deletedBytesByPosition.entrySet()) {
            long position = PinLimits.forShard(shard, deletion.getKey(), shard.getHorizonPosition())
                    .findUnpinnedPosition(deletion.getKey());
            if (position > oldestPosition) {
                break;
            }
            reclaimableBytesByPosition.merge(position, deletion.getValue(), Long::sum);
            sizeBytes += deletion.getValue();
        }
        if (sizeBytes <= budgetBytes) {
            return shard.getHorizonMs();
        }
        long horizonMs = findAffordableHorizonMs(shard, sizeBytes);
        for (Map.Entry<Long, Long> deletion : reclaimableBytesByPosition.entrySet()) {
            sizeBytes -= deletion.getValue();
            if (sizeBytes <= budgetBytes || deletion.getKey().equals(reclaimableBytesByPosition.lastKey())) {
                return Math.min(horizonMs, shard.findTimeAfter(deletion.getKey()));
            }
        }
        return horizonMs;
    }

    /** Aims a tenth below the budget. */
    private long findAffordableHorizonMs(ShardReader shard, long sizeBytes) {
        long position = findAffordablePosition(
                shard, shard.getHorizon(), TARGET_FRACTION * (double) budgetBytes / (double) sizeBytes);
        return findUnpinnedTimeMs(PinLimits.forShard(shard, position, shard.getHorizonPosition()), position);
    }

    /** Assumes that what a horizon retains is spread evenly over the shard's verbs after it. */
    private static long findAffordablePosition(ShardReader shard, Horizon horizon, double affordableFraction) {
        long verbCount = shard.countVerbsAfter(horizon.position());
        return shard.findPositionBeforeLastVerbs((long) (affordableFraction * (double) verbCount));
    }

    /** A committed undo's span goes whole, but only once nothing before it is left to reclaim. */
    private static long findUnpinnedTimeMs(PinLimits limits, long position) {
        ShardReader shard = limits.shard();
        Horizon horizon = limits.horizon();
        long horizonMs = shard.findTimeAfter(position, horizon.timeMs());
        long limitMs = limits.limitTime(horizonMs);
        long spanEnd = limits.findUnpinnedPosition(position);
        boolean isBlocked = limitMs <= horizon.timeMs() || shard.getPositionBefore(limitMs) <= horizon.position();
        return isBlocked && spanEnd != Long.MAX_VALUE ? shard.findTimeAfter(spanEnd, horizon.timeMs()) : horizonMs;
    }
}
