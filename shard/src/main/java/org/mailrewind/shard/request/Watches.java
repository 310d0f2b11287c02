package org.mailrewind.shard.request;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.RaftException;
import org.mailrewind.store.ChangeListener;

/** The requests that wait on a leader for a folder to change. Thread-safe; futures complete outside the lock. */
public final class Watches {
    private static final int MAX_WATCH_COUNT = 500_000;
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(30);

    /** A change that the apply thread has made. */
    public record Change(MailboxId mailbox, long folderId) {}

    private record Watch(long folderId, CompletableFuture<Boolean> result) {}

    private final Map<MailboxId, Set<Watch>> watchesByMailbox = new HashMap<>();
    private int watchCount;
    private boolean open;

    /** Returns a future that completes at the folder's next change or the timeout. Completing it removes the watch. */
    CompletableFuture<Boolean> add(MailboxId mailbox, long folderId, long timeoutMs) {
        Watch watch = new Watch(folderId, new CompletableFuture<>());
        synchronized (this) {
            if (!open) {
                throw createNotLeaderException();
            }
            if (watchCount == MAX_WATCH_COUNT) {
                throw new RaftException(RaftException.Reason.OVERLOADED, "the shard has " + watchCount + " watches");
            }
            watchCount++;
            watchesByMailbox.computeIfAbsent(mailbox, _ -> new HashSet<>(2)).add(watch);
        }
        watch.result().whenComplete((_, _) -> remove(mailbox, watch));
        return watch.result()
                .completeOnTimeout(false, Math.min(timeoutMs, MAX_TIMEOUT.toMillis()), TimeUnit.MILLISECONDS);
    }

    private synchronized void remove(MailboxId mailbox, Watch watch) {
        watchCount--;
        watchesByMailbox.computeIfPresent(mailbox, (_, watches) -> {
            watches.remove(watch);
            return watches.isEmpty() ? null : watches;
        });
    }

    public void notifyChanges(List<Change> changes) {
        List<Watch> triggered = new ArrayList<>();
        synchronized (this) {
            for (Change change : changes) {
                for (Watch watch : watchesByMailbox.getOrDefault(change.mailbox(), Set.of())) {
                    if (change.folderId() == watch.folderId() || change.folderId() == ChangeListener.ALL_FOLDERS) {
                        triggered.add(watch);
                    }
                }
            }
        }
        triggered.forEach(watch -> watch.result().complete(true));
    }

    public synchronized void open() {
        open = true;
    }

    /** Fails every watch, and refuses new ones until {@link #open}. */
    public void close() {
        List<Watch> watches;
        synchronized (this) {
            open = false;
            watches = watchesByMailbox.values().stream().flatMap(Set::stream).toList();
        }
        watches.forEach(watch -> watch.result().completeExceptionally(createNotLeaderException()));
    }

    private static RaftException createNotLeaderException() {
        return new RaftException(RaftException.Reason.NOT_LEADER, "this replica does not lead the shard");
    }
}
