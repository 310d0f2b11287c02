package org.mailrewind.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.apache.commons.io.FileUtils;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.Progress;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.shard.ShardHost;
import org.mailrewind.shard.StoppedReplica;

/** A temporary, read-only copy of one mailbox's shard at an instant, from which that mailbox is exported. Thread-safe. */
public final class ShardCopy implements AutoCloseable {
    /** Covers the copy's write buffers, so that their flush does not make the node defer mail. */
    private static final long DISK_MARGIN_BYTES = 64 << 20;

    private final String sourceId;
    private final long timeMs;
    private final Path directory;
    private final StoppedReplica replica;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private volatile long lastReadNanos = System.nanoTime();
    private volatile long logIndex;
    private boolean isClosed;

    private ShardCopy(String sourceId, long timeMs, Path directory, StoppedReplica replica) {
        this.sourceId = sourceId;
        this.timeMs = timeMs;
        this.directory = directory;
        this.replica = replica;
    }

    /** {@code directory} is created, and deleted with the copy. The download ends if it would use the disk reserve of {@code raft}. */
    public static ShardCopy downloadShard(
            ClusterBackup backup,
            Address address,
            OptionalLong timeMs,
            Path directory,
            ShardHost shards,
            RaftNode raft,
            Progress progress)
            throws IOException {
        List<GroupSource> sources = backup.listSources(
                MailboxId.of(address).getShardIndex(backup.readDescriptor().getShardCount()), timeMs);
        checkDiskSpace(raft, sources.getFirst().getCheckpoint().getSizeBytes());
        ShardCopy copy = new ShardCopy(
                backup.id(),
                timeMs.orElse(sources.getFirst().getRun().getCompleteMs()),
                directory,
                shards.openShardCopy(directory.resolve("state")));
        try {
            copy.logIndex = GroupReplay.replayWithFallback(sources, source -> {
                AtomicLong doneBytes = new AtomicLong();
                return new GroupReplay(backup, source, timeMs, sizeBytes -> {
                            checkDiskSpace(raft, sizeBytes);
                            progress.update(doneBytes.addAndGet(sizeBytes), GroupReplay.estimateSizeBytes(source));
                        })
                        .replayInto(
                                copy.replica.getStateMachine(),
                                StoppedReplica::readEntryTimeMs,
                                directory.resolve("download"));
            });
        } catch (IOException | RuntimeException e) {
            copy.close();
            throw e;
        }
        copy.lastReadNanos = System.nanoTime();
        return copy;
    }

    private static void checkDiskSpace(RaftNode raft, long sizeBytes) {
        long availableBytes = raft.measureAvailableBytes();
        if (availableBytes < sizeBytes + DISK_MARGIN_BYTES) {
            throw new BackupException("the copy of the mailbox's shard needs at least "
                    + ((sizeBytes + DISK_MARGIN_BYTES) >> 20) + " more MiB, and this node has "
                    + (Math.max(0, availableBytes) >> 20)
                    + " MiB above storage.disk_reserve; use another node, or an empty one");
        }
    }

    public String getSourceId() {
        return sourceId;
    }

    public long getTimeMs() {
        return timeMs;
    }

    /** Returns the index up to which the log was applied. Without {@code timeMs}, entries after {@link #getTimeMs} can be among them. */
    public long getLogIndex() {
        return logIndex;
    }

    public long getIdleNanos() {
        return System.nanoTime() - lastReadNanos;
    }

    public <T> T read(Function<StoppedReplica, T> reader) {
        lock.readLock().lock();
        try {
            if (isClosed) {
                throw new BackupException("the copy of the backup has been deleted; run the command again");
            }
            lastReadNanos = System.nanoTime();
            return reader.apply(replica);
        } finally {
            lock.readLock().unlock();
        }
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            if (!isClosed) {
                isClosed = true;
                replica.close();
                FileUtils.deleteQuietly(directory.toFile());
            }
        } finally {
            lock.writeLock().unlock();
        }
    }
}
