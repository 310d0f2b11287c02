package org.mailrewind.shard.undo.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.StageRanges;

/**
 * Keeps one replica's replays of one repair between tasks: from the replay step to the commit, and from one part of a
 * cutover to the next, whichever replica leads. It evicts nothing, because each entry is used once. Thread-safe.
 */
public final class ReplayCache {
    private final ResolvedRepair repair;
    private final Map<MailboxId, MailboxWork> entries = new HashMap<>();
    private final Set<MailboxId> lockedIds = new HashSet<>();
    private final Set<MailboxId> longRunningIds = new HashSet<>();
    private final Set<MailboxId> finishedIds = new HashSet<>();
    private boolean isLeading;
    private boolean isPaused;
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

    /**
     * Only a leader keeps entries beyond the cache's size limit. A follower may never be asked for such an entry, whose
     * memory the shards that its node leads can be waiting for.
     */
    synchronized void setLeading(boolean leading) {
        isLeading = leading;
        if (!leading) {
            evictExcessEntries();
        }
    }

    /** A paused step keeps no entries beyond the size limit either, because other undos would wait for their memory. */
    synchronized void setPaused(boolean paused) {
        boolean startsPause = paused && !isPaused;
        isPaused = paused;
        if (startsPause) {
            evictExcessEntries();
        }
    }

    private void evictExcessEntries() {
        List.copyOf(entries.keySet()).stream().map(this::take).forEach(work -> {
            if (work != null) {
                put(work);
            }
        });
    }

    /** Returns false if another task is processing the mailbox. Otherwise call {@link #unlock} afterwards. */
    synchronized boolean tryLock(MailboxId id) {
        return lockedIds.add(id);
    }

    synchronized void unlock(MailboxId id) {
        lockedIds.remove(id);
    }

    synchronized boolean isLocked(MailboxId id) {
        return lockedIds.contains(id);
    }

    /** Takes ownership of {@code work}. */
    synchronized void put(MailboxWork work) {
        work.lease.leaveCache();
        if (closed
                || finishedIds.contains(work.replayer.getId())
                || !(work.lease.tryEnterCache() || (isLeading && !isPaused))
                || entries.putIfAbsent(work.replayer.getId(), work) != null) {
            work.close();
        }
    }

    public synchronized boolean contains(MailboxId id) {
        return entries.containsKey(id) || lockedIds.contains(id);
    }

    /** Includes the mailboxes that tasks are processing. */
    synchronized List<MailboxId> listIds() {
        List<MailboxId> ids = new ArrayList<>(entries.keySet());
        ids.addAll(lockedIds);
        return ids;
    }

    /** Returns whether the mailbox's last part on this replica belonged to a stage. */
    synchronized boolean isStaging(MailboxId id) {
        MailboxWork work = entries.get(id);
        return work != null && work.isStaging();
    }

    /** Notes that the mailbox could become the tail of the commit. */
    public synchronized void markLongRunning(MailboxId id) {
        longRunningIds.add(id);
    }

    public synchronized boolean isLongRunning(MailboxId id) {
        return longRunningIds.contains(id) || isStaging(id);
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

    /** Discards the mailbox's work, and any that a repeated task still returns in this step. */
    public synchronized void markFinished(MailboxId id) {
        finishedIds.add(id);
        discard(id);
    }

    synchronized void beginStep() {
        finishedIds.clear();
    }

    public synchronized void close() {
        closed = true;
        entries.values().forEach(MailboxWork::close);
        entries.clear();
    }
}
