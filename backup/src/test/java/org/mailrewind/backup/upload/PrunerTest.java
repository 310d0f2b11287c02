package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.upload.MemoryStore.Method;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.fence.Epochs;

final class PrunerTest extends StoreFixture {
    /** Returns the manifests of {@code count} new checkpoints, which are one interval apart. */
    private List<String> uploadCheckpoints(int count) throws IOException {
        List<String> ids = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            runCycles(index == 0 ? CYCLE : CHECKPOINT_INTERVAL);
            ids.add(backup.getGroup(SimulatedGroup.GROUP).listManifestIds().getLast());
        }
        assertThat(ids).doesNotHaveDuplicates();
        return ids;
    }

    /** A new leader prunes at once: one pass announces the expiry, and the next deletes. */
    private void pruneNow() throws IOException {
        runCycles(1);
        electLeader(0);
        runCycles(3);
    }

    /** Expects exactly these checkpoints of one run, their blocks, and its log after the first. Unfinished blocks do not count. */
    private void assertKeepsOnly(List<String> manifestIds) {
        GroupBackup objects = backup.getGroup(SimulatedGroup.GROUP);
        List<Manifest> manifests =
                manifestIds.stream().map(objects::readManifest).toList();
        Run run = objects.readCatalog().runs().getFirst();
        assertThat(objects.listManifestIds()).isEqualTo(manifestIds);
        assertThat(objects.listBlockIds())
                .filteredOn(id -> GroupBackup.getBlockGeneration(id) <= run.getFinishedGeneration())
                .hasSameElementsAs(
                        manifests.stream().flatMap(GroupBackup::listBlockIds).toList());
        assertThat(objects.listLogRanges(run.getId(), 0))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(manifests.getFirst().getSummary().getIndex() + 1, run.getLastIndex())
                                .mapToObj(index -> new LogRange(index, index))
                                .toList());
    }

    @Test
    void cutoffKeepsTheCheckpointBeforeIt() throws IOException {
        List<String> manifestIds = uploadCheckpoints(5);

        pruneNow();

        assertKeepsOnly(manifestIds.subList(2, 5));
        assertRestores(group.nowMs - RETENTION.toMillis());
        assertThat(store.listNames("/runs/")).hasSizeLessThan(16);
    }

    @Test
    void earlierRunStaysWhileItCoversTheCutoff() throws IOException {
        List<String> earlierIds = uploadCheckpoints(2);
        long timeMs = runCycles(10);
        startNewRun();
        GroupBackup objects = backup.getGroup(SimulatedGroup.GROUP);
        String runId = GroupBackup.getRunId(earlierIds.getFirst());
        long keptIndex = objects.readManifest(earlierIds.getLast()).getSummary().getIndex();

        runCycles(RETENTION.minus(CYCLE.multipliedBy(10)));
        pruneNow();
        assertThat(objects.listManifestIds())
                .filteredOn(id -> id.startsWith(runId))
                .containsExactly(earlierIds.getLast());
        assertThat(objects.listLogRanges(runId, 0).map(LogRange::firstIndex))
                .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(keptIndex + 1, keptIndex + 10)
                        .boxed()
                        .toList());
        assertRestores(timeMs);

        runCycles(10);
        pruneNow();
        assertThat(store.listNames(runId)).isEmpty();
        assertKeepsOnly(objects.readCatalog().listManifestIds());
    }

    @Test
    void latestInstantOutlastsTheRetention() throws IOException {
        List<String> manifestIds = uploadCheckpoints(2);
        long timeMs = runCycles(3);
        interceptor = (method, name, effect) -> {
            if (method == Method.PUT && name.contains("/checkpoints/")) {
                throw new BackupException("cannot write " + name);
            }
            effect.run();
        };

        startNewRun();
        runCycles(RETENTION.multipliedBy(3));

        assertKeepsOnly(manifestIds.subList(1, 2));
        assertRestores(timeMs);
    }

    @Test
    void deposedLeaderDeletesNothing() throws IOException {
        runCycles(RETENTION);
        GroupUploader deposed = uploader;
        electLeader(1);
        List<String> names = store.listNames("");

        group.advanceTime(2 * RETENTION.toMillis());

        assertThatThrownBy(deposed::maintainStoreIfDue).hasMessageContaining("no longer leads");
        assertThat(store.listNames("")).isEqualTo(names);
    }

    @Test
    void lateDeletionsMissTheBlocksOfAReturningLeader() throws IOException {
        runCycles(3);
        List<Runnable> deletions = new ArrayList<>();
        interceptor = (method, _, effect) -> {
            if (method == Method.DELETE) {
                deletions.add(effect);
            } else {
                effect.run();
            }
        };
        electLeader(1);
        runCycles(RETENTION.multipliedBy(2));

        interceptor = (method, _, effect) -> {
            if (method != Method.DELETE) {
                effect.run();
            }
        };
        electLeader(0);
        runCycles(RETENTION);
        int blockCount = store.listNames("/blocks/").size();
        deletions.forEach(Runnable::run);

        assertThat(store.listNames("/blocks/")).hasSizeLessThan(blockCount);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void pruningDuringAnUploadKeepsItsBlocks() throws IOException {
        group.commitCommand();
        interceptor = (method, name, effect) -> {
            if (method == Method.PUT && name.contains("/checkpoints/")) {
                assertThat(uploader.maintainStoreIfDue()).isTrue();
            }
            effect.run();
        };

        uploader.uploadLog();
        uploader.uploadCheckpointIfDue(checkDiskSpace);

        assertThat(store.listNames("/blocks/")).hasSize(2);
    }

    @Test
    void manifestThatTheSuccessorMayMissIsNotAddedToTheRun() throws IOException {
        group.commitCommand();
        GroupUploader deposed = uploader;
        deposed.uploadLog();
        interceptor = (method, _, effect) -> {
            if (method == Method.PUT && store.listNames("/blocks/").size() == 2) {
                electLeader(1);
            }
            effect.run();
        };

        assertThatThrownBy(() -> deposed.uploadCheckpointIfDue(checkDiskSpace)).hasMessageContaining("no longer leads");
        assertThat(store.listNames("/checkpoints/")).hasSize(1);
    }

    @Test
    void storeThatRefusesDeletionsKeepsItsUploads() throws IOException {
        runCycles(3);
        interceptor = (method, name, effect) -> {
            if (method == Method.DELETE) {
                throw new BackupException("cannot delete " + name);
            }
            effect.run();
        };

        for (int count = 0; count < 10; count++) {
            group.commitCommand();
            uploader.uploadLog();
        }

        assertRestores(group.nowMs);
    }

    @Test
    void fullStoreIsPrunedAndTheBackupResumes() throws IOException {
        runCycles(RETENTION);
        int capacity = store.objects().size();
        interceptor = (method, name, effect) -> {
            if (method == Method.PUT && store.objects().size() >= capacity) {
                throw new BackupException("cannot write " + name + ": the store is full");
            }
            effect.run();
        };
        long fullMs = runCycles(2);
        assertThat(backup.listRestorableRanges().getLast().endMs()).isLessThan(fullMs);

        runCycles(CHECKPOINT_INTERVAL);

        assertRestores(fullMs);
    }

    @Test
    void statusOmitsInstantsThatWerePrunedWithoutAnAnnouncement() throws IOException {
        runCycles(RETENTION);
        long startMs = getStartMs();
        interceptor = (method, name, effect) -> {
            if (method == Method.PUT) {
                throw new BackupException("cannot write " + name);
            }
            effect.run();
        };

        runCycles(RETENTION);

        long prunedStartMs = backup.listRestorableRanges().getFirst().startMs();
        assertThat(prunedStartMs).isGreaterThan(startMs);
        assertRestores(prunedStartMs);
    }

    @Test
    void lowDiskStopsAllCheckpointsButTheFirstOfARun() throws IOException {
        checkDiskSpace = () -> {
            throw new BackupException("this node lacks disk space");
        };

        assertRestores(runCycles(RETENTION));
        assertThat(store.listNames("/checkpoints/")).hasSize(1);
    }

    @Test
    void upgradeWritesOnlyFormat1NamesAndDeletesNothing() throws IOException {
        group.featureLevel = FeatureLevel.RELEASE_0_4;
        long firstMs = runCycles(3);
        long lastMs = runCycles(RETENTION.multipliedBy(2));
        assertThat(store.listNames("/runs/")).singleElement().asString().matches(".*/\\d{16}\\.\\w{8}");
        assertThat(store.listNames("/checkpoints/")).allMatch(name -> name.matches(".*-\\d{16}"));
        assertRestores(firstMs);

        group.featureLevel = FeatureLevel.LATEST;
        runCycles(3);

        assertThat(backup.listRestorableRanges()).hasSize(1);
        assertThat(getStartMs()).isGreaterThan(firstMs);
        assertRestores(lastMs);
    }

    @Test
    void lateWriteDuringAnUpgradeHidesNoInstant() throws IOException {
        group.featureLevel = FeatureLevel.RELEASE_0_4;
        runCycles(3);
        String name = store.listNames("/runs/").getFirst();
        byte[] content = store.objects().get(name);
        long timeMs = runCycles(3);

        store.objects().put(name, content);

        assertRestores(timeMs);
    }

    @Test
    void laterTermOfThePreviousReleaseOutranksUpgradeVersions() throws IOException {
        group.featureLevel = FeatureLevel.RELEASE_0_4;
        runCycles(3);
        List<String> names = store.listNames("/upgrade-runs/");
        Map<String, byte[]> versions =
                names.stream().collect(Collectors.toMap(Function.identity(), store.objects()::get));
        electLeader(1);
        long timeMs = runCycles(3);

        store.listNames("/upgrade-runs/").forEach(store.objects()::remove);
        store.objects().putAll(versions);

        assertRestores(timeMs);
    }

    @Test
    void discardedHistoryNeitherHidesNorExpiresTheRecoveredOne(@TempDir Path directory) throws IOException {
        SimulatedGroup discarded = new SimulatedGroup(directory, RETENTION);
        group.term = Epochs.createFirstTerm(0);
        electLeader(0);
        runCycles(3);
        GroupUploader outdated = discarded.electLeader(backup, 1);
        discarded.advanceTime(group.nowMs - discarded.nowMs);

        for (long count = RETENTION.multipliedBy(2).dividedBy(CYCLE); count > 0; count--) {
            runCycles(1);
            discarded.advanceTime(CYCLE.toMillis());
            discarded.commitCommand();
            outdated.uploadLog();
            outdated.uploadCheckpointIfDue(checkDiskSpace);
            outdated.maintainStoreIfDue();
        }

        assertRestoresEverything();
        assertRestores(group.nowMs - RETENTION.toMillis());
    }

    @Test
    void coverageUsesOverlapsAndNamesHoles() {
        List<LogRange> stored = List.of(new LogRange(81, 90), new LogRange(61, 70), new LogRange(65, 74));

        assertThat(LogCoverage.selectRanges(stored, 62, 100))
                .containsExactly(
                        new LogRange(61, 70),
                        new LogRange(65, 74),
                        new LogRange(75, 80),
                        new LogRange(81, 90),
                        new LogRange(91, 100));
    }
}
