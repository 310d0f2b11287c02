package org.mailrewind.store.database;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.store.kv.AdjacentRows;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.kv.StorageException;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;

class DatabaseTest {
    @AutoClose
    private final StorageEngine engine = new StorageEngine(32 << 20, 2);

    @TempDir
    private Path directory;

    @Test
    void writerSeesItsOwnWritesAndSnapshotsSeeOnlyCommits() throws IOException {
        try (Database database = open();
                WriteBuffer buffer = database.openWriteBuffer()) {
            put(buffer, "a", "b", "d");
            buffer.commit();
            try (Snapshot before = database.openSnapshot()) {
                buffer.delete(Family.STATE, toBytes("b"));
                put(buffer, "c", "e");
                assertThat(listKeys(buffer)).containsExactly("a", "c", "d", "e");
                buffer.commit();
                assertThat(listKeys(before)).containsExactly("a", "b", "d");
            }
            assertThat(listKeys(database)).containsExactly("a", "c", "d", "e");
        }
    }

    @Test
    void bulkScansThatShareAnIteratorKeepTheirOwnBounds() throws IOException {
        try (Database database = open()) {
            commit(database, "a", "ab", "b", "c");
            database.writeCheckpoint(directory.resolve("checkpoint"));
            commit(database, "bb", "d");
            try (Snapshot snapshot = database.openBulkSnapshot()) {
                commit(database, "ac");
                assertThat(listRange(snapshot, "a", "ab")).containsExactly("a");
                assertThat(listRange(snapshot, "a", "c")).containsExactly("a", "ab", "b", "bb");
                assertThat(listRange(snapshot, "c", "e")).containsExactly("c", "d");
                assertThat(listRange(snapshot, "a", "b".repeat(100))).containsExactly("a", "ab", "b", "bb");
                try (Cursor outer = snapshot.scan(Family.STATE, toBytes("a"), toBytes("b"))) {
                    assertThat(outer.next()).isTrue();
                    assertThat(listRange(snapshot, "b", "d")).containsExactly("b", "bb", "c");
                    assertThat(outer.next()).isTrue();
                    assertThat(outer.getKey()).isEqualTo(toBytes("ab"));
                    assertThat(outer.next()).isFalse();
                }
            }
        }
    }

    @Test
    void adjacentRowsEqualPointReads() throws IOException {
        try (Database database = open();
                WriteBuffer buffer = database.openWriteBuffer()) {
            IntStream.range(1000, 2000).forEach(key -> buffer.put(Family.STATE, toBytes("" + key), toBytes("v" + key)));
            buffer.commit();
            buffer.put(Family.STATE, toBytes("1010"), toBytes("uncommitted"));
            buffer.delete(Family.STATE, toBytes("1550"));

            Map<String, IntUnaryOperator> keyPatterns = Map.of(
                    "dense", index -> 1000 + index,
                    "every second", index -> 1000 + 2 * index,
                    "sparse", index -> 1000 + 9 * index,
                    "one deleted", index -> 1500 + index,
                    "beyond the last row", index -> 1950 + index,
                    "repeated", index -> 1000 + index % 80,
                    "descending", index -> 1200 - index);
            keyPatterns.forEach((name, pattern) -> {
                List<byte[]> keys = IntStream.range(0, 100)
                        .map(pattern)
                        .mapToObj(key -> toBytes("" + key))
                        .toList();
                assertThat(AdjacentRows.getAll(buffer, Family.STATE, keys))
                        .as(name)
                        .containsExactlyElementsOf(buffer.getAll(Family.STATE, keys));
            });
        }
    }

    private static List<String> listRange(RowReader rows, String from, String to) {
        List<String> keys = new ArrayList<>();
        try (Cursor cursor = rows.scan(Family.STATE, toBytes(from), toBytes(to))) {
            while (cursor.next()) {
                keys.add(new String(cursor.getKey(), UTF_8));
            }
        }
        return keys;
    }

    @Test
    void rollbackRestoresTheSavepoint() throws IOException {
        try (Database database = open();
                WriteBuffer buffer = database.openWriteBuffer()) {
            put(buffer, "a");
            buffer.setSavepoint();
            buffer.delete(Family.STATE, toBytes("a"));
            put(buffer, "b", "b");
            buffer.rollBack();
            buffer.commit();

            assertThat(listKeys(database)).containsExactly("a");
        }
    }

    @Test
    void deferredIndexingChangesNoResult() throws IOException {
        Random random = new Random(1);
        List<String> prefixes = List.of("mailbox1", "mailbox2", "mailbox3");
        List<String> keys = List.of("a", "mailbox1a", "mailbox1b", "mailbox2a", "mailbox2b", "mailbox3a");
        Map<String, byte[]> expected = new TreeMap<>();
        Map<String, byte[]> saved = Map.of();
        try (Database database = open();
                WriteBuffer buffer = database.openWriteBuffer()) {
            for (int step = 0; step < 20_000; step++) {
                String key = keys.get(random.nextInt(keys.size()));
                switch (random.nextInt(17)) {
                    case 0, 1, 2 ->
                        buffer.deferIndexing(ByteBuffer.wrap(toBytes(prefixes.get(random.nextInt(prefixes.size()))))
                                .getLong());
                    case 11 -> {
                        String prefix = key.substring(0, 1 + random.nextInt(key.length()));
                        try (Cursor cursor = buffer.scanPrefix(Family.STATE, toBytes(prefix))) {
                            for (Map.Entry<String, byte[]> row : expected.entrySet()) {
                                if (row.getKey().startsWith(prefix)) {
                                    assertThat(cursor.next()).isTrue();
                                    assertThat(cursor.getValue()).isEqualTo(row.getValue());
                                }
                            }
                            assertThat(cursor.next()).isFalse();
                        }
                    }
                    case 3 -> assertThat(buffer.get(Family.STATE, toBytes(key))).isEqualTo(expected.get(key));
                    case 4 -> {
                        try (Cursor cursor = buffer.scanPrefix(Family.STATE, toBytes(key))) {
                            assertThat(cursor.next() ? cursor.getValue() : null).isEqualTo(expected.get(key));
                        }
                    }
                    case 5, 6 -> {
                        buffer.setSavepoint();
                        saved = Map.copyOf(expected);
                    }
                    case 7 -> {
                        buffer.rollBack();
                        expected = new TreeMap<>(saved);
                    }
                    case 8 -> {
                        buffer.commit();
                        saved = Map.copyOf(expected);
                        try (Snapshot snapshot = database.openSnapshot()) {
                            for (String readKey : keys) {
                                assertThat(snapshot.get(Family.STATE, toBytes(readKey)))
                                        .isEqualTo(expected.get(readKey));
                            }
                        }
                    }
                    case 9, 10 -> {
                        buffer.delete(Family.STATE, toBytes(key));
                        expected.remove(key);
                    }
                    default -> {
                        // The row cache and the batch encoder treat large values differently.
                        byte[] value = new byte[random.nextBoolean() ? 8 : 2000];
                        random.nextBytes(value);
                        buffer.put(Family.STATE, toBytes(key), value);
                        expected.put(key, value);
                    }
                }
            }
        }
    }

    @Test
    void installedCheckpointReplacesTheRowsAndFailsOlderSnapshots() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        try (Database database = open()) {
            commit(database, "a");
            database.writeCheckpoint(checkpoint);
            commit(database, "b");
            try (Snapshot older = database.openSnapshot()) {
                database.install(checkpoint);
                assertThatThrownBy(() -> listKeys(older)).isInstanceOf(StorageException.class);
            }
            commit(database, "c");
        }
        try (Database database = open()) {
            assertThat(listKeys(database)).containsExactly("a", "c");
            database.install(checkpoint);
            assertThat(listKeys(database)).containsExactly("a");
            database.clear();
            assertThat(listKeys(database)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void checksumScanAndBatchedReadFindAFlippedByte(String suffix) throws IOException {
        Random random = new Random(1);
        try (Database database = open();
                WriteBuffer buffer = database.openWriteBuffer()) {
            for (int i = 0; i < 1000; i++) {
                byte[] value = new byte[suffix.equals(".blob") ? 4000 : 400];
                random.nextBytes(value);
                buffer.put(Family.BODIES, toBytes("key" + i), value);
            }
            buffer.commit();
            assertThat(countSlices(database)).isGreaterThan(1);
        }
        try (Stream<Path> files = Files.walk(directory)) {
            Path file = files.filter(path -> path.toString().endsWith(suffix))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
        }

        try (Database database = open()) {
            assertCorrupt(() -> countSlices(database));
            List<byte[]> keys =
                    IntStream.range(0, 1000).mapToObj(i -> toBytes("key" + i)).toList();
            try (Snapshot snapshot = database.openSnapshot()) {
                assertCorrupt(() -> snapshot.getAll(Family.BODIES, keys));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
    void databaseThatLacksAFileOpensEmpty(String namePart) throws IOException {
        try (Database database = open()) {
            commit(database, "a");
        }
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(path -> path.getFileName().toString().contains(namePart))
                    .toList()) {
                Files.delete(file);
            }
        }

        try (Database database = open()) {
            assertThat(listKeys(database)).isEmpty();
            commit(database, "b");
            assertThat(listKeys(database)).containsExactly("b");
        }
    }

    private static int countSlices(Database database) {
        ChecksumScan scan = new ChecksumScan();
        int count = 1;
        while (!scan.advance(database, 50_000)) {
            count++;
        }
        return count;
    }

    @Test
    void blobFilesAreRewrittenOnlyOnceTheyHoldGarbage() throws RocksDBException {
        Generation generation = new Generation(engine, directory.resolve("generation"));
        try (WriteBuffer buffer = new WriteBuffer(generation)) {
            byte[] body = new byte[4096];
            for (int file = 0; file < 20; file++) {
                for (int index = 0; index < 4; index++) {
                    buffer.put(Family.BODIES, toBytes(index + "-" + file), body);
                }
                commitAndCompact(buffer, generation);
            }
            List<String> files = listBlobFiles(generation);
            assertThat(files).hasSize(20);
            buffer.delete(Family.BODIES, toBytes("0-0"));
            commitAndCompact(buffer, generation);
            commitAndCompact(buffer, generation);
            assertThat(listBlobFiles(generation)).isEqualTo(files);

            for (int file = 0; file < 20; file++) {
                buffer.delete(Family.BODIES, toBytes("1-" + file));
                buffer.delete(Family.BODIES, toBytes("2-" + file));
            }
            commitAndCompact(buffer, generation);
            commitAndCompact(buffer, generation);
            assertThat(listBlobFiles(generation)).doesNotContain(files.getFirst());
            assertThat(buffer.get(Family.BODIES, toBytes("3-0"))).isEqualTo(body);
        } finally {
            generation.retire(false).join();
        }
    }

    private static void commitAndCompact(WriteBuffer buffer, Generation generation) throws RocksDBException {
        buffer.commit();
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
            generation.rocks.compactRange(generation.getHandle(Family.BODIES), null, null, options);
        }
        generation.spaceReclaimer.updateBlobCollection();
    }

    private static List<String> listBlobFiles(Generation generation) throws RocksDBException {
        return generation.rocks.getLiveFiles(false).files.stream()
                .filter(file -> file.endsWith(".blob"))
                .sorted()
                .toList();
    }

    private Database open() throws IOException {
        return new Database(engine, directory.resolve("database"));
    }

    private static void assertCorrupt(ThrowingCallable read) {
        assertThatThrownBy(read)
                .isInstanceOfSatisfying(
                        StorageException.class, e -> assertThat(e.getKind()).isEqualTo(StorageException.Kind.CORRUPT));
    }

    private static void commit(Database database, String... keys) {
        try (WriteBuffer buffer = database.openWriteBuffer()) {
            put(buffer, keys);
            buffer.commit();
        }
    }

    private static void put(Rows rows, String... keys) {
        for (String key : keys) {
            rows.put(Family.STATE, toBytes(key), toBytes("value of " + key));
        }
    }

    private static List<String> listKeys(Database database) {
        try (Snapshot snapshot = database.openSnapshot()) {
            return listKeys(snapshot);
        }
    }

    private static List<String> listKeys(RowReader rows) {
        List<String> keys = new ArrayList<>();
        try (Cursor cursor = rows.scan(Family.STATE, toBytes("a"), toBytes("z"))) {
            while (cursor.next()) {
                keys.add(new String(cursor.getKey(), UTF_8));
                assertThat(cursor.getValue()).isEqualTo(toBytes("value of " + keys.getLast()));
            }
        }
        return keys;
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(UTF_8);
    }
}
