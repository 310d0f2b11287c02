package org.mailrewind.raft.concurrent;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the replication steps of one replica that may block, in order, on the group's replication thread. A step that
 * cannot block runs on the thread that has it, provided that it would overtake none of these.
 */
public final class GroupExecutor implements Executor {
    private final Workers.ReplicationThread thread;
    private final AtomicInteger pendingTaskCount = new AtomicInteger();

    public GroupExecutor(String groupId) {
        this.thread = Workers.getReplicationThread(groupId);
    }

    public boolean isIdle() {
        return pendingTaskCount.get() == 0;
    }

    @Override
    public void execute(Runnable task) {
        pendingTaskCount.incrementAndGet();
        thread.executeInOrder(() -> {
            try {
                task.run();
            } finally {
                pendingTaskCount.decrementAndGet();
            }
        });
    }
}
