package org.mailrewind.store.database;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ResourceErrors;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the readable rows of a damaged database into a new one. Closing it flushes the copy. */
final class Salvage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
    /** Rows that share this many key bytes with a damaged row may be lost with it. Only keys with names are longer. */
    private static final int SEARCH_KEY_BYTES = 32;

    private final StorageEngine engine;
    private final Generation target;
    private final WriteBuffer segmentValues;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final Database fallback;
    private final Database.FallbackLoader fallbackLoader;
    private boolean isFallbackLoaded;

    Salvage(StorageEngine engine, Path targetDirectory, Database fallback, Database.FallbackLoader fallbackLoader) {
        this.fallback = fallback;
        this.fallbackLoader = fallbackLoader;
        this.engine = engine;
        target = new Generation(engine, targetDirectory);
        segmentValues = new WriteBuffer(target);
        segmentValues.getSegmentWriter().enableAt(0);
    }

    void copyFrom(Generation source) throws RocksDBException {
        source.acquire();
        try {
            for (Family family : Family.values()) {
                copyFamily(source, family);
            }
        } finally {
            source.release();
        }
    }

    /** Creates {@code scratchDirectory}, which the caller deletes, if the MANIFEST of {@code checkpoint} is damaged. */
    void copyFrom(Path checkpoint, Path scratchDirectory) throws IOException, RocksDBException {
        Path sourceDirectory = checkpoint;
        try {
            ManifestFile.verifyCurrentFile(checkpoint);
        } catch (StorageException e) {
            LOG.error("Rebuilding the MANIFEST from the table files: {}", e.getMessage());
            ManifestRebuilder.linkWithNewManifest(engine, checkpoint, scratchDirectory);
            sourceDirectory = scratchDirectory;
        }
        Generation source = Generation.openReadOnly(engine, sourceDirectory);
        try {
            copyFrom(source);
        } finally {
            source.retire(false).join();
        }
    }

    /** The values in segments are appended anew, because the rows that describe the old segments may be damaged. */
    private void copyRow(Generation source, Family family, byte[] key, byte[] row) throws RocksDBException {
        ValuePointer pointer = ValuePointer.decode(family, row);
        if (pointer != null) {
            byte[] value = readIfIntact(source, pointer);
            if (value == null) {
                value = findFallbackValue(family, key, pointer);
            }
            if (value != null) {
                segmentValues.put(family, key, value);
                segmentValues.commit();
            }
        } else if (!BodySegmentTable.containsKey(family, key)) {
            target.rocks.put(target.getHandle(family), writeOptions, key, row);
        }
    }

    private static byte @Nullable [] readIfIntact(Generation source, ValuePointer pointer) {
        try {
            return source.segmentFiles.readValue(pointer);
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.CORRUPT) {
                throw e;
            }
            LOG.error("A value is unreadable, and is dropped unless the fallback has it: {}", e.getMessage());
            return null;
        }
    }

    /** Returns the fallback's value only if it has the size and the checksum of {@code pointer}. */
    private byte @Nullable [] findFallbackValue(Family family, byte[] key, ValuePointer pointer) {
        if (!isFallbackLoaded) {
            isFallbackLoaded = true;
            try {
                fallbackLoader.loadRows(fallback);
            } catch (IOException | RuntimeException e) {
                if (ResourceErrors.isCausedByShortage(e)) {
                    throw new StorageException(
                            StorageException.Kind.IO, "cannot rebuild the unreadable values: " + e.getMessage(), e);
                }
                LOG.error("The fallback for unreadable values is incomplete", e);
            }
        }
        try (Snapshot rows = fallback.openBulkSnapshot()) {
            byte[] value = rows.get(family, key);
            return value != null && pointer.matchesValue(value) ? value : null;
        }
    }

    private void copyFamily(Generation source, Family family) throws RocksDBException {
        for (byte[] key = new byte[0]; key != null; ) {
            try (RocksIterator rows = source.rocks.newIterator(source.getHandle(family))) {
                for (rows.seek(key); rows.isValid(); rows.next()) {
                    key = rows.key();
                    copyRow(source, family, key, rows.value());
                }
                if (!hasMetDamage(rows)) {
                    return;
                }
                LOG.error(
                        "Dropping the unreadable rows of {} after key {}",
                        family,
                        HexFormat.of().formatHex(key));
                key = findKeyAfterDamage(rows, key);
            }
        }
    }

    /**
     * Returns a key just behind the damage that follows {@code lastKey}, or null if it extends to the end. An iterator
     * cannot step over damage or name its keys, so this treats keys as numbers and searches: it doubles the distance until
     * a seek succeeds, and then bisects.
     */
    private static byte @Nullable [] findKeyAfterDamage(RocksIterator rows, byte[] lastKey) throws RocksDBException {
        int keyBytes = Math.max(SEARCH_KEY_BYTES, lastKey.length);
        BigInteger maxKey = BigInteger.ONE.shiftLeft(Byte.SIZE * keyBytes).subtract(BigInteger.ONE);
        BigInteger damaged = new BigInteger(1, Arrays.copyOf(lastKey, keyBytes));
        BigInteger readable = damaged.add(BigInteger.ONE).min(maxKey);
        for (int exponent = 1; isSeekDamaged(rows, toKey(readable, keyBytes)); exponent++) {
            if (readable.equals(maxKey)) {
                return null;
            }
            damaged = readable;
            readable = damaged.add(BigInteger.ONE.shiftLeft(exponent)).min(maxKey);
        }
        while (readable.subtract(damaged).compareTo(BigInteger.ONE) > 0) {
            BigInteger middle = damaged.add(readable).shiftRight(1);
            if (isSeekDamaged(rows, toKey(middle, keyBytes))) {
                damaged = middle;
            } else {
                readable = middle;
            }
        }
        return toKey(readable, keyBytes);
    }

    private static byte[] toKey(BigInteger number, int keyBytes) {
        // The extra high bit fixes the length of the encoding.
        return Arrays.copyOfRange(number.setBit(Byte.SIZE * keyBytes).toByteArray(), 1, keyBytes + 1);
    }

    private static boolean isSeekDamaged(RocksIterator rows, byte[] key) throws RocksDBException {
        rows.seek(key);
        return hasMetDamage(rows);
    }

    private static boolean hasMetDamage(RocksIterator rows) throws RocksDBException {
        try {
            rows.status();
            return false;
        } catch (RocksDBException e) {
            if (StorageException.of(e).getKind() != StorageException.Kind.CORRUPT) {
                throw e;
            }
            return true;
        }
    }

    @Override
    public void close() throws RocksDBException {
        try (writeOptions;
                segmentValues;
                FlushOptions options = new FlushOptions()) {
            target.rocks.flush(
                    options,
                    Arrays.stream(Family.values()).map(target::getHandle).toList());
        } finally {
            target.retire(false).join();
        }
    }
}
