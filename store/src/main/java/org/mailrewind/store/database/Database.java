package org.mailrewind.store.database;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.StorageFiles;
import org.mailrewind.store.kv.ValuePointer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of one replica. Its directory holds numbered generations, of which the highest is current. Installing a
 * checkpoint renames a complete new generation into place, so a crash leaves the old or the new one, and no reader of
 * the old one has to be waited for.
 */
public final class Database implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Database.class);
    static final long FIRST_GENERATION_NUMBER = 1;

    private static final long CLOSE_TIMEOUT_SECONDS = 30;

    private final StorageEngine engine;
    private final Path directory;
    /** Each verification of a checkpoint holds the read lock, because the engine is closed after the database. */
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

    private volatile boolean closing;
    private long generationNumber;
    private volatile Generation generation;
    private volatile @Nullable StorageException openFailure;
    private volatile @Nullable Path unopenedDirectory;

    /**
     * Opens or creates the database. Corrupt files may be the last copy, so they stay until the caller replaces the rows:
     * see {@link #findOpenFailure}.
     */
    public Database(StorageEngine engine, Path directory) throws IOException {
        this.engine = engine;
        this.directory = Files.createDirectories(directory);
        List<Path> entries = StorageFiles.listDirectory(directory);
        generationNumber = entries.stream()
                .map(entry -> entry.getFileName().toString())
                .filter(name -> name.matches("\\d+"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(FIRST_GENERATION_NUMBER);
        Path current = directory.resolve(Long.toString(generationNumber));
        // The previous process may have renamed the current generation into place without a successful sync.
        StorageFiles.sync(directory);
        for (Path entry : entries) {
            if (!entry.equals(current)) {
                deleteRecursively(entry);
            }
        }
        try {
            generation = openStoredGeneration(current);
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.CORRUPT) {
                throw new IOException("cannot open " + current + ": " + e.getMessage(), e);
            }
            generation = openPlaceholder(current, e);
        }
    }

    /** RocksDB deletes the files that its MANIFEST does not list, so the MANIFEST is verified first. */
    private Generation openStoredGeneration(Path path) throws IOException {
        if (containsDataFiles(path)) {
            ManifestFile.verifyCurrentFile(path);
        }
        AtomicReference<@Nullable StorageException> segmentFailure = new AtomicReference<>();
        Generation opened = new Generation(engine, path, segmentFailure::set);
        openFailure = segmentFailure.get();
        unopenedDirectory = null;
        return opened;
    }

    private Generation openPlaceholder(Path damagedDirectory, StorageException failure) throws IOException {
        LOG.error("The database in {} is corrupt", damagedDirectory, failure);
        if (!containsDataFiles(damagedDirectory)) {
            deleteRecursively(damagedDirectory);
            return new Generation(engine, damagedDirectory);
        }
        Generation placeholder = new Generation(engine, Files.createTempDirectory(directory, "placeholder-"));
        openFailure = failure;
        unopenedDirectory = damagedDirectory;
        return placeholder;
    }

    private static boolean containsDataFiles(Path path) throws IOException {
        return Files.exists(path) && StorageFiles.listDirectory(path).stream().anyMatch(Database::isDataFile);
    }

    /** A MANIFEST that is truncated at the end of a record opens as an earlier state. {@link #salvage} rebuilds a missing one. */
    public static boolean isManifestFile(String fileName) {
        return fileName.startsWith(ManifestFile.NAME_PREFIX);
    }

    /** Returns whether {@code file} is a table, blob or segment file. */
    public static boolean isDataFile(Path file) {
        String name = file.getFileName().toString();
        return name.endsWith(".sst") || name.endsWith(".blob") || BodySegmentFiles.isSegmentFile(file);
    }

    /** Returns the damage that was found when the files were opened, until the rows are replaced. */
    public Optional<StorageException> findOpenFailure() {
        return Optional.ofNullable(openFailure);
    }

    /** Returns the directory of the files that did not open, while an empty placeholder is open instead. */
    public Optional<Path> findUnopenedDirectory() {
        return Optional.ofNullable(unopenedDirectory);
    }

    /** Treats the files as if they had not opened, because the first reads ended with {@code failure}. */
    public synchronized void closeDamagedFiles(StorageException failure) throws IOException {
        Generation damaged = generation;
        damaged.retire(false).join();
        generation = openPlaceholder(damaged.directory, failure);
    }

    /** Replaces the placeholder, if any, with the stored files if they open now. Open snapshots then start to fail. */
    public synchronized void retryOpen() throws IOException {
        Path path = unopenedDirectory;
        if (path != null) {
            Generation placeholder = generation;
            try {
                generation = openStoredGeneration(path);
                placeholder.retire(true);
            } catch (StorageException e) {
                LOG.debug("The database in {} still does not open", path, e);
            }
        }
    }

    /** Returns a view for a request. */
    public Snapshot openSnapshot() {
        return new Snapshot(generation, false);
    }

    /** Returns a view for a background job, whose scans of history, headers and bodies bypass the block cache. */
    public Snapshot openBulkSnapshot() {
        return new Snapshot(generation, true);
    }

    /** Returns the writer. Only one may be open, and it must be opened again after {@link #install} or {@link #clear}. */
    public WriteBuffer openWriteBuffer() {
        return new WriteBuffer(generation);
    }

    /**
     * Flushes, and hard-links the files into {@code target}, which must not exist. Writes may continue meanwhile, but no
     * other checkpoint. Returns, by name, the included size of each file that later writes may extend.
     */
    public Map<String, Long> writeCheckpoint(Path target) {
        return generation.writeCheckpoint(target);
    }

    /**
     * Runs {@code scan}, which reads none of this database's rows. Any thread may call this.
     *
     * @throws StorageException if a file is damaged and not repaired
     * @throws java.util.concurrent.CancellationException if the scan is cancelled or the database is closed
     */
    public void verifyCheckpoint(CheckpointScan scan) throws IOException {
        closeLock.readLock().lock();
        try {
            scan.verifyFiles(engine, () -> closing);
        } finally {
            closeLock.readLock().unlock();
        }
    }

    /** Returns the pointer that the row of {@code owner} has in {@code checkpoint}, which needs no segment file. */
    public Optional<ValuePointer> findCheckpointPointer(Path checkpoint, BodySegmentTable.Owner owner) {
        closeLock.readLock().lock();
        try {
            if (closing) {
                throw new CancellationException("the database is closed");
            }
            Generation rows = Generation.openReadOnly(engine, checkpoint);
            try (ReadOptions options = new ReadOptions()) {
                return Optional.ofNullable(
                        ValuePointer.decode(owner.family(), rows.getRow(options, owner.family(), owner.key())));
            } finally {
                rows.retire(false).join();
            }
        } finally {
            closeLock.readLock().unlock();
        }
    }

    /** Returns the directory of the rows, which changes whenever they are replaced. */
    public Path getGenerationDirectory() {
        return generation.directory;
    }

    /**
     * Replaces all rows with those of a checkpoint, whose content stays unchanged. Open snapshots start to fail. Later
     * writes extend its segment files, so no other database or later checkpoint may share those.
     */
    public void install(Path checkpoint) throws IOException {
        replaceWith(StorageFiles.listDirectory(checkpoint));
    }

    /** Fills an empty database with another copy of the rows, as far as it can. */
    @FunctionalInterface
    public interface FallbackLoader {
        void loadRows(Database fallback) throws IOException;
    }

    /**
     * Replaces all rows with those that are readable. Open snapshots start to fail.
     *
     * @param checkpoint the files to read, or null to read this database
     * @param fallbackLoader called at the first unreadable value in a segment file
     */
    public void salvage(@Nullable Path checkpoint, FallbackLoader fallbackLoader) throws IOException {
        Path copy = directory.resolve("salvaging");
        Path scratchDirectory = directory.resolve("rebuilding");
        Path fallbackDirectory = directory.resolve("fallback");
        try {
            try (Database fallback = new Database(engine, fallbackDirectory);
                    Salvage salvage = new Salvage(engine, copy, fallback, fallbackLoader)) {
                if (checkpoint == null) {
                    salvage.copyFrom(generation);
                } else {
                    salvage.copyFrom(checkpoint, scratchDirectory);
                }
            } catch (RocksDBException | StorageException e) {
                throw new IOException(e.getMessage(), e);
            }
            install(copy);
        } finally {
            deleteRecursively(copy);
            deleteRecursively(scratchDirectory);
            deleteRecursively(fallbackDirectory);
        }
    }

    /**
     * Rewrites each family whose files hold deleted rows, unless the last such pass began less than {@code interval} ago.
     * Blocks; writes may continue. Returns the size of the rewritten families.
     */
    public long eraseDeletedRows(Duration interval) {
        return generation.eraseDeletedRows(interval);
    }

    /** Returns the directory that holds the present files. */
    public Path getFileDirectory() {
        return generation.directory;
    }

    /** Returns whether the last pass of {@link #eraseDeletedRows} stopped for lack of disk space. */
    public boolean isErasureBlocked() {
        return generation.spaceReclaimer.isErasureBlocked();
    }

    /** Deletes all rows. Open snapshots start to fail. */
    public void clear() throws IOException {
        replaceWith(List.of());
    }

    private synchronized void replaceWith(List<Path> files) throws IOException {
        Path temporary = directory.resolve("installing");
        deleteRecursively(temporary);
        Files.createDirectory(temporary);
        for (Path file : files) {
            String name = file.getFileName().toString();
            if (isDataFile(file)) {
                Files.createLink(temporary.resolve(name), file);
            } else {
                StorageFiles.sync(Files.copy(file, temporary.resolve(name)));
            }
        }
        new CopyMarker(temporary).createFile(!files.isEmpty());
        StorageFiles.sync(temporary);
        generationNumber++;
        Path next = Files.move(temporary, directory.resolve(Long.toString(generationNumber)));
        Generation previous = generation;
        try {
            StorageFiles.sync(directory);
            generation = new Generation(engine, next);
        } catch (IOException | RuntimeException e) {
            // The previous generation stays current. The rename keeps a crash from leaving a part of the new one.
            Files.move(next, temporary);
            StorageFiles.sync(directory);
            deleteRecursively(temporary);
            throw e;
        }
        previous.retire(true);
        Path replaced = unopenedDirectory;
        openFailure = null;
        unopenedDirectory = null;
        if (replaced != null) {
            deleteRecursively(replaced);
        }
    }

    /** Reads a value for a peer whose copy is damaged. */
    public byte[] readSegmentValue(ValuePointer pointer) {
        return generation.segmentFiles.readValue(pointer);
    }

    public byte[] readUnverifiedSegmentValue(ValuePointer pointer) {
        return generation.segmentFiles.readUnverifiedValue(pointer);
    }

    /** Durably overwrites a damaged value, in the checkpoint too if that shares the file. */
    public void repairSegmentValue(ValuePointer pointer, byte[] value) {
        generation.segmentFiles.repairValue(pointer, value);
    }

    /** Returns the size of the family's table and blob files. */
    public long getFileSizeBytes(Family family) {
        return generation.getFileSizeBytes(family);
    }

    /** Flushes and closes the files once every snapshot and the write buffer are closed. */
    @Override
    public void close() {
        closing = true;
        CompletableFuture<Void> closed;
        closeLock.writeLock().lock();
        try {
            closed = generation.retire(false);
        } finally {
            closeLock.writeLock().unlock();
        }
        closed.orTimeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    LOG.warn("A snapshot of {} is still open {} s after close", directory, CLOSE_TIMEOUT_SECONDS);
                    return null;
                })
                .join();
    }

    /** Deletes a closed database. A crash leaves it whole or empty, because only numbered entries count. */
    public static void discard(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            for (Path entry : StorageFiles.listDirectory(directory)) {
                Files.move(entry, directory.resolve("discarded-" + entry.getFileName()));
            }
            StorageFiles.sync(directory);
            deleteRecursively(directory);
        }
    }

    /** Deletes a file or a directory tree, if it exists. */
    public static void deleteRecursively(Path path) throws IOException {
        if (Files.exists(path)) {
            try (Stream<Path> tree = Files.walk(path)) {
                for (Path entry : tree.sorted(Comparator.reverseOrder()).toList()) {
                    Files.deleteIfExists(entry);
                }
            }
        }
    }
}
