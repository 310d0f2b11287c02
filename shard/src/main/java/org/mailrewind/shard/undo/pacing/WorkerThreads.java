package org.mailrewind.shard.undo.pacing;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the undo's workers as {@link BackgroundThreads}, and runs an {@link IdlePolicyController} for them. */
public final class WorkerThreads implements ThreadFactory {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerThreads.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** It makes no call after its thread has exited, because the kernel may give the id to another process. */
    private static final class KernelThread implements IdlePolicyController.Worker {
        private final long javaThreadId = Thread.currentThread().threadId();
        private final int kernelThreadId = LinuxScheduler.getCurrentThreadId();
        private boolean hasExited;

        @Override
        public long getCpuNanos() {
            return THREADS.getThreadCpuTime(javaThreadId);
        }

        @Override
        public synchronized void setIdlePolicy(boolean isIdle) {
            if (!hasExited && !LinuxScheduler.setIdlePolicy(kernelThreadId, isIdle)) {
                LOG.warn("Cannot change the scheduling policy of thread {}", kernelThreadId);
            }
        }

        synchronized void markExited() {
            setIdlePolicy(false);
            hasExited = true;
        }
    }

    private final ThreadFactory threads = BackgroundThreads.createFactory("undo-worker-");
    private final IdlePolicyController controller = new IdlePolicyController(System::nanoTime, CpuUsage::readTotals);
    private final boolean usesIdlePolicy = LinuxScheduler.IS_AVAILABLE && canLeaveIdlePolicy();

    /** {@code timer} must run no other task, and must outlast the workers. */
    public WorkerThreads(ScheduledExecutorService timer) {
        if (usesIdlePolicy) {
            long intervalMs = IdlePolicyController.INTERVAL_MS;
            timer.scheduleWithFixedDelay(this::updatePolicies, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
        } else {
            LOG.info("Undos leave some cores idle, because this process may not take a thread out of SCHED_IDLE");
        }
    }

    /** The kernel lets every thread enter the policy, so a temporary one tries the way back. */
    private static boolean canLeaveIdlePolicy() {
        return CompletableFuture.supplyAsync(
                        () -> LinuxScheduler.setIdlePolicy(0, true) && LinuxScheduler.setIdlePolicy(0, false),
                        task -> BackgroundThreads.createFactory("undo-probe-")
                                .newThread(task)
                                .start())
                .join();
    }

    private void updatePolicies() {
        try {
            controller.updatePolicies();
        } catch (RuntimeException e) {
            // A node that has run out of file descriptors cannot read /proc.
            LOG.debug("Cannot read the machine's CPU usage", e);
        }
    }

    /** Returns whether the kernel keeps the workers from delaying other threads at present. */
    public boolean arePreemptible() {
        return controller.isMachineDedicated();
    }

    @Override
    public Thread newThread(Runnable task) {
        return threads.newThread(usesIdlePolicy ? () -> runControlled(task) : task);
    }

    private void runControlled(Runnable task) {
        KernelThread thread = new KernelThread();
        controller.addWorker(thread);
        try {
            task.run();
        } finally {
            thread.markExited();
        }
    }
}
