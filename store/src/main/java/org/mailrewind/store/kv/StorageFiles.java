package org.mailrewind.store.kv;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File operations that the database and the files beside it share. */
public final class StorageFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StorageFiles.class);

    private StorageFiles() {}

    public static List<Path> listDirectory(Path path) throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.toList();
        }
    }

    /** For a file that the next start deletes if it is still there. */
    public static void deleteFileOrWarn(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete {} before the next start", path, e);
        }
    }

    /** Unlike a {@code FileChannel}, this kind of channel is not closed by an interrupt. */
    public static void sync(Path path) throws IOException {
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }
}
