package org.mailrewind.store.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.StorageFiles;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class SalvageTest {
    private static final int ROW_COUNT = 2000;

    @AutoClose
    private final StorageEngine engine = new StorageEngine(256 << 20, 2);

    @TempDir
    private Path directory;

    /** A value of 4,000 bytes is a blob of its own. A table block holds about 160 values of 100 bytes. */
    @ParameterizedTest
    @CsvSource({".blob, 4000, 1, false", ".blob, 4000, 1, true", ".sst, 100, 170, false", ".sst, 100, 170, true"})
    void losesOnlyTheDamagedBlobOrBlock(String suffix, int valueBytes, int maxLostRows, boolean fromCheckpoint)
            throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        try (Database database = new Database(engine, directory.resolve("database"))) {
            try (WriteBuffer buffer = database.openWriteBuffer()) {
                for (int index = 0; index < ROW_COUNT; index++) {
                    buffer.put(Family.BODIES, createBytes(index, 12), createBytes(index, valueBytes));
                }
                buffer.commit();
            }
            database.writeCheckpoint(checkpoint);
            Path file = checkpoint
                    .toFile()
                    .listFiles((_, name) -> name.endsWith(suffix))[0]
                    .toPath();
            byte[] content = Files.readAllBytes(file);
            content[content.length / 3] ^= 1;
            Files.write(file, content);
            if (fromCheckpoint) {
                database.clear();
            }

            database.salvage(fromCheckpoint ? checkpoint : null, _ -> {});

            int lostRows = 0;
            try (Snapshot snapshot = database.openSnapshot()) {
                for (int index = 0; index < ROW_COUNT; index++) {
                    byte[] value = snapshot.get(Family.BODIES, createBytes(index, 12));
                    if (value == null) {
                        lostRows++;
                    } else {
                        assertThat(value).isEqualTo(createBytes(index, valueBytes));
                    }
                }
            }
            assertThat(lostRows).isBetween(1, maxLostRows);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "While pread offset 30 len 4096: 9.blob: Input/output error, CORRUPT",
        "While open a file for random read: 9.sst: Structure needs cleaning, CORRUPT",
        "While open a file for random read: 9.sst: Too many open files, IO",
        "While appending to file: 9.sst: No space left on device, IO"
    })
    void readErrorIsDamageButLackOfResourcesIsNot(String message, StorageException.Kind expected) {
        Status status = new Status(Status.Code.IOError, Status.SubCode.None, message);
        assertThat(StorageException.of(new RocksDBException(status)).getKind()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({".sst, true", ".sst, false", "MANIFEST-, true", "MANIFEST-, false", "CURRENT, true", "CURRENT, false"})
    void filesThatDoNotOpenStayUntilTheRowsAreReplaced(String namePart, boolean isMissing) throws IOException {
        byte[] key = createBytes(1, 12);
        try (Database database = new Database(engine, directory);
                WriteBuffer buffer = database.openWriteBuffer()) {
            buffer.put(Family.STATE, key, key);
            buffer.put(Family.HISTORY, key, key);
            buffer.commit();
        }
        Path file = findFile(directory.resolve("1"), namePart);
        byte[] content = Files.readAllBytes(file);
        Files.delete(file);
        if (!isMissing) {
            Files.write(file, Arrays.copyOf(content, content.length - 3));
        }
        new Database(engine, directory).close();

        try (Database database = new Database(engine, directory)) {
            assertThat(database.findOpenFailure()).isPresent();
            Files.write(file, content);
            database.retryOpen();
            assertThat(database.findOpenFailure()).isEmpty();
            try (Snapshot snapshot = database.openSnapshot()) {
                assertThat(snapshot.get(Family.STATE, key)).isEqualTo(key);
            }

            database.closeDamagedFiles(new StorageException(StorageException.Kind.CORRUPT, "injected failure", null));
            assertThat(directory.resolve("1")).exists();
            database.clear();
            assertThat(database.findOpenFailure()).isEmpty();
            assertThat(directory.resolve("1")).doesNotExist();
        }
    }

    /** Each round deletes or overwrites a part of the rows, in a table file of its own. */
    @ParameterizedTest
    @CsvSource({"0.0", "0.5"})
    void checkpointWithAZeroedManifestLosesNoRow(double intactFraction) throws IOException {
        Map<String, String> expectedRows;
        try (Database database = new Database(engine, directory.resolve("database"))) {
            for (int round = 1; round <= 6; round++) {
                try (WriteBuffer buffer = database.openWriteBuffer()) {
                    for (Family family : EnumSet.range(Family.STATE, Family.ATTACHMENTS)) {
                        for (int index = 0; index < 60; index += round) {
                            if (round % 3 == 0) {
                                buffer.delete(family, createBytes(index, 12));
                            } else {
                                buffer.put(
                                        family,
                                        createBytes(index, 12),
                                        createBytes(round, index % 4 == 0 ? 4000 : 100));
                            }
                        }
                    }
                    buffer.commit();
                }
                database.writeCheckpoint(directory.resolve("checkpoint-" + round));
            }
            expectedRows = readRows(database);
            Path checkpoint = directory.resolve("checkpoint-6");
            Path manifest = findFile(checkpoint, ManifestFile.NAME_PREFIX);
            byte[] content = Files.readAllBytes(manifest);
            Arrays.fill(content, (int) (content.length * intactFraction), content.length, (byte) 0);
            Files.write(manifest, content);
            database.clear();

            database.salvage(checkpoint, _ -> {});

            assertThat(readRows(database)).isNotEmpty().isEqualTo(expectedRows);
        }
    }

    @Test
    void writtenManifestContinuesAcrossBlocks() throws IOException {
        for (int recordBytes = 30; recordBytes < 60; recordBytes++) {
            ManifestFile.writeCurrentFile(directory, Collections.nCopies(3000, createBytes(1, recordBytes)));
            ManifestFile.verifyCurrentFile(directory);
        }
    }

    private static Map<String, String> readRows(Database database) {
        Map<String, String> rows = new HashMap<>();
        try (Snapshot snapshot = database.openSnapshot()) {
            for (Family family : Family.values()) {
                for (int index = 0; index < 60; index++) {
                    byte[] value = snapshot.get(family, createBytes(index, 12));
                    if (value != null) {
                        rows.put(family + " " + index, value.length + " " + Arrays.hashCode(value));
                    }
                }
            }
        }
        return rows;
    }

    @Test
    void unreadableValueIsTakenFromAnIncompleteFallbackIfItsChecksumMatches() throws IOException {
        try (Database database = new Database(engine, directory)) {
            putSegmentValues(database, 0, 1, 2);
            Files.write(findFile(database.getFileDirectory(), ".segment"), new byte[0]);

            database.salvage(null, fallback -> {
                putSegmentValues(fallback, 0, 99);
                throw new IOException("injected failure");
            });

            try (Snapshot snapshot = database.openSnapshot()) {
                assertThat(snapshot.get(Family.BODIES, createBytes(0, 12))).isEqualTo(createBytes(0, 4000));
                assertThat(snapshot.get(Family.BODIES, createBytes(1, 12))).isNull();
                assertThat(snapshot.get(Family.BODIES, createBytes(2, 12))).isNull();
            }
            assertThat(StorageFiles.listDirectory(directory)).containsExactly(database.getFileDirectory());
        }
    }

    @ParameterizedTest
    @CsvSource({"No space left on device", "Too many open files"})
    void shortageInTheFallbackDropsNoValue(String message) throws IOException {
        try (Database database = new Database(engine, directory)) {
            putSegmentValues(database, 0);
            Files.write(findFile(database.getFileDirectory(), ".segment"), new byte[0]);

            assertThatThrownBy(() -> database.salvage(null, _ -> {
                        throw new IOException(message);
                    }))
                    .hasMessageContaining(message);
            database.salvage(null, fallback -> putSegmentValues(fallback, 0));

            try (Snapshot snapshot = database.openSnapshot()) {
                assertThat(snapshot.get(Family.BODIES, createBytes(0, 12))).isEqualTo(createBytes(0, 4000));
            }
        }
    }

    /** Storage format 1 has every large value in a blob file. Each round writes one file per family. */
    @ParameterizedTest(name = "the blob file is missing: {0}")
    @CsvSource({"true", "false"})
    void rebuiltManifestLosesOnlyTheValueOfADamagedBlobFile(boolean isMissing) throws IOException {
        try (Database database = new Database(engine, directory.resolve("database"))) {
            for (int round = 1; round <= 3; round++) {
                try (WriteBuffer buffer = database.openWriteBuffer()) {
                    for (Family family : EnumSet.of(Family.BODIES, Family.ATTACHMENTS)) {
                        buffer.put(family, createBytes(round, 12), Arrays.copyOf(createBytes(round, 100), 9000));
                    }
                    buffer.commit();
                }
                database.writeCheckpoint(directory.resolve("checkpoint-" + round));
            }
            Map<String, String> expectedRows = readRows(database);
            database.clear();
            Path checkpoint = directory.resolve("checkpoint-3");
            Files.delete(findFile(checkpoint, ManifestFile.NAME_PREFIX));
            Path blobFile = findFile(checkpoint, ".blob");
            Files.delete(blobFile);
            if (!isMissing) {
                Files.createFile(blobFile);
            }

            database.salvage(checkpoint, _ -> {});

            assertThat(readRows(database).entrySet()).hasSize(5).isSubsetOf(expectedRows.entrySet());
        }
    }

    private static void putSegmentValues(Database database, int... seeds) {
        try (WriteBuffer buffer = database.openWriteBuffer()) {
            buffer.getSegmentWriter().enableAt(0);
            for (int index = 0; index < seeds.length; index++) {
                buffer.put(Family.BODIES, createBytes(index, 12), createBytes(seeds[index], 4000));
            }
            buffer.commit();
        }
    }

    private static Path findFile(Path parent, String namePart) {
        return parent.toFile()
                .listFiles((_, name) -> name.contains(namePart))[0]
                .toPath();
    }

    private static byte[] createBytes(int seed, int length) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
