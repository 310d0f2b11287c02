package org.mailrewind.shard.undo.pacing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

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

    /** A worker that has run for less of an interval is starved, or has too little work to delay anyone. */
    private static final double MIN_RUNNING_SHARE = 0.1;

    /** How long such a worker keeps the ordinary policy, so that an undo advances on a saturated node. */
    static final int RECOVERY_INTERVAL_COUNT = 6;

    private static final double MAX_FOREIGN_SHARE = 1.0 / 3;

    /** The kernel counts CPU time in steps of 10 ms, so one interval would be too noisy. */
    private static final int USAGE_WINDOW_INTERVAL_COUNT = 6;

    private static final class WorkerState {
        final Worker worker;
        long cpuNanos;
        boolean isIdle;
        int recoveryIntervalCount;

        WorkerState(Worker worker) {
            this.worker = worker;
        }
    }

    private final LongSupplier nanoClock;
    private final Supplier<CpuUsage> usageReader;
    private final List<WorkerState> workers = new CopyOnWriteArrayList<>();
    private final Deque<CpuUsage> usageWindow = new ArrayDeque<>();
    private long lastUpdateNanos;
    private volatile boolean isMachineDedicated;

    IdlePolicyController(LongSupplier nanoClock, Supplier<CpuUsage> usageReader) {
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
            isAnyActive |= runningNanos > 0;
            boolean isRunning = runningNanos >= minRunningNanos;
            state.recoveryIntervalCount =
                    state.isIdle && !isRunning ? RECOVERY_INTERVAL_COUNT : Math.max(0, state.recoveryIntervalCount - 1);
            boolean isIdle = isMachineDedicated && isRunning && state.recoveryIntervalCount == 0;
            if (isIdle != state.isIdle) {
                state.worker.setIdlePolicy(isIdle);
                state.isIdle = isIdle;
            }
        }
        boolean isDedicated = false;
        try {
            if (isAnyActive) {
                isDedicated = sampleUsage();
            } else {
                usageWindow.clear();
            }
        } finally {
            isMachineDedicated = isDedicated;
        }
    }

    private boolean sampleUsage() {
        CpuUsage usage = usageReader.get();
        if (usageWindow.size() > USAGE_WINDOW_INTERVAL_COUNT) {
            usageWindow.removeFirst();
        }
        CpuUsage earliest = usageWindow.peekFirst();
        usageWindow.addLast(usage);
        return earliest != null && usage.isForeignShareBelow(earliest, MAX_FOREIGN_SHARE);
    }
}
