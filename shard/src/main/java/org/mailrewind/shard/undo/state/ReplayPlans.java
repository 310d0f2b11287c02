package org.mailrewind.shard.undo.state;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mailrewind.model.Address;
import org.mailrewind.replay.Repair;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.shard.proto.ResolvedRepair;

/** The {@link ReplayPlan} of each mailbox. The plans differ only in the ranges that {@link StageRanges} has ended. Thread-safe. */
final class ReplayPlans {
    private final List<ResolvedRepair> committed;
    private final ResolvedRepair open;
    private final Function<ResolvedRepair, Repair> toRepair;
    private final ReplayPlan common;
    private final List<ResolvedRepair> shortened;
    private final Map<List<Long>, ReplayPlan> plansByEndPositions = new ConcurrentHashMap<>();

    ReplayPlans(
            List<ResolvedRepair> committed,
            ResolvedRepair open,
            boolean isVerification,
            Function<ResolvedRepair, Repair> toRepair) {
        this.committed = committed;
        this.open = open;
        this.toRepair = toRepair;
        common = createPlan(toRepair, isVerification);
        shortened = Stream.concat(committed.stream(), Stream.of(open))
                .filter(StageRanges::isShortened)
                .toList();
    }

    /** Returns the plan of the mailboxes whose ranges no gap has ended. */
    ReplayPlan getCommonPlan() {
        return common;
    }

    ReplayPlan getPlan(Address address) {
        if (shortened.isEmpty()) {
            return common;
        }
        return plansByEndPositions.computeIfAbsent(
                shortened.stream()
                        .map(repair -> StageRanges.getEndPosition(repair, address))
                        .toList(),
                _ -> createPlan(
                        repair -> toRepair.apply(StageRanges.restrictToMailbox(repair, address)),
                        common.isVerification()));
    }

    private ReplayPlan createPlan(Function<ResolvedRepair, Repair> convert, boolean isVerification) {
        return new ReplayPlan(committed.stream().map(convert).toList(), convert.apply(open), isVerification);
    }
}
