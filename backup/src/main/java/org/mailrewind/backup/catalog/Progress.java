package org.mailrewind.backup.catalog;

/** Receives how much a long task has read from the backup. */
@FunctionalInterface
public interface Progress {
    /** {@code totalBytes} is an estimate, or zero if there is none. */
    void update(long doneBytes, long totalBytes);
}
