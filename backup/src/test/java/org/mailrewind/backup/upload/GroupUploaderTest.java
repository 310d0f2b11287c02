package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

/** Backs up a cluster that has only its coordinator's group in a directory. */
final class GroupUploaderTest {
    private static final int GROUP = Topologies.COORDINATOR_GROUP;
    private static final Duration RETENTION = Duration.ofDays(30);

    @TempDir
    private Path directory;

    private Path store;
    private ClusterBackup backup;
    private GroupUploader uploader;
    private SimulatedGroup simulated;
    private long earlyInstantMs;

    @BeforeEach
    void uploadFirstCheckpoint() throws IOException {
        store = directory.resolve("store");
        backup = new ClusterBackup(new EncryptedStore(new DirectoryStore(store), "key"), "cluster");
        simulated = new SimulatedGroup(directory, RETENTION);
        uploader = createUploader();
        runCycles(2);
        earlyInstantMs = simulated.nowMs;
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
        Run earlierRun = selectSource(simulated.nowMs).getRun();
        FileUtils.deleteDirectory(store.toFile());

        runCycles(3);

        assertThat(backup.getGroup(GROUP).listLogRanges(earlierRun.getId(), 0)).isEmpty();
    }

    @Test
    void runWhoseLatestLogIsMissingIsNotResumed() throws IOException {
        GroupBackup group = backup.getGroup(GROUP);
        Run copiedRun = selectSource(simulated.nowMs).getRun();
        group.deleteLogBatch(copiedRun.getId(), new GroupBackup.LogRange(getLastIndex(), getLastIndex()));

        uploader = createUploader();
        runCycles(3);

        GroupSource source = selectSource(simulated.nowMs);
        assertThat(group.listLogRanges(
                        source.getRun().getId(), source.getCheckpoint().getIndex()))
                .extracting(GroupBackup.LogRange::firstIndex)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(source.getCheckpoint().getIndex() + 1, getLastIndex())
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
        simulated.commitCommand();

        assertThatThrownBy(uploader::uploadLog).hasMessageContaining("mounted");
        assertThatThrownBy(createUploader()::uploadLog).hasMessageContaining("mounted");
        assertThatThrownBy(() -> backup.putDescriptor(ClusterDescriptor.getDefaultInstance()))
                .hasMessageContaining("mounted");
        assertThat(store).doesNotExist();
    }

    @Test
    void clockJumpExpiresNothingEvenWithANewLeader() throws IOException {
        for (int jump = 0; jump < 2; jump++) {
            simulated.nowMs += Duration.ofDays(40).toMillis();
            uploader = createUploader();
            runCycles(3);
        }

        assertThat(backup.listRestorableRanges().getFirst().startMs()).isLessThanOrEqualTo(earlyInstantMs);
        assertCompleteAndIntact();
    }

    @Test
    void correctedClockEndsTheRangeInThePresent() throws IOException {
        simulated.nowMs += Duration.ofHours(1).toMillis();
        runCycles(2);
        long lastFutureIndex = getLastIndex();
        simulated.nowMs -= Duration.ofHours(1).toMillis();
        runCycles(3);

        assertCompleteAndIntact();
        assertThat(selectSource(simulated.nowMs).getCheckpoint().getIndex()).isGreaterThanOrEqualTo(lastFutureIndex);
        assertThat(selectSource(earlyInstantMs).getCheckpoint().getTimeMs()).isLessThanOrEqualTo(earlyInstantMs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PT1H", "P400D"})
    void clockThatIsBehindKeepsTheEarlierInstants(Duration error) throws IOException {
        long earlyIndex = selectSource(earlyInstantMs).getRun().getLastIndex();
        simulated.nowMs -= error.toMillis();
        assertThat(backup.listRestorableRanges(() -> simulated.nowMs)).isEmpty();
        runCycles(3);
        assertCompleteAndIntact();
        assertThat(selectSource(simulated.nowMs).getRun().getLastIndex()).isEqualTo(getLastIndex());

        simulated.nowMs += error.toMillis();
        uploader = createUploader();
        runCycles(3);

        assertCompleteAndIntact();
        assertThat(selectSource(earlyInstantMs).getRun().getLastIndex()).isEqualTo(earlyIndex);
        assertThatThrownBy(() -> selectSource(earlyInstantMs - 60_000)).hasMessageContaining("ambiguous");
    }

    @Test
    void instantThatOccurredTwiceIsRefused() throws IOException {
        simulated.nowMs = earlyInstantMs - 20_000;
        runCycles(6);

        assertThatThrownBy(() -> selectSource(earlyInstantMs)).hasMessageContaining("ambiguous");
        assertThat(selectSource(simulated.nowMs).getRun().getLastIndex()).isEqualTo(getLastIndex());
    }

    @Test
    void instantsOfOutagesStayRestorable() throws IOException {
        for (int count = 0; count < 110; count++) {
            simulated.nowMs += 60_000;
            runCycles(1);
        }

        assertThat(selectSource(simulated.nowMs - 30_000).getRun().getPausesCount())
                .isEqualTo(100);
    }

    @Test
    void commandOfTheRestoredMillisecondIsExcluded() throws IOException {
        List<Long> commands = simulated.listCommands();

        assertThat(simulated.restoreCommands(backup, OptionalLong.of(commands.getLast())))
                .isEqualTo(commands.subList(0, commands.size() - 1));
    }

    @Test
    void foreignFilesAreIgnored() throws IOException {
        List<Path> directories;
        try (Stream<Path> paths = Files.walk(store)) {
            directories = paths.filter(Files::isDirectory).toList();
        }
        for (Path parent : directories) {
            Files.write(parent.resolve(".DS_Store"), new byte[100]);
            Files.createDirectory(parent.resolve("@eaDir"));
        }

        uploader = createUploader();
        runCycles(3);

        assertCompleteAndIntact();
        assertThat(directories)
                .allSatisfy(parent -> assertThat(parent.resolve(".DS_Store")).exists());
    }

    private GroupSource selectSource(long timeMs) {
        return backup.listSources(GROUP, OptionalLong.of(timeMs)).getFirst();
    }

    private long getLastIndex() {
        return simulated.listCommands().size();
    }

    private void assertCompleteAndIntact() {
        assertThat(backup.listRestorableRanges())
                .last()
                .extracting(TimeRange::endMs)
                .isEqualTo(simulated.nowMs);
        assertThat(Verification.verifyBackup(backup, _ -> {}).problems()).isEmpty();
    }

    /** Each cycle commits one entry, and is long enough for the maintenance to be due. */
    private void runCycles(int count) throws IOException {
        for (int cycle = 0; cycle < count; cycle++) {
            simulated.advanceTime(10_998);
            simulated.commitCommand();
            if (uploadLog()) {
                uploader.uploadCheckpointIfDue(() -> {});
                uploader.maintainStoreIfDue();
            }
        }
    }

    /** Returns false after a failure that {@link UploadService} would retry. */
    private boolean uploadLog() throws IOException {
        backup.store().createRootDirectory(backup.id());
        backup.putDescriptor(simulated.describeCluster());
        try {
            uploader.uploadLog();
            return true;
        } catch (BackupException _) {
            return false;
        }
    }

    private GroupUploader createUploader() {
        return simulated.electLeader(backup, 0);
    }
}
