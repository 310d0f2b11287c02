package org.mailrewind.shard.undo.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.shard.undo.worker.UndoResources;

/**
 * Keeps one shard's finished replays of one repair, so that the commit replays only the newer verbs. It admits entries
 * while the node's budget lasts and evicts none: each is used once, so eviction would only waste work. Thread-safe.
 */
public final class ReplayCache {
    private final ResolvedRepair repair;
    private final UndoResources resources;
    private final Map<MailboxId, MailboxReplayer> replayers = new HashMap<>();
    private final Map<MailboxId, NodeAddress> holders = new ConcurrentHashMap<>();
    private boolean closed;

    public ReplayCache(ResolvedRepair repair, UndoResources resources) {
        this.repair = repair;
        this.resources = resources;
    }

    /** Returns whether a step is running on this cache's repair, or its commit can still follow. */
    public boolean isNeededIn(UndoState state) {
        return repair.equals(state.getRepair()) && (!state.getDone() || state.getStep() == UndoStep.UNDO_STEP_REPLAY);
    }

    /** Records that a follower keeps these mailboxes' replays. */
    public void setHolder(List<MailboxQueue.Entry> entries, NodeAddress follower) {
        entries.forEach(entry -> holders.put(entry.id(), follower));
    }

    public @Nullable NodeAddress findHolder(MailboxId id) {
        return holders.get(id);
    }

    public void clearHolder(List<MailboxQueue.Entry> entries) {
        entries.forEach(entry -> holders.remove(entry.id()));
    }

    public void clearHolder(NodeAddress follower) {
        holders.values().removeIf(follower::equals);
    }

    /** The caller must not use {@code replayer} afterwards. */
    public synchronized void offer(MailboxReplayer replayer) {
        long sizeBytes = replayer.estimateSizeBytes();
        if (!closed
                && resources.cachedBytes().get() + sizeBytes
                        <= resources.options().cacheBytes()
                && replayers.putIfAbsent(replayer.getId(), replayer) == null) {
            resources.cachedBytes().addAndGet(sizeBytes);
        }
    }

    public synchronized @Nullable MailboxReplayer take(MailboxId id) {
        MailboxReplayer replayer = replayers.remove(id);
        if (replayer != null) {
            resources.cachedBytes().addAndGet(-replayer.estimateSizeBytes());
        }
        return replayer;
    }

    public synchronized void close() {
        closed = true;
        List.copyOf(replayers.keySet()).forEach(this::take);
    }
}
