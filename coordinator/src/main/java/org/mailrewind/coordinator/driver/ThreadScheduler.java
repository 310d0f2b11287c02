package org.mailrewind.coordinator.driver;

import java.time.InstantSource;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Scheduler} on a thread of its own. After {@link #close} it drops every task. */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);

    private final ScheduledThreadPoolExecutor executor;

    private final InstantSource clock;

    public ThreadScheduler(String threadName) {
        this(threadName, InstantSource.system());
    }

    public ThreadScheduler(String threadName, InstantSource clock) {
        this.clock = clock;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(threadName).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public long getTimeMs() {
        return clock.millis();
    }

    @Override
    public long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        executor.schedule(() -> runLogged(task), delayMs, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code task} now, and again {@code intervalMs} after each run, whether or not it throws. */
    public void repeat(long intervalMs, Runnable task) {
        executor.scheduleWithFixedDelay(() -> runLogged(task), 0, intervalMs, TimeUnit.MILLISECONDS);
    }

    /** Waits for the tasks that are due. It does not interrupt them, because an interrupt closes file channels. */
    @Override
    public void close() {
        executor.close();
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.error("A scheduled task failed", e);
        }
    }
}
