package org.mailrewind.model;

import java.util.List;

/** Recognizes I/O errors that say nothing about the stored data. Neither the JDK nor RocksDB exposes errno. */
public final class ResourceErrors {
    /** ENOSPC and EDQUOT. */
    private static final List<String> DISK_FULL_MESSAGES = List.of("No space left on device", "Disk quota exceeded");

    /** EMFILE and ENFILE. */
    private static final String DESCRIPTOR_LIMIT_MESSAGE = "Too many open files";

    private ResourceErrors() {}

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
