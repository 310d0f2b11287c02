package org.mailrewind.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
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
import org.mailrewind.shard.ShardHost;
import org.mailrewind.shard.StoppedReplica;

/** A temporary, read-only copy of one mailbox's shard at an instant, from which that mailbox is exported. Thread-safe. */
public final class ShardCopy implements AutoCloseable {
    private final String sourceId;
    private final long timeMs;
    private final Path directory;
    private final StoppedReplica replica;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private volatile long lastReadNanos = System.nanoTime();
    private boolean isClosed;

    private ShardCopy(String sourceId, long timeMs, Path directory, StoppedReplica replica) {
        this.sourceId = sourceId;
        this.timeMs = timeMs;
        this.directory = directory;
        this.replica = replica;
    }

    /** {@code directory} is created, and deleted with the copy. */
    public static ShardCopy downloadShard(
            ClusterBackup backup,
            Address address,
            OptionalLong timeMs,
            Path directory,
            ShardHost shards,
            Progress progress)
            throws IOException {
        GroupSource source = backup.selectSource(
                MailboxId.of(address).getShardIndex(backup.readDescriptor().getShardCount()), timeMs);
        ShardCopy copy = new ShardCopy(
                backup.id(),
                timeMs.orElse(source.getRun().getCompleteMs()),
                directory,
                shards.openShardCopy(directory.resolve("state")));
        AtomicLong doneBytes = new AtomicLong();
        try {
            new GroupReplay(
                            backup,
                            source,
                            timeMs,
                            sizeBytes -> progress.update(
                                    doneBytes.addAndGet(sizeBytes), GroupReplay.estimateSizeBytes(source)))
                    .replayInto(
                            copy.replica.getStateMachine(),
                            StoppedReplica::readEntryTimeMs,
                            directory.resolve("download"));
        } catch (IOException | RuntimeException e) {
            copy.close();
            throw e;
        }
        copy.lastReadNanos = System.nanoTime();
        return copy;
    }

    public String getSourceId() {
        return sourceId;
    }

    public long getTimeMs() {
        return timeMs;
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
