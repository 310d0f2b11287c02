package org.mailrewind.raft.integrity;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;

/**
 * Keeps a replica from mixing its history with another, which a forced recovery or a restored disk can create. Raft would
 * overwrite one with the other; here the replica that must yield leaves service with its data. No method blocks.
 */
public record HistoryGuard(CommitHistory commits, BooleanSupplier hasData, RecoveryAction.Trigger trigger) {
    /**
     * Returns whether the replica may use a peer's message. Of two epochs, the earlier yields to a leader of the later,
     * and a replica that has just started yields to any leader and to any later recovery.
     *
     * @param ownTerm the highest term that the replica has accepted
     */
    public boolean admitTerm(long ownTerm, boolean fenceLifted, long peerTerm, boolean peerLeads) {
        long term = Math.max(ownTerm, commits.getLastEntry().term());
        if (peerTerm == 0 || Epochs.isSameEpoch(peerTerm, term) || (peerTerm > term && !hasData.getAsBoolean())) {
            return true;
        }
        if (peerLeads
                ? peerTerm > term || !fenceLifted
                : !fenceLifted && Epochs.countRecoveries(peerTerm) > Epochs.countRecoveries(term)) {
            reportConflict(new EpochConflictException(
                    "a forced recovery separates its term " + term + " from a peer's term " + peerTerm, peerTerm));
        }
        return false;
    }

    /**
     * Returns whether a leader's log can hold both {@code entry} and all that this replica has applied.
     *
     * @param isCurrentLeader a deposed leader may lack a committed entry; read after the position, whose term it covers
     */
    public boolean admitEntry(LogPosition entry, BooleanSupplier isCurrentLeader) {
        LogPosition committed = commits.getLastEntry();
        if (!entry.contradicts(committed)) {
            return true;
        }
        if (isCurrentLeader.getAsBoolean()) {
            reportConflict(
                    new IOException("the leader's entry " + entry + " contradicts the applied entry " + committed));
        }
        return false;
    }

    /** Like {@link #admitEntry}, for the entries of {@code request} and the one before them. */
    public boolean admitEntries(AppendEntriesRequest request, BooleanSupplier isCurrentLeader) {
        long index = request.getPrevLogIndex();
        boolean admitted = admitEntry(new LogPosition(request.getPrevLogTerm(), index), isCurrentLeader);
        for (int i = 0; admitted && i < request.getEntriesCount(); i++) {
            admitted = admitEntry(new LogPosition(request.getEntries(i).getTerm(), ++index), isCurrentLeader);
        }
        return admitted;
    }

    private void reportConflict(IOException cause) {
        trigger.fail(RecoveryAction.KEEP_CONFLICTING_HISTORY, cause);
    }
}
