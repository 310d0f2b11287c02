package org.mailrewind.shard.undo;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.ResolvedRepair;

/**
 * Keeps one shard's finished replays of one repair, so that the commit replays only the newer verbs. It admits entries
 * while the node's budget lasts and evicts none: each is used once, so eviction would only waste work. Thread-safe.
 */
final class ReplayCache {
    private final ResolvedRepair repair;
    private final UndoResources resources;
    private final Map<MailboxId, MailboxReplayer> replayers = new HashMap<>();
    private boolean closed;

    ReplayCache(ResolvedRepair repair, UndoResources resources) {
        this.repair = repair;
        this.resources = resources;
    }

    boolean isFor(ResolvedRepair other) {
        return repair.equals(other);
    }

    /** The caller must not use {@code replayer} afterwards. */
    synchronized void offer(MailboxReplayer replayer) {
        long sizeBytes = replayer.estimateSizeBytes();
        if (!closed
                && resources.cachedBytes().get() + sizeBytes
                        <= resources.options().cacheBytes()
                && replayers.putIfAbsent(replayer.getId(), replayer) == null) {
            resources.cachedBytes().addAndGet(sizeBytes);
        }
    }

    synchronized @Nullable MailboxReplayer take(MailboxId id) {
        MailboxReplayer replayer = replayers.remove(id);
        if (replayer != null) {
            resources.cachedBytes().addAndGet(-replayer.estimateSizeBytes());
        }
        return replayer;
    }

    synchronized void close() {
        closed = true;
        List.copyOf(replayers.keySet()).forEach(this::take);
    }
}
