package org.mailrewind.backup.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.catalog.RunCatalog;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.shard.recovery.ValueRepairer;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.kv.ValuePointer;

/**
 * Looks in a shard's backup for a segment value that no replica has intact.
 *
 * @param directory takes a checkpoint's files other than segments, and is deleted afterwards
 * @param checkDiskSpace receives the size of those files, and throws if they do not fit
 * @param findRowPointer returns the pointer that the value's row has in those files
 */
public record ValueSearch(
        GroupBackup backup,
        ValuePointer pointer,
        Path directory,
        LongConsumer checkDiskSpace,
        Function<Path, Optional<ValuePointer>> findRowPointer) {
    /**
     * Reads the checkpoints that have the value's position, newest first, and then the log after the latest one that lacks it. If
     * compaction has moved the value since, that checkpoint has its earlier position, with which the search continues.
     *
     * @throws BackupException if the store fails, or the disk lacks space
     */
    public Optional<byte[]> findValue() {
        RunCatalog catalog = backup.readCatalog();
        ValuePointer position = pointer;
        for (Run run : catalog.runs().reversed()) {
            long endIndex = run.getLastIndex();
            for (CheckpointSummary checkpoint : run.getCheckpointsList().reversed()) {
                Manifest manifest = backup.findManifest(GroupBackup.getManifestId(run, checkpoint))
                        .orElse(null);
                if (manifest == null) {
                    continue;
                }
                if (findSegmentFile(manifest, position).isEmpty()) {
                    Optional<byte[]> logged = searchLog(run, checkpoint.getIndex(), endIndex);
                    Optional<ValuePointer> earlier =
                            logged.isPresent() ? Optional.empty() : findIntact(() -> findEarlierPosition(manifest));
                    if (earlier.isEmpty()) {
                        return logged;
                    }
                    position = earlier.get();
                }
                Optional<byte[]> value = readIntactValue(manifest, position);
                if (value.isPresent()) {
                    return value;
                }
                endIndex = Math.min(endIndex, getNextIndex(run, checkpoint));
            }
        }
        return Optional.empty();
    }

    private Optional<ValuePointer> findEarlierPosition(Manifest manifest) {
        List<Manifest.File> files = manifest.getFilesList().stream()
                .filter(file -> !BodySegmentFiles.isSegmentFile(Path.of(file.getName())))
                .toList();
        checkDiskSpace.accept(
                files.stream().mapToLong(Manifest.File::getSizeBytes).sum());
        try {
            Files.createDirectories(directory);
            for (Manifest.File file : files) {
                try (OutputStream output = Files.newOutputStream(directory.resolve(file.getName()))) {
                    for (String blockId : file.getBlockIdsList()) {
                        output.write(backup.readBlock(blockId));
                    }
                }
            }
            return findRowPointer
                    .apply(directory)
                    .filter(row -> row.sizeBytes() == pointer.sizeBytes() && row.checksum() == pointer.checksum());
        } catch (IOException e) {
            throw new BackupException("cannot download a checkpoint to " + directory, e);
        } finally {
            FileUtils.deleteQuietly(directory.toFile());
        }
    }

    private Optional<byte[]> readIntactValue(Manifest manifest, ValuePointer position) {
        return findSegmentFile(manifest, position).flatMap(file -> findIntact(() -> readValue(file, position)));
    }

    /** A checkpoint can contain entries beyond its index, but none beyond that of its successor. */
    private static long getNextIndex(Run run, CheckpointSummary checkpoint) {
        return run.getCheckpointsList().stream()
                .mapToLong(CheckpointSummary::getIndex)
                .filter(index -> index > checkpoint.getIndex())
                .reduce(run.getLastIndex(), Math::min);
    }

    private static Optional<Manifest.File> findSegmentFile(Manifest manifest, ValuePointer position) {
        return manifest.getFilesList().stream()
                .filter(file -> file.getName().equals(BodySegmentFiles.getFileName(position.segmentNumber()))
                        && file.getSizeBytes() >= (long) position.offset() + position.sizeBytes())
                .findFirst();
    }

    private Optional<byte[]> readValue(Manifest.File file, ValuePointer position) {
        ByteString blocks = ByteString.EMPTY;
        int lastBlockIndex = (position.offset() + position.sizeBytes() - 1) / GroupBackup.BLOCK_BYTES;
        for (int index = position.offset() / GroupBackup.BLOCK_BYTES; index <= lastBlockIndex; index++) {
            blocks = blocks.concat(UnsafeByteOperations.unsafeWrap(backup.readBlock(file.getBlockIds(index))));
        }
        int start = position.offset() % GroupBackup.BLOCK_BYTES;
        return Optional.of(blocks.substring(start, start + position.sizeBytes()).toByteArray())
                .filter(position::matchesValue);
    }

    private Optional<byte[]> searchLog(Run run, long index, long endIndex) {
        return LogCoverage.selectRanges(backup.listLogRanges(run.getId(), index).toList(), index, endIndex).stream()
                .flatMap(range -> findIntact(() -> backup.readLogBatch(run.getId(), range).getCommandsList().stream()
                                .map(command -> ValueRepairer.findLoggedValue(command.getPayload(), pointer))
                                .filter(Objects::nonNull)
                                .findFirst())
                        .stream())
                .findFirst();
    }

    private static <T> Optional<T> findIntact(Supplier<Optional<T>> reader) {
        try {
            return reader.get();
        } catch (BackupException.DamagedException _) {
            return Optional.empty();
        }
    }
}
