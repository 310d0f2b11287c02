package org.mailrewind.raft.concurrent;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that all replicas of the process share, besides the three that the library starts per group. */
public final class Workers {
    private static final Logger LOG = LoggerFactory.getLogger(Workers.class);
    private static final ExecutorService BLOCKING_POOL = Executors.newCachedThreadPool(BlockingThread::new);
    private static final List<ReplicationThread> REPLICATION_THREADS = Stream.generate(ReplicationThread::new)
            .limit(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4))
            .toList();
    private static final Map<String, ReplicationThread> THREADS_BY_GROUP = new ConcurrentHashMap<>();

    private Workers() {}

    /** Runs a task that may wait for the disk or for a library lock. */
    public static void runBlocking(Runnable task) {
        BLOCKING_POOL.execute(() -> runLoggingFailure(task));
    }

    private static void runLoggingFailure(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.error("Unexpected failure of a Raft background task", e);
        }
    }

    /** Returns the one thread that handles those of a group's replication steps that may block. */
    static ReplicationThread getReplicationThread(String groupId) {
        ReplicationThread assigned = THREADS_BY_GROUP.get(groupId);
        return assigned != null ? assigned : assignReplicationThread(groupId);
    }

    private static synchronized ReplicationThread assignReplicationThread(String groupId) {
        ReplicationThread next = REPLICATION_THREADS.get(THREADS_BY_GROUP.size() % REPLICATION_THREADS.size());
        return THREADS_BY_GROUP.computeIfAbsent(groupId, _ -> {
            ThreadPoolsFactory.registerThreadPool(groupId, next);
            return next;
        });
    }

    public static ScheduledThreadPoolExecutor createTimerThread(String name) {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    private static final class BlockingThread extends Thread {
        BlockingThread(Runnable task) {
            super(task, "raft-blocking");
            setDaemon(true);
        }
    }

    /**
     * The library submits both short replication steps and long waits (downloads, shutdown) to a group's executor. The
     * long ones are all submitted from within {@link #runBlocking}, and stay in that pool.
     */
    static final class ReplicationThread extends ThreadPoolExecutor {
        ReplicationThread() {
            super(
                    1,
                    1,
                    0,
                    TimeUnit.SECONDS,
                    new LinkedBlockingQueue<>(),
                    Thread.ofPlatform().name("raft-replication").daemon().factory());
        }

        void executeInOrder(Runnable task) {
            super.execute(() -> runLoggingFailure(task));
        }

        @Override
        public void execute(Runnable task) {
            if (Thread.currentThread() instanceof BlockingThread) {
                BLOCKING_POOL.execute(task);
            } else {
                super.execute(task);
            }
        }
    }
}
