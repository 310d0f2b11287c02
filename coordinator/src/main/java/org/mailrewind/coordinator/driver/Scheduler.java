package org.mailrewind.coordinator.driver;

import java.util.concurrent.Executor;

/** The coordinator's clock and its single thread. A simulation substitutes a seeded one. */
public interface Scheduler extends Executor {
    /** Returns the wall-clock time in epoch milliseconds. Any thread may call. */
    long getTimeMs();

    /** Returns milliseconds since an arbitrary instant. They never jump. */
    long getMonotonicMs();

    /** Runs {@code task} after {@code delayMs}, never at the same time as another task. Any thread may call. */
    void schedule(long delayMs, Runnable task);

    @Override
    default void execute(Runnable task) {
        schedule(0, task);
    }
}
