package org.mailrewind.faulttests.history;

import org.jspecify.annotations.Nullable;

/**
 * One undo. {@code generation} numbers both its timeline and its filter.
 *
 * @param interval from the rewind request until the operator saw the final state
 * @param commit from the first request that allowed a commit until the operator saw {@code committed}; null if aborted,
 *     and it ends at {@link Long#MAX_VALUE} if the undo never finished
 * @param faultFree whether the cluster was healthy at the start and no fault was injected
 * @param rulesVersion the version of the undo rules that the cluster had when the replay began
 */
public record UndoHistory(
        String id,
        int generation,
        Interval interval,
        @Nullable Interval commit,
        boolean faultFree,
        Repair repair,
        int rulesVersion) {
    UndoHistory withoutCommit() {
        return new UndoHistory(id, generation, interval, null, faultFree, repair, rulesVersion);
    }
}
