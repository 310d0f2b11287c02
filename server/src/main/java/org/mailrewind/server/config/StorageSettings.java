package org.mailrewind.server.config;

import java.time.Duration;

/** The {@code storage} section. */
public record StorageSettings(
        @Setting(
                value = "Memory outside the Java heap for the block cache and write buffers of all replicas.",
                defaultValue = "2GiB")
        ByteSize memory,

        @Setting(value = "How far back an undo can rewind. Use the same value on every node.", defaultValue = "7d")
        Duration retention,

        @Setting(
                value = "The limit on one shard's history and removed mail. Reaching it shortens the retention window.",
                defaultValue = "1TiB")
        ByteSize retentionBudget,

        @Setting(
                value =
                        "For how long the same bytes from one sender count as a retry. Use the same value on every node.",
                defaultValue = "7d")
        Duration duplicateWindow,

        @Setting(
                value = "The bytes per second that the node reads in the background to verify checksums.",
                defaultValue = "8MiB")
        ByteSize scrubRate,

        @Setting(
                value = "The free disk space below which writes are refused with a retryable error.",
                defaultValue = "512MiB")
        ByteSize diskReserve,

        @Setting(value = "The bytes per second that the node spends on copying replicas.", defaultValue = "200MiB")
        ByteSize transferRate,

        @Setting(
                value =
                        "The size of the Raft log that the node's replicas share. It grows to twice this during an undo, and to four times while a follower is down, or more for large shards.",
                defaultValue = "1GiB")
        ByteSize logSize) {
    private static final long MIN_MEMORY_BYTES = 32L << 20;
    private static final long MIN_LOG_BYTES = 2L << 20;

    /** Far above the duration of a transaction, whose completion needs its duplicate record. */
    private static final Duration MIN_DUPLICATE_WINDOW = Duration.ofHours(1);

    public StorageSettings {
        if (memory.bytes() < MIN_MEMORY_BYTES) {
            throw new InvalidSettingException("memory", "the minimum is " + new ByteSize(MIN_MEMORY_BYTES));
        }
        retentionBudget.requirePositive("retention_budget");
        if (duplicateWindow.compareTo(MIN_DUPLICATE_WINDOW) < 0) {
            throw new InvalidSettingException(
                    "duplicate_window", "the minimum is " + MIN_DUPLICATE_WINDOW.toHours() + "h");
        }
        scrubRate.requirePositive("scrub_rate");
        transferRate.requirePositive("transfer_rate");
        if (logSize.bytes() < MIN_LOG_BYTES) {
            throw new InvalidSettingException("log_size", "the minimum is " + new ByteSize(MIN_LOG_BYTES));
        }
    }
}
