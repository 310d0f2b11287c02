package org.mailrewind.shard.undo;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the undo engines of one node share.
 *
 * @param background runs with the CPU time that live traffic leaves
 * @param urgent runs the short tasks during which a mailbox's writes are held
 */
record UndoResources(
        UndoOptions options,
        Executor background,
        Executor urgent,
        AtomicLong cachedBytes,
        Counter replayedVerbs,
        Counter cutoverConflicts) {

    static UndoResources create(UndoOptions options, Executor background, Executor urgent, MeterRegistry registry) {
        AtomicLong cachedBytes = new AtomicLong();
        registry.gauge("mailrewind.undo.cache.bytes", cachedBytes);
        return new UndoResources(
                options,
                background,
                urgent,
                cachedBytes,
                registry.counter("mailrewind.undo.verbs.replayed"),
                registry.counter("mailrewind.undo.cutover.conflicts"));
    }
}
