package org.mailrewind.shard.extension;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Creates threads that get only the CPU time that others leave. The JVM ignores
 * {@link Thread#setPriority} on Linux, so this calls {@code nice}.
 */
public final class BackgroundThreads {
    private static final int NICE_INCREMENT = 15;

    /** Elsewhere, {@code nice} would lower the whole process. */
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
        MethodHandle nice = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("nice"),
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
        try {
            nice.invoke(NICE_INCREMENT);
        } catch (Throwable e) {
            throw new IllegalStateException("nice(" + NICE_INCREMENT + ") failed", e);
        }
    }
}
