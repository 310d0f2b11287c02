package org.mailrewind.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.rpc.NodeAddress;

class WriteAheadLogTest {
    private static final int SEGMENT_BYTES = 8 << 10;

    @TempDir
    Path directory;

    private final List<String> damageReports = new ArrayList<>();
    private int segmentBytes = SEGMENT_BYTES;
    private WriteAheadLog log;

    @BeforeEach
    void openLog() throws IOException {
        log = WriteAheadLog.open(
                directory,
                segmentBytes,
                new RuntimeRecord(null, new NodeAddress("node", 1)),
                _ -> {},
                (description, _) -> damageReports.add(description),
                new SimpleMeterRegistry());
    }

    @AfterEach
    void closeLog() throws IOException {
        log.close();
    }

    private void reopenLog() throws IOException {
        closeLog();
        openLog();
    }

    private void append(String groupId, String... values) throws IOException {
        GroupLog group = log.openGroup(groupId);
        List<WalEntry> entries = new ArrayList<>();
        for (String value : values) {
            long index = group.getLastIndex() + 1 + entries.size();
            entries.add(new WalEntry(index, 1, true, StandardCharsets.UTF_8.encode(value)));
        }
        group.append(entries);
        log.sync();
    }

    private List<String> readAll(String groupId) throws IOException {
        GroupLog group = log.openGroup(groupId);
        List<String> values = new ArrayList<>();
        for (long index = group.getFirstIndex(); index <= group.getLastIndex(); index++) {
            values.add(
                    StandardCharsets.UTF_8.decode(group.read(index).payload()).toString());
        }
        return values;
    }

    private List<Path> listFiles(String suffix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    private void damageValue(String value) throws IOException {
        for (Path segment : listFiles(".wal")) {
            int offset = Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(value);
            if (offset >= 0) {
                try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.allocate(1), offset);
                }
            }
        }
    }

    @Test
    void repairWritesTheUnsyncedRecordsAgain() throws IOException {
        append("a", "synced");
        // It exceeds the log's buffer, so it is in the file before any sync.
        String large = "dropped" + "x".repeat(2 << 20);
        log.close();
        segmentBytes = 4 << 20;
        openLog();
        log.openGroup("a").append(List.of(new WalEntry(2, 1, true, StandardCharsets.UTF_8.encode(large))));
        damageValue("dropped");
        log.repairTail();
        append("a", "next");
        reopenLog();
        assertThat(readAll("a")).containsExactly("synced", large, "next");
        assertThat(damageReports).isEmpty();
    }

    @Test
    void acknowledgesNothingUntilItsPositionIsStored() throws IOException {
        log.close();
        Path positionFile = directory.resolve("synced");
        Files.deleteIfExists(positionFile);
        Files.createDirectory(positionFile);
        openLog();
        log.repairTail();
        assertThatThrownBy(() -> append("a", "first")).isInstanceOf(IOException.class);

        Files.delete(positionFile);
        log.repairTail();
        append("a", "second");
        damageValue("second");
        reopenLog();
        assertThat(readAll("a")).containsExactly("first");
        assertThat(damageReports).hasSize(1);
    }

    @Test
    void cutsATornTailEvenWhenLaterSectorsReachedTheDisk() throws IOException {
        append("a", "synced");
        byte[] syncedPosition = Files.readAllBytes(directory.resolve("synced"));
        append("a", "torn", "intact");
        // A sync that a power loss interrupts does not advance the position.
        Files.write(directory.resolve("synced"), syncedPosition);
        damageValue("torn");
        reopenLog();
        append("a", "next");
        reopenLog();
        assertThat(readAll("a")).containsExactly("synced", "next");
        assertThat(damageReports).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3 * SEGMENT_BYTES})
    void reportsDamageBeforeASyncedRecord(int laterBytes) throws IOException {
        append("a", "first");
        append("a", "second");
        append("a", "x".repeat(laterBytes));
        damageValue("second");
        assertThatThrownBy(() -> readAll("a")).isInstanceOf(DamagedLogException.class);
        reopenLog();
        assertThat(readAll("a")).containsExactly("first");
        assertThat(listFiles(".damaged")).isNotEmpty();
        reopenLog();
        assertThat(damageReports).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsAMissingSegment(int segmentPosition) throws IOException {
        for (int i = 0; i < 4; i++) {
            append("a", "x".repeat(SEGMENT_BYTES / 2));
        }
        Files.delete(listFiles(".wal").get(segmentPosition));
        reopenLog();
        assertThat(damageReports).hasSize(1);
        assertThat(readAll("a")).hasSize(segmentPosition);
    }

    @Test
    void reportsDamageToTheLastSyncedRecord() throws IOException {
        append("a", "first");
        append("a", "last");
        damageValue("last");
        reopenLog();
        assertThat(readAll("a")).containsExactly("first");
        reopenLog();
        assertThat(damageReports).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void reportsMissingLastSegments(int missingCount) throws IOException {
        for (int i = 0; i < 4; i++) {
            append("a", "x".repeat(SEGMENT_BYTES / 2));
        }
        for (Path segment : listFiles(".wal").reversed().subList(0, missingCount)) {
            Files.delete(segment);
        }
        reopenLog();
        assertThat(readAll("a")).hasSize(4 - missingCount);
        reopenLog();
        assertThat(damageReports).hasSize(1);
    }

    @Test
    void reclaimsSegmentsDespiteAnIdleGroup() throws IOException {
        append("idle", "kept");
        log.openGroup("idle").storeVote(3, "node:1");
        for (int i = 1; i <= 100; i++) {
            append("busy", "x".repeat(2000));
            log.openGroup("busy").truncatePrefix(i);
            log.reclaimSegments(0);
            assertThat(listFiles(".wal")).hasSizeLessThanOrEqualTo(6);
        }
        reopenLog();
        assertThat(readAll("idle")).containsExactly("kept");
        assertThat(log.openGroup("idle").getVote()).isEqualTo("node:1");
        assertThat(log.openGroup("idle").getTerm()).isEqualTo(3);
        assertThat(damageReports).isEmpty();
    }

    @Test
    void storesAnEntryLargerThanTheWriteBuffer() throws IOException {
        String large = "x".repeat(3 << 20);
        append("a", "before", large, "after");
        reopenLog();
        assertThat(readAll("a")).containsExactly("before", large, "after");
    }

    @Test
    void keepsTheEntriesOfConcurrentWriters() throws IOException {
        List<String> values =
                IntStream.range(0, 100).mapToObj(i -> i + "x".repeat(100)).toList();
        try (ExecutorService writers = Executors.newCachedThreadPool()) {
            for (int i = 0; i < 8; i++) {
                String groupId = "group" + i;
                writers.submit(() -> {
                    for (String value : values) {
                        append(groupId, value);
                    }
                    return null;
                });
            }
        }
        reopenLog();
        for (int i = 0; i < 8; i++) {
            assertThat(readAll("group" + i)).isEqualTo(values);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void matchesAListUnderRandomOperations(long seed) throws IOException {
        Random random = new Random(seed);
        Map<String, List<String>> expected = new HashMap<>();
        for (int step = 0; step < 600; step++) {
            String groupId = "group" + Math.min(random.nextInt(12), 3);
            List<String> values = expected.computeIfAbsent(groupId, _ -> new ArrayList<>());
            GroupLog group = log.openGroup(groupId);
            int position = random.nextInt(values.size() + 1);
            switch (random.nextInt(30)) {
                case 0 -> {
                    group.truncateSuffix(group.getFirstIndex() + position - 1);
                    values.subList(position, values.size()).clear();
                }
                case 1, 2, 3, 4 -> {
                    group.truncatePrefix(group.getFirstIndex() + position);
                    log.sync();
                    values.subList(0, position).clear();
                }
                case 5 -> {
                    group.reset(1 + random.nextInt(100));
                    values.clear();
                }
                case 6 -> {
                    log.deleteGroup(groupId);
                    values.clear();
                }
                case 7 -> reopenLog();
                case 8, 9, 10 -> log.reclaimSegments(0);
                default -> {
                    values.add(step + "x".repeat(random.nextInt(2000)));
                    append(groupId, values.getLast());
                }
            }
            for (Map.Entry<String, List<String>> entry : expected.entrySet()) {
                assertThat(readAll(entry.getKey()))
                        .as("seed %d, step %d", seed, step)
                        .isEqualTo(entry.getValue());
            }
        }
        assertThat(damageReports).isEmpty();
    }

    /** After a failed sync the records may be in clean pages of the page cache, which no later sync writes. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 0"})
    void recoveryWritesTheUnsyncedRecordsAgain(boolean isSealed, long syncedSequence) throws IOException {
        String value = "x".repeat(5000);
        append("a", value);
        if (isSealed) {
            reopenLog();
            Files.delete(listFiles(".wal").getLast());
        }
        LogRecovery recovery = new LogRecovery(
                new SegmentFiles(directory, SEGMENT_BYTES), (description, _) -> damageReports.add(description));
        long startBytes = countBytesWrittenByThread();

        recovery.run(new SyncedPosition(syncedSequence, syncedSequence == 0 ? 8000 : Segment.HEADER_BYTES));

        assertThat(countBytesWrittenByThread() - startBytes).isGreaterThan(value.length());
        assertThat(damageReports).isEmpty();
        recovery.segments.getLast().close();
    }

    private static long countBytesWrittenByThread() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.replace("wchar: ", "")))
                .sum();
    }

    @Test
    void spareFileIsNotUsedAfterItsSyncHasFailed(@TempDir Path otherDirectory) throws IOException {
        Path spare = createUnsyncableFile(otherDirectory.resolve("spare"));

        assertThatThrownBy(new SegmentFiles(otherDirectory, SEGMENT_BYTES)::fillSpare)
                .isInstanceOf(IOException.class);

        assertThat(spare).doesNotExist();
    }

    @Test
    void checksummedFileKeepsItsContentUnlessTheNewOneIsSynced() throws IOException {
        Path file = directory.resolve("marker");
        ChecksummedFiles.writeContent(file, new byte[] {1});
        createUnsyncableFile(directory.resolve("marker.new"));

        assertThatThrownBy(() -> ChecksummedFiles.writeContent(file, new byte[] {2}))
                .isInstanceOf(IOException.class);

        assertThat(ChecksummedFiles.readContent(file)).contains(ByteBuffer.wrap(new byte[] {1}));
    }

    /** The null device accepts writes, and fails each sync. */
    private static Path createUnsyncableFile(Path path) throws IOException {
        return Files.createSymbolicLink(path, Path.of("/dev/null"));
    }
}
