package org.mailrewind.store.database;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.body.BodySegmentTable.Owner;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.StorageFiles;
import org.mailrewind.store.kv.ValuePointer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Verifies the files of a checkpoint against the checksums that were computed in memory, before the bytes were written:
 * those of table blocks, blobs, the MANIFEST and segment values.
 */
public final class CheckpointScan {
    /** Obtains a damaged value from a peer. */
    @FunctionalInterface
    public interface Repairer {
        /** Passes the intact value to {@code writer}, and returns whether the checkpoint is then usable. Blocks. */
        boolean repairValue(ValuePointer pointer, Consumer<byte[]> writer);
    }

    private final Path directory;
    private final Map<String, Long> verifiedSizes;
    private final Repairer repairer;
    private final BooleanSupplier isCancelled;
    private @Nullable String currentFileName;

    /** @param verifiedSizes by file name, the size of the prefix that need not be read */
    public CheckpointScan(
            Path directory, Map<String, Long> verifiedSizes, Repairer repairer, BooleanSupplier isCancelled) {
        this.directory = directory;
        this.verifiedSizes = verifiedSizes;
        this.repairer = repairer;
        this.isCancelled = isCancelled;
    }

    /** Returns whether a file's bytes can be overwritten by a repair. */
    public static boolean isRepairedInPlace(String fileName) {
        return BodySegmentFiles.isSegmentFile(Path.of(fileName));
    }

    /** Returns the name of the file in which the scan has failed, or null if that is unknown. */
    public @Nullable String getFailedFileName() {
        return currentFileName;
    }

    void verifyFiles(StorageEngine engine, BooleanSupplier isClosing) throws IOException {
        Runnable checkNotCancelled = () -> {
            if (isCancelled.getAsBoolean() || isClosing.getAsBoolean()) {
                throw new CancellationException("the verification of " + directory + " is cancelled");
            }
        };
        checkNotCancelled.run();
        for (Path file : StorageFiles.listDirectory(directory)) {
            checkNotCancelled.run();
            String name = file.getFileName().toString();
            if (!verifiedSizes.containsKey(name)) {
                currentFileName = name;
                if (name.endsWith(".sst")) {
                    verifyTable(engine, file);
                } else if (name.endsWith(".blob")) {
                    BlobFile.verifyRecords(file);
                } else if (name.startsWith(ManifestFile.NAME_PREFIX)) {
                    ManifestFile.verifyRecords(file);
                }
            }
        }
        currentFileName = null;
        Generation checkpoint = Generation.openReadOnly(engine, directory);
        try (Snapshot rows = new Snapshot(checkpoint, true);
                ReadOptions options = new ReadOptions()) {
            for (BodySegment segment : BodySegmentTable.listSegments(rows)) {
                String name = BodySegmentFiles.getFileName(segment.number());
                int startOffset = Math.clamp(verifiedSizes.getOrDefault(name, 0L), 0, segment.sizeBytes());
                try (Cursor owners = BodySegmentTable.scanOwners(rows, segment, startOffset)) {
                    while (owners.next()) {
                        checkNotCancelled.run();
                        Owner owner = Owner.decode(owners.getKey(), owners.getValue());
                        ValuePointer pointer = ValuePointer.decode(
                                owner.family(), checkpoint.getRow(options, owner.family(), owner.key()));
                        if (pointer != null && owner.matchesPointer(segment.number(), pointer)) {
                            verifyValue(checkpoint.segmentFiles, pointer);
                        }
                    }
                }
            }
        } finally {
            checkpoint.retire(false).join();
        }
    }

    private static void verifyTable(StorageEngine engine, Path file) {
        try (Options options = engine.createTableReaderOptions();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw StorageException.of(e);
        }
    }

    private void verifyValue(BodySegmentFiles files, ValuePointer pointer) {
        try {
            var _ = files.readValue(pointer);
        } catch (StorageException e) {
            if (e.getDamagedValue() == null
                    || !repairer.repairValue(pointer, value -> files.repairValue(pointer, value))) {
                currentFileName = BodySegmentFiles.getFileName(pointer.segmentNumber());
                throw e;
            }
        }
    }
}
