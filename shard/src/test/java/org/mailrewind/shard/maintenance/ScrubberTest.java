package org.mailrewind.shard.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.StorageEngine;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;

class ScrubberTest {
    private static final int ROW_BYTES = 100_000;
    /** One row per slice. */
    private static final long BYTES_PER_SECOND = 5 * ROW_BYTES;

    private final StorageEngine engine = new StorageEngine(32 << 20, 2);
    private final List<Replica> replicas = new ArrayList<>();
    private final Scrubber scrubber = new Scrubber(replicas, BYTES_PER_SECOND);

    @TempDir
    private Path root;

    @AfterEach
    void closeDatabases() {
        replicas.forEach(replica -> replica.database.close());
        engine.close();
    }

    @Test
    void startedReplicaIsVerifiedAtOnceAtTheBoundedStartRate() throws IOException {
        verifySlices(1);
        Replica replica = startReplica(10 * Scrubber.START_RATE_FACTOR);
        replica.damageLastRow();

        verifySlices(8);
        assertThat(replica.corrupt).isFalse();
        verifySlices(2);
        assertThat(replica.corrupt).isTrue();
    }

    @Test
    void startedReplicaInterruptsARepeatedPassWhichThenContinues() throws IOException {
        Replica running = startReplica(20);
        verifySlices(Scrubber.PASS_INTERVAL_SLICES + 8);
        running.damageLastRow();
        Replica started = startReplica(2);
        started.damageLastRow();

        verifySlices(1);
        assertThat(started.corrupt).isTrue();
        verifySlices(10);
        assertThat(running.corrupt).isFalse();
        verifySlices(10);
        assertThat(running.corrupt).isTrue();
    }

    @Test
    void restartedScrubFinishesItsInterruptedPassFirst() throws IOException {
        Replica replica = startReplica(120);
        replica.damageLastRow();
        // Two rows per slice at the start rate, so each process reads five sixths of the rows.
        for (int startCount = 0; startCount < 2; startCount++) {
            assertThat(replica.corrupt).isFalse();
            Scrubber restarted = new Scrubber(replicas, 2 * BYTES_PER_SECOND / Scrubber.START_RATE_FACTOR);
            for (long slice = 0; slice <= Scrubber.SAVE_INTERVAL_SLICES; slice++) {
                restarted.verifyNextSlice();
            }
        }
        assertThat(replica.corrupt).isTrue();
    }

    @Test
    void installedCheckpointIsVerifiedAtOnce() throws IOException {
        Replica source = startReplica(2);
        Replica rebuilt = startReplica(0);
        verifySlices(10);
        source.database.writeCheckpoint(root.resolve("checkpoint"));
        rebuilt.database.install(root.resolve("checkpoint"));
        rebuilt.damageLastRow();

        verifySlices(2);
        assertThat(rebuilt.corrupt).isTrue();
    }

    @Test
    void passAgeIsThatOfTheOldestReplicaAndNeedsACompletePassOfEach() throws IOException {
        Replica first = startReplica(2);
        assertThat(Scrubber.findOldestPassAge(replicas)).isEmpty();
        startReplica(2);
        verifySlices(10);
        Files.setLastModifiedTime(
                first.database.getGenerationDirectory().resolve("scrub-completed"),
                FileTime.from(Instant.now().minus(Duration.ofHours(50))));
        assertThat(Scrubber.findOldestPassAge(replicas).map(Duration::toDays)).contains(2L);

        startReplica(2).damageLastRow();
        verifySlices(10);
        assertThat(Scrubber.findOldestPassAge(replicas)).isEmpty();
    }

    @Test
    void scrubFindsTheNextDamagedValueOneSliceAfterARepair() throws IOException {
        Replica replica = startReplica(10, true);
        replica.damageSegmentValues();
        replica.repairEnabled = true;

        verifySlices(10 + 2);
        assertThat(replica.damageReportCount).isEqualTo(10);
        assertThat(Scrubber.findOldestPassAge(replicas)).isPresent();
    }

    @Test
    void unrepairedValueIsRetriedEveryThreeSecondsAndCompletesNoPass() throws IOException {
        Replica replica = startReplica(1, true);
        replica.damageSegmentValues();
        verifySlices(100);
        replica.damageReportCount = 0;

        verifySlices(Duration.ofSeconds(30).dividedBy(Scrubber.SLICE_INTERVAL));
        assertThat(replica.damageReportCount).isEqualTo(10);
        assertThat(Scrubber.findOldestPassAge(replicas)).isEmpty();
    }

    @Test
    void scrubContinuesBeyondAnUnrepairedValue() throws IOException {
        Replica replica = startReplica(3, true);
        replica.damageSegmentValues();

        verifySlices(Duration.ofSeconds(30).dividedBy(Scrubber.SLICE_INTERVAL));
        assertThat(replica.reportedValues).hasSize(3);
        assertThat(Scrubber.findOldestPassAge(replicas)).isEmpty();
    }

    private void verifySlices(long sliceCount) {
        for (long i = 0; i < sliceCount; i++) {
            scrubber.verifyNextSlice();
        }
    }

    private Replica startReplica(int rowCount) throws IOException {
        return startReplica(rowCount, false);
    }

    private Replica startReplica(int rowCount, boolean usesSegments) throws IOException {
        Path directory = root.resolve("shard-" + replicas.size());
        Random random = new Random(1);
        try (Database database = new Database(engine, directory);
                WriteBuffer buffer = database.openWriteBuffer()) {
            if (usesSegments) {
                buffer.getSegmentWriter().enableAt(0);
            }
            for (int i = 0; i < rowCount; i++) {
                byte[] value = new byte[ROW_BYTES];
                random.nextBytes(value);
                buffer.put(Family.BODIES, new byte[] {(byte) i}, value);
            }
            buffer.commit();
        }
        replicas.add(new Replica(directory, new Database(engine, directory)));
        return replicas.getLast();
    }

    private static final class Replica implements Scrubber.Target {
        final Path directory;
        final Database database;
        boolean corrupt;
        boolean repairEnabled;
        int damageReportCount;
        final Set<ValuePointer> reportedValues = new HashSet<>();
        byte[] intactSegment = new byte[0];

        Replica(Path directory, Database database) {
            this.directory = directory;
            this.database = database;
        }

        void damageLastRow() throws IOException {
            try (Stream<Path> files = listFiles(directory)) {
                Path blobFile = files.filter(file -> file.toString().endsWith(".blob"))
                        .findFirst()
                        .orElseThrow();
                byte[] bytes = Files.readAllBytes(blobFile);
                bytes[bytes.length - ROW_BYTES / 2] ^= 1;
                Files.write(blobFile, bytes);
            }
        }

        void damageSegmentValues() throws IOException {
            Path segmentFile = database.getGenerationDirectory().resolve("1.segment");
            intactSegment = Files.readAllBytes(segmentFile);
            Files.write(segmentFile, new byte[intactSegment.length]);
        }

        @Override
        public Database getDatabase() {
            return database;
        }

        @Override
        public void reportIfCorrupt(Throwable failure) {
            corrupt |= Failures.findCorruption(failure).isPresent();
            Failures.findCorruption(failure)
                    .map(StorageException::getDamagedValue)
                    .ifPresent(pointer -> {
                        damageReportCount++;
                        reportedValues.add(pointer);
                        if (repairEnabled) {
                            int endOffset = pointer.offset() + pointer.sizeBytes();
                            database.repairSegmentValue(
                                    pointer, Arrays.copyOfRange(intactSegment, pointer.offset(), endOffset));
                        }
                    });
        }
    }

    /** Unlike {@link Files#walk}, it tolerates a file that RocksDB deletes meanwhile. */
    private static Stream<Path> listFiles(Path path) {
        File[] children = path.toFile().listFiles();
        return children == null ? Stream.of(path) : Stream.of(children).flatMap(child -> listFiles(child.toPath()));
    }
}
