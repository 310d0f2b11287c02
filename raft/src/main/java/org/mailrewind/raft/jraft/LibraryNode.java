package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.rpc.NodeAddress;

/**
 * The library's replica, with the operations that its public interface lacks. All access to its private members is
 * here, and fails at class loading if another version of the library renames them.
 *
 * <p>The getters take no lock that is held during disk I/O. The other methods may block.
 */
final class LibraryNode extends NodeImpl {
    /** The library's own timeout is only a backstop: {@link Elector} and {@link Leadership} act much earlier. */
    static final int TIMEOUT_MILLIS = 5000;

    private static final VarHandle TERM = findField("currTerm", long.class);
    private static final VarHandle LOG_MANAGER = findField("logManager", LogManager.class);
    private static final VarHandle CONFIGURATION = findField("conf", ConfigurationEntry.class);
    private static final VarHandle BALLOT_BOX = findField("ballotBox", BallotBox.class);
    private static final VarHandle FSM_CALLER = findField("fsmCaller", FSMCaller.class);
    private static final MethodHandle INCREASE_TERM =
            findMethod(NodeImpl.class, "increaseTermTo", MethodType.methodType(void.class, long.class, Status.class));
    private static final VarHandle CHECKPOINT_ID = findField(LogManagerImpl.class, "lastSnapshotId", LogId.class);
    private static final VarHandle LOG_LOCK = findField(LogManagerImpl.class, "writeLock", Lock.class);
    private static final MethodHandle TRUNCATE_PREFIX = findMethod(
            LogManagerImpl.class, "truncatePrefix", MethodType.methodType(boolean.class, long.class, Lock.class));

    private record CachedMembership(ConfigurationEntry source, Membership membership) {}

    private volatile @Nullable CachedMembership cachedMembership;

    /** The library releases its lock during a campaign, and throws if a second one has stepped down meanwhile. */
    private final Object campaignLock = new Object();

    LibraryNode(String groupId, NodeAddress address) {
        super(groupId, Membership.toPeerId(address));
    }

    private static VarHandle findField(String name, Class<?> type) {
        return findField(NodeImpl.class, name, type);
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported SOFAJRaft version", e);
        }
    }

    private static MethodHandle findMethod(Class<?> owner, String name, MethodType type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVirtual(owner, name, type);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported SOFAJRaft version", e);
        }
    }

    long getTerm() {
        return (long) TERM.getVolatile(this);
    }

    /** Returns the term that this replica has won and still leads, or 0. */
    long getLeaderTerm() {
        long term = getTerm();
        State state = getNodeState();
        return (state == State.STATE_LEADER || state == State.STATE_TRANSFERRING) && getTerm() == term ? term : 0;
    }

    LogPosition getLastEntry() {
        LogId id = getLogManager().getLastLogId(false);
        return new LogPosition(id.getTerm(), id.getIndex());
    }

    long getLastIndex() {
        return getLogManager().getLastLogIndex();
    }

    /** Returns the last index that the latest durable checkpoint includes, or 0. */
    long getCheckpointIndex() {
        return ((LogId) CHECKPOINT_ID.getVolatile(getLogManager())).getIndex();
    }

    /** Removes the entries before {@code firstIndexKept}, if the latest checkpoint includes them. */
    void truncateLogPrefix(long firstIndexKept) {
        LogManager manager = getLogManager();
        Lock lock = (Lock) LOG_LOCK.get(manager);
        lock.lock();
        if (firstIndexKept <= manager.getFirstLogIndex() || firstIndexKept > getCheckpointIndex() + 1) {
            lock.unlock();
            return;
        }
        try {
            TRUNCATE_PREFIX.invoke(manager, firstIndexKept, lock); // Releases the lock.
        } catch (Throwable e) {
            throw new IllegalStateException("group " + getGroupId() + " failed to truncate its log", e);
        }
    }

    long countUnappliedEntries() {
        return Math.max(0, getLastIndex() - getFsmCaller().getLastAppliedIndex());
    }

    long getCommitIndex() {
        return ((BallotBox) BALLOT_BOX.get(this)).getLastCommittedIndex();
    }

    FSMCaller getFsmCaller() {
        return (FSMCaller) FSM_CALLER.get(this);
    }

    private LogManager getLogManager() {
        return (LogManager) LOG_MANAGER.get(this);
    }

    /** Returns the configuration of the latest entry in the log, committed or not. */
    Membership getMembership() {
        ConfigurationEntry entry =
                getLogManager().checkAndSetConfiguration((ConfigurationEntry) CONFIGURATION.getVolatile(this));
        CachedMembership cached = cachedMembership;
        if (cached == null || !cached.source().equals(entry)) {
            cached = new CachedMembership(entry, Membership.from(entry));
            cachedMembership = cached;
        }
        return cached.membership();
    }

    /** Returns the configuration at the commit index. Only a leader's commit index is current. */
    Membership getCommittedMembership() {
        ConfigurationEntry entry = getLogManager().getConfiguration(getCommitIndex());
        return entry.isEmpty() ? getMembership() : Membership.from(entry);
    }

    /** Becomes a follower in {@code term}, unless the current term is higher. */
    void stepDownTo(long term, String reason) {
        try {
            INCREASE_TERM.invoke(this, term, new Status(RaftError.EHIGHERTERMRESPONSE, reason));
        } catch (Throwable e) {
            throw new IllegalStateException("group " + getGroupId() + " failed to step down", e);
        }
    }

    /** Campaigns in the term after {@code term}, unless this replica leads or has seen a higher term. */
    void campaignAfter(long term) {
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
        TimeoutNowRequest request = TimeoutNowRequest.newBuilder()
                .setGroupId(getGroupId())
                .setServerId(getServerId().toString())
                .setPeerId(getServerId().toString())
                .setTerm(term)
                .build();
        handleTimeoutNowRequest(request, LibraryProtocol.createClosure(_ -> {}));
    }

    /** Starts a configuration change, provided that this replica still leads {@code term}. */
    void changeMembership(long term, Membership membership, Closure done) {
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

    /** Replaces the configuration in memory; it is logged when this replica next becomes the leader. */
    Status overrideMembership(Membership membership) {
        Status status = resetPeers(membership.toConfiguration());
        cachedMembership = null;
        return status;
    }
}
