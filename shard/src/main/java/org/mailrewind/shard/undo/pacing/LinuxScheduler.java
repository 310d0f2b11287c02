package org.mailrewind.shard.undo.pacing;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The scheduling attributes of single threads. The JVM ignores {@link Thread#setPriority} on Linux. */
final class LinuxScheduler {
    /** Elsewhere, {@code setpriority} would lower the whole process. No method may be called there. */
    static final boolean IS_AVAILABLE = "Linux".equals(System.getProperty("os.name"));

    private static final int PRIO_PROCESS = 0;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;

    /** Linked on first use. */
    private static final class Functions {
        static final MethodHandle GET_THREAD_ID = linkFunction("gettid");
        static final MethodHandle SET_PRIORITY = linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
        static final MethodHandle SET_SCHEDULER = linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

        /** A {@code struct sched_param} with the priority 0, which both policies require. */
        static final MemorySegment PARAMETERS = Arena.global().allocate(JAVA_INT);

        private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
        }
    }

    private LinuxScheduler() {}

    static int getCurrentThreadId() {
        return callFunction(Functions.GET_THREAD_ID);
    }

    static void setCurrentNiceValue(int niceValue) {
        callFunction(Functions.SET_PRIORITY, PRIO_PROCESS, 0, niceValue);
    }

    /**
     * Selects {@code SCHED_IDLE} or {@code SCHED_OTHER}, and returns whether the kernel has agreed. Leaving {@code
     * SCHED_IDLE} needs {@code CAP_SYS_NICE}, or an {@code RLIMIT_NICE} that allows the thread's nice value.
     */
    static boolean setIdlePolicy(int threadId, boolean isIdle) {
        return callFunction(Functions.SET_SCHEDULER, threadId, isIdle ? SCHED_IDLE : SCHED_OTHER, Functions.PARAMETERS)
                == 0;
    }

    private static int callFunction(MethodHandle function, Object... arguments) {
        try {
            return (Integer) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call of the scheduler failed", e);
        }
    }
}
