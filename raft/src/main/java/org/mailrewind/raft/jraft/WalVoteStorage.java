package org.mailrewind.raft.jraft;

import static org.mailrewind.raft.fence.Epochs.getEpoch;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.IOException;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.integrity.EpochConflictException;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.rpc.NodeAddress;

/**
 * Stores the library's term and vote in the {@link GroupLog}. Every campaign and every change of term passes through
 * here first, which makes it the place to veto them.
 *
 * <p>A replica that meets a later {@linkplain Epochs epoch} may hold committed entries that the group no longer has, so
 * it must not enter it with its data.
 */
public final class WalVoteStorage implements RaftMetaStorage {

    private final GroupLog log;
    private final PeerId self;
    private final LongPredicate mayCampaign;
    private final LongSupplier dataTerm;
    private final RecoveryAction.Trigger trigger;
    private volatile long forcedTerm;

    /**
     * Creates the storage.
     *
     * @param dataTerm the term of the replica's last entry, or -1 if it holds no data at all
     */
    public WalVoteStorage(
            GroupLog log,
            NodeAddress self,
            LongPredicate mayCampaign,
            LongSupplier dataTerm,
            RecoveryAction.Trigger trigger) {
        this.log = log;
        this.self = Membership.toPeerId(self);
        this.mayCampaign = mayCampaign;
        this.dataTerm = dataTerm;
        this.trigger = trigger;
    }

    /** Permits this replica to enter an epoch above those of both terms with its data; returns its first term. */
    public long startEpochAfter(long term, long conflictingTerm) {
        long firstTerm = Epochs.createFirstTerm(term, conflictingTerm);
        forcedTerm = firstTerm;
        return firstTerm;
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId vote) {
        if (vote.equals(self) && !mayCampaign.test(term)) {
            return false;
        }
        if (getEpoch(term) > getEpoch(Math.max(log.getTerm(), forcedTerm))) {
            long lastTerm = dataTerm.getAsLong();
            if (lastTerm >= 0 && getEpoch(term) > getEpoch(lastTerm)) {
                trigger.fail(
                        RecoveryAction.KEEP_CONFLICTING_HISTORY,
                        new EpochConflictException("term " + term + " follows a forced recovery", term));
                return false;
            }
        }
        try {
            log.storeVote(term, vote.isEmpty() ? "" : vote.toString());
            return true;
        } catch (IOException e) {
            trigger.fail(RecoveryAction.RESTART, e);
            return false;
        }
    }

    @Override
    public boolean setTerm(long term) {
        return setTermAndVotedFor(term, PeerId.emptyPeer());
    }

    @Override
    public boolean setVotedFor(PeerId vote) {
        return setTermAndVotedFor(log.getTerm(), vote);
    }

    @Override
    public long getTerm() {
        return log.getTerm();
    }

    @Override
    public PeerId getVotedFor() {
        return log.getVote().isEmpty() ? PeerId.emptyPeer() : PeerId.parsePeer(log.getVote());
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}
}
