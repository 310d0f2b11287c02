package org.mailrewind.shard.undo.pacing;

import java.util.concurrent.ThreadFactory;

/** Creates threads that yield the CPU to others. */
public final class BackgroundThreads {
    /** A fifth of an ordinary thread's weight. Much less would stall an undo for minutes on a saturated machine. */
    private static final int NICE_VALUE = 7;

    private BackgroundThreads() {}

    public static ThreadFactory createFactory(String namePrefix) {
        ThreadFactory threads = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        return task -> threads.newThread(() -> {
            if (LinuxScheduler.IS_AVAILABLE) {
                LinuxScheduler.setCurrentNiceValue(NICE_VALUE);
            }
            task.run();
        });
    }
}
