package org.mailrewind.shard.undo.pacing;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Creates threads that yield the CPU to others. The JVM ignores
 * {@link Thread#setPriority} on Linux, so this calls {@code setpriority}.
 */
public final class BackgroundThreads {
    /** A fifth of an ordinary thread's weight. Much less would stall an undo for minutes on a saturated machine. */
    private static final int NICE_VALUE = 7;

    private static final int PRIO_PROCESS = 0;

    /** Elsewhere, {@code setpriority} would lower the whole process. */
    private static final boolean HAS_PER_THREAD_NICE = "Linux".equals(System.getProperty("os.name"));

    private BackgroundThreads() {}

    public static ThreadFactory createFactory(String namePrefix) {
        ThreadFactory threads = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        return task -> threads.newThread(() -> {
            if (HAS_PER_THREAD_NICE) {
                lowerCurrentPriority();
            }
            task.run();
        });
    }

    private static void lowerCurrentPriority() {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
        try {
            setPriority.invoke(PRIO_PROCESS, 0, NICE_VALUE);
        } catch (Throwable e) {
            throw new IllegalStateException("setpriority(" + NICE_VALUE + ") failed", e);
        }
    }
}
