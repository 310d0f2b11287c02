package org.mailrewind.systemtests.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The repairs that apply to one mailbox, without those that another one in force reverts. */
final class RepairsInForce {
    /** A repair, and the position at which it ends in this mailbox. */
    record AppliedRepair(Repair repair, long cutoverPosition) {}

    private final List<AppliedRepair> newestFirst = new ArrayList<>();

    RepairsInForce(List<AppliedRepair> oldestFirst, Set<Rule> disabledRules) {
        for (AppliedRepair applied : oldestFirst.reversed()) {
            long undo = applied.repair().undo();
            if (disabledRules.contains(Rule.REVERTS)
                    || newestFirst.stream().noneMatch(later -> later.repair().revertsUndo(undo))) {
                newestFirst.add(applied);
            }
        }
    }

    boolean containsUndo(long undo) {
        return newestFirst.stream().anyMatch(applied -> applied.repair().undo() == undo);
    }

    boolean isCancelled(Entry entry) {
        return streamRepairsAfter(entry.position()).anyMatch(repair -> repair.cancelsVerb(entry));
    }

    /** Returns the newest repair whose filter covers the delivery at {@code position}. */
    Optional<Repair> findFilterRepair(long position) {
        return streamRepairsAfter(position)
                .filter(repair -> repair.coversDelivery(position))
                .findFirst();
    }

    private Stream<Repair> streamRepairsAfter(long position) {
        return newestFirst.stream()
                .filter(applied -> position < applied.cutoverPosition())
                .map(AppliedRepair::repair);
    }
}
