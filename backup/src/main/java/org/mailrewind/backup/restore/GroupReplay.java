package org.mailrewind.backup.restore;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.commons.io.FileUtils;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.proto.LogBatch;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.wal.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a state machine to an instant of its group's backup.
 *
 * @param timeMs excluded, like the rewind point of an undo; empty for the end of the run
 * @param onDownload receives the size of each downloaded object before it is written, and ends the replay by throwing
 */
public record GroupReplay(ClusterBackup cluster, GroupSource source, OptionalLong timeMs, LongConsumer onDownload) {
    private static final Logger LOG = LoggerFactory.getLogger(GroupReplay.class);
    private static final int DOWNLOAD_CONCURRENCY = 4;

    private record Download(LogRange range, Supplier<LogBatch> batch) {}

    /** The source's checkpoint is missing or damaged, so the next source may succeed. */
    public static final class CheckpointException extends BackupException {
        private static final long serialVersionUID = 1;

        CheckpointException(String message, Throwable cause) {
            super(message, cause);
        }
    }

    /** One attempt of {@link #replayWithFallback}. */
    public interface SourceReplayer<T> {
        T replaySource(GroupSource source) throws IOException;
    }

    /** The log's share is too high for an instant before the run's end. */
    static long estimateSizeBytes(GroupSource source) {
        return source.getCheckpoint().getSizeBytes()
                + source.getRun().getLogBytes()
                - source.getCheckpoint().getLogBytes();
    }

    /** Returns an index that no applied entry exceeds. {@code downloadDirectory} is deleted afterwards. */
    public long replayInto(
            StateMachine<?, ?> stateMachine, ToLongFunction<ByteString> readTimeMs, Path downloadDirectory)
            throws IOException {
        GroupBackup backup = new GroupBackup(cluster.store(), cluster.id(), source.getGroupId());
        installCheckpoint(backup, stateMachine, downloadDirectory);
        long index =
                Math.max(stateMachine.getAppliedIndex(), source.getCheckpoint().getIndex());
        Set<LogRange> ranges =
                backup.listLogRanges(source.getRun().getId(), index).collect(Collectors.toCollection(HashSet::new));
        long coveredIndex = index;
        Iterator<Download> batches = prefetchBatches(backup, ranges, coveredIndex);
        long endMs = timeMs.orElse(Long.MAX_VALUE);
        long completeMs = 0;
        while (batches.hasNext()) {
            LogBatch batch;
            Download download = batches.next();
            try {
                batch = download.batch().get();
            } catch (BackupException.DamagedException e) {
                if (completeMs >= endMs) {
                    break; // None of its entries was acknowledged before the instant.
                }
                // Another leader's batch may cover the same entries.
                ranges.remove(download.range());
                long nextIndex = coveredIndex + 1;
                if (ranges.stream()
                        .noneMatch(range -> range.firstIndex() <= nextIndex && nextIndex <= range.lastIndex())) {
                    throw e;
                }
                batches = prefetchBatches(backup, ranges, coveredIndex);
                continue;
            }
            coveredIndex = batch.getLastIndex();
            completeMs = Math.max(completeMs, batch.getCompleteMs());
            onDownload.accept(batch.getSerializedSize());
            for (LogBatch.Command command : batch.getCommandsList()) {
                // An entry's own time is wrong if the clocks were, so it decides only in a batch that does not end
                // earlier.
                if (command.getIndex() > source.getRun().getLastIndex()
                        || (batch.getCommittedMs() >= endMs && readTimeMs.applyAsLong(command.getPayload()) >= endMs)) {
                    return index;
                }
                if (command.getIndex() > index) {
                    index = command.getIndex();
                    stateMachine.apply(index, command.getPayload(), null);
                    stateMachine.endBatch(index);
                }
            }
        }
        return index;
    }

    /**
     * Replays the first of {@code sources} whose checkpoint is intact.
     *
     * @return what {@code replayer} has returned for that source
     */
    public static <T> T replayWithFallback(List<GroupSource> sources, SourceReplayer<T> replayer) throws IOException {
        try {
            return replayer.replaySource(sources.getFirst());
        } catch (CheckpointException e) {
            if (sources.size() == 1) {
                throw e;
            }
            LOG.warn("Restoring from an earlier checkpoint, because {}", e.getMessage());
            return replayWithFallback(sources.subList(1, sources.size()), replayer);
        }
    }

    private Iterator<Download> prefetchBatches(GroupBackup backup, Set<LogRange> ranges, long index) {
        return LogCoverage.selectRanges(ranges, index, source.getRun().getLastIndex()).stream()
                .gather(Gatherers.mapConcurrent(
                        DOWNLOAD_CONCURRENCY, range -> new Download(range, prefetchBatch(backup, range))))
                .iterator();
    }

    /** The instant may precede the batch, so its damage counts only when the batch is used. */
    private Supplier<LogBatch> prefetchBatch(GroupBackup backup, LogRange range) {
        try {
            LogBatch batch = backup.readLogBatch(source.getRun().getId(), range);
            return () -> batch;
        } catch (BackupException.DamagedException e) {
            return () -> {
                throw e;
            };
        }
    }

    private void installCheckpoint(GroupBackup backup, StateMachine<?, ?> stateMachine, Path directory)
            throws IOException {
        try {
            downloadCheckpoint(backup, directory);
            stateMachine.installCheckpoint(directory);
        } catch (BackupException.DamagedException e) {
            throw new CheckpointException(BackupException.describeFailure(e), e);
        } finally {
            FileUtils.deleteDirectory(directory.toFile());
        }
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
        Iterator<byte[]> blocks = GroupBackup.listBlockIds(manifest).toList().stream()
                .gather(Gatherers.mapConcurrent(DOWNLOAD_CONCURRENCY, backup::readBlock))
                .iterator();
        for (Manifest.File file : manifest.getFilesList()) {
            try (OutputStream output = Files.newOutputStream(directory.resolve(file.getName()))) {
                for (int count = 0; count < file.getBlockIdsCount(); count++) {
                    byte[] block = blocks.next();
                    onDownload.accept(block.length);
                    output.write(block);
                }
            }
            DurableFiles.sync(directory.resolve(file.getName()));
        }
    }
}
