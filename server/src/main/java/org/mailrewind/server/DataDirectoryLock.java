package org.mailrewind.server;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;

/** Keeps a second process out of a data directory. The kernel releases the lock when its holder dies. */
final class DataDirectoryLock {
    /** A process that was just killed holds its lock and its ports until its last thread has exited. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private DataDirectoryLock() {}

    /** Creates {@code directory} if needed, private to its owner, and locks it until the result is closed. */
    static FileChannel acquireLock(Path directory) throws IOException, InterruptedException {
        if (!Files.isDirectory(directory)) {
            Files.setPosixFilePermissions(
                    Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
        }
        FileChannel channel =
                FileChannel.open(directory.resolve("node.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (channel.tryLock() == null) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                channel.close();
                throw new IOException("another process is using the data_directory " + directory + "; stop it first");
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return channel;
    }
}
