package org.mailrewind.shard.maintenance;

/**
 * Defers a node's periodic background work while it runs an undo, which would get only the cores that this work leaves.
 * A long undo, or a series of them, defers it for at most half of the time. One thread calls {@link #update}.
 *
 * <p>A node that has finished its part of a phase still replicates for slower nodes, and a compaction that it started
 * then would run into the next phase. So a deferral outlasts the undo work by that work's own duration.
 */
public final class BackgroundDeferral {
    static final long MAX_DURATION_MS = 60_000;
    static final long MAX_EXTENSION_MS = 15_000;

    private long remainingMs = MAX_DURATION_MS;
    private long extensionMs;
    private volatile boolean active;

    public boolean isActive() {
        return active;
    }

    /** Returns a periodic task that skips its runs during a deferral. */
    public Runnable wrapTask(Runnable task) {
        return () -> {
            if (!active) {
                task.run();
            }
        };
    }

    public void update(boolean isUndoRunning, long elapsedMs) {
        remainingMs = Math.min(MAX_DURATION_MS, remainingMs + (active ? -elapsedMs : elapsedMs));
        extensionMs = Math.clamp(extensionMs + (isUndoRunning ? elapsedMs : -elapsedMs), 0, MAX_EXTENSION_MS);
        active = extensionMs > 0 && remainingMs > (active ? 0 : MAX_DURATION_MS / 4);
    }
}
