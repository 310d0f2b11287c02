package org.mailrewind.shard.maintenance;

/**
 * Defers a node's periodic background work while it runs an undo, which would get only the cores that this work leaves.
 * A long undo, or a series of them, defers it for at most half of the time. One thread calls {@link #update}.
 */
public final class BackgroundDeferral {
    static final long MAX_DURATION_MS = 30_000;

    private long remainingMs = MAX_DURATION_MS;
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
        active = isUndoRunning && remainingMs > (active ? 0 : MAX_DURATION_MS / 2);
    }
}
