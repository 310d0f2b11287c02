package org.mailrewind.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.mailrewind.raft.proto.FileSizes;

/**
 * Declares the files of a {@linkplain StateMachine#writeCheckpoint checkpoint} that are hard links to append-only files.
 * Only the declared prefix of each is checksummed and transferred.
 */
public final class GrowingFiles {
    private static final String FILE_NAME = "growing-files";

    private GrowingFiles() {}

    /** Records, by file name, how many bytes belong to the checkpoint in {@code directory}. */
    public static void writeSizes(Path directory, Map<String, Long> sizes) {
        try {
            Files.write(
                    directory.resolve(FILE_NAME),
                    FileSizes.newBuilder().putAllSizes(sizes).build().toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns what {@link #writeSizes} has recorded, if anything, and removes that record from {@code directory}. */
    public static Map<String, Long> takeSizes(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (Files.notExists(file)) {
            return Map.of();
        }
        Map<String, Long> sizes = FileSizes.parseFrom(Files.readAllBytes(file)).getSizesMap();
        Files.delete(file);
        return sizes;
    }
}
