package org.mailrewind.shard.undo.worker;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.mailrewind.shard.undo.pacing.ApplyBudget;
import org.mailrewind.shard.undo.pacing.ReplayBatchQueue;

/**
 * What the undo engines of one node share.
 *
 * @param background runs with the CPU time that live traffic leaves
 * @param urgent runs the short tasks during which a mailbox's writes are held
 * @param ownReplays runs the replay batches of this node's leaders on {@code background}
 * @param followerMailboxes counts the mailboxes of the tasks that this node has accepted as a follower
 */
public record UndoResources(
        UndoOptions options,
        Executor background,
        Executor urgent,
        LongSupplier nanoClock,
        LongSupplier threadCpuClock,
        ApplyBudget applyBudget,
        ReplayBatchQueue ownReplays,
        AtomicLong cachedBytes,
        Counter replayedVerbs,
        Counter cutoverConflicts,
        Counter followerMailboxes) {

    public static UndoResources create(
            UndoOptions options,
            Executor background,
            Executor urgent,
            LongSupplier nanoClock,
            LongSupplier threadCpuClock,
            MeterRegistry registry) {
        AtomicLong cachedBytes = new AtomicLong();
        registry.gauge("mailrewind.undo.cache.bytes", cachedBytes);
        return new UndoResources(
                options,
                background,
                urgent,
                nanoClock,
                threadCpuClock,
                new ApplyBudget(options.workerCount(), nanoClock.getAsLong()),
                new ReplayBatchQueue(background),
                cachedBytes,
                registry.counter("mailrewind.undo.verbs.replayed"),
                registry.counter("mailrewind.undo.cutover.conflicts"),
                registry.counter("mailrewind.undo.follower.mailboxes"));
    }

    /** Returns whether the shards that this node leads occupy all of its workers. */
    public boolean hasOwnReplayBacklog() {
        return ownReplays.getBatchCount() >= options.workerCount();
    }
}
