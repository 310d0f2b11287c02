package org.mailrewind.store.database;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.kv.StorageException;

/**
 * The segments that the rows of a checkpoint describe.
 *
 * @param sequenceNumber RocksDB's number of the last write that the checkpoint includes, or a later one
 */
record CheckpointSegments(long lastSegmentNumber, List<BodySegment> segments, long sequenceNumber) {
    static CheckpointSegments read(StorageEngine engine, Path checkpoint) {
        Generation generation = Generation.openReadOnly(engine, checkpoint);
        try (Snapshot rows = new Snapshot(generation, true)) {
            return new CheckpointSegments(
                    BodySegmentTable.readHead(rows).lastSegmentNumber,
                    BodySegmentTable.listSegments(rows),
                    generation.rocks.getLatestSequenceNumber());
        } finally {
            generation.retire(false).join();
        }
    }

    /** Returns, by file name, how many bytes belong to the checkpoint. */
    Map<String, Long> getFileSizes() {
        return segments.stream()
                .collect(Collectors.toMap(segment -> BodySegmentFiles.getFileName(segment.number()), segment ->
                        (long) segment.sizeBytes()));
    }

    /** Hard-links the files of the database in {@code source} into {@code checkpoint}. */
    void linkFiles(Path source, Path checkpoint) {
        for (String name : getFileSizes().keySet()) {
            try {
                Files.createLink(checkpoint.resolve(name), source.resolve(name));
            } catch (IOException e) {
                throw StorageException.of(source.resolve(name), e);
            }
        }
    }
}
