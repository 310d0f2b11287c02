package org.mailrewind.model;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.List;

/**
 * Recognizes I/O errors that say nothing about the stored data. Neither the JDK nor RocksDB exposes errno, so this
 * class matches the text of {@code strerror} in the C locale: see {@link #disableMessageTranslation}.
 */
public final class ResourceErrors {
    /** ENOSPC and EDQUOT. */
    private static final List<String> DISK_FULL_MESSAGES = List.of("No space left on device", "Disk quota exceeded");

    /** EMFILE and ENFILE. */
    private static final String DESCRIPTOR_LIMIT_MESSAGE = "Too many open files";

    /** The value in glibc and musl. */
    private static final int LC_MESSAGES = 5;

    private ResourceErrors() {}

    /**
     * Sets this process's {@code LC_MESSAGES} to the C locale, in which {@code strerror} also ignores {@code LANGUAGE}.
     * Call it before any I/O whose errors are classified. The encoding of file names stays as it is.
     */
    public static void disableMessageTranslation() {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setlocale"),
                            FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
                    .invoke(LC_MESSAGES, arena.allocateFrom("C"));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot set LC_MESSAGES to the C locale", e);
        }
    }

    public static boolean isDiskFull(Throwable failure) {
        return DISK_FULL_MESSAGES.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
    }

    /** Returns whether {@code failure} or one of its causes reports a lack of disk space or file descriptors. */
    public static boolean isCausedByShortage(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (isDiskFull(cause) || String.valueOf(cause.getMessage()).contains(DESCRIPTOR_LIMIT_MESSAGE)) {
                return true;
            }
        }
        return false;
    }
}
