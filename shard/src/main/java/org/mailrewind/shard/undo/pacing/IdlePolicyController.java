package org.mailrewind.shard.undo.pacing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.mailrewind.raft.concurrent.CpuTimes;

/**
 * Decides which workers run under {@code SCHED_IDLE}. Linux treats a core that runs such a thread as free, and preempts
 * it at once, so those workers can fill every core without delaying a request (journal/design/idle-workers.md).
 *
 * <p>That policy can also starve a thread, while it holds a lock or the garbage collector waits for it. So a worker has it
 * only while it keeps getting CPU time, and while other processes leave most of the machine to this one. One thread,
 * which takes none of the workers' locks, calls {@link #updatePolicies}.
 */
final class IdlePolicyController {
    /** A worker's thread. */
    interface Worker {
        long getCpuNanos();

        void setIdlePolicy(boolean isIdle);
    }

    static final long INTERVAL_MS = 50;

    /** A worker that has run for less of an interval is starved, or has no work. */
    private static final double MIN_RUNNING_SHARE = 0.01;

    /** While the workers' time and the idle time are a smaller share of the cores, the workers need their weight. */
    private static final double MIN_SPARE_SHARE = 0.15;

    private static final double MAX_FOREIGN_SHARE = 1.0 / 3;

    /** The kernel counts CPU time in steps of 10 ms, so one interval would be too noisy. */
    private static final int USAGE_WINDOW_INTERVAL_COUNT = 6;

    private static final class WorkerState {
        final Worker worker;
        long cpuNanos;
        boolean isIdle;

        WorkerState(Worker worker) {
            this.worker = worker;
        }
    }

    /** The counters of the machine and of this process at one instant. */
    record CpuUsage(CpuTimes machine, long processNanos) {
        /** Omits steal time, which no scheduling within the machine can change. */
        long getForeignNanos() {
            return machine.busyNanos() + machine.diskWaitNanos() - processNanos;
        }
    }

    private record Totals(long timeNanos, int cpuCount, long foreignNanos, long spareNanos) {}

    private final LongSupplier nanoClock;
    private final Supplier<Optional<CpuUsage>> usageReader;
    private final List<WorkerState> workers = new CopyOnWriteArrayList<>();
    private final Deque<Totals> usageWindow = new ArrayDeque<>();
    private long lastUpdateNanos;
    private long workerNanos;
    private boolean allowsIdlePolicy;
    private volatile boolean isMachineDedicated;

    IdlePolicyController(LongSupplier nanoClock, Supplier<Optional<CpuUsage>> usageReader) {
        this.nanoClock = nanoClock;
        this.usageReader = usageReader;
        lastUpdateNanos = nanoClock.getAsLong();
    }

    /** Any thread may call this. */
    void addWorker(Worker worker) {
        workers.add(new WorkerState(worker));
    }

    /** Returns whether workers are active, and get {@code SCHED_IDLE} unless they starve. Any thread may call this. */
    boolean isMachineDedicated() {
        return isMachineDedicated;
    }

    void updatePolicies() {
        long nowNanos = nanoClock.getAsLong();
        double minRunningNanos = MIN_RUNNING_SHARE * (nowNanos - lastUpdateNanos);
        lastUpdateNanos = nowNanos;
        boolean isAnyActive = false;
        for (WorkerState state : workers) {
            long runningNanos = state.worker.getCpuNanos() - state.cpuNanos;
            state.cpuNanos += runningNanos;
            workerNanos += Math.max(0, runningNanos);
            isAnyActive |= runningNanos > 0;
            boolean isIdle = allowsIdlePolicy && runningNanos >= minRunningNanos;
            if (isIdle != state.isIdle) {
                state.worker.setIdlePolicy(isIdle);
                state.isIdle = isIdle;
            }
        }
        CpuUsage usage = isAnyActive ? usageReader.get().orElse(null) : null;
        if (usage == null) {
            usageWindow.clear();
            isMachineDedicated = false;
            allowsIdlePolicy = false;
        } else {
            CpuTimes machine = usage.machine();
            recordTotals(new Totals(
                    nowNanos, machine.cpuCount(), usage.getForeignNanos(), machine.idleNanos() + workerNanos));
        }
    }

    private void recordTotals(Totals last) {
        usageWindow.addLast(last);
        if (usageWindow.size() > USAGE_WINDOW_INTERVAL_COUNT + 1) {
            usageWindow.removeFirst();
        }
        Totals first = usageWindow.getFirst();
        double capacityNanos = (double) last.cpuCount() * (last.timeNanos() - first.timeNanos());
        isMachineDedicated = capacityNanos > 0
                && last.cpuCount() == first.cpuCount()
                && last.foreignNanos() - first.foreignNanos() < MAX_FOREIGN_SHARE * capacityNanos;
        allowsIdlePolicy =
                isMachineDedicated && last.spareNanos() - first.spareNanos() >= MIN_SPARE_SHARE * capacityNanos;
    }
}
