package org.mailrewind.backup.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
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

/** Looks in a shard's backup for a segment value that no replica has intact. */
public record ValueSearch(GroupBackup backup, ValuePointer pointer) {
    /**
     * Reads the checkpoints that have the value's position, newest first, and then the log after the latest one that lacks it.
     *
     * @throws BackupException if the store fails
     */
    public Optional<byte[]> findValue() {
        RunCatalog catalog = backup.readCatalog();
        for (Run run : catalog.runs().reversed()) {
            long endIndex = run.getLastIndex();
            for (CheckpointSummary checkpoint : run.getCheckpointsList().reversed()) {
                Optional<Manifest> manifest = backup.findManifest(GroupBackup.getManifestId(run, checkpoint));
                Optional<Manifest.File> file = manifest.flatMap(this::findSegmentFile);
                Optional<byte[]> value = file.flatMap(segment -> findIntact(() -> readValue(segment)));
                if (value.isPresent()) {
                    return value;
                }
                if (file.isPresent()) {
                    endIndex = Math.min(endIndex, getNextIndex(run, checkpoint));
                } else if (manifest.isPresent()) {
                    return searchLog(run, checkpoint.getIndex(), endIndex);
                }
            }
        }
        return Optional.empty();
    }

    /** A checkpoint can contain entries beyond its index, but none beyond that of its successor. */
    private static long getNextIndex(Run run, CheckpointSummary checkpoint) {
        return run.getCheckpointsList().stream()
                .mapToLong(CheckpointSummary::getIndex)
                .filter(index -> index > checkpoint.getIndex())
                .reduce(run.getLastIndex(), Math::min);
    }

    private Optional<Manifest.File> findSegmentFile(Manifest manifest) {
        return manifest.getFilesList().stream()
                .filter(file -> file.getName().equals(BodySegmentFiles.getFileName(pointer.segmentNumber()))
                        && file.getSizeBytes() >= (long) pointer.offset() + pointer.sizeBytes())
                .findFirst();
    }

    private Optional<byte[]> readValue(Manifest.File file) {
        ByteString blocks = ByteString.EMPTY;
        int lastBlockIndex = (pointer.offset() + pointer.sizeBytes() - 1) / GroupBackup.BLOCK_BYTES;
        for (int index = pointer.offset() / GroupBackup.BLOCK_BYTES; index <= lastBlockIndex; index++) {
            blocks = blocks.concat(UnsafeByteOperations.unsafeWrap(backup.readBlock(file.getBlockIds(index))));
        }
        int start = pointer.offset() % GroupBackup.BLOCK_BYTES;
        return Optional.of(blocks.substring(start, start + pointer.sizeBytes()).toByteArray())
                .filter(pointer::matchesValue);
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

    private static Optional<byte[]> findIntact(Supplier<Optional<byte[]>> reader) {
        try {
            return reader.get();
        } catch (BackupException.DamagedException _) {
            return Optional.empty();
        }
    }
}
