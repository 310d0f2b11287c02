package org.mailrewind.store.kv;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** File operations that the database and the body segments share. */
public final class StorageFiles {
    private StorageFiles() {}

    public static List<Path> listDirectory(Path path) throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.toList();
        }
    }

    /** Unlike a {@code FileChannel}, this kind of channel is not closed by an interrupt. */
    public static void sync(Path path) throws IOException {
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }
}
