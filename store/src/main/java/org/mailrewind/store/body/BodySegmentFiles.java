package org.mailrewind.store.body;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.StorageFiles;
import org.mailrewind.store.kv.ValuePointer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files in one directory. A file is a concatenation of values, and only grows. Thread-safe.
 *
 * <p>Each read opens its file, so no descriptor stays open. Reads and appends use no channel, which an interrupt
 * would close.
 */
public final class BodySegmentFiles {
    private static final Logger LOG = LoggerFactory.getLogger(BodySegmentFiles.class);
    private static final String SUFFIX = ".segment";
    private static final String SYNC_FAILURE_MARKER = "sync-failed";

    /** Steady write-back keeps the sync before a flush from delaying the log's. */
    private static final int BYTES_PER_SYNC = 4 << 20;

    private final Path directory;
    private final Executor syncExecutor;
    private final Object syncLock = new Object();
    private final Map<Long, RandomAccessFile> unsyncedFiles = new HashMap<>();
    private boolean directoryChanged;
    private long bytesSinceSyncRequest;
    private volatile @Nullable IOException syncFailure;

    public BodySegmentFiles(Path directory, Executor syncExecutor) {
        this.directory = directory;
        this.syncExecutor = syncExecutor;
        if (Files.exists(directory.resolve(SYNC_FAILURE_MARKER))) {
            syncFailure = new IOException("a sync failed before the database was opened");
        }
    }

    public static String getFileName(long segmentNumber) {
        return segmentNumber + SUFFIX;
    }

    public static boolean isSegmentFile(Path file) {
        return file.toString().endsWith(SUFFIX);
    }

    public Path getPath(long segmentNumber) {
        return directory.resolve(getFileName(segmentNumber));
    }

    /** Returns the value that {@code row} holds or points to. */
    public byte @Nullable [] loadValue(Family family, byte @Nullable [] row) {
        ValuePointer pointer = ValuePointer.decode(family, row);
        return pointer == null ? row : readValue(pointer);
    }

    public byte[] readValue(ValuePointer pointer) {
        byte[] value = new byte[pointer.sizeBytes()];
        readValue(pointer, value, 0);
        return value;
    }

    /** Reads a value to {@code target} at {@code targetOffset}, and verifies its checksum. */
    void readValue(ValuePointer pointer, byte[] target, int targetOffset) {
        readBytes(pointer, target, targetOffset);
        if (ValuePointer.computeChecksum(target, targetOffset, pointer.sizeBytes()) != pointer.checksum()) {
            throw StorageException.ofDamagedValue(getPath(pointer.segmentNumber()), pointer);
        }
    }

    /** Returns the value's bytes as they are stored, whatever their checksum. */
    public byte[] readUnverifiedValue(ValuePointer pointer) {
        byte[] value = new byte[pointer.sizeBytes()];
        readBytes(pointer, value, 0);
        return value;
    }

    private void readBytes(ValuePointer pointer, byte[] target, int targetOffset) {
        Path path = getPath(pointer.segmentNumber());
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(pointer.offset());
            file.readFully(target, targetOffset, pointer.sizeBytes());
        } catch (EOFException e) {
            throw new StorageException(StorageException.Kind.CORRUPT, path + " ends before " + pointer, e);
        } catch (IOException e) {
            throw StorageException.of(path, e);
        }
    }

    /** The value is durable after the next {@link #syncFiles}. */
    public synchronized void writeValue(ValuePointer pointer, byte[] value) {
        checkSyncsSucceeded();
        Path path = getPath(pointer.segmentNumber());
        try {
            RandomAccessFile file = unsyncedFiles.get(pointer.segmentNumber());
            if (file == null) {
                file = new RandomAccessFile(path.toFile(), "rw");
                unsyncedFiles.put(pointer.segmentNumber(), file);
            }
            file.seek(pointer.offset());
            file.write(value);
        } catch (IOException e) {
            throw StorageException.of(path, e);
        }
        directoryChanged |= pointer.offset() == 0;
        bytesSinceSyncRequest += value.length;
        if (bytesSinceSyncRequest >= BYTES_PER_SYNC) {
            bytesSinceSyncRequest = 0;
            syncExecutor.execute(this::syncFiles);
        }
    }

    /** Overwrites a value of an existing file, durably. */
    public void repairValue(ValuePointer pointer, byte[] value) {
        if (!pointer.matchesValue(value)) {
            throw new IllegalArgumentException("the " + value.length + " bytes are not the value of " + pointer);
        }
        Path path = getPath(pointer.segmentNumber());
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            byte[] damagedValue =
                    Channels.newInputStream(channel.position(pointer.offset())).readNBytes(value.length);
            Channels.newOutputStream(channel.position(pointer.offset())).write(value);
            try {
                channel.force(false);
            } catch (IOException e) {
                // Otherwise the page cache would hide the damage on disk from the scrub.
                Channels.newOutputStream(channel.position(pointer.offset())).write(damagedValue);
                throw e;
            }
        } catch (IOException e) {
            throw StorageException.of(path, e);
        }
    }

    /** Makes all earlier writes durable, without blocking later ones. {@link #checkSyncsSucceeded} reports a failure. */
    public void syncFiles() {
        synchronized (syncLock) {
            List<RandomAccessFile> files;
            boolean syncsDirectory;
            synchronized (this) {
                files = List.copyOf(unsyncedFiles.values());
                syncsDirectory = directoryChanged;
                unsyncedFiles.clear();
                directoryChanged = false;
            }
            for (RandomAccessFile file : files) {
                try (file) {
                    file.getFD().sync();
                } catch (IOException e) {
                    syncFailure = e;
                }
            }
            try {
                if (syncsDirectory) {
                    StorageFiles.sync(directory);
                }
            } catch (IOException e) {
                syncFailure = e;
            }
            if (syncFailure != null) {
                markSyncFailure();
            }
        }
    }

    /**
     * Tells the next process that flushed rows may point to values that are only in the page cache. A flush cannot be
     * vetoed, but it follows a call of this method and syncs the same directory, which makes the marker durable too.
     */
    private void markSyncFailure() {
        try {
            Files.write(directory.resolve(SYNC_FAILURE_MARKER), new byte[0]);
        } catch (IOException e) {
            LOG.error("Cannot record the failed sync in {}; trying again before the next flush", directory, e);
        }
    }

    /** After a failed sync, the content of the files is unknown, and a later sync would not report it again. */
    public void checkSyncsSucceeded() {
        IOException failure = syncFailure;
        if (failure != null) {
            throw new StorageException(
                    StorageException.Kind.CORRUPT, "cannot sync the segment files in " + directory, failure);
        }
    }

    /** Throws unless each file has its segment's size. Further bytes are from writes that the log will repeat. */
    public void checkSizes(List<BodySegment> segments) {
        for (BodySegment segment : segments) {
            Path path = getPath(segment.number());
            if (path.toFile().length() < segment.sizeBytes()) {
                throw new StorageException(
                        StorageException.Kind.CORRUPT,
                        path + " is missing or has fewer than " + segment.sizeBytes() + " bytes",
                        null);
            }
        }
    }

    /** Deletes the files with numbers up to {@code lastNumber}, except those of {@code keptSegments}. */
    public void deleteOtherFiles(List<BodySegment> keptSegments, long lastNumber) {
        Set<Long> keptNumbers = keptSegments.stream().map(BodySegment::number).collect(Collectors.toSet());
        try {
            for (Path file : StorageFiles.listDirectory(directory)) {
                if (isSegmentFile(file)) {
                    long number = Long.parseLong(file.getFileName().toString().replace(SUFFIX, ""));
                    if (number <= lastNumber && !keptNumbers.contains(number)) {
                        Files.deleteIfExists(file);
                    }
                }
            }
        } catch (IOException e) {
            throw StorageException.of(directory, e);
        }
    }
}
