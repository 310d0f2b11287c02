package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.RaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.concurrent.Workers;

/** Runs all of the library's timers on one thread. Its own timer wheels wake up every millisecond, even when idle. */
@SPI(priority = 1)
public final class SharedTimerFactory implements RaftTimerFactory {
    private static final ScheduledExecutorService THREAD = Workers.createTimerThread("raft-library-timer");
    private static final SharedTimer TIMER = new SharedTimer();

    @Override
    public Timer getElectionTimer(boolean shared, String name) {
        return TIMER;
    }

    @Override
    public Timer getVoteTimer(boolean shared, String name) {
        return TIMER;
    }

    @Override
    public Timer getStepDownTimer(boolean shared, String name) {
        return TIMER;
    }

    @Override
    public Timer getSnapshotTimer(boolean shared, String name) {
        return TIMER;
    }

    @Override
    public Scheduler getRaftScheduler(boolean shared, int workerCount, String name) {
        return TIMER;
    }

    @Override
    public Timer createTimer(String name) {
        return TIMER;
    }

    @Override
    public Scheduler createScheduler(int workerCount, String name) {
        return TIMER;
    }

    private static final class SharedTimer implements Timer, Scheduler {
        /** The task goes to another thread, since it takes a group's lock and may wait for the disk. */
        @Override
        public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
            ScheduledTimeout timeout = new ScheduledTimeout(task);
            timeout.future = THREAD.schedule(() -> Workers.runBlocking(timeout::expire), delay, unit);
            return timeout;
        }

        /** The library derives these delays from two readings of the wall clock; the cap bounds the effect of a step. */
        @Override
        public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
            long delayMillis = Math.min(unit.toMillis(delay), PatchedNodeImpl.TIMEOUT_MILLIS);
            return THREAD.schedule(command, delayMillis, TimeUnit.MILLISECONDS);
        }

        @Override
        public ScheduledFuture<?> scheduleAtFixedRate(Runnable command, long initialDelay, long period, TimeUnit unit) {
            return THREAD.scheduleAtFixedRate(command, initialDelay, period, unit);
        }

        @Override
        public ScheduledFuture<?> scheduleWithFixedDelay(
                Runnable command, long initialDelay, long delay, TimeUnit unit) {
            return THREAD.scheduleWithFixedDelay(command, initialDelay, delay, unit);
        }

        /** Called by each group that stops; the thread outlives them. */
        @Override
        public Set<Timeout> stop() {
            return Set.of();
        }

        @Override
        public void shutdown() {}
    }

    private static final class ScheduledTimeout implements Timeout {
        private final TimerTask task;
        private volatile @Nullable Future<?> future;

        ScheduledTimeout(TimerTask task) {
            this.task = task;
        }

        void expire() {
            try {
                task.run(this);
            } catch (Exception e) {
                throw new IllegalStateException("a library timer failed", e);
            }
        }

        @Override
        public Timer timer() {
            return TIMER;
        }

        @Override
        public TimerTask task() {
            return task;
        }

        @Override
        public boolean isExpired() {
            return Objects.requireNonNull(future).state() == Future.State.SUCCESS;
        }

        @Override
        public boolean isCancelled() {
            return Objects.requireNonNull(future).isCancelled();
        }

        @Override
        public boolean cancel() {
            return Objects.requireNonNull(future).cancel(false);
        }
    }
}
