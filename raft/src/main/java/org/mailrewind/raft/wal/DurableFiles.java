package org.mailrewind.raft.wal;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations that survive a power loss. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Syncs a file's content, or a directory's entries. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Creates {@code directory} and its missing ancestors, syncing each new entry. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            sync(parent);
        }
    }

    /** Writes a file's content, and may fail with an {@code E}. */
    @FunctionalInterface
    public interface ContentWriter<E extends Exception> {
        void writeContent(Path temporaryFile, FileChannel channel) throws IOException, E;
    }

    /**
     * Creates or replaces {@code file} atomically. It gets its name only after a successful sync, so no later process
     * finds content there that exists only in the page cache. The caller syncs the directory.
     */
    public static <E extends Exception> void replaceFile(Path file, ContentWriter<E> writer) throws IOException, E {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
        try (FileChannel channel = FileChannel.open(
                temporaryFile,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE)) {
            writer.writeContent(temporaryFile, channel);
            channel.force(true);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
