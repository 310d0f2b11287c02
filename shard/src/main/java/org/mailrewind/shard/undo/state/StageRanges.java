package org.mailrewind.shard.undo.state;

import java.util.List;
import java.util.Optional;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.StageStart;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.StageRange;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.HistoryGap;
import org.mailrewind.store.ShardReader;

/**
 * Ends a repair's ranges at a lossy gap for the stages that were requested before it, because the lost entries may have
 * finished those. Below feature level 5, the gap ends them for the whole scope, until a later stage is requested at that level.
 */
public final class StageRanges {
    /** The coordinator's time and a shard's differ by less. */
    private static final long MAX_CLOCK_SKEW_MS = 1000;

    private StageRanges() {}

    /** Returns the repair with which the first commit {@code directive} applies {@code replayed}. */
    static ResolvedRepair beginCommit(ResolvedRepair replayed, UndoDirective directive, ShardReader reader) {
        List<StageStart> starts = CommitExtents.listStarts(directive);
        if (hasRangePerStage(reader)) {
            return addStages(replayed, starts, reader.listGaps());
        }
        return findFirstLoss(starts.getFirst(), reader.listGaps())
                .map(gap -> endRanges(replayed, gap.startPosition()))
                .orElse(replayed);
    }

    /** Returns the repair of the unfinished commit {@code state}, with the stages that {@code directive} adds. */
    static ResolvedRepair continueCommit(UndoState state, UndoDirective directive, ShardReader reader) {
        return hasRangePerStage(reader)
                        && !CommitStages.getNextExtent(directive, state, true).equals(state.getExtent())
                ? addStages(
                        addPresentStages(state, reader.listGaps()),
                        CommitExtents.listStarts(directive),
                        reader.listGaps())
                : state.getRepair();
    }

    /** Returns the repair of the unfinished commit {@code state} after the shard's last gap. */
    static ResolvedRepair endAtLastGap(UndoState state, ShardReader reader) {
        HistoryGap gap = reader.listGaps().getLast();
        if (!hasRangePerStage(reader)) {
            return endRanges(state.getRepair(), gap.startPosition());
        }
        ResolvedRepair.Builder repair =
                addPresentStages(
                        state, reader.listGaps().subList(0, reader.listGaps().size() - 1))
                        .toBuilder();
        for (StageRange.Builder range : repair.getStageRangesBuilderList()) {
            if (!range.hasEndPosition()
                    && !state.getFinishedExtent()
                            .getStagesList()
                            .contains(range.getStart().getStage())) {
                setEnd(range, state.getRepair(), gap);
            }
        }
        return repair.build();
    }

    /** Returns the position at which a gap ends the ranges of {@code repair} for {@code address}, or {@link Long#MAX_VALUE}. */
    static long getEndPosition(ResolvedRepair repair, Address address) {
        return repair.getStageRangesList().stream()
                .filter(range -> CommitExtents.contains(range.getStart(), address.value()))
                .findFirst()
                .filter(StageRange::hasEndPosition)
                .map(StageRange::getEndPosition)
                .orElse(Long.MAX_VALUE);
    }

    /** Returns {@code repair} with the ranges that it has for {@code address}. */
    public static ResolvedRepair restrictToMailbox(ResolvedRepair repair, Address address) {
        long position = getEndPosition(repair, address);
        return position == Long.MAX_VALUE ? repair : endRanges(repair, position);
    }

    /** Returns {@code repair} without its stages if no gap has ended one, because its replay then equals the preview's. */
    public static ResolvedRepair removeUnshortenedStages(ResolvedRepair repair) {
        return isShortened(repair)
                ? repair
                : repair.toBuilder().clearStageRanges().build();
    }

    static boolean isShortened(ResolvedRepair repair) {
        return repair.getStageRangesList().stream().anyMatch(StageRange::hasEndPosition);
    }

    /** Returns the time of the first gap that has ended the ranges of a stage, or zero. */
    static long getFirstEndMs(ResolvedRepair repair) {
        return repair.getStageRangesList().stream()
                .filter(StageRange::hasEndPosition)
                .mapToLong(StageRange::getEndMs)
                .min()
                .orElse(0);
    }

    public static List<StageStart> listStarts(ResolvedRepair repair) {
        return repair.getStageRangesList().stream().map(StageRange::getStart).toList();
    }

    private static boolean hasRangePerStage(ShardReader reader) {
        return reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
    }

    /** A commit that began below feature level 5 has no entries for its stages, and {@code gaps} have ended its whole scope's ranges. */
    private static ResolvedRepair addPresentStages(UndoState state, List<HistoryGap> gaps) {
        List<StageStart> starts = CommitExtents.createStarts(
                state.getExtent(), state.getCommitStartedMs(), state.getCommitRecoveryEpoch());
        ResolvedRepair repair = state.getRepair();
        if (repair.getStageRangesCount() > 0) {
            return addStages(repair, starts, List.of());
        }
        return addStages(
                starts.stream()
                        .findFirst()
                        .flatMap(start -> findFirstLoss(start, gaps))
                        .map(gap -> reopenRanges(repair, gap.startPosition()))
                        .orElse(repair),
                starts,
                gaps);
    }

    /** Reverses {@link #endRanges} for the ranges to which the repair itself gives no end. */
    private static ResolvedRepair reopenRanges(ResolvedRepair resolved, long position) {
        ResolvedRepair.Builder reopened = resolved.toBuilder();
        if (!resolved.getRepair().hasUntil() && resolved.getUntilPosition() == position) {
            reopened.clearUntilPosition();
        }
        if (!resolved.getRepair().getUntil().hasFilterVersion() && resolved.getClientUntilPosition() == position) {
            reopened.clearClientUntilPosition();
        }
        return reopened.build();
    }

    private static ResolvedRepair addStages(ResolvedRepair repair, List<StageStart> starts, List<HistoryGap> gaps) {
        ResolvedRepair.Builder extended = repair.toBuilder();
        List<StageStart> merged = CommitExtents.mergeStarts(listStarts(repair), starts);
        for (StageStart start : merged.subList(repair.getStageRangesCount(), merged.size())) {
            StageRange.Builder range = extended.addStageRangesBuilder().setStart(start);
            findFirstLoss(start, gaps).ifPresent(gap -> setEnd(range, repair, gap));
            findFirstLoss(start, gaps.reversed())
                    .ifPresent(
                            gap -> extended.setLostPosition(Math.max(extended.getLostPosition(), gap.startPosition())));
        }
        return extended.build();
    }

    private static void setEnd(StageRange.Builder range, ResolvedRepair repair, HistoryGap gap) {
        boolean endsBeforeGap = repair.hasUntilPosition() && repair.getUntilPosition() <= gap.startPosition();
        if (!endsBeforeGap && !endRanges(repair, gap.startPosition()).equals(repair)) {
            range.setEndPosition(gap.startPosition()).setEndMs(gap.timeMs());
        }
    }

    /**
     * Returns the first lossy recovery since {@code start}. Whatever time the survivor's clock has given a gap, it counts if
     * the stage arrives during its catch-up, or if the coordinator lost the stage before that catch-up.
     */
    private static Optional<HistoryGap> findFirstLoss(StageStart start, List<HistoryGap> gaps) {
        return gaps.stream()
                .filter(gap -> gap.renewsUidValidity() && start.getStartedMs() != 0)
                .filter(gap -> gap.timeMs() >= start.getStartedMs() - MAX_CLOCK_SKEW_MS
                        || gap.awaitsCatchUp()
                        || gap.isCaughtUpAfter(start.getRecoveryEpoch()))
                .findFirst();
    }

    /**
     * Ends the ranges at {@code position}. A filter that every mailbox has replaced is the exception: its range still includes
     * the deliveries that the shard's outdated version has decided since.
     */
    private static ResolvedRepair endRanges(ResolvedRepair resolved, long position) {
        Repair repair = resolved.getRepair();
        ResolvedRepair.Builder ended =
                resolved.toBuilder().setRescanEndPosition(Math.min(resolved.getRescanEndPosition(), position));
        if (repair.getCancelledClientsCount() > 0
                && (!resolved.hasClientUntilPosition() || position < resolved.getClientUntilPosition())) {
            ended.setClientUntilPosition(position);
        }
        boolean endsAtVersion = resolved.getScope().equals(UndoScope.getDefaultInstance())
                && (!repair.hasUntil() || repair.getUntil().hasFilterVersion());
        if (repair.hasFilterSource()
                && !endsAtVersion
                && (!resolved.hasUntilPosition() || position < resolved.getUntilPosition())) {
            ended.setUntilPosition(position);
        }
        return ended.build();
    }
}
