package org.mailrewind.shard.maintenance;

import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.OperatorChanges;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.ShardReader;

/** Decides when one leader advances the retention horizon, and when it sweeps. One thread at a time uses it. */
final class RetentionSchedule {
    /** The retention clock stands still while there is no leader. This margin lets it make up for that. */
    private static final double CATCH_UP_FACTOR = 1.1;

    /** However full the budget is, this much history stays. */
    private static final long MIN_WINDOW_MS = Duration.ofMinutes(1).toMillis();

    /** However full the budget is, an operator has this long to undo a filter change, a purge or a mailbox deletion. */
    private static final long MIN_OPERATOR_WINDOW_MS = Duration.ofDays(1).toMillis();

    private static final long MEASUREMENT_INTERVAL_MS = Duration.ofMinutes(1).toMillis();

    private final long windowMs;
    private final long budgetBytes;
    private final long advanceIntervalMs;
    private final long sweepIntervalMs;
    private long lastAdvanceMs;
    private long nextSweepMs;
    private long sweptHorizonPosition;
    /** The shard has been below feature level 4 since the last sweep at that level began. */
    private boolean mayHavePendingReturns;

    private long nextMeasurementMs;
    private SortedMap<Long, Long> deletedBytesByPosition = new TreeMap<>();
    private long deletedMailboxBytes;
    private @Nullable RetentionSweep sweep;

    /** Every {@code nowMs} is a reading of a monotonic clock. */
    RetentionSchedule(Duration window, long budgetBytes, long nowMs) {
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

    boolean isSweeping() {
        return sweep != null;
    }

    /** Returns the size that counts against the budget: history, removed mail and deleted mailboxes. */
    long getRetainedBytes(ShardReader shard) {
        return shard.getRetainedBytes() + deletedMailboxBytes;
    }

    /** Returns the next command to log, or null if this step has none. The view must hold the previous command. */
    Command.@Nullable Builder planNextCommand(ShardReader shard, long nowMs) {
        // The budget is judged only after a sweep, because expired rows count until they are deleted.
        boolean budgetNeedsSweep =
                getRetainedBytes(shard) > budgetBytes && shard.getHorizonPosition() > sweptHorizonPosition;
        boolean hasGuards = shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4);
        mayHavePendingReturns |= !hasGuards;
        if (sweep == null && (nowMs >= nextSweepMs || budgetNeedsSweep || (hasGuards && mayHavePendingReturns))) {
            mayHavePendingReturns = !hasGuards;
            sweep = new RetentionSweep(windowMs);
            sweptHorizonPosition = shard.getHorizonPosition();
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
        if (nowMs - lastAdvanceMs < advanceIntervalMs) {
            return null;
        }
        // A size from before an undo of the deletion, or before its expiry, must not shorten the window.
        if (nowMs >= nextMeasurementMs || getRetainedBytes(shard) > budgetBytes) {
            deletedBytesByPosition = OperatorChanges.measureDeletedMailboxes(shard);
            deletedMailboxBytes = deletedBytesByPosition.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            nextMeasurementMs = nowMs + MEASUREMENT_INTERVAL_MS;
        }
        long elapsedMs = (long) (CATCH_UP_FACTOR * (double) (nowMs - lastAdvanceMs));
        lastAdvanceMs = nowMs;
        return Command.newBuilder().setAdvanceHorizon(planAdvance(shard, elapsedMs));
    }

    private AdvanceHorizon.Builder planAdvance(ShardReader shard, long elapsedMs) {
        AdvanceHorizon.Builder advance = AdvanceHorizon.newBuilder().setElapsedMs(elapsedMs);
        if (getRetainedBytes(shard) <= budgetBytes) {
            boolean stillShortened = shard.getRetentionClockMs() - shard.getHorizonMs() < windowMs;
            return advance.setWindowMs(windowMs).setOverBudget(shard.isOverBudget() && stillShortened);
        }
        long minWindowMs = Math.min(MIN_WINDOW_MS, windowMs);
        long horizonMs = Math.min(findBudgetHorizonMs(shard), findOperatorLimitMs(shard));
        // The horizon cannot pass the retention clock, which lags after an outage, so that catches up as far as needed.
        // Otherwise it stops at the shard's last known time: any more would take the horizon beyond its target.
        long advanceMs = Math.max(
                Math.min(elapsedMs, shard.getTimeMs() - shard.getRetentionClockMs()),
                horizonMs + minWindowMs - shard.getRetentionClockMs());
        long clockMs = shard.getRetentionClockMs() + advanceMs;
        return advance.setElapsedMs(advanceMs)
                .setWindowMs(Math.clamp(clockMs - horizonMs, minWindowMs, windowMs))
                .setOverBudget(true);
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
    private long findBudgetHorizonMs(ShardReader shard) {
        long oldestPosition = shard.getPositionBefore(getOperatorWindowStartMs(shard));
        SortedMap<Long, Long> reclaimableBytesByPosition = new TreeMap<>();
        long sizeBytes = shard.getRetainedBytes();
        for (Map.Entry<Long, Long> deletion : deletedBytesByPosition.entrySet()) {
            long position = shard.findUnpinnedPosition(deletion.getKey());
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

    /** Assumes that {@code sizeBytes} is spread evenly over the retained verbs, and aims a tenth below the budget. */
    private long findAffordableHorizonMs(ShardReader shard, long sizeBytes) {
        double affordableFraction = 0.9 * (double) budgetBytes / (double) sizeBytes;
        long verbCount = shard.countVerbsAfter(shard.getHorizonPosition());
        long position = shard.findPositionBeforeLastVerbs((long) (affordableFraction * (double) verbCount));
        long horizonMs = shard.findTimeAfter(position);
        long limitMs = shard.limitToPins(horizonMs);
        long spanEnd = shard.findUnpinnedPosition(position);
        // A committed undo's span goes whole, but only once nothing before it is left to reclaim.
        boolean isBlocked =
                limitMs <= shard.getHorizonMs() || shard.getPositionBefore(limitMs) <= shard.getHorizonPosition();
        return isBlocked && spanEnd != Long.MAX_VALUE ? shard.findTimeAfter(spanEnd) : horizonMs;
    }
}
