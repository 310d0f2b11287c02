package org.mailrewind.shard.undo.worker;

import java.util.function.LongSupplier;

/**
 * The work that waits for a node's workers in the shards that it leads, and the tasks that those workers have. It divides the
 * workers among the shards, and decides which tasks the node takes from other leaders. Thread-safe.
 */
public final class NodeBacklog {
    /** A busy node helps a leader whose node needs this much longer. Smaller differences are noise. */
    private static final double MIN_HELP_FACTOR = 1.25;

    private static final long MIN_HELP_DIFFERENCE_MS = 300;

    private final int workerCount;
    private final LongSupplier nanoClock;
    private RateMeter meter;
    private long queuedWork;
    private int localTaskCount;
    private int followerTaskCount;

    public NodeBacklog(int workerCount, LongSupplier nanoClock) {
        this.workerCount = workerCount;
        this.nanoClock = nanoClock;
        meter = new RateMeter(nanoClock.getAsLong());
    }

    /** Adds the {@code difference} by which one shard's queued work has changed. */
    public synchronized void addQueuedWork(long difference) {
        if (queuedWork == 0 && localTaskCount == 0) {
            meter = new RateMeter(nanoClock.getAsLong());
        }
        queuedWork += difference;
    }

    /** Counts queued work that any replica has completed. */
    public synchronized void addCompletedWork(long work) {
        meter.addWork(work, nanoClock.getAsLong());
    }

    /** Returns how long the queued work will take, or zero if that is unknown. */
    public synchronized long estimateRemainingMs() {
        return meter.estimateMs(queuedWork, nanoClock.getAsLong());
    }

    /** Returns how many tasks a shard with {@code shardWork} may run. Proportional shares make all shards end together. */
    public synchronized int getMaxTaskCount(long shardWork) {
        return Math.clamp(Math.ceilDiv(workerCount * shardWork, Math.max(1, queuedWork)), 1, workerCount);
    }

    /** Returns whether another task would start at once, and delay no queued work. */
    public synchronized boolean hasIdleWorker() {
        return queuedWork == 0 && localTaskCount + followerTaskCount < workerCount;
    }

    public synchronized void startLocalTask() {
        localTaskCount++;
    }

    public synchronized void endLocalTask() {
        localTaskCount--;
    }

    /**
     * Counts another leader's task, unless it returns false. A node has few peers, so one that helped only when idle would
     * be left with too much of a slow peer's work. By helping early it passes the excess on to its own followers.
     *
     * @param leaderRemainingMs the leader's {@link #estimateRemainingMs}, or zero for a task that only an idle node takes
     */
    synchronized boolean tryStartFollowerTask(boolean isOptional, long leaderRemainingMs) {
        long remainingMs = estimateRemainingMs();
        boolean isAccepted = !isOptional
                || hasIdleWorker()
                || (remainingMs > 0
                        && leaderRemainingMs > MIN_HELP_FACTOR * remainingMs + MIN_HELP_DIFFERENCE_MS
                        && followerTaskCount < workerCount);
        followerTaskCount += isAccepted ? 1 : 0;
        return isAccepted;
    }

    synchronized void endFollowerTask() {
        followerTaskCount--;
    }
}
