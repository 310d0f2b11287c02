package org.mailrewind.backup.restore;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import org.apache.commons.io.FileUtils;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.proto.LogBatch;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.wal.DurableFiles;

/**
 * Brings a state machine to an instant of its group's backup.
 *
 * @param timeMs empty for the end of the run
 * @param onDownload receives the size of each downloaded object
 */
record GroupReplay(ClusterBackup cluster, GroupSource source, OptionalLong timeMs, LongConsumer onDownload) {
    private static final int DOWNLOAD_CONCURRENCY = 4;

    /** The log's share is too high for an instant before the run's end. */
    static long estimateSizeBytes(GroupSource source) {
        return source.getCheckpoint().getSizeBytes()
                + source.getRun().getLogBytes()
                - source.getCheckpoint().getLogBytes();
    }

    /** Returns an index that no applied entry exceeds. {@code downloadDirectory} is deleted afterwards. */
    long replayInto(StateMachine<?, ?> stateMachine, ToLongFunction<ByteString> readTimeMs, Path downloadDirectory)
            throws IOException {
        GroupBackup backup = new GroupBackup(cluster.store(), cluster.id(), source.getGroupId());
        try {
            downloadCheckpoint(backup, downloadDirectory);
            stateMachine.installCheckpoint(downloadDirectory);
        } finally {
            FileUtils.deleteDirectory(downloadDirectory.toFile());
        }
        long index =
                Math.max(stateMachine.getAppliedIndex(), source.getCheckpoint().getIndex());
        Iterator<LogBatch> batches = LogCoverage.listRanges(backup, source.getRun(), index).stream()
                .gather(Gatherers.mapConcurrent(
                        DOWNLOAD_CONCURRENCY, range -> backup.readLogBatch(source.getRun(), range)))
                .iterator();
        long endMs = timeMs.orElse(Long.MAX_VALUE);
        while (batches.hasNext()) {
            LogBatch batch = batches.next();
            onDownload.accept(batch.getSerializedSize());
            boolean hasEnded = false;
            for (LogBatch.Command command : batch.getCommandsList()) {
                // An entry's own time is wrong if the clocks were, so it decides only in a batch that ends later.
                hasEnded = hasEnded
                        || (batch.getCommittedMs() > endMs && readTimeMs.applyAsLong(command.getPayload()) > endMs);
                if (!hasEnded && command.getIndex() > index) {
                    index = command.getIndex();
                    stateMachine.apply(index, command.getPayload(), null);
                    stateMachine.endBatch(index);
                }
            }
            if (hasEnded) {
                break;
            }
        }
        return index;
    }

    private void downloadCheckpoint(GroupBackup backup, Path directory) throws IOException {
        FileUtils.deleteDirectory(directory.toFile());
        DurableFiles.createDirectories(directory);
        long freeBytes = Files.getFileStore(directory).getUsableSpace();
        if (source.getCheckpoint().getSizeBytes() > freeBytes / 10 * 9) {
            throw new BackupException(
                    source.getGroupId() + " needs " + source.getCheckpoint().getSizeBytes() + " bytes, and " + directory
                            + " has " + freeBytes + " free");
        }
        Manifest manifest = backup.readManifest(GroupBackup.getManifestId(source.getRun(), source.getCheckpoint()));
        Iterator<byte[]> blocks =
                manifest.getFilesList().stream().flatMap(file -> file.getBlockIdsList().stream()).toList().stream()
                        .gather(Gatherers.mapConcurrent(DOWNLOAD_CONCURRENCY, backup::readBlock))
                        .iterator();
        for (Manifest.File file : manifest.getFilesList()) {
            try (OutputStream output = Files.newOutputStream(directory.resolve(file.getName()))) {
                for (int count = 0; count < file.getBlockIdsCount(); count++) {
                    byte[] block = blocks.next();
                    output.write(block);
                    onDownload.accept(block.length);
                }
            }
            DurableFiles.sync(directory.resolve(file.getName()));
        }
    }
}
