package org.mailrewind.store.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.BodySegmentFiles;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.body.CompactionPolicy;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.StorageFiles;
import org.mailrewind.store.kv.ValuePointer;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;

class BodySegmentTest {
    private static final int VALUE_BYTES = 100_000;
    private static final int KEY_COUNT = 200;

    @AutoClose
    private final StorageEngine engine = new StorageEngine(32 << 20, 2);

    @TempDir
    private Path directory;

    /** A database with its writer. */
    private final class Replica implements AutoCloseable {
        final Path path;
        final Database database;
        final WriteBuffer rows;

        Replica(String name, Path checkpoint) throws IOException {
            path = directory.resolve(name);
            database = new Database(engine, path);
            if (checkpoint != null) {
                database.install(checkpoint);
            }
            rows = database.openWriteBuffer();
            rows.getSegmentWriter().enableAt(1000);
        }

        Path getGeneration() throws IOException {
            return StorageFiles.listDirectory(path).getFirst();
        }

        void putValues(int start, int end) {
            for (int index = start; index < end; index++) {
                rows.put(Family.BODIES, getKey(index), createValue(index, VALUE_BYTES));
            }
            rows.commit();
        }

        void compactWhileDue() {
            for (BodySegment segment; (segment = createPolicy().findSegmentToReclaim()) != null; ) {
                rows.getSegmentWriter().compactSegment(segment.number());
                rows.commit();
            }
        }

        CompactionPolicy createPolicy() {
            return new CompactionPolicy(BodySegmentTable.listSegments(rows), Long.MAX_VALUE);
        }

        @Override
        public void close() {
            rows.close();
            database.close();
        }
    }

    /** One replica commits after each command. The other batches them, and crashes or installs its checkpoint. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void filesAreIdenticalWhateverTheBatchesAndCrashes(int seed) throws IOException {
        long[] log = new Random(seed).longs(1200).toArray();
        Map<Integer, byte[]> expected = new HashMap<>();
        Random faults = new Random(seed);
        Replica faulty = new Replica("faulty", null);
        Path checkpoint = null;
        int checkpointIndex = -1;
        for (int index = 0, step = 0; index < log.length; index++, step++) {
            applyCommand(faulty.rows, log[index], new HashMap<>());
            int fault = faults.nextInt(200);
            if (fault < 40) {
                faulty.rows.commit();
            }
            if (fault < 3) {
                checkpoint = directory.resolve("checkpoint" + step);
                checkpointIndex = index;
                faulty.database.writeCheckpoint(checkpoint);
            } else if (fault < 5) {
                if (fault == 3) {
                    copyAfterPowerLoss(faulty, checkpoint, directory.resolve("faulty" + step + "/1"), faults);
                }
                faulty.close();
                faulty = new Replica("faulty" + step, fault == 3 ? null : checkpoint);
                index = checkpointIndex;
            }
        }
        try (Replica steady = new Replica("steady", null);
                Replica recovered = faulty) {
            recovered.rows.commit();
            for (long command : log) {
                applyCommand(steady.rows, command, expected);
                steady.rows.commit();
            }
            List<BodySegment> segments = BodySegmentTable.listSegments(steady.rows);
            assertThat(BodySegmentTable.listSegments(recovered.rows))
                    .hasSizeGreaterThan(2)
                    .isEqualTo(segments);
            for (BodySegment segment : segments) {
                String name = BodySegmentFiles.getFileName(segment.number());
                assertThat(Files.mismatch(
                                steady.getGeneration().resolve(name),
                                recovered.getGeneration().resolve(name)))
                        .isEqualTo(-1);
            }
            assertThat(segments.stream().mapToLong(BodySegment::liveBytes).sum())
                    .isEqualTo(expected.values().stream()
                            .mapToLong(value -> value.length)
                            .filter(sizeBytes -> sizeBytes >= BodySegmentWriter.MIN_VALUE_BYTES)
                            .sum());
            try (Snapshot snapshot = recovered.database.openSnapshot()) {
                for (int index = 0; index < KEY_COUNT; index++) {
                    assertThat(snapshot.get(getFamily(index), getKey(index))).isEqualTo(expected.get(index));
                }
            }
        }
    }

    @Test
    void checkpointWithoutSegmentFilesHasThePositionBeforeACompaction() throws IOException {
        try (Replica replica = new Replica("compacted", null)) {
            replica.putValues(0, 2);
            ValuePointer earlier = replica.rows.findPointer(Family.BODIES, getKey(1));
            Path checkpoint = directory.resolve("checkpoint");
            replica.database.writeCheckpoint(checkpoint);
            Files.delete(checkpoint.resolve(BodySegmentFiles.getFileName(earlier.segmentNumber())));
            replica.rows.getSegmentWriter().compactSegment(earlier.segmentNumber());
            ValuePointer moved = replica.rows.findPointer(Family.BODIES, getKey(1));

            assertThat(replica.database.findCheckpointPointer(
                            checkpoint, BodySegmentTable.findOwner(replica.rows, moved)))
                    .contains(earlier)
                    .isNotEqualTo(Optional.of(moved));
        }
    }

    private static void applyCommand(WriteBuffer rows, long command, Map<Integer, byte[]> model) {
        Random random = new Random(command);
        int index = random.nextInt(KEY_COUNT);
        byte[] value = random.nextInt(4) == 0 ? null : createValue(command, random.nextInt(VALUE_BYTES));
        List<BodySegment> segments = BodySegmentTable.listSegments(rows);
        rows.setSavepoint();
        rows.delete(getFamily(index), getKey(index));
        if (value != null) {
            rows.put(getFamily(index), getKey(index), value);
        }
        if (random.nextInt(40) == 0 && !segments.isEmpty()) {
            rows.getSegmentWriter()
                    .compactSegment(
                            segments.get(random.nextInt(segments.size())).number());
        }
        assertThat(rows.get(getFamily(index), getKey(index))).isEqualTo(value);
        if (random.nextInt(10) == 0) {
            rows.rollBack();
        } else {
            model.compute(index, (_, _) -> value);
        }
    }

    /** Copies the files of a running replica. What segments have gained since the last flush is cut and garbled. */
    private void copyAfterPowerLoss(Replica replica, Path checkpoint, Path target, Random random) throws IOException {
        Map<String, Long> flushedSizes = checkpoint == null
                ? Map.of()
                : CheckpointSegments.read(engine, checkpoint).getFileSizes();
        Files.createDirectories(target);
        // The checkpoint has the flushed rows, and unlike the live files does not change during the copy.
        for (Path file : checkpoint == null ? List.<Path>of() : StorageFiles.listDirectory(checkpoint)) {
            if (!BodySegmentFiles.isSegmentFile(file)) {
                Files.copy(file, target.resolve(file.getFileName()));
            }
        }
        for (Path file : StorageFiles.listDirectory(replica.getGeneration())) {
            if (BodySegmentFiles.isSegmentFile(file)) {
                byte[] content = Files.readAllBytes(file);
                int flushedBytes = flushedSizes
                        .getOrDefault(file.getFileName().toString(), 0L)
                        .intValue();
                Arrays.fill(content, flushedBytes, content.length, (byte) 7);
                Files.write(
                        target.resolve(file.getFileName()),
                        Arrays.copyOf(content, random.nextInt(flushedBytes, content.length + 1)));
            }
        }
    }

    /** A file is open for writing exactly until it is synced. */
    @Test
    void everyFlushSyncsTheSegmentsFirst() throws IOException, RocksDBException {
        Generation generation = new Generation(engine, directory.resolve("generation"));
        try (WriteBuffer rows = new WriteBuffer(generation);
                FlushOptions options = new FlushOptions()) {
            rows.getSegmentWriter().enableAt(0);
            rows.put(Family.BODIES, getKey(0), createValue(0, VALUE_BYTES));
            rows.commit();
            assertThat(isOpen(generation.segmentFiles.getPath(1))).isTrue();

            generation.rocks.flush(options, generation.getHandle(Family.BODIES));
            assertThat(isOpen(generation.segmentFiles.getPath(1))).isFalse();
        } finally {
            generation.retire(false).join();
        }
    }

    private static boolean isOpen(Path file) throws IOException {
        for (Path descriptor : StorageFiles.listDirectory(Path.of("/proc/self/fd"))) {
            if (descriptor.toFile().getCanonicalFile().equals(file.toFile().getCanonicalFile())) {
                return true;
            }
        }
        return false;
    }

    @Test
    void compactionBoundsTheSpaceAndLeavesOldMailAlone() throws IOException {
        try (Replica replica = new Replica("replica", null)) {
            replica.putValues(0, 400);
            BodySegment oldest = BodySegmentTable.listSegments(replica.rows).getFirst();
            for (int index = 100; index < 400; index++) {
                if (index % 10 != 0) {
                    replica.rows.delete(Family.BODIES, getKey(index));
                }
            }
            replica.compactWhileDue();
            replica.database.writeCheckpoint(directory.resolve("checkpoint"));

            assertThat(BodySegmentTable.listSegments(replica.rows)).startsWith(oldest);
            assertThat(StorageFiles.listDirectory(replica.getGeneration()).stream()
                            .filter(BodySegmentFiles::isSegmentFile)
                            .mapToLong(file -> file.toFile().length())
                            .sum())
                    .isBetween(130L * VALUE_BYTES, 143L * VALUE_BYTES);
        }
    }

    @Test
    void singleDeletionIsDueForErasureAfterTheInterval() throws IOException {
        try (Replica replica = new Replica("replica", null)) {
            replica.putValues(0, 100);
            replica.rows.delete(Family.BODIES, getKey(50));
            CompactionPolicy policy = replica.createPolicy();

            assertThat(policy.findSegmentToReclaim()).isNull();
            assertThat(policy.findSegmentToErase(1999, Duration.ofSeconds(1))).isNull();
            assertThat(policy.findSegmentToErase(2000, Duration.ofSeconds(1)).number())
                    .isEqualTo(2);
        }
    }

    @Test
    void fileStaysUntilTheFlushedRowsAndEverySnapshotAreBeyondIt() throws IOException {
        try (Replica replica = new Replica("replica", null)) {
            replica.putValues(0, 1);
            Path file = replica.getGeneration().resolve("1.segment");
            try (Snapshot snapshot = replica.database.openSnapshot()) {
                replica.rows.delete(Family.BODIES, getKey(0));
                replica.rows.commit();
                replica.database.writeCheckpoint(directory.resolve("first"));
                assertThat(snapshot.get(Family.BODIES, getKey(0))).isEqualTo(createValue(0, VALUE_BYTES));
            }
            replica.database.writeCheckpoint(directory.resolve("second"));
            assertThat(file).doesNotExist();
        }
    }

    @Test
    void everyKindOfReadFindsDamageUntilTheRightValueRepairsIt() throws IOException {
        try (Replica replica = new Replica("replica", null)) {
            replica.putValues(0, 3);
            damageSecondValue(replica.getGeneration());
            StorageException damage = catchThrowableOfType(
                    StorageException.class, () -> new ChecksumScan().advance(replica.database, Long.MAX_VALUE));
            try (Snapshot snapshot = replica.database.openBulkSnapshot();
                    Cursor cursor = snapshot.scanPrefix(Family.BODIES, getKey(1))) {
                assertThat(cursor.next()).isTrue();
                List<Runnable> reads = List.of(
                        () -> cursor.readValue(new byte[VALUE_BYTES], 0),
                        () -> snapshot.get(Family.BODIES, getKey(1)),
                        () -> snapshot.getAll(Family.BODIES, List.of(getKey(0), getKey(1))),
                        () -> replica.rows.getSegmentWriter().compactSegment(1));
                assertThat(reads)
                        .extracting(read -> catchThrowableOfType(StorageException.class, read::run)
                                .getKind())
                        .containsOnly(StorageException.Kind.CORRUPT);
            }

            ValuePointer pointer = damage.getDamagedValue();
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> replica.database.repairSegmentValue(pointer, createValue(2, VALUE_BYTES)));
            replica.database.repairSegmentValue(pointer, createValue(1, VALUE_BYTES));
            assertThat(new ChecksumScan().advance(replica.database, Long.MAX_VALUE))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void salvageLosesOnlyTheDamagedValue(boolean fromCheckpoint) throws IOException {
        try (Replica replica = new Replica("replica", null)) {
            replica.putValues(0, 3);
            Path checkpoint = directory.resolve("checkpoint");
            replica.database.writeCheckpoint(checkpoint);
            damageSecondValue(checkpoint);

            replica.database.salvage(fromCheckpoint ? checkpoint : null, _ -> {});

            try (Snapshot snapshot = replica.database.openSnapshot()) {
                assertThat(snapshot.getAll(Family.BODIES, List.of(getKey(0), getKey(1), getKey(2))))
                        .containsExactly(createValue(0, VALUE_BYTES), null, createValue(2, VALUE_BYTES));
                assertThat(BodySegmentTable.listSegments(snapshot))
                        .containsExactly(new BodySegment(1, 2 * VALUE_BYTES, 2 * VALUE_BYTES, 0, 0));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void databaseWithAMissingOrTruncatedSegmentKeepsItsRows(boolean truncated) throws IOException {
        try (Replica replica = new Replica("replica", null)) {
            replica.putValues(0, 3);
        }
        Path file = directory.resolve("replica/1/1.segment");
        Files.delete(file);
        if (truncated) {
            Files.write(file, createValue(0, VALUE_BYTES));
        }
        try (Database database = new Database(engine, directory.resolve("replica"));
                Snapshot snapshot = database.openSnapshot()) {
            assertThat(database.findOpenFailure()).isPresent();
            assertThatThrownBy(() -> snapshot.get(Family.BODIES, getKey(2))).isInstanceOf(StorageException.class);
            if (truncated) {
                assertThat(snapshot.get(Family.BODIES, getKey(0))).isEqualTo(createValue(0, VALUE_BYTES));
            }
        }
    }

    @Test
    void blobsOfTheFirstFormatStayReadableBesideSegments() throws IOException {
        try (Database database = new Database(engine, directory.resolve("replica"));
                WriteBuffer rows = database.openWriteBuffer()) {
            rows.put(Family.BODIES, getKey(0), createValue(0, VALUE_BYTES));
            rows.put(Family.BODIES, getKey(1), createValue(1, VALUE_BYTES));
            rows.commit();
            assertThat(database.writeCheckpoint(directory.resolve("checkpoint")))
                    .isEmpty();
        }
        try (Replica replica = new Replica("replica", null)) {
            byte[] resemblesPointer = new ValuePointer(1, 0, 1, 0).encode();
            replica.rows.delete(Family.BODIES, getKey(1));
            replica.rows.put(Family.BODIES, getKey(1), resemblesPointer);
            replica.putValues(2, 3);
            assertThat(replica.rows.getAll(Family.BODIES, List.of(getKey(0), getKey(1), getKey(2))))
                    .containsExactly(createValue(0, VALUE_BYTES), resemblesPointer, createValue(2, VALUE_BYTES));
        }
    }

    private static void damageSecondValue(Path segmentDirectory) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(segmentDirectory.resolve("1.segment").toFile(), "rw")) {
            file.seek(VALUE_BYTES + 10);
            file.writeLong(0);
        }
    }

    private static Family getFamily(int index) {
        return index % 2 == 0 ? Family.BODIES : Family.ATTACHMENTS;
    }

    private static byte[] getKey(int index) {
        return new Encoder().putFixed(1).putOrdered(index).build();
    }

    private static byte[] createValue(long seed, int sizeBytes) {
        byte[] value = new byte[sizeBytes];
        new Random(seed).nextBytes(value);
        return value;
    }

    @Test
    void compactionLeavesTheSpaceThatItsOwnStepsNeed() {
        List<BodySegment> segments = List.of(new BodySegment(1, 44 << 20, 30 << 20, 0, 0));

        assertThat(new CompactionPolicy(segments, 0).isErasureBlocked(Long.MAX_VALUE, Duration.ZERO))
                .isTrue();
        assertThat(new CompactionPolicy(segments, 1L << 30).isErasureBlocked(Long.MAX_VALUE, Duration.ZERO))
                .isFalse();
        assertThat(CompactionPolicy.createAboveLimit(segments, 272 << 20, 256 << 20)
                        .findSegmentToReclaim())
                .isNull();
        assertThat(CompactionPolicy.createAboveLimit(segments, 320 << 20, 256 << 20)
                        .findSegmentToReclaim())
                .isNotNull();
    }

    /** The null device fails each sync. The file that replaces it stands for values that only the page cache holds. */
    @Test
    void failedSyncIsReportedAfterARestartUntilTheRowsAreReplaced() throws IOException {
        Path segment;
        try (Replica replica = new Replica("replica", null)) {
            segment = Files.createSymbolicLink(replica.getGeneration().resolve("1.segment"), Path.of("/dev/null"));
            replica.putValues(0, 1);
        }
        Files.delete(segment);
        Files.write(segment, createValue(0, VALUE_BYTES));

        try (Database database = new Database(engine, directory.resolve("replica"))) {
            assertThat(database.findOpenFailure()).isPresent();
            assertThatThrownBy(() -> database.writeCheckpoint(directory.resolve("checkpoint")))
                    .isInstanceOf(StorageException.class);
            database.clear();
        }
        try (Database database = new Database(engine, directory.resolve("replica"))) {
            assertThat(database.findOpenFailure()).isEmpty();
        }
    }

    /** A MANIFEST whose sync has failed is therefore never extended, nor needed after the next start. */
    @Test
    void rocksDbWritesANewManifestAtEachOpen() throws IOException {
        Path current = directory.resolve("replica/1/CURRENT");
        try (Replica replica = new Replica("replica", null)) {
            replica.putValues(0, 1);
        }
        String previousManifest = Files.readString(current);

        try (var _ = new Replica("replica", null)) {
            assertThat(Files.readString(current)).isNotEqualTo(previousManifest);
        }
    }
}
