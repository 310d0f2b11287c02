package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.LogBatch;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.DirectoryStore;
import org.mailrewind.backup.store.EncryptedStore;

/** In these runs, entry N has the time N. */
final class PrunerTest {
    private GroupBackup backup;
    private Run earlier;
    private Run current;

    @BeforeEach
    void storeRuns(@TempDir Path directory) {
        backup = new GroupBackup(new EncryptedStore(new DirectoryStore(directory), "key"), "cluster", "shard-0");
        backup.store().createRootDirectory("cluster");
        earlier = storeRun(40, 10, 20);
        current = storeRun(100, 60, 75, 90);
    }

    @Test
    void cutoffKeepsTheCheckpointBeforeIt() {
        pruneAt(80, () -> {});

        assertThat(backup.listRuns()).singleElement().extracting(Run::getId).isEqualTo(current.getId());
        assertThat(backup.listBlockIds()).containsExactlyInAnyOrder("shared", "block-75", "block-90");
        assertThat(backup.listManifestIds()).hasSize(2);
        assertThat(backup.listLogRanges(earlier, 0)).isEmpty();
        assertThat(backup.listLogRanges(current, 0))
                .containsExactly(new LogRange(71, 80), new LogRange(81, 90), new LogRange(91, 100));
    }

    @Test
    void earlierRunStaysWhileItCoversTheCutoff() {
        pruneAt(35, () -> {});

        assertThat(backup.listBlockIds())
                .containsExactlyInAnyOrder("shared", "block-20", "block-60", "block-75", "block-90");
        assertThat(backup.listLogRanges(earlier, 0)).containsExactly(new LogRange(21, 30), new LogRange(31, 40));
    }

    @Test
    void latestInstantOutlastsTheRetention() {
        pruneAt(1000, () -> {});

        assertThat(backup.listBlockIds()).containsExactlyInAnyOrder("shared", "block-90");
        assertThat(backup.listLogRanges(current, 0)).containsExactly(new LogRange(91, 100));
    }

    @Test
    void deposedLeaderDeletesNothing() {
        assertThatIllegalStateException()
                .isThrownBy(() -> pruneAt(1000, () -> {
                    throw new IllegalStateException();
                }));

        assertThat(backup.listBlockIds()).hasSize(6);
        assertThat(backup.listRuns()).contains(earlier);
    }

    @Test
    void coverageUsesOverlapsAndNamesHoles() {
        backup.deleteLogBatch(current, new LogRange(71, 80));
        backup.deleteLogBatch(current, new LogRange(91, 100));
        storeBatch(current, 65, 74);

        assertThat(LogCoverage.listRanges(backup, current, 62))
                .isEqualTo(List.of(
                        new LogRange(61, 70),
                        new LogRange(65, 74),
                        new LogRange(75, 80),
                        new LogRange(81, 90),
                        new LogRange(91, 100)));
    }

    private void pruneAt(long cutoffMs, Runnable confirmLeadership) {
        Run kept = Pruner.dropExpiredCheckpoints(current, cutoffMs);
        backup.putRun(kept);
        new Pruner(backup, confirmLeadership).deleteExpiredObjects(kept, cutoffMs);
    }

    private Run storeRun(long lastIndex, long... checkpointIndexes) {
        Run.Builder run = Run.newBuilder()
                .setId(backup.createRunId(0))
                .setLastIndex(lastIndex)
                .setCompleteMs(lastIndex)
                .setRetentionClockMs(lastIndex);
        for (long index : checkpointIndexes) {
            CheckpointSummary checkpoint = CheckpointSummary.newBuilder()
                    .setIndex(index)
                    .setTimeMs(index)
                    .setRetentionClockMs(index)
                    .build();
            List<String> blockIds = List.of("shared", "block-" + index);
            blockIds.forEach(id -> backup.putBlock(id, new byte[1]));
            backup.putManifest(
                    GroupBackup.getManifestId(run.addCheckpoints(checkpoint).build(), checkpoint),
                    Manifest.newBuilder()
                            .addFiles(Manifest.File.newBuilder().addAllBlockIds(blockIds))
                            .build());
        }
        for (long index = checkpointIndexes[0]; index < lastIndex; index += 10) {
            storeBatch(run.build(), index + 1, index + 10);
        }
        backup.putRun(run.build());
        return run.build();
    }

    private void storeBatch(Run run, long firstIndex, long lastIndex) {
        backup.putLogBatch(
                run,
                LogBatch.newBuilder()
                        .setFirstIndex(firstIndex)
                        .setLastIndex(lastIndex)
                        .build());
    }
}
