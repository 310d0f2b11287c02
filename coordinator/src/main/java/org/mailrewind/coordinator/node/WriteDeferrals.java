package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.mailrewind.raft.wal.DurableFiles;

/**
 * The shards that defer writes on this node, because a forced recovery has left it their only copy. Each has an empty file,
 * so a restart does not end the deferral. Only the survivor can lead meanwhile, so no other node needs to know. Thread-safe.
 */
final class WriteDeferrals {
    private static final String FILE_PREFIX = "single-copy-";

    private final Path directory;
    private final BiConsumer<Integer, Boolean> listener;
    private final Set<Integer> shards = ConcurrentHashMap.newKeySet();

    /** {@code listener} receives a shard and whether it defers writes, starting with the stored deferrals. */
    WriteDeferrals(Path directory, BiConsumer<Integer, Boolean> listener) throws IOException {
        this.directory = directory;
        this.listener = listener;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PREFIX + "*")) {
            files.forEach(file ->
                    shards.add(Integer.valueOf(file.getFileName().toString().substring(FILE_PREFIX.length()))));
        }
        shards.forEach(shard -> listener.accept(shard, true));
    }

    boolean contains(int shard) {
        return shards.contains(shard);
    }

    List<Integer> listShards() {
        return List.copyOf(shards);
    }

    /** Durable on return. */
    synchronized void setDeferred(int shard, boolean isDeferred) {
        if (isDeferred == shards.contains(shard)) {
            return;
        }
        Path file = directory.resolve(FILE_PREFIX + shard);
        try {
            if (isDeferred) {
                Files.write(file, new byte[0]);
            } else {
                Files.deleteIfExists(file);
            }
            DurableFiles.sync(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot update " + file, e);
        }
        var _ = isDeferred ? shards.add(shard) : shards.remove(shard);
        listener.accept(shard, isDeferred);
    }
}
