package org.mailrewind.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.catalog.LogVerification;
import org.mailrewind.backup.catalog.TimeRange;
import org.mailrewind.backup.catalog.Verification;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.upload.MemoryStore.Method;

/** A missing or damaged object is named, and costs only the instants that need it. */
final class LostObjectTest extends StoreFixture {
    private Map<String, byte[]> removeObjects(List<String> names) {
        assertThat(names).isNotEmpty();
        return names.stream().collect(Collectors.toMap(Function.identity(), store.objects()::remove));
    }

    private void damageObjects(List<String> names) {
        assertThat(names).isNotEmpty();
        names.forEach(name -> store.objects().get(name)[0] ^= 1);
    }

    @Test
    void missingManifestIsReportedAndReturnsWithItsInstants() throws IOException {
        long timeMs = runCycles(3);
        String manifest = store.listNames("/checkpoints/").getFirst();
        Map<String, byte[]> removed = removeObjects(List.of(manifest));

        electLeader(1);
        runCycles(CHECKPOINT_INTERVAL);
        assertThat(listProblems()).containsExactly(manifest + " is missing");
        assertThat(uploader.findWarning()).isPresent();
        assertThat(getStartMs()).isGreaterThan(timeMs);
        assertRestoresEverything();

        store.objects().putAll(removed);
        assertRestores(timeMs);
        runCycles(2);
        assertThat(listProblems()).isEmpty();
        assertThat(uploader.findWarning()).isEmpty();
        assertThat(getStartMs()).isLessThan(timeMs);
    }

    @Test
    void missingRunKeepsItsBlocksAndItsLog() throws IOException {
        long timeMs = runCycles(4);
        Map<String, byte[]> removed = removeObjects(store.listNames("/runs/"));

        electLeader(1);
        runCycles(CHECKPOINT_INTERVAL);
        assertThat(listProblems()).singleElement().asString().contains("/runs/", "is missing");
        assertRestoresEverything();

        store.objects().putAll(removed);
        assertRestores(timeMs);
    }

    @Test
    void runThatIsMissingWithItsManifestsDoesNotExpire() throws IOException {
        long timeMs = runCycles(4);
        Map<String, byte[]> removed = removeObjects(store.listNames("/runs/"));
        removed.putAll(removeObjects(store.listNames("/checkpoints/")));

        electLeader(1);
        runCycles(CHECKPOINT_INTERVAL);
        store.objects().putAll(removed);
        runCycles(2);

        assertRestores(timeMs);
    }

    @Test
    void returningVersionsHideNoLaterInstant() throws IOException {
        runCycles(20);
        List<String> versions = store.listNames("/runs/");
        Map<String, byte[]> removed = removeObjects(versions.subList(versions.size() - 5, versions.size()));

        long timeMs = runCycles(3);
        store.objects().putAll(removed);

        assertRestores(timeMs);
    }

    @Test
    void objectsThatAreListedLateAreNotLost() throws IOException {
        Map<String, byte[]> unlisted = new HashMap<>();
        interceptor = (method, name, effect) -> {
            // A listing names a directory, and the writes of this cycle are hidden from it.
            store.objects().putAll(unlisted);
            effect.run();
            if (method == Method.PUT) {
                unlisted.put(name, store.objects().get(name));
            } else if (name.endsWith("/")) {
                store.objects().keySet().removeAll(unlisted.keySet());
            }
        };

        for (int count = 0; count < 6; count++) {
            runCycles(1);
            store.objects().putAll(unlisted);
            unlisted.clear();
        }

        assertThat(backup.listRestorableRanges())
                .singleElement()
                .extracting(TimeRange::endMs)
                .isEqualTo(group.nowMs);
    }

    @Test
    void storeWithoutTheLatestBlocksConfirmsNothingBeforeANewCheckpoint() throws IOException {
        runCycles(3);
        removeObjects(store.listNames("/blocks/"));

        electLeader(0);
        uploader.uploadLog();
        assertThat(backup.listRestorableRanges()).isEmpty();

        assertRestores(runCycles(2));
    }

    @Test
    void restoreFallsBackToAnEarlierCheckpoint() throws IOException {
        runCycles(3);
        List<String> earlierBlocks = store.listNames("/blocks/");
        long timeMs = runCycles(CHECKPOINT_INTERVAL);

        damageObjects(store.listNames("/blocks/").stream()
                .filter(name -> !earlierBlocks.contains(name))
                .toList());

        assertRestores(timeMs);
        assertRestoresEverything();
    }

    @Test
    void damagedBlockThatAllCheckpointsShareIsRepairedByTheScrub() throws IOException {
        long timeMs = runCycles(3);
        damageObjects(store.listNames("/blocks/").stream()
                .filter(name -> name.contains(getTableDigest(0)))
                .toList());

        // The scrub continues across changes of term.
        for (int count = 0; count < 8; count++) {
            electLeader(0);
            runCycles(5);
        }

        assertThat(listProblems()).isEmpty();
        assertThat(store.listNames("/damaged/")).isEmpty();
        assertThat(uploader.findWarning()).isEmpty();
        assertRestores(timeMs);
        assertRestoresEverything();
    }

    private String getTableDigest(int node) {
        return backup.store().computeDigest(("node " + node).getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void damageThatAVerificationFindsIsReplacedInAStoreThatRefusesOverwrites() throws IOException {
        runCycles(3);
        damageObjects(store.listNames("/blocks/"));
        interceptor = (method, name, effect) -> {
            if (method == Method.PUT && store.objects().containsKey(name)) {
                throw new BackupException("cannot overwrite " + name);
            }
            effect.run();
        };

        assertThat(Verification.verifyBackup(backup, GroupBackup::putDamageMarker, _ -> {})
                        .problems())
                .hasSize(2);

        assertRestores(runCycles(3));
    }

    @Test
    void damagedCheckpointKeepsItsPredecessor() throws IOException {
        runCycles(3);
        List<String> earlierBlocks = store.listNames("/blocks/");
        runCycles(CHECKPOINT_INTERVAL);
        checkDiskSpace = () -> {
            throw new BackupException("this node lacks disk space");
        };
        damageObjects(store.listNames("/blocks/").stream()
                .filter(name -> !earlierBlocks.contains(name))
                .toList());

        runCycles(RETENTION.multipliedBy(2));

        assertRestoresEverything();
        assertThat(uploader.findWarning()).isPresent();
    }

    @Test
    void restoreReadsAnOverlappingBatchInsteadOfADamagedOne() throws IOException {
        runCycles(5);
        GroupBackup objects = backup.getGroup(SimulatedGroup.GROUP);
        String runId = objects.readCatalog().runs().getFirst().getId();
        objects.putLogBatch(
                runId,
                objects.readLogBatch(runId, new LogRange(4, 4)).toBuilder()
                        .mergeFrom(objects.readLogBatch(runId, new LogRange(5, 5)))
                        .setFirstIndex(4)
                        .build());

        damageObjects(store.listNames(GroupBackup.formatNumber(5) + "-" + GroupBackup.formatNumber(4)));

        assertRestoresEverything();
    }

    @Test
    void missingLogBatchCostsOnlyTheInstantsUntilTheNextRun() throws IOException {
        long timeMs = runCycles(3);
        runCycles(1);
        String batch = store.listNames("/log/").getLast();
        removeObjects(List.of(batch));

        runCycles(4);

        assertThat(listProblems()).containsExactly(batch + " is missing");
        assertThat(backup.listRestorableRanges())
                .hasSize(2)
                .first()
                .extracting(TimeRange::endMs)
                .isEqualTo(timeMs);
        assertThat(uploader.findWarning()).get().asString().contains("has a gap");
        assertRestores(timeMs);
        assertRestoresEverything();
    }

    @Test
    void damagedLogBatchThatAVerificationFindsEndsItsRun() throws IOException {
        long timeMs = runCycles(3);
        runCycles(1);
        String batch = store.listNames("/log/").getLast();
        damageObjects(List.of(batch));

        assertThat(Verification.verifyBackup(backup, GroupBackup::putDamageMarker, _ -> {})
                        .problems())
                .singleElement()
                .asString()
                .contains(batch);

        assertRestores(runCycles(4));
        assertThat(backup.listRestorableRanges().getFirst().endMs()).isEqualTo(timeMs);
        assertThat(uploader.findWarning()).isPresent();

        runCycles(RETENTION.multipliedBy(2));
        assertThat(store.listNames("/damaged/")).isEmpty();
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void logBatchThatIsDamagedAtItsUploadEndsItsRun() throws IOException {
        long timeMs = runCycles(3);
        group.commitCommand();
        uploader.uploadLog();
        damageObjects(List.of(store.listNames("/log/").getLast()));

        electLeader(1);

        assertRestores(runCycles(5));
        assertThat(backup.listRestorableRanges().getFirst().endMs()).isEqualTo(timeMs);
    }

    @Test
    void logVerificationFindsABatchThatIsDamagedAfterItsScrub() throws IOException {
        runCycles(4);
        String batch = store.listNames("/log/").getLast();
        long timeMs = runCycles(3);
        assertThat(verifyLog(timeMs)).isEqualTo(LogVerification.Result.INTACT);
        assertThat(LogVerification.verifyLog(backup, timeMs, GroupBackup::putDamageMarker, () -> true))
                .isEqualTo(LogVerification.Result.TIMED_OUT);

        damageObjects(List.of(batch));
        assertThat(verifyLog(timeMs)).isEqualTo(LogVerification.Result.DAMAGED);

        long laterMs = runCycles(4);
        assertThat(verifyLog(laterMs)).isEqualTo(LogVerification.Result.INTACT);
        assertRestores(laterMs);
    }

    @Test
    void markedBatchEndsItsRunBeforeTheNextRegularAudit() throws IOException {
        runCycles(3);
        String blockName = store.listNames("/blocks/").getFirst();
        String prefix = blockName.substring(0, blockName.lastIndexOf('/') + 1);
        for (int index = 0; index < 20_000; index++) {
            store.objects().put(prefix + "%040x-999".formatted(index), new byte[0]);
        }
        runCycles(2);
        long timeMs = runCycles(1);
        damageObjects(List.of(store.listNames("/log/").getLast()));
        assertThat(verifyLog(timeMs)).isEqualTo(LogVerification.Result.DAMAGED);

        assertRestores(runCycles(4));
    }

    private LogVerification.Result verifyLog(long timeMs) {
        return LogVerification.verifyLog(backup, timeMs, GroupBackup::putDamageMarker, () -> false);
    }

    @ParameterizedTest(name = "missing: {0}, in an earlier run: {1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void statusOmitsInstantsOfALostBatchBeforeTheLatestCheckpoint(boolean isMissing, boolean isInEarlierRun)
            throws IOException {
        long intactMs = runCycles(3);
        long lostMs = runCycles(1);
        List<String> batch = List.of(store.listNames("/log/").getLast());
        long laterMs = runCycles(CHECKPOINT_INTERVAL);
        if (isInEarlierRun) {
            startNewRun();
        }
        Map<String, byte[]> removed = removeObjects(batch);
        if (!isMissing) {
            store.objects().put(batch.getFirst(), new byte[1]);
        }

        Verification.verifyBackup(backup, GroupBackup::putDamageMarker, _ -> {});
        runCycles(2);
        electLeader(1);
        runCycles(1);

        List<TimeRange> ranges = backup.listRestorableRanges();
        assertThat(ranges.getFirst().endMs()).isEqualTo(intactMs);
        assertThat(ranges.get(1).startMs()).isBetween(lostMs + 1, laterMs);
        for (TimeRange range : ranges) {
            assertRestores(range.startMs());
            assertRestores(range.endMs());
        }

        store.objects().putAll(removed);
        electLeader(0);
        runCycles(2);
        assertThat(backup.listRestorableRanges().getFirst().endMs()).isGreaterThanOrEqualTo(laterMs);
    }

    @Test
    void damagedBatchEndsItsRunOnlyIfItsOverlappingBatchIsDamagedToo() throws IOException {
        runCycles(5);
        GroupBackup objects = backup.getGroup(SimulatedGroup.GROUP);
        String runId = objects.readCatalog().runs().getFirst().getId();
        objects.putLogBatch(
                runId,
                objects.readLogBatch(runId, new LogRange(4, 4)).toBuilder()
                        .mergeFrom(objects.readLogBatch(runId, new LogRange(5, 5)))
                        .setFirstIndex(4)
                        .build());

        for (long firstIndex : new long[] {4, 5}) {
            assertThat(objects.readCatalog().runs()).hasSize(1);
            damageObjects(store.listNames(GroupBackup.formatNumber(5) + "-" + GroupBackup.formatNumber(firstIndex)));
            Verification.verifyBackup(backup, GroupBackup::putDamageMarker, _ -> {});
            assertRestores(runCycles(4));
        }
    }

    @Test
    void instantsReturnWithTheirLogBatch() throws IOException {
        runCycles(3);
        long timeMs = runCycles(1);
        Map<String, byte[]> removed =
                removeObjects(List.of(store.listNames("/log/").getLast()));
        runCycles(4);

        store.objects().putAll(removed);
        runCycles(CHECKPOINT_INTERVAL);

        assertThat(backup.listRestorableRanges().getFirst().endMs()).isGreaterThanOrEqualTo(timeMs);
        assertRestores(timeMs);
    }

    @Test
    void instantsReturnWithTheIntactCopyOfADamagedLogBatch() throws IOException {
        runCycles(3);
        long timeMs = runCycles(1);
        List<String> batch = List.of(store.listNames("/log/").getLast());
        damageObjects(batch);
        Verification.verifyBackup(backup, GroupBackup::putDamageMarker, _ -> {});
        runCycles(4);

        // The second change of the bit takes the first back.
        damageObjects(batch);
        runCycles(CHECKPOINT_INTERVAL);

        assertThat(backup.listRestorableRanges().getFirst().endMs()).isGreaterThanOrEqualTo(timeMs);
    }

    @Test
    void lostLatestVersionsLoseNoCommand() throws IOException {
        runCycles(20);
        List<String> versions = store.listNames("/runs/");

        removeObjects(versions.subList(versions.size() - 3, versions.size() - 1));
        damageObjects(List.of(versions.getLast()));

        assertRestoresEverything();
        assertThat(listProblems()).singleElement().asString().contains(versions.getLast());
    }

    @Test
    void damagedEarlierRunBlocksNeitherRestoresNorUploads() throws IOException {
        long lostMs = runCycles(3);
        List<String> versions = store.listNames("/runs/");
        startNewRun();
        String block = store.listNames("/blocks/").stream()
                .filter(name -> name.endsWith("-2"))
                .findFirst()
                .orElseThrow();
        damageObjects(versions);

        electLeader(1);
        assertRestores(runCycles(2));
        assertRestoresEverything();
        assertThatThrownBy(() -> assertRestores(lostMs)).hasMessageContaining(versions.getLast());

        damageObjects(List.of(block));
        assertThat(listProblems()).hasSize(versions.size() + 1).anyMatch(problem -> problem.startsWith(block));
    }

    @Test
    void lostLatestRunIsNotSilentlySkipped() throws IOException {
        runCycles(3);
        List<String> earlierVersions = store.listNames("/runs/");
        startNewRun();

        removeObjects(store.listNames("/runs/").stream()
                .filter(name -> !earlierVersions.contains(name))
                .toList());

        assertThatThrownBy(() -> group.restoreCommands(backup, OptionalLong.empty()))
                .hasMessageContaining("is missing");
    }

    @Test
    void damagedDescriptorAndMarkerAreNamedAndBlockNothing() throws IOException {
        String storeId = backup.createStoreMarker();
        runCycles(3);

        damageObjects(List.of("cluster/cluster", "cluster/markers/" + storeId));

        backup.checkStoreMarker(storeId);
        assertThat(backup.listRestorableRanges()).hasSize(1);
        assertThat(listProblems()).hasSize(2);
    }

    @Test
    void copyThatReadsLongAfterItsListingHasTheRun() throws IOException {
        runCycles(40);
        List<String> listedNames = List.copyOf(store.objects().keySet());
        List<Long> listedCommands = group.listCommands();
        runCycles(12);

        store.objects().keySet().retainAll(listedNames);

        assertThat(group.restoreCommands(backup, OptionalLong.empty())).isEqualTo(listedCommands);
    }
}
