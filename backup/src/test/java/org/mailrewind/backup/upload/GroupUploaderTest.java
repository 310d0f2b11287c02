package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.TimeRange;
import org.mailrewind.backup.catalog.Verification;
import org.mailrewind.backup.proto.ClusterDescriptor;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.DirectoryStore;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.proto.CheckpointManifest;
import org.mailrewind.raft.wal.WalEntry;

/** Backs up a cluster that has only its coordinator's group, whose checkpoints have no files. */
final class GroupUploaderTest {
    private static final int GROUP = Topologies.COORDINATOR_GROUP;
    private static final Duration RETENTION = Duration.ofDays(30);

    @TempDir
    private Path directory;

    private Path store;
    private ClusterBackup backup;
    private GroupUploader uploader;
    private long nowMs = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private long lastIndex;
    private long earlyInstantMs;

    @BeforeEach
    void uploadFirstCheckpoint() throws IOException {
        store = directory.resolve("store");
        backup = new ClusterBackup(new EncryptedStore(new DirectoryStore(store), "key"), "cluster");
        uploader = createUploader();
        runCycles(2);
        earlyInstantMs = nowMs;
        runCycles(1);
    }

    @Test
    void emptiedStoreIsNotReportedAsRestorable() throws IOException {
        FileUtils.deleteDirectory(store.toFile());

        uploadLog();
        assertThat(backup.listRestorableRanges()).isEmpty();

        runCycles(3);
        assertCompleteAndIntact();
    }

    @Test
    void newStoreGetsNoLogOfARunThatItLacks() throws IOException {
        Run earlierRun = selectSource(nowMs).getRun();
        FileUtils.deleteDirectory(store.toFile());

        runCycles(3);

        assertThat(backup.getGroup(GROUP).listLogRanges(earlierRun, 0)).isEmpty();
    }

    @Test
    void runWhoseLatestLogIsMissingIsNotResumed() throws IOException {
        GroupBackup group = backup.getGroup(GROUP);
        Run copiedRun = selectSource(nowMs).getRun();
        group.deleteLogBatch(copiedRun, new GroupBackup.LogRange(lastIndex, lastIndex));

        uploader = createUploader();
        runCycles(3);

        GroupSource source = selectSource(nowMs);
        assertThat(group.listLogRanges(source.getRun(), source.getCheckpoint().getIndex()))
                .extracting(GroupBackup.LogRange::firstIndex)
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(source.getCheckpoint().getIndex() + 1, lastIndex)
                                .boxed()
                                .toList());
    }

    @Test
    void unmountedStoreKeepsItsHistory() throws IOException {
        Path mounted = Files.move(store, directory.resolve("mounted"));
        runCycles(3);
        FileUtils.deleteDirectory(store.toFile());
        Files.move(mounted, store);
        runCycles(3);

        assertThat(backup.listRestorableRanges())
                .singleElement()
                .satisfies(range -> assertThat(range.startMs()).isLessThanOrEqualTo(earlyInstantMs));
        assertCompleteAndIntact();
    }

    @Test
    void unmountAfterTheMarkerCheckWritesNothing() throws IOException {
        Files.move(store, directory.resolve("mounted"));
        lastIndex++;

        assertThatThrownBy(uploader::uploadLog).hasMessageContaining("mounted");
        assertThatThrownBy(createUploader()::uploadLog).hasMessageContaining("mounted");
        assertThatThrownBy(() -> backup.putDescriptor(ClusterDescriptor.getDefaultInstance()))
                .hasMessageContaining("mounted");
        assertThat(store).doesNotExist();
    }

    @Test
    void clockJumpExpiresNothingEvenWithANewLeader() throws IOException {
        for (int jump = 0; jump < 2; jump++) {
            nowMs += Duration.ofDays(40).toMillis();
            uploader = createUploader();
            runCycles(3);
        }

        assertThat(backup.listRestorableRanges().getFirst().startMs()).isLessThanOrEqualTo(earlyInstantMs);
        assertCompleteAndIntact();
    }

    @Test
    void correctedClockEndsTheRangeInThePresent() throws IOException {
        nowMs += Duration.ofHours(1).toMillis();
        runCycles(2);
        long lastFutureIndex = lastIndex;
        nowMs -= Duration.ofHours(1).toMillis();
        runCycles(3);

        assertCompleteAndIntact();
        assertThat(selectSource(nowMs).getCheckpoint().getIndex()).isGreaterThanOrEqualTo(lastFutureIndex);
        assertThat(selectSource(earlyInstantMs).getCheckpoint().getTimeMs()).isLessThanOrEqualTo(earlyInstantMs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PT1H", "P400D"})
    void clockThatIsBehindKeepsTheEarlierInstants(Duration error) throws IOException {
        long earlyIndex = selectSource(earlyInstantMs).getRun().getLastIndex();
        nowMs -= error.toMillis();
        assertThat(backup.listRestorableRanges(() -> nowMs)).isEmpty();
        runCycles(3);
        assertCompleteAndIntact();
        assertThat(selectSource(nowMs).getRun().getLastIndex()).isEqualTo(lastIndex);

        nowMs += error.toMillis();
        uploader = createUploader();
        runCycles(3);

        assertCompleteAndIntact();
        assertThat(selectSource(earlyInstantMs).getRun().getLastIndex()).isEqualTo(earlyIndex);
        assertThatThrownBy(() -> selectSource(earlyInstantMs - 60_000)).hasMessageContaining("ambiguous");
    }

    @Test
    void instantThatOccurredTwiceIsRefused() throws IOException {
        nowMs = earlyInstantMs - 20_000;
        runCycles(6);

        assertThatThrownBy(() -> selectSource(earlyInstantMs)).hasMessageContaining("ambiguous");
        assertThat(selectSource(nowMs).getRun().getLastIndex()).isEqualTo(lastIndex);
    }

    @Test
    void instantsOfOutagesStayRestorable() throws IOException {
        for (int count = 0; count < 110; count++) {
            nowMs += 60_000;
            runCycles(1);
        }

        assertThat(selectSource(nowMs - 30_000).getRun().getPausesCount()).isEqualTo(100);
    }

    private GroupSource selectSource(long timeMs) {
        return backup.selectSource(GROUP, OptionalLong.of(timeMs));
    }

    private void assertCompleteAndIntact() {
        assertThat(backup.listRestorableRanges())
                .last()
                .extracting(TimeRange::endMs)
                .isEqualTo(nowMs);
        assertThat(Verification.verifyBackup(backup, _ -> {}).problems()).isEmpty();
    }

    /** Each cycle commits one entry, and is long enough for the maintenance to be due. */
    private void runCycles(int count) throws IOException {
        for (int cycle = 0; cycle < count; cycle++) {
            nowMs += 11_000;
            lastIndex++;
            if (uploadLog()) {
                uploader.maintainCheckpoints(() -> {});
            }
        }
    }

    /** Returns false after a failure that {@link UploadService} would retry. */
    private boolean uploadLog() throws IOException {
        backup.store().createRootDirectory(backup.id());
        backup.putDescriptor(ClusterDescriptor.getDefaultInstance());
        try {
            uploader.uploadLog();
            return true;
        } catch (BackupException _) {
            return false;
        }
    }

    private GroupUploader createUploader() {
        RaftGroup<?, ?> group = (RaftGroup<?, ?>) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftGroup.class},
                (_, method, _) -> switch (method.getName()) {
                    case "isLeader" -> true;
                    case "getTerm" -> 1L;
                    case "readBarrier", "writeCheckpoint" -> CompletableFuture.completedFuture(null);
                    case "getCommittedData" -> new Log();
                    case "getStatus" ->
                        new GroupStatus(
                                "coordinator",
                                GroupStatus.Role.LEADER,
                                1,
                                Optional.empty(),
                                false,
                                List.of(),
                                List.of(),
                                List.of(),
                                1,
                                lastIndex,
                                lastIndex,
                                lastIndex,
                                List.of());
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        return new GroupUploader(group, backup.getGroup(GROUP), () -> Instant.ofEpochMilli(nowMs), RETENTION);
    }

    private final class Log implements CommittedData {
        @Override
        public long getFirstIndex() {
            return 1;
        }

        @Override
        public List<WalEntry> readEntries(long firstIndex, long committedIndex, int maxBytes) {
            return LongStream.rangeClosed(firstIndex, committedIndex)
                    .mapToObj(index -> new WalEntry(index, 1, true, ByteBuffer.allocate(1)))
                    .toList();
        }

        @Override
        public Optional<CheckpointLinks> linkLatestCheckpoint() {
            return Optional.of(new EmptyCheckpoint(lastIndex, directory));
        }
    }

    private record EmptyCheckpoint(long getIndex, Path getDirectory) implements CommittedData.CheckpointLinks {
        @Override
        public List<CheckpointManifest.File> listFiles() {
            return List.of();
        }

        @Override
        public void repairFile(String name) {
            throw new UnsupportedOperationException(name);
        }

        @Override
        public void close() {}
    }
}
