package org.mailrewind.raft.jraft;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the replication steps of one replica that may block, in order, on the group's replication thread. A step that
 * cannot block runs on the thread that has it, provided that it would overtake none of these.
 */
final class GroupExecutor implements Executor {
    private final Workers.ReplicationThread thread;
    private final AtomicInteger pendingTaskCount = new AtomicInteger();

    GroupExecutor(String groupId) {
        this.thread = Workers.getReplicationThread(groupId);
    }

    boolean isIdle() {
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
