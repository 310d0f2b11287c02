package org.mailrewind.shard.undo.worker;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.proto.UndoState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the work of one node's undo tasks, as leader and as follower. Thread-safe. */
public final class ReplayMetrics {
    private static final Logger LOG = LoggerFactory.getLogger(ReplayMetrics.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    record Work(long verbCount, long verbCountWithoutSegment, long cpuNanos) {
        Work add(Work other) {
            return new Work(
                    verbCount + other.verbCount,
                    verbCountWithoutSegment + other.verbCountWithoutSegment,
                    cpuNanos + other.cpuNanos);
        }
    }

    private record Key(int shard, long slot) {}

    private record StepWork(long stepId, Work work) {}

    private final Counter verbs;
    private final Counter verbsWithoutSegment;
    private final Map<Key, StepWork> unloggedWork = new ConcurrentHashMap<>();

    ReplayMetrics(MeterRegistry registry) {
        verbs = registry.counter("mailrewind.undo.verbs.replayed");
        verbsWithoutSegment = registry.counter("mailrewind.undo.verbs.without.segment");
    }

    static long readThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    void addTask(int shard, long slot, long stepId, Work work) {
        verbs.increment((double) work.verbCount());
        verbsWithoutSegment.increment((double) work.verbCountWithoutSegment());
        unloggedWork.merge(
                new Key(shard, slot),
                new StepWork(stepId, work),
                (previous, added) -> previous.stepId() == stepId
                        ? new StepWork(stepId, previous.work().add(work))
                        : added);
    }

    /** Logs this node's share of a step that has finished, if it had one. The warm-up's shard has a negative number. */
    public void logStep(ShardContext context, UndoState state) {
        // A log can be applied without a context, but then no task has run.
        if (unloggedWork.isEmpty()) {
            return;
        }
        int shard = context.getShard();
        StepWork step = unloggedWork.remove(new Key(shard, state.getSlot()));
        if (shard >= 0 && step != null && step.stepId() == state.getStepId()) {
            LOG.info(
                    "Shard {} finished {} of undo {}: this node replayed {} verbs, {} of them without a replay segment, and its workers used {} ms of CPU time",
                    shard,
                    state.getStep(),
                    Diffs.formatUndoId(state.getRepair().getUndo()),
                    step.work().verbCount(),
                    step.work().verbCountWithoutSegment(),
                    TimeUnit.NANOSECONDS.toMillis(step.work().cpuNanos()));
        }
    }
}
