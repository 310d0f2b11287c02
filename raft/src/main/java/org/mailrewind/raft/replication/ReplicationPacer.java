package org.mailrewind.raft.replication;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.concurrent.GroupExecutor;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.jraft.WalLogManager;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.rpc.NodeAddress;

/**
 * Decides when, and on which thread, a leader's replicators run.
 *
 * <p>Of three voters, a commit needs the leader and one follower. The follower that last acknowledged an entry first
 * gets each entry at once. If it is {@linkplain HeartbeatSender#isNearby nearby}, the other is deferred: it gets the
 * entries in batches, every 50 ms or as soon as a commit is late. This only delays messages, so it cannot affect
 * safety. A replicator sends whenever it is woken or has a response, so both are withheld.
 */
public final class ReplicationPacer implements WalLogManager.Listener {
    /** A batch of this size, counted as in {@code LogTail}, gains nothing from growing. */
    static final long MAX_DEFERRED_BYTES = 256 << 10;

    /** Below the library's limit per request, so that a follower that is catching up is not deferred. */
    private static final int MAX_DEFERRED_REQUEST_ENTRIES = 512;

    private static final PacerTimer TIMER = new PacerTimer();

    private static final class Follower {
        final NodeAddress address;

        /** The last index that it has acknowledged, or -1 after any failure. */
        long matchIndex = -1;

        Follower(Endpoint endpoint) {
            this.address = NodeAddress.parse(endpoint.toString());
        }
    }

    private record Step(Follower follower, Runnable action) {}

    private final PatchedNodeImpl node;
    private final GroupExecutor executor;
    private final HeartbeatSender heartbeats;
    private final Map<Endpoint, Follower> followers = new HashMap<>();
    private final LatencyEstimate latency = new LatencyEstimate();

    private List<Step> deferredSteps = new ArrayList<>();
    private long deferredBytes;
    private long term;
    private long highestMatchIndex;
    private @Nullable Follower fastest;
    private boolean suspended;

    /** An entry whose commit is being timed. */
    private long watchedIndex;

    private long watchedSinceNanos;

    public ReplicationPacer(PatchedNodeImpl node, GroupExecutor executor, HeartbeatSender heartbeats) {
        this.heartbeats = heartbeats;
        this.node = node;
        this.executor = executor;
    }

    @Override
    public void runCallback(Runnable callback) {
        if (node.isLockAvailable()) {
            callback.run();
        } else {
            Workers.runBlocking(callback);
        }
    }

    /** While suspended, as during a hand-over, no follower is deferred. */
    public void setSuspended(boolean value) {
        synchronized (this) {
            suspended = value;
        }
        flushDeferredSteps();
    }

    @Override
    public void onProposalsAppended(long sizeBytes) {
        boolean full;
        synchronized (this) {
            deferredBytes += sizeBytes;
            full = deferredBytes >= MAX_DEFERRED_BYTES;
            watchLastEntry(System.nanoTime());
        }
        if (full) {
            flushDeferredSteps();
        }
    }

    private void watchLastEntry(long nowNanos) {
        if (node.getCommitIndex() >= watchedIndex) {
            watchedIndex = node.getLastIndex();
            watchedSinceNanos = nowNanos;
        }
    }

    @Override
    public void resume(WalLogManager.Waiter waiter) {
        Step step;
        synchronized (this) {
            step = new Step(getFollower(PatchedNodeImpl.getReplicatorEndpoint(waiter.replicatorId())), waiter);
            // A zero count means that the append which woke this replicator has filled a batch.
            if (deferredBytes > 0 && tryDefer(step)) {
                return;
            }
        }
        runStep(step);
    }

    /**
     * Passes the outcome of {@code request} to the library, by running {@code callback}.
     *
     * @param accepted whether the follower holds the request's entries; if so, the caller holds no library lock
     */
    void onResponse(Endpoint peer, AppendSummary request, boolean accepted, Runnable callback) {
        Step step;
        synchronized (this) {
            if (request.term() > term) {
                startTerm(request.term());
            }
            Follower follower = getFollower(peer);
            step = new Step(follower, callback);
            follower.matchIndex = accepted && request.term() == term ? request.lastIndex() : -1;
            if (request.entryCount() > 0 && follower.matchIndex > highestMatchIndex) {
                highestMatchIndex = follower.matchIndex;
                fastest = follower;
                latency.record(System.nanoTime() - request.sendNanos());
            }
            node.getLogManager().setReplicatedIndex(getLowestMatchIndex());
            if (request.isSmallBatch() && request.lastIndex() <= node.getCommitIndex() && tryDefer(step)) {
                return;
            }
        }
        if (!accepted) {
            executor.execute(callback);
        } else if (hasDeferredStep(step.follower())) {
            // The library processes a follower's responses in order, and this one may commit entries.
            flushDeferredSteps();
            runStep(step);
        } else {
            runStep(step);
        }
    }

    private long getLowestMatchIndex() {
        long lowest = highestMatchIndex;
        for (Follower follower : followers.values()) {
            lowest = follower.matchIndex < 0 ? lowest : Math.min(lowest, follower.matchIndex);
        }
        return lowest;
    }

    private void startTerm(long newTerm) {
        term = newTerm;
        highestMatchIndex = 0;
        watchedIndex = 0;
        fastest = null;
        followers.clear();
    }

    private Follower getFollower(Endpoint endpoint) {
        return followers.computeIfAbsent(endpoint, Follower::new);
    }

    private synchronized boolean hasDeferredStep(Follower follower) {
        return !deferredSteps.isEmpty()
                && deferredSteps.stream().anyMatch(step -> step.follower().equals(follower));
    }

    private boolean tryDefer(Step step) {
        Follower other = fastest;
        if (suspended
                || other == null
                || other.equals(step.follower())
                || !heartbeats.isNearby(other.address)
                || other.matchIndex < 0
                || step.follower().matchIndex < 0
                || node.getNodeState() != State.STATE_LEADER) {
            return false;
        }
        Membership membership = node.getMembership();
        List<NodeAddress> voters = membership.voters();
        if (membership.isJoint()
                || voters.size() != 3
                || !voters.contains(other.address)
                || !voters.contains(step.follower().address)) {
            return false;
        }
        if (deferredSteps.isEmpty()) {
            TIMER.add(this);
        }
        deferredSteps.add(step);
        return true;
    }

    void onTick(boolean flushDue) {
        boolean commitLate;
        synchronized (this) {
            long nowNanos = System.nanoTime();
            watchLastEntry(nowNanos);
            commitLate = nowNanos - watchedSinceNanos > latency.getHedgeDelayNanos();
        }
        if (flushDue || commitLate) {
            flushDeferredSteps();
        }
    }

    private void flushDeferredSteps() {
        List<Step> steps;
        synchronized (this) {
            steps = deferredSteps;
            deferredSteps = new ArrayList<>();
            deferredBytes = 0;
            TIMER.remove(this);
        }
        steps.forEach(this::runStep);
    }

    /** A replicator whose follower is behind reads the disk, so it runs on the replication thread. */
    private void runStep(Step step) {
        long matchIndex;
        synchronized (this) {
            matchIndex = step.follower().matchIndex;
        }
        if (matchIndex >= 0 && executor.isIdle() && node.getLogManager().isInMemoryAfter(matchIndex)) {
            step.action().run();
        } else {
            executor.execute(step.action());
        }
    }

    /** What the pacer needs of a request, whose buffer the library recycles. */
    record AppendSummary(long term, long lastIndex, int entryCount, int sizeBytes, long sendNanos) {
        AppendSummary(AppendEntriesRequest request) {
            this(
                    request.getTerm(),
                    request.getPrevLogIndex() + request.getEntriesCount(),
                    request.getEntriesCount(),
                    request.getData().size(),
                    System.nanoTime());
        }

        boolean isSmallBatch() {
            return entryCount > 0 && entryCount < MAX_DEFERRED_REQUEST_ENTRIES && sizeBytes < MAX_DEFERRED_BYTES / 2;
        }
    }
}
