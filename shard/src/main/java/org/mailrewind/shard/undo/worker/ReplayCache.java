package org.mailrewind.shard.undo.worker;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.StageRanges;

/**
 * Keeps one replica's replays of one repair between tasks: from the replay step to the commit, and from one part of a
 * cutover to the next. It evicts nothing, because each entry is used once. Thread-safe.
 */
public final class ReplayCache {
    private final ResolvedRepair repair;
    private final Map<MailboxId, MailboxWork> entries = new HashMap<>();
    private volatile boolean closed;

    public ReplayCache(ResolvedRepair repair) {
        this.repair = StageRanges.removeUnshortenedStages(repair);
    }

    /** Returns whether the cache is open, and a step is running on its repair or that repair's commit can follow. */
    public boolean isUsableIn(UndoState state) {
        return !closed
                && repair.equals(StageRanges.removeUnshortenedStages(state.getRepair()))
                && (!state.getDone() || state.getStep() == UndoStep.UNDO_STEP_REPLAY);
    }

    /** Takes ownership of {@code work}. */
    synchronized void put(MailboxWork work) {
        if (closed || entries.putIfAbsent(work.replayer.getId(), work) != null) {
            work.close();
        }
    }

    public synchronized boolean contains(MailboxId id) {
        return entries.containsKey(id);
    }

    synchronized @Nullable MailboxWork take(MailboxId id) {
        MailboxWork work = entries.remove(id);
        if (work != null) {
            work.lease.leaveCache();
        }
        return work;
    }

    public synchronized void discard(MailboxId id) {
        MailboxWork work = entries.remove(id);
        if (work != null) {
            work.close();
        }
    }

    public synchronized void close() {
        closed = true;
        entries.values().forEach(MailboxWork::close);
        entries.clear();
    }
}
