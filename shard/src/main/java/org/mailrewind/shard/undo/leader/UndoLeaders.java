package org.mailrewind.shard.undo.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.shard.undo.rescan.SpamScanner;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.StepSessions;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;

/** Keeps an {@link UndoLeader} for each slot that has work or a request in progress. Thread-safe. */
public final class UndoLeaders {
    private static final class Entry {
        final UndoLeader leader;
        int requestCount;

        Entry(UndoLeader leader) {
            this.leader = leader;
        }
    }

    private final ShardContext shard;
    private final UndoResources resources;
    private final StepSessions sessions;
    private final SpamScanner scanner;
    private final Executor leaderThread;
    private final Map<Long, Entry> entriesBySlot = new HashMap<>();
    private volatile long term = UndoLeader.NOT_LEADING;

    public UndoLeaders(ShardContext shard, UndoResources resources, StepSessions sessions, SpamScanner scanner) {
        this.sessions = sessions;
        this.shard = shard;
        this.resources = resources;
        this.scanner = scanner;
        leaderThread = resources.threads().leader();
    }

    /** Continues the logged steps. */
    public synchronized void startLeading(long newTerm) {
        stopLeading();
        term = newTerm;
        leaderThread.execute(this::resumeSteps);
    }

    public boolean isLeading() {
        return term != UndoLeader.NOT_LEADING;
    }

    /** See {@link UndoLeader#stopLeading}. */
    public synchronized void stopLeading() {
        term = UndoLeader.NOT_LEADING;
        entriesBySlot.values().forEach(entry -> entry.leader.stopLeading());
        entriesBySlot.clear();
    }

    /** See {@link UndoLeader#handleDirective}. */
    public CompletableFuture<UndoProgress> handleDirective(UndoDirective directive) {
        return CompletableFuture.completedFuture(directive).thenComposeAsync(this::dispatchDirective, leaderThread);
    }

    private CompletableFuture<UndoProgress> dispatchDirective(UndoDirective directive) {
        long slot;
        try (ShardView view = shard.openView()) {
            slot = UndoRows.findSlot(view, directive);
        }
        Entry entry = openEntry(slot);
        entry.requestCount++;
        return entry.leader
                .handleDirective(directive)
                .whenCompleteAsync((_, _) -> endRequest(slot, entry), leaderThread);
    }

    private void resumeSteps() {
        if (isLeading()) {
            try (ShardView view = shard.openView()) {
                UndoRows.listActiveStates(view)
                        .forEach(state -> openEntry(state.getSlot()).leader.reconcileJob());
            }
        }
    }

    private synchronized Entry openEntry(long slot) {
        return entriesBySlot.computeIfAbsent(
                slot, _ -> new Entry(new UndoLeader(shard, resources, sessions, scanner, slot, term)));
    }

    private synchronized void endRequest(long slot, Entry entry) {
        if (--entry.requestCount == 0 && entry.leader.isIdle()) {
            entry.leader.stopLeading();
            entriesBySlot.remove(slot, entry);
        }
    }
}
