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
        static final MethodHandle GET_CURRENT_THREAD = linkFunction("pthread_self", ADDRESS);
        static final MethodHandle SET_PRIORITY = linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
        static final MethodHandle SET_POLICY =
                linkFunction("pthread_setschedparam", JAVA_INT, ADDRESS, JAVA_INT, ADDRESS);

        /** A {@code struct sched_param} with the priority 0, which both policies require. */
        static final MemorySegment PARAMETERS = Arena.global().allocate(JAVA_INT);

        private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
        }
    }

    private LinuxScheduler() {}

    /** Returns a {@code pthread_t}, which is valid only until the thread exits. */
    static MemorySegment getCurrentThread() {
        return (MemorySegment) callFunction(Functions.GET_CURRENT_THREAD);
    }

    static void setCurrentNiceValue(int niceValue) {
        callFunction(Functions.SET_PRIORITY, PRIO_PROCESS, 0, niceValue);
    }

    /**
     * Selects {@code SCHED_IDLE} or {@code SCHED_OTHER}, and returns whether the kernel has agreed. Leaving {@code
     * SCHED_IDLE} needs {@code CAP_SYS_NICE}, or an {@code RLIMIT_NICE} that allows the thread's nice value.
     */
    static boolean setIdlePolicy(MemorySegment thread, boolean isIdle) {
        int policy = isIdle ? SCHED_IDLE : SCHED_OTHER;
        return (Integer) callFunction(Functions.SET_POLICY, thread, policy, Functions.PARAMETERS) == 0;
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call of the scheduler failed", e);
        }
    }
}
