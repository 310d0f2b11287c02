package org.mailrewind.shard.undo.pacing;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.mailrewind.raft.concurrent.CpuTimes;
import org.mailrewind.shard.undo.pacing.IdlePolicyController.CpuUsage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the undo's workers as {@link BackgroundThreads}, and runs an {@link IdlePolicyController} for them. */
public final class WorkerThreads implements ThreadFactory {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerThreads.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** It makes no call after its thread has exited, because the handle is then invalid. */
    private static final class KernelThread implements IdlePolicyController.Worker {
        private final long javaThreadId = Thread.currentThread().threadId();
        private final MemorySegment handle = LinuxScheduler.getCurrentThread();
        private boolean hasExited;

        @Override
        public long getCpuNanos() {
            return THREADS.getThreadCpuTime(javaThreadId);
        }

        @Override
        public synchronized void setIdlePolicy(boolean isIdle) {
            if (!hasExited && !LinuxScheduler.setIdlePolicy(handle, isIdle)) {
                LOG.warn("Cannot change the scheduling policy of thread {}", javaThreadId);
            }
        }

        synchronized void markExited() {
            setIdlePolicy(false);
            hasExited = true;
        }
    }

    private final ThreadFactory threads = BackgroundThreads.createFactory("undo-worker-");
    private final IdlePolicyController controller =
            new IdlePolicyController(System::nanoTime, WorkerThreads::readUsage);
    private final boolean usesIdlePolicy = LinuxScheduler.IS_AVAILABLE && canLeaveIdlePolicy();

    /** {@code timer} must run no other task, and must outlast the workers. */
    public WorkerThreads(ScheduledExecutorService timer) {
        if (usesIdlePolicy) {
            long intervalMs = IdlePolicyController.INTERVAL_MS;
            timer.scheduleWithFixedDelay(controller::updatePolicies, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
        } else {
            LOG.info("Undos leave some cores idle, because this process may not take a thread out of SCHED_IDLE");
        }
    }

    /** The kernel lets every thread enter the policy, so a temporary one tries the way back. */
    private static boolean canLeaveIdlePolicy() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            MemorySegment thread = LinuxScheduler.getCurrentThread();
                            return LinuxScheduler.setIdlePolicy(thread, true)
                                    && LinuxScheduler.setIdlePolicy(thread, false);
                        },
                        task -> BackgroundThreads.createFactory("undo-probe-")
                                .newThread(task)
                                .start())
                .join();
    }

    private static Optional<CpuUsage> readUsage() {
        // A starved worker can keep the controller's own thread at a safepoint, so nothing could take the policy back.
        if (!SchedulingGroups.isSoleMember(Path.of("/"), ProcessHandle.current().pid())) {
            return Optional.empty();
        }
        return CpuTimes.readCurrent().map(times -> new CpuUsage(times, SYSTEM.getProcessCpuTime()));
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
        // A thread inherits the policy of the one that starts it, which may be a worker.
        thread.setIdlePolicy(false);
        controller.addWorker(thread);
        try {
            task.run();
        } finally {
            thread.markExited();
        }
    }
}
