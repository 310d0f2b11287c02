package org.mailrewind.shard.machine;

import java.util.List;
import java.util.OptionalLong;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.shard.proto.RecordGap;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.store.HistoryGap;
import org.mailrewind.store.HistoryGap.CatchUpStage;
import org.mailrewind.store.ShardWriter;

/** The writes that follow a possible loss of entries. */
record GapCommands(ShardWriter shard) {
    /** Returns whether the command has added a gap. */
    boolean recordGap(RecordGap command, ShardStateMachine.UndoApplier undoApplier) {
        List<HistoryGap> gaps = shard.listGaps();
        long lastTerm = gaps.isEmpty() ? 0 : gaps.getLast().term();
        boolean isRecovery = command.getTerm() > lastTerm && Epochs.isGapBetween(lastTerm, command.getTerm());
        boolean isRenewal = command.hasWitnessedRenewal()
                ? !RenewalWitness.isAtLeast(Renewals.computeBound(gaps), command.getWitnessedRenewal())
                : command.getRenewsUidValidity()
                        && (gaps.isEmpty() || !gaps.getLast().renewsUidValidity());
        if (isRecovery || isRenewal) {
            shard.addGap(new HistoryGap.Parameters(
                    Math.max(lastTerm, command.getTerm()),
                    command.getLastIndex(),
                    command.getSharedPosition(),
                    command.getRenewsUidValidity(),
                    command.getSeed(),
                    command.getSkippedUidValidityCount(),
                    command.getPrecedingFilterVersion()));
        }
        if (isRecovery) {
            shard.setCatchUpStage(CatchUpStage.AWAITS_FILTER);
            shard.deferFilterOrderIfClockIsBehind();
        } else if (isRenewal && shard.getCatchUpStage() == CatchUpStage.COMPLETE) {
            // A renewal loses no entries itself, so no catch-up follows it.
            shard.completeCatchUp(gaps.isEmpty() ? 0 : gaps.getLast().catchUpEpoch());
        }
        if (isRecovery && command.getRenewsUidValidity()) {
            undoApplier.apply(
                    UndoCommand.newBuilder().setLossyGap(true).build().toByteString(), new ShardTransaction(shard));
        }
        return isRecovery || isRenewal;
    }

    void catchUp(CatchUp request) {
        if (shard.getCatchUpStage() == CatchUpStage.AWAITS_FILTER) {
            shard.resolveFilterOrder(request.getActiveFilter().getVersion());
            request.getSnapshotTimesMsMap().forEach((name, timeMs) -> {
                if (shard.findSnapshotPosition(name).isEmpty()
                        || (request.getReplacingSnapshotsList().contains(name)
                                && timeMs > shard.getSnapshotAcceptedMs(name))) {
                    OptionalLong recoveryEpoch = request.containsSnapshotRecoveryEpochs(name)
                            ? OptionalLong.of(request.getSnapshotRecoveryEpochsOrThrow(name))
                            : OptionalLong.empty();
                    shard.putSnapshot(name, findSnapshotPosition(request, name, timeMs), timeMs, recoveryEpoch);
                }
            });
            new ShardTransaction(shard).activateFilter(request.getActiveFilter());
            shard.setCatchUpStage(CatchUpStage.AWAITS_UNDOS);
        } else if (request.getIsComplete() || shard.getCatchUpStage() == CatchUpStage.COMPLETE) {
            shard.completeCatchUp(request.getRecoveryEpoch());
        }
    }

    /** A pending snapshot that was accepted after the last gap must follow the verbs that preceded it. */
    private long findSnapshotPosition(CatchUp request, String name, long timeMs) {
        long position = shard.getLostPointPosition(timeMs);
        if (!request.getPendingSnapshotsList().contains(name)
                || shard.findFirstGapAfter(timeMs, Long.MAX_VALUE).isPresent()) {
            return position;
        }
        long latestMs = timeMs + ControlCommands.MAX_CLOCK_SKEW_MS;
        return latestMs < shard.getHorizonMs() ? position : Math.max(position, shard.getPositionBefore(latestMs));
    }
}
