package org.mailrewind.faulttests.history;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One undo. {@code generation} numbers both its timeline and its filter.
 *
 * @param interval from the rewind request until the operator saw the final state
 * @param commit from the first request that allowed a commit until the operator saw {@code committed}; null if aborted,
 *     and it ends at {@link Long#MAX_VALUE} if the undo never finished
 * @param faultFree whether the cluster was healthy at the start and no fault was injected
 * @param rulesVersion the version of the undo rules that the cluster had when the replay began
 * @param commitsByAddress replaces {@code commit} for the mailboxes whose part of it the operator could tell apart
 */
public record UndoHistory(
        String id,
        int generation,
        Interval interval,
        @Nullable Interval commit,
        boolean faultFree,
        Repair repair,
        int rulesVersion,
        Map<String, Interval> commitsByAddress) {
    public UndoHistory(
            String id,
            int generation,
            Interval interval,
            @Nullable Interval commit,
            boolean faultFree,
            Repair repair,
            int rulesVersion) {
        this(id, generation, interval, commit, faultFree, repair, rulesVersion, Map.of());
    }

    /** Returns this undo as one mailbox has it. It counts as aborted if it must not change that mailbox. */
    UndoHistory restrictTo(String address) {
        Interval mailboxCommit =
                repair.unaffectedAddresses().contains(address) ? null : commitsByAddress.getOrDefault(address, commit);
        return new UndoHistory(id, generation, interval, mailboxCommit, faultFree, repair, rulesVersion);
    }
}
