package org.mailrewind.store.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.StorageFiles;

class CheckpointScanTest {
    private static final int VALUE_BYTES = 3000;
    private static final int VALUE_COUNT = 3;
    private static final int SMALL_ROW_COUNT = 5000;
    private static final CheckpointScan.Repairer NO_PEER = (_, _) -> false;

    private final StorageEngine engine = new StorageEngine(32 << 20, 2);
    private Database database;
    private Path checkpoint;

    @TempDir
    private Path root;

    /** Writes a checkpoint with a table file that has several filter partitions, a blob file and a segment file. */
    @BeforeEach
    void writeCheckpoint() throws IOException {
        database = new Database(engine, root.resolve("database"));
        try (WriteBuffer rows = database.openWriteBuffer()) {
            for (int index = 0; index < SMALL_ROW_COUNT; index++) {
                rows.put(Family.STATE, getKey(index), getKey(index));
            }
            for (int index = 0; index < 2 * VALUE_COUNT; index++) {
                if (index == VALUE_COUNT) {
                    rows.getSegmentWriter().enableAt(1000);
                }
                rows.put(Family.BODIES, getKey(index), createValue(index));
            }
            rows.commit();
        }
        checkpoint = root.resolve("checkpoint");
        database.writeCheckpoint(checkpoint);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
        engine.close();
    }

    private static byte[] getKey(int index) {
        return new Encoder().putOrdered(index).build();
    }

    private static byte[] createValue(int index) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(index).nextBytes(value);
        return value;
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob", ".segment"})
    void findsAFlippedByteAnywhereAndNamesItsFile(String suffix) throws IOException {
        Path file = findLargestFile(suffix);
        List<Long> missedOffsets = new ArrayList<>();
        for (long offset = 0; offset < Files.size(file); offset += Files.size(file) / 200) {
            flipByte(file, offset);
            CheckpointScan scan = new CheckpointScan(checkpoint, Map.of(), NO_PEER, () -> false);
            try {
                database.verifyCheckpoint(scan);
                missedOffsets.add(offset);
            } catch (StorageException e) {
                assertThat(e.getKind()).as(e.getMessage()).isEqualTo(StorageException.Kind.CORRUPT);
                assertThat(scan.getFailedFileName())
                        .isEqualTo(file.getFileName().toString());
            }
            flipByte(file, offset);
        }
        assertThat(missedOffsets).as("of %d bytes", Files.size(file)).isEmpty();
        verifyCheckpoint(Map.of(), NO_PEER);
    }

    @Test
    void findsAFlippedByteOrAZeroedTailInTheManifest() throws IOException {
        Path file = findManifest();
        byte[] intact = Files.readAllBytes(file);
        for (int offset = 0; offset < intact.length; offset++) {
            byte[] flipped = intact.clone();
            flipped[offset] ^= 0x40;
            byte[] zeroed = Arrays.copyOf(Arrays.copyOf(intact, offset), intact.length);
            for (byte[] content : List.of(flipped, zeroed)) {
                if (!Arrays.equals(content, intact)) {
                    Files.write(file, content);
                    assertThatThrownBy(() -> verifyCheckpoint(Map.of(), NO_PEER), "offset %d", offset)
                            .hasMessageContaining(file + " fails its checksum");
                }
            }
        }
    }

    @Test
    void acceptsAManifestOfSeveralBlocks() throws IOException {
        // Each flush records its file's first and last key.
        for (int index = 0; index < 3; index++) {
            try (WriteBuffer rows = database.openWriteBuffer()) {
                rows.put(Family.HISTORY, Arrays.copyOf(getKey(index), 20_000), getKey(index));
                rows.commit();
            }
            checkpoint = root.resolve("checkpoint-" + index);
            database.writeCheckpoint(checkpoint);
            verifyCheckpoint(Map.of(), NO_PEER);
        }
        assertThat(Files.size(findManifest())).isGreaterThan(64 << 10);
    }

    private Path findManifest() throws IOException {
        return checkpoint.resolve(
                Files.readString(checkpoint.resolve("CURRENT")).strip());
    }

    @Test
    void readsOnlyWhatFollowsTheVerifiedPrefix() throws IOException {
        flipByte(findLargestFile(".segment"), VALUE_BYTES + 1);

        verifyCheckpoint(Map.of("1.segment", 2L * VALUE_BYTES), NO_PEER);
        assertThatThrownBy(() -> verifyCheckpoint(Map.of("1.segment", (long) VALUE_BYTES), NO_PEER))
                .isInstanceOf(StorageException.class);
    }

    @Test
    void repairsADamagedValue() throws IOException {
        Path file = findLargestFile(".segment");
        byte[] intact = Files.readAllBytes(file);
        flipByte(file, VALUE_BYTES + 1);

        verifyCheckpoint(Map.of(), (pointer, writer) -> {
            writer.accept(createValue(VALUE_COUNT + pointer.offset() / VALUE_BYTES));
            return true;
        });
        assertThat(file).hasBinaryContent(intact);
    }

    @Test
    void closedDatabaseCancelsTheScan() {
        database.close();

        assertThatThrownBy(() -> verifyCheckpoint(Map.of(), NO_PEER)).isInstanceOf(CancellationException.class);
    }

    @Test
    void failedInstallKeepsTheRowsAndLeavesNoDirectory() throws IOException {
        Files.delete(findLargestFile(".segment"));

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> database.install(checkpoint)).isInstanceOf(StorageException.class);
        }
        assertThat(StorageFiles.listDirectory(root.resolve("database"))).containsExactly(root.resolve("database/1"));
        try (Snapshot rows = database.openSnapshot()) {
            assertThat(rows.get(Family.BODIES, getKey(VALUE_COUNT))).isEqualTo(createValue(VALUE_COUNT));
        }
    }

    private void verifyCheckpoint(Map<String, Long> verifiedSizes, CheckpointScan.Repairer repairer)
            throws IOException {
        database.verifyCheckpoint(new CheckpointScan(checkpoint, verifiedSizes, repairer, () -> false));
    }

    private Path findLargestFile(String suffix) throws IOException {
        return StorageFiles.listDirectory(checkpoint).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private static void flipByte(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
        }
    }
}
