package org.mailrewind.shard.undo.worker;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.shard.undo.pacing.Pacer;
import org.mailrewind.shard.undo.pacing.UndoMemory;

/**
 * What the undo engines of one node share.
 *
 * @param followerMailboxes counts the mailboxes of the tasks that this node has accepted as a follower
 */
public record UndoResources(
        UndoOptions options,
        Threads threads,
        Pacer pacer,
        UndoMemory memory,
        NodeBacklog backlog,
        ReplayMetrics replayMetrics,
        Counter cutoverConflicts,
        Counter followerMailboxes) {
    /**
     * The node's executors.
     *
     * @param leader the one thread that owns the state of all leaders; its tasks do not block
     * @param workers run with the CPU time that live traffic leaves
     * @param urgent runs the short tasks during which a mailbox's writes are held
     */
    public record Threads(Executor leader, Executor workers, Executor urgent) {}

    public static UndoResources create(
            UndoOptions options, Threads threads, Pacer pacer, MemoryBudget budget, MeterRegistry registry) {
        UndoMemory memory = new UndoMemory(budget, options.cacheBytes());
        registry.gauge("mailrewind.undo.cache.bytes", memory, UndoMemory::getCachedBytes);
        return new UndoResources(
                options,
                threads,
                pacer,
                memory,
                new NodeBacklog(options.workerCount(), pacer::getNanos),
                new ReplayMetrics(registry),
                registry.counter("mailrewind.undo.cutover.conflicts"),
                registry.counter("mailrewind.undo.follower.mailboxes"));
    }
}
