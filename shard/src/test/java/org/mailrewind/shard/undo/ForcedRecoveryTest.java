package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.ShardOperation;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.store.ShardView;

class ForcedRecoveryTest extends UndoFixture {
    private static final String CLIENT = "192.0.2.66";

    @Test
    void unfinishedCommitCancelsNoWriteAfterTheRecovery() {
        replayCancellation();
        directive.setStep(UndoStep.UNDO_STEP_COMMIT).setSequence(directive.getSequence() + 1);
        call(ControlRequest.newBuilder().setDirectUndo(directive.clone().setPaused(true)));

        commitAfterRecovery();

        assertThat(hasFolder("Later")).isTrue();
    }

    /** A coordinator's leader of release 0.4.0 copies unknown fields of the status into its log. */
    @Test
    void catchUpReportsTheHorizonOnlyFromFeatureLevel5() {
        featureLevel = FeatureLevel.RELEASE_0_4;
        deliverEmail("expired");
        clockOffset = Duration.ofHours(1);
        deliverEmail("retained");
        shard.submitCommand(Command.newBuilder()
                .setAdvanceHorizon(AdvanceHorizon.newBuilder()
                        .setElapsedMs(System.currentTimeMillis() + clockOffset.toMillis())
                        .setWindowMs(clockOffset.toMillis() / 2)));

        assertThat(requestCatchUp(false).getHorizonMs()).isZero();
        featureLevel = FeatureLevel.RELEASE_0_5;
        assertThat(requestCatchUp(false).getHorizonMs()).isPositive();
    }

    @Test
    void lostCommitCancelsNoWriteAfterTheRecovery() {
        replayCancellation();
        directive.setCommitStartedMs(1);

        commitAfterRecovery();

        assertThat(hasFolder("Later")).isTrue();
        assertThat(requestCatchUp(true).getUndos(0).getCommitStartedMs()).isOne();
    }

    @Test
    void commitThatStartsAfterTheRecoveryKeepsItsRange() {
        replayCancellation();
        directive.setCommitStartedMs(Long.MAX_VALUE);

        commitAfterRecovery();

        assertThat(hasFolder("Later")).isFalse();
    }

    @Test
    void lostCommitEndsAtTheFirstOfTwoRecoveries() {
        replayCancellation();
        directive.setCommitStartedMs(1);
        shard.forceRecovery();
        call(Requests.createFolder("Between").setClientAddress(CLIENT));

        commitAfterRecovery();

        assertThat(hasFolder("Between")).isTrue();
    }

    @Test
    void lostCommitAllowsForClockSkew() {
        replayCancellation();
        recoverAndCatchUp();
        try (ShardView view = engine.context.openView()) {
            directive.setCommitStartedMs(view.listGaps().getLast().timeMs() + 500);
        }
        call(Requests.createFolder("Later").setClientAddress(CLIENT));

        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(hasFolder("Later")).isTrue();
    }

    @Test
    void commitOfACatchUpEndsAtTheRecoveryDespiteAWrongClock() {
        replayCancellation();
        shard.forceRecovery();
        requestCatchUp(false);
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        directive
                .setStep(UndoStep.UNDO_STEP_COMMIT)
                .setSequence(directive.getSequence() + 1)
                .setCommitStartedMs(Long.MAX_VALUE);

        call(ControlRequest.newBuilder().setIsCatchUp(true).setDirectUndo(directive));
        requestCatchUp(true);
        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(hasFolder("Later")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, true, true", "1, false, true", "2, false, false"})
    void adoptedCommitEndsAtTheFirstRecoveryAfterItsEpochDespiteASlowClock(
            long commitEpoch, boolean keepsBetween, boolean keepsLater) {
        replayCancellation();
        recoverWithCoordinator(1);
        call(Requests.createFolder("Between").setClientAddress(CLIENT));
        recoverWithCoordinator(2);
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        directive.setCommitStartedMs(Long.MAX_VALUE).setCommitRecoveryEpoch(commitEpoch);

        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(hasFolder("Cancelled")).isFalse();
        assertThat(hasFolder("Between")).isEqualTo(keepsBetween);
        assertThat(hasFolder("Later")).isEqualTo(keepsLater);
        assertThat(requestCatchUp(true).getUndos(0).getCommitRecoveryEpoch()).isEqualTo(commitEpoch);
        verifyUndo();
        assertThat(requestCatchUp(true).getUndos(0).getCommitRecoveryEpoch()).isEqualTo(commitEpoch);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void cancellationUntilAnAdoptedPointEndsAtTheRecoveryDespiteASlowClock(boolean isFilter) {
        call(Requests.createFolder("Cancelled").setClientAddress(CLIENT));
        recoverWithCoordinator(1);
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        assignFilterVersion("keep;");
        call(ControlRequest.newBuilder()
                .setActivateFilter(directive.getActiveFilterBuilder().setAcceptedMs(Long.MAX_VALUE)));
        call(ControlRequest.newBuilder()
                .setCreateSnapshot("lost")
                .setAdoptedSnapshotMs(Long.MAX_VALUE)
                .setAdoptionRecoveryEpoch(1));

        runUndo(Repair.newBuilder()
                .addCancelledClients(CLIENT)
                .setUntil(
                        isFilter
                                ? Point.newBuilder().setFilterVersion(1)
                                : Point.newBuilder().setSnapshot("lost")));

        assertThat(hasFolder("Cancelled")).isFalse();
        assertThat(hasFolder("Later")).isTrue();
    }

    @Test
    void adoptedSnapshotGetsTheFirstOfTwoRecoveriesDespiteASlowClock() {
        call(Requests.createFolder("Earlier").setClientAddress(CLIENT));
        recoverWithCoordinator(1);
        call(Requests.createFolder("Between").setClientAddress(CLIENT));
        recoverWithCoordinator(2);
        call(ControlRequest.newBuilder()
                .setCreateSnapshot("lost")
                .setAdoptedSnapshotMs(Long.MAX_VALUE)
                .setAdoptionRecoveryEpoch(2)
                .setSnapshotRecoveryEpoch(0));
        assertThat(requestCatchUp(true).getSnapshotRecoveryEpochsMap()).containsEntry("lost", 0L);

        directive.getRewindPointBuilder().setSnapshot("lost");
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        assertThat(hasFolder("Earlier")).isTrue();
        assertThat(hasFolder("Between")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 2, INBOX", "true, 1, Junk", "false, 2, Junk"})
    void catchUpRepeatsOnlyTheLostReuseOfASnapshotName(boolean isReplacing, long timeMs, String expectedFolder) {
        call(ControlRequest.newBuilder().setCreateSnapshot("deploy").setSnapshotAcceptedMs(1));
        deliverEmail("invoice");
        shard.forceRecovery();
        call(ControlRequest.newBuilder()
                .setCatchUp(CatchUp.newBuilder()
                        .putSnapshotTimesMs("deploy", timeMs)
                        .addAllReplacingSnapshots(isReplacing ? List.of("deploy") : List.of())));
        requestCatchUp(true);

        directive.getRewindPointBuilder().setSnapshot("deploy");
        runUndo(createFilterRepair("fileinto \"Junk\";"));

        assertThat(listMessages()).containsExactly(expectedFolder + ": invoice");
    }

    @ParameterizedTest
    @CsvSource({"to, 1", "to, 2", "since, 1", "since, 2", "until, 2"})
    void adoptedFilterPointResolvesToTheRecovery(String option, long activeVersion) {
        call(Requests.createFolder("Earlier").setClientAddress(CLIENT));
        recoverWithCoordinator(1);
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        // Version 2 follows the coordinator's recovery, so the shard never activates version 1.
        call(ControlRequest.newBuilder()
                .setActivateFilter(directive
                        .getActiveFilterBuilder()
                        .setVersion(activeVersion)
                        .setAcceptedMs(Long.MAX_VALUE)
                        .setRecoveryEpoch(activeVersion - 1)));
        Point.Builder point = Point.newBuilder().setFilterVersion(1).setFilterAcceptedMs(Long.MAX_VALUE);
        Repair.Builder repair = Repair.newBuilder().addCancelledClients(CLIENT);
        switch (option) {
            case "to" -> directive.setRewindPoint(point);
            case "since" -> repair.setSince(point);
            default -> repair.setUntil(point);
        }

        runUndo(repair);

        assertThat(hasFolder("Earlier")).isEqualTo(!repair.hasUntil());
        assertThat(hasFolder("Later")).isEqualTo(repair.hasUntil());
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void filterVersionOrdersAFilterAndARecoveryWithASlowClock(long version, boolean isFolderKept) {
        shard.forceRecovery(1);
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        call(ControlRequest.newBuilder()
                .setCatchUp(CatchUp.newBuilder()
                        .setActiveFilter(directive
                                .getActiveFilterBuilder()
                                .setVersion(version)
                                .setAcceptedMs(Long.MAX_VALUE))));
        requestCatchUp(true);
        call(Requests.createFolder("Latest").setClientAddress(CLIENT));

        directive.setRewindPoint(Point.newBuilder().setFilterVersion(version).setFilterAcceptedMs(Long.MAX_VALUE));
        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        assertThat(hasFolder("Later")).isEqualTo(isFolderKept);
    }

    @ParameterizedTest
    @CsvSource({"1, INBOX", "0, Junk"})
    void repairReplacesAFilterFromBeforeTheRecoveryThatAwaitsItsAdoption(long repairEpoch, String expectedFolder) {
        assignFilterVersion("fileinto \"Junk\";");
        call(ControlRequest.newBuilder().setActivateFilter(directive.getActiveFilter()));
        deliverEmail("invoice");
        directive.clearActiveFilter().setRepairRecoveryEpoch(repairEpoch);

        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly(expectedFolder + ": invoice");
    }

    @Test
    void commitOfACoordinatorThatMissedTwoRecoveriesKeepsItsRange() {
        recoverWithCoordinator(2);
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        call(ControlRequest.newBuilder().setCatchUp(CatchUp.newBuilder().setRecoveryEpoch(1)));
        directive.setCommitStartedMs(Long.MAX_VALUE).setCommitRecoveryEpoch(1);

        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        assertThat(hasFolder("Later")).isFalse();
    }

    @Test
    void unknownFilterBelowTheActiveOneIsReported() {
        for (int version = 1; version <= 3; version++) {
            assignFilterVersion("keep;");
            call(ControlRequest.newBuilder().setActivateFilter(directive.getActiveFilter()));
        }

        CatchUpStatus status = call(ControlRequest.newBuilder()
                        .setCatchUp(CatchUp.newBuilder()
                                .setActiveFilter(directive.getActiveFilter())
                                .addKnownFilterVersions(1)))
                .getCatchUp();

        assertThat(status.getLaterFiltersList())
                .extracting(FilterScript::getVersion)
                .containsExactly(2L);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void adoptedOperationIsCancelledOnlyIfItFollowsTheRewindPoint(boolean followsFilter) {
        deliverEmail("invoice");
        assignFilterVersion("keep;");
        if (followsFilter) {
            call(ControlRequest.newBuilder().setActivateFilter(directive.getActiveFilter()));
        }
        call(ControlRequest.newBuilder()
                .setPurge(PurgeRequest.newBuilder()
                        .setOperationId(1)
                        .setFolder("INBOX")
                        .setReceivedBeforeMs(Long.MAX_VALUE)));
        directive.addAdoptedOperations(1).getRewindPointBuilder().setFilterVersion(1);
        Repair.Builder repair = Repair.newBuilder().addCancelledOperations(1);

        if (followsFilter) {
            runUndo(repair);
            assertThat(listMessages()).containsExactly("INBOX: invoice");
        } else {
            assertThatThrownBy(() -> runUndo(repair)).hasMessageContaining("op1, which precedes the rewind point");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, INBOX", "false, Junk"})
    void lostFilterRepairDecidesLaterMailOnlyIfItReplacesTheActiveFilter(boolean hasScope, String expectedFolder) {
        deliverEmail("earlier");
        if (hasScope) {
            directive.getScopeBuilder().addAddresses(ADDRESS);
        }
        directive.setCommitStartedMs(1);
        recoverAndCatchUp();
        deliverEmail("later");

        runUndo(createFilterRepair("fileinto \"Junk\";"));

        assertThat(listMessages()).containsExactlyInAnyOrder("Junk: earlier", expectedFolder + ": later");
    }

    @Test
    void cancellationUntilALostFilterEndsAtTheRecovery() {
        call(Requests.createFolder("Cancelled").setClientAddress(CLIENT));
        shard.forceRecovery();
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        assignFilterVersion("keep;");
        call(ControlRequest.newBuilder().setCatchUp(CatchUp.newBuilder().setActiveFilter(directive.getActiveFilter())));
        requestCatchUp(true);

        runUndo(Repair.newBuilder()
                .addCancelledClients(CLIENT)
                .setUntil(Point.newBuilder().setFilterVersion(1)));

        assertThat(hasFolder("Cancelled")).isFalse();
        assertThat(hasFolder("Later")).isTrue();
    }

    @Test
    void cancellationUntilAnAdoptedSnapshotEndsAtTheRecovery() {
        call(Requests.createFolder("Cancelled").setClientAddress(CLIENT));
        recoverAndCatchUp();
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        call(ControlRequest.newBuilder().setCreateSnapshot("lost").setAdoptedSnapshotMs(1));

        runUndo(Repair.newBuilder()
                .addCancelledClients(CLIENT)
                .setUntil(Point.newBuilder().setSnapshot("lost")));

        assertThat(hasFolder("Cancelled")).isFalse();
        assertThat(hasFolder("Later")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void cancellationUntilALostPointEndsAtTheFirstRecoveryAfterIt(boolean isFilter, boolean isAdopted)
            throws InterruptedException {
        recoverAndCatchUp();
        call(Requests.createFolder("Cancelled").setClientAddress(CLIENT));
        long acceptedMs;
        try (ShardView view = engine.context.openView()) {
            acceptedMs = view.getTimeMs();
        }
        Thread.sleep(5);
        shard.forceRecovery();
        call(Requests.createFolder("Between").setClientAddress(CLIENT));
        shard.forceRecovery();
        assignFilterVersion("keep;");
        directive.getActiveFilterBuilder().setAcceptedMs(acceptedMs);
        if (isAdopted) {
            requestCatchUp(false);
            requestCatchUp(true);
            call(ControlRequest.newBuilder().setActivateFilter(directive.getActiveFilter()));
            call(ControlRequest.newBuilder().setCreateSnapshot("lost").setAdoptedSnapshotMs(acceptedMs));
        } else {
            call(ControlRequest.newBuilder()
                    .setCatchUp(CatchUp.newBuilder()
                            .setActiveFilter(directive.getActiveFilter())
                            .putSnapshotTimesMs("lost", acceptedMs)));
        }
        assertThat(requestCatchUp(true).getLaterFiltersList()).containsExactly(directive.getActiveFilter());

        runUndo(Repair.newBuilder()
                .addCancelledClients(CLIENT)
                .setUntil(
                        isFilter
                                ? Point.newBuilder().setFilterVersion(1)
                                : Point.newBuilder().setSnapshot("lost")));

        assertThat(hasFolder("Cancelled")).isFalse();
        assertThat(hasFolder("Between")).isTrue();
    }

    @Test
    void snapshotOlderThanAllKnownOnesIsReported() {
        call(ControlRequest.newBuilder().setCreateSnapshot("lost"));
        deliverEmail("invoice");
        call(ControlRequest.newBuilder().setCreateSnapshot("known"));

        CatchUpStatus status = call(ControlRequest.newBuilder()
                        .setCatchUp(CatchUp.newBuilder().putSnapshotTimesMs("known", Long.MAX_VALUE)))
                .getCatchUp();

        assertThat(status.getSnapshotTimesMsMap()).containsOnlyKeys("lost");
    }

    @Test
    void reusedSnapshotNameGetsANewPositionButARetryDoesNot() {
        ControlRequest.Builder request = ControlRequest.newBuilder().setCreateSnapshot("deploy");
        call(request.setSnapshotAcceptedMs(1));
        deliverEmail("invoice");
        call(request.setSnapshotAcceptedMs(2));
        deliverEmail("spam");
        call(request);

        directive.getRewindPointBuilder().setSnapshot("deploy");
        runUndo(createFilterRepair("fileinto \"Junk\";"));

        assertThat(listMessages()).containsExactly("INBOX: invoice", "Junk: spam");
    }

    @Test
    void repeatedCommitReturnsItsTotalsAfterAVerification() {
        replayCancellation();
        directive.setCommitStartedMs(1);
        runStep(UndoStep.UNDO_STEP_COMMIT);
        ControlRequest.Builder commit = ControlRequest.newBuilder().setDirectUndo(directive);
        var expected = call(commit).getUndoProgress().getTotals();
        verifyUndo();

        commit.getDirectUndoBuilder().setSequence(directive.getSequence() + 2).addSkippedAddresses(ADDRESS);
        var progress = call(commit).getUndoProgress();

        assertThat(expected.getVerbsReplayed()).isPositive();
        assertThat(progress.getDone()).isTrue();
        assertThat(progress.getTotals()).isEqualTo(expected);
        assertThat(progress.getLateSkipAddressesList()).containsExactly(ADDRESS);
    }

    @Test
    void reportedOperationsCanBeCancelledFromTheirRewindTime() {
        deliverEmail("invoice");
        PurgeRequest purge = PurgeRequest.newBuilder()
                .setOperationId(1)
                .setFolder("INBOX")
                .setReceivedBeforeMs(Long.MAX_VALUE)
                .build();
        call(ControlRequest.newBuilder().setPurge(purge));
        DeleteMailboxRequest deletion = DeleteMailboxRequest.newBuilder()
                .setOperationId(2)
                .setAddress(ADDRESS)
                .build();
        call(ControlRequest.newBuilder().setDeleteMailbox(deletion));

        List<ShardOperation> operations = requestCatchUp(true).getOperationsList();

        assertThat(operations).extracting(ShardOperation::getMessagesRemoved).containsExactly(1L, 0L);
        assertThat(operations.getFirst().getPurge()).isEqualTo(purge);
        assertThat(operations.getLast().getDeleteMailbox()).isEqualTo(deletion);
        directive.getRewindPointBuilder().setTimeMs(operations.getFirst().getRewindTimeMs());
        runUndo(Repair.newBuilder().addCancelledOperations(1).addCancelledOperations(2));
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void purgeThatArrivesAfterItsCancellationRemovesNothing() {
        deliverEmail("invoice");
        runUndo(Repair.newBuilder().addCancelledOperations(1));

        call(ControlRequest.newBuilder()
                .setPurge(PurgeRequest.newBuilder()
                        .setOperationId(1)
                        .setFolder("INBOX")
                        .setReceivedBeforeMs(Long.MAX_VALUE)));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void catchUpAdmitsADirectiveOfTheRunningStageOnly() {
        replayCancellation();
        directive.setStep(UndoStep.UNDO_STEP_COMMIT).setSequence(directive.getSequence() + 1);
        directive.getExtentBuilder().setKeepsOpen(true).addStagesBuilder().setPercent(100);
        call(ControlRequest.newBuilder().setDirectUndo(directive.setPaused(true)));
        shard.forceRecovery();
        requestCatchUp(false);
        directive.setSequence(directive.getSequence() + 1);

        assertThat(call(ControlRequest.newBuilder().setDirectUndo(directive))
                        .getUndoProgress()
                        .getSequence())
                .isEqualTo(directive.getSequence());
        assertThatThrownBy(() -> call(ControlRequest.newBuilder().setDirectUndo(directive.clearExtent())))
                .hasMessageContaining("awaits its lost undos");
    }

    @Test
    void deletedRecipientIsDeferredUntilTheCatchUpEnds() {
        call(ControlRequest.newBuilder()
                .setDeleteMailbox(
                        DeleteMailboxRequest.newBuilder().setOperationId(1).setAddress(ADDRESS)));
        MailboxRequest.Builder check =
                MailboxRequest.newBuilder().setAddress(ADDRESS).setCheckRecipient(CheckRecipient.getDefaultInstance());
        shard.forceRecovery();
        requestCatchUp(false);

        assertThatThrownBy(() -> call(check)).hasMessageContaining("may have lost an undo");

        requestCatchUp(true);
        assertThatThrownBy(() -> call(check)).hasMessageContaining("there is no mailbox");
    }

    @Test
    void recoveredShardAwaitsFeatureLevel3(@TempDir Path directory) throws IOException {
        ShardOptions options = ShardOptions.defaults(directory).withClusterFeatureLevel(() -> FeatureLevel.RELEASE_0_2);
        try (EmbeddedShard upgrading = new EmbeddedShard(options, service)) {
            upgrading.createMailbox(ADDRESS, "", 0);

            upgrading.forceRecovery();

            assertThatThrownBy(() ->
                            upgrading.call(Requests.deliver("invoice").build()).join())
                    .hasMessageContaining("does not lead");
        }
    }

    private void replayCancellation() {
        call(Requests.createFolder("Cancelled").setClientAddress(CLIENT));
        replayUndo(Repair.newBuilder().addCancelledClients(CLIENT));
    }

    private void recoverAndCatchUp() {
        shard.forceRecovery();
        requestCatchUp(false);
        requestCatchUp(true);
    }

    private void recoverWithCoordinator(long recoveryEpoch) {
        shard.forceRecovery();
        requestCatchUp(false);
        call(ControlRequest.newBuilder()
                .setCatchUp(CatchUp.newBuilder().setIsComplete(true).setRecoveryEpoch(recoveryEpoch)));
    }

    private void commitAfterRecovery() {
        recoverAndCatchUp();
        call(Requests.createFolder("Later").setClientAddress(CLIENT));
        runStep(UndoStep.UNDO_STEP_COMMIT);
        verifyUndo();
        assertThat(hasFolder("Cancelled")).isFalse();
    }

    private CatchUpStatus requestCatchUp(boolean isComplete) {
        return call(ControlRequest.newBuilder().setCatchUp(CatchUp.newBuilder().setIsComplete(isComplete)))
                .getCatchUp();
    }

    private boolean hasFolder(String name) {
        return readMailbox(
                ADDRESS,
                mailbox -> mailbox.getFolders().listAll().stream()
                        .anyMatch(folder -> folder.getName().equals(name)));
    }
}
