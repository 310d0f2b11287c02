package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.ThreadId;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.rpc.NodeAddress;

/**
 * The library's replica, with the operations that its public interface lacks. All access to its private members is
 * here, and {@link #checkPrivateMembers} verifies them before a node opens its log.
 *
 * <p>The getters take no lock that is held during disk I/O. The other methods may block.
 */
public final class PatchedNodeImpl extends NodeImpl {
    /** The library's own timeout is only a backstop: {@code Elector} and {@code Leadership} act much earlier. */
    static final int TIMEOUT_MILLIS = 5000;

    private static final VarHandle TERM = findField("currTerm", long.class);
    private static final VarHandle LOG_MANAGER = findField("logManager", LogManager.class);
    private static final VarHandle CONFIGURATION = findField("conf", ConfigurationEntry.class);
    private static final VarHandle BALLOT_BOX = findField("ballotBox", BallotBox.class);
    private static final VarHandle FSM_CALLER = findField("fsmCaller", FSMCaller.class);
    private static final VarHandle LEADER_ID = findField("leaderId", PeerId.class);
    private static final VarHandle REPLICATOR_OPTIONS = findField(Replicator.class, "options", ReplicatorOptions.class);
    private static final VarHandle REPLICATOR_GROUP = findField("replicatorGroup", ReplicatorGroup.class);
    private static final VarHandle HAS_SUCCEEDED = findField(Replicator.class, "hasSucceeded", boolean.class);
    private static final MethodHandle INCREASE_TERM =
            findMethod(NodeImpl.class, "increaseTermTo", long.class, Status.class);
    private static final MethodHandle NOTIFY_ON_CAUGHT_UP =
            findMethod(Replicator.class, "notifyOnCaughtUp", int.class, boolean.class);

    /** A holder of the library's lock that takes longer is probably syncing a vote. */
    private static final long MAX_LOCK_WAIT_MICROS = 1000;

    private record CachedMembership(ConfigurationEntry source, Membership membership) {}

    private volatile @Nullable CachedMembership cachedMembership;

    /** The library releases its lock during a campaign, and throws if a second one has stepped down meanwhile. */
    private final Object campaignLock = new Object();

    public PatchedNodeImpl(String groupId, NodeAddress address) {
        super(groupId, Membership.toPeerId(address));
    }

    /**
     * Initializes this class, which resolves each private member by name and type.
     *
     * @throws LinkageError if the library on the class path lacks one
     */
    static void checkPrivateMembers() {}

    private static VarHandle findField(String name, Class<?> type) {
        return findField(NodeImpl.class, name, type);
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException e) {
            throw createLinkageError(owner, name, e);
        }
    }

    private static MethodHandle findMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
                    .findVirtual(owner, name, MethodType.methodType(void.class, parameterTypes));
        } catch (ReflectiveOperationException e) {
            throw createLinkageError(owner, name, e);
        }
    }

    private static LinkageError createLinkageError(Class<?> owner, String member, Throwable cause) {
        return new LinkageError(
                "unsupported SOFAJRaft version: " + owner.getName() + " lacks the member " + member, cause);
    }

    public long getTerm() {
        return (long) TERM.getVolatile(this);
    }

    /** Returns the term that this replica has won and still leads, or 0. */
    public long getLeaderTerm() {
        long term = getTerm();
        State state = getNodeState();
        return (state == State.STATE_LEADER || state == State.STATE_TRANSFERRING) && getTerm() == term ? term : 0;
    }

    public LogPosition getLastEntry() {
        LogId id = getLogManager().getLastLogId(false);
        return new LogPosition(id.getTerm(), id.getIndex());
    }

    public long getLastIndex() {
        return getLogManager().getLastLogIndex();
    }

    public long getCheckpointIndex() {
        return getLogManager().getCheckpointIndex();
    }

    public void truncateLogPrefix(long firstIndexKept) {
        getLogManager().truncatePrefix(firstIndexKept);
    }

    public long countUnappliedEntries() {
        return Math.max(0, getLastIndex() - getFsmCaller().getLastAppliedIndex());
    }

    public long getCommitIndex() {
        return getBallotBox().getLastCommittedIndex();
    }

    /** Has the entries up to {@code index} applied, which must be in the log and committed. */
    public void restoreCommitIndex(long index) {
        getBallotBox().setLastCommittedIndex(index);
    }

    /** See {@link org.mailrewind.raft.RaftGroup#learnCommit}. */
    public void learnCommit(long term, long index) {
        if (!tryLockBriefly(writeLock)) {
            return;
        }
        try {
            // One leader has written all entries of a term. The state must not get ahead of the stored log.
            if (getNodeState() == State.STATE_FOLLOWER
                    && getTerm() == term
                    && index > getCommitIndex()
                    && getLogManager().isDurable(index)
                    && getLogManager().getTerm(index) == term
                    && getFsmCaller().hasAvailableCapacity(1)) {
                restoreCommitIndex(index);
            }
        } finally {
            writeLock.unlock();
        }
    }

    private BallotBox getBallotBox() {
        return (BallotBox) BALLOT_BOX.get(this);
    }

    public FSMCaller getFsmCaller() {
        return (FSMCaller) FSM_CALLER.get(this);
    }

    public WalLogManager getLogManager() {
        return (WalLogManager) (LogManager) LOG_MANAGER.get(this);
    }

    /** Replaces the log manager that {@link #init} has just created. */
    public void installLogManager(WalLogManager manager) {
        LOG_MANAGER.set(this, (LogManager) manager);
    }

    /** Returns the peer of the replicator that {@code replicatorId} locks. */
    public static Endpoint getReplicatorEndpoint(Object replicatorId) {
        Replicator replicator = (Replicator) ((ThreadId) replicatorId).getData();
        return ((ReplicatorOptions) REPLICATOR_OPTIONS.get(replicator))
                .getPeerId()
                .getEndpoint();
    }

    /** Returns false instead of waiting for a holder that performs I/O. */
    private static boolean tryLockBriefly(Lock lock) {
        try {
            return lock.tryLock() || lock.tryLock(MAX_LOCK_WAIT_MICROS, TimeUnit.MICROSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    public boolean isLockAvailable() {
        boolean locked = tryLockBriefly(readLock);
        if (locked) {
            readLock.unlock();
        }
        return locked;
    }

    /** Runs {@code handler} only if it cannot block: this replica already follows the sender of {@code request}. */
    public boolean tryRunAsFollower(AppendEntriesRequest request, Runnable handler) {
        if (!tryLockBriefly(writeLock)) {
            return false;
        }
        try {
            boolean following = getNodeState() == State.STATE_FOLLOWER
                    && getTerm() == request.getTerm()
                    && ((PeerId) LEADER_ID.get(this)).toString().equals(request.getServerId())
                    && getFsmCaller().hasAvailableCapacity(1);
            if (following) {
                handler.run();
            }
            return following;
        } finally {
            writeLock.unlock();
        }
    }

    /** Like {@link #appendCommand}, but returns false instead of blocking. */
    public boolean tryAppendCommand(ByteBuffer command, long term, Closure done, Consumer<Reason> onRefusal) {
        if (!tryLockBriefly(writeLock)) {
            return false;
        }
        appendAndUnlock(command, term, done, onRefusal);
        return true;
    }

    /**
     * Does on the calling thread what {@link #apply} leaves to a thread of the library. The state machine gets {@code
     * done} with the entry; the library runs it if the entry's outcome becomes unknown.
     */
    public void appendCommand(ByteBuffer command, long term, Closure done, Consumer<Reason> onRefusal) {
        writeLock.lock();
        appendAndUnlock(command, term, done, onRefusal);
    }

    private void appendAndUnlock(ByteBuffer command, long term, Closure done, Consumer<Reason> onRefusal) {
        Reason refusal;
        try {
            refusal = appendWithLock(command, term, done);
        } finally {
            writeLock.unlock();
        }
        if (refusal != null) {
            onRefusal.accept(refusal);
        }
    }

    private @Nullable Reason appendWithLock(ByteBuffer command, long term, Closure done) {
        if (getNodeState() != State.STATE_LEADER || getTerm() != term) {
            return Reason.NOT_LEADER;
        }
        if (!getLogManager().hasAvailableCapacityToAppendEntries(1)) {
            return Reason.OVERLOADED;
        }
        ConfigurationEntry configuration = (ConfigurationEntry) CONFIGURATION.get(this);
        Configuration oldVoters = configuration.isStable() ? null : configuration.getOldConf();
        if (!getBallotBox().appendPendingTask(configuration.getConf(), oldVoters, done)) {
            return Reason.NOT_LEADER;
        }
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.getId().setTerm(term);
        entry.setData(command);
        getLogManager().appendEntries(List.of(entry), new LogManager.StableClosure() {
            @Override
            public void run(Status status) {
                if (status.isOk() && getTerm() == term) {
                    getBallotBox().commitAt(getFirstLogIndex(), getFirstLogIndex(), getServerId());
                }
            }
        });
        return null;
    }

    /** Returns the configuration of the latest entry in the log, committed or not. */
    public Membership getMembership() {
        ConfigurationEntry entry = Objects.requireNonNull(
                getLogManager().checkAndSetConfiguration((ConfigurationEntry) CONFIGURATION.getVolatile(this)));
        CachedMembership cached = cachedMembership;
        if (cached == null || !cached.source().equals(entry)) {
            cached = new CachedMembership(entry, Membership.from(entry));
            cachedMembership = cached;
        }
        return cached.membership();
    }

    /** Returns the configuration at the commit index. Only a leader's commit index is current. */
    public Membership getCommittedMembership() {
        ConfigurationEntry entry = getLogManager().getConfiguration(getCommitIndex());
        return entry.isEmpty() ? getMembership() : Membership.from(entry);
    }

    /** Becomes a follower in {@code term}, unless the current term is higher. */
    public void stepDownTo(long term, String reason) {
        try {
            INCREASE_TERM.invoke(this, term, new Status(RaftError.EHIGHERTERMRESPONSE, reason));
        } catch (Throwable e) {
            throw new IllegalStateException("group " + getGroupId() + " failed to step down", e);
        }
    }

    /** Campaigns in the term after {@code term}, unless this replica leads or has seen a higher term. */
    public void campaignAfter(long term) {
        synchronized (campaignLock) {
            startCampaign(term);
        }
    }

    private void startCampaign(long term) {
        writeLock.lock();
        try {
            if (getLeaderTerm() != 0 || getTerm() > term || !getNodeState().isActive()) {
                return;
            }
            stepDownTo(term, "campaigning");
        } finally {
            writeLock.unlock();
        }
        handleTimeoutNowRequest(createCampaignRequest(getServerId(), term), LibraryProtocol.createClosure(_ -> {}));
    }

    /** Returns the request that makes {@code candidate}, a follower in {@code term}, campaign at once. */
    public TimeoutNowRequest createCampaignRequest(PeerId candidate, long term) {
        return TimeoutNowRequest.newBuilder()
                .setGroupId(getGroupId())
                .setServerId(getServerId().toString())
                .setPeerId(candidate.toString())
                .setTerm(term)
                .build();
    }

    /** Starts a configuration change, provided that this replica still leads {@code term}. */
    public void changeMembership(long term, Membership membership, Closure done) {
        writeLock.lock();
        try {
            if (getLeaderTerm() == term) {
                changePeers(membership.toConfiguration(), done);
                return;
            }
        } finally {
            writeLock.unlock();
        }
        done.run(new Status(RaftError.EPERM, "no longer the leader"));
    }

    /**
     * Lets a change to {@code membership} proceed if its new voters have caught up. The library tests that only when a
     * response arrives, so in an idle group it waits forever if the last one arrived before it began to wait.
     */
    public void recheckCatchUp(Membership membership) {
        for (PeerId voter : membership.toConfiguration().getPeers()) {
            ThreadId id = ((ReplicatorGroup) REPLICATOR_GROUP.get(this)).getReplicator(voter);
            if (id != null && id.lock() instanceof Replicator replicator) {
                try {
                    if ((boolean) HAS_SUCCEEDED.get(replicator)) {
                        NOTIFY_ON_CAUGHT_UP.invoke(replicator, RaftError.SUCCESS.getNumber(), false);
                    }
                } catch (Throwable e) {
                    throw new IllegalStateException("group " + getGroupId() + " failed to check " + voter, e);
                } finally {
                    id.unlock();
                }
            }
        }
    }

    /** Replaces the configuration in memory; it is logged when this replica next becomes the leader. */
    public Status overrideMembership(Membership membership) {
        Status status = resetPeers(membership.toConfiguration());
        cachedMembership = null;
        return status;
    }
}
