package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_ABORT;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_COMMIT;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_REPLAY;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.proto.CommitStage;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.undo.state.CutoverApplier;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.CutoverBuilder;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.StoredMailbox;

/** Undo 1 files a discarded email into INBOX, and undo 2 files an email of a later range into Archive. */
class ConcurrentUndoTest extends UndoFixture {
    private final Map<Long, Repair> repairsByUndo = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void mailboxGetsBothRepairsInEitherOrder(long firstUndo, long secondUndo) {
        createIncidents();
        runStep(1, UNDO_STEP_REPLAY);
        runStep(2, UNDO_STEP_REPLAY);

        assertThat(runStep(firstUndo, UNDO_STEP_COMMIT).getTotals().getChanges())
                .isOne();
        assertThat(runStep(secondUndo, UNDO_STEP_COMMIT).getTotals().getChanges())
                .isOne();

        assertThat(listMessages()).containsExactly("Archive: second", "INBOX: first");
        verifyUndo();
        directive.setUndo(2);
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        assertThat(listMessages()).containsExactly("Archive: second");
    }

    @Test
    void droppedVerificationCanBeRepeated() {
        createIncidents();
        runStep(1, UNDO_STEP_REPLAY);
        runStep(1, UNDO_STEP_COMMIT);
        // A paused verification stays unfinished, like one with failed mailboxes.
        directive.setStep(UndoStep.UNDO_STEP_VERIFY).setSequence(directive.getSequence() + 1);
        call(ControlRequest.newBuilder().setDirectUndo(directive.clone().setPaused(true)));
        directive.setMinVerificationSequence(directive.getSequence() + 1);
        runStep(2, UNDO_STEP_REPLAY);

        UndoProgress verification = runStep(1, UndoStep.UNDO_STEP_VERIFY);

        assertThat(verification.getMailboxesDone()).isOne();
        assertThat(verification.getTotals().getMailboxesChanged()).isZero();
    }

    @Test
    void abortLeavesTheOtherUndoOpen() {
        createIncidents();
        runStep(1, UNDO_STEP_REPLAY);
        runStep(2, UNDO_STEP_REPLAY);
        runStep(2, UNDO_STEP_ABORT);
        runStep(1, UNDO_STEP_COMMIT);
        assertThat(listMessages()).containsExactly("INBOX: first");
    }

    @Test
    void undoOfAnEarlierReleaseCommitsAfterALaterUndo() {
        featureLevel = FeatureLevel.RELEASE_0_3;
        createIncidents();
        directive.setIsConcurrent(false);
        runStep(1, UNDO_STEP_REPLAY);
        featureLevel = FeatureLevel.LATEST;
        directive.setIsConcurrent(true);
        runStep(2, UNDO_STEP_REPLAY);
        runStep(2, UNDO_STEP_COMMIT);

        directive.setIsConcurrent(false);
        runStep(1, UNDO_STEP_COMMIT);

        assertThat(listMessages()).containsExactly("Archive: second", "INBOX: first");
        verifyUndo();
    }

    @Test
    void commitWaitsForAnOverlappingCommit() {
        createIncidents();
        runStep(1, UNDO_STEP_REPLAY);
        runStep(2, UNDO_STEP_REPLAY);
        directive.setPaused(true);
        sendCommit(1);
        directive.setPaused(false);

        assertThat(sendCommit(2).getAwaitedUndo()).isOne();
        assertThat(listMessages()).isEmpty();

        runStep(1, UNDO_STEP_COMMIT);
        runStep(2, UNDO_STEP_COMMIT);
        assertThat(listMessages()).containsExactly("Archive: second", "INBOX: first");
    }

    /** With 20 emails, the cutover of undo 1 has several parts. */
    @ParameterizedTest
    @CsvSource({"1, 2, 1", "2, 1, 1", "1, 2, 20", "2, 1, 20"})
    void commitOfAMailboxOvertakesThatOfAll(long wideUndo, long nestedUndo, int emailCount) {
        activateFilter("discard;");
        IntStream.range(1, emailCount).forEach(index -> deliverEmail("early " + index));
        createIncidents();
        runStep(wideUndo, UNDO_STEP_REPLAY);
        directive.setPaused(true);
        sendCommit(wideUndo);
        ByteString outdatedCommand = buildFirstCommand(wideUndo);
        directive.setPaused(false).getScopeBuilder().addAddresses(ADDRESS);
        runStep(nestedUndo, UNDO_STEP_REPLAY);
        directive.setPaused(true);

        assertThat(sendCommit(nestedUndo).getAwaitedUndo()).isZero();
        UndoDirective.Builder poll =
                directive.clone().clearScope().setUndo(wideUndo).setSequence(1);
        assertThat(call(ControlRequest.newBuilder().setDirectUndo(poll))
                        .getUndoProgress()
                        .getAwaitedUndo())
                .isEqualTo(nestedUndo);
        engine.context.propose(outdatedCommand).join();
        assertThat(readMailbox(ADDRESS, StoredMailbox::hasOverlay)).isFalse();
        assertThat(listMessages()).isEmpty();

        directive.setPaused(false);
        runStep(nestedUndo, UNDO_STEP_COMMIT);
        engine.context.propose(outdatedCommand).join();
        assertThat(listMessages()).hasSize(nestedUndo == 1 ? emailCount : 1);

        directive.clearScope();
        runStep(wideUndo, UNDO_STEP_COMMIT);
        assertThat(listMessages()).hasSize(emailCount + 1).contains("Archive: second", "INBOX: first");
        verifyUndo();
    }

    @Test
    void nestedCommitCanBeInspectedAfterALaterUndoHasPrecededIt() {
        createIncidents();
        runStep(2, UNDO_STEP_REPLAY);
        directive.setPaused(true);
        sendCommit(2);
        engine.context.propose(buildFirstCommand(2)).join();
        directive.setPaused(false).getScopeBuilder().addAddresses(ADDRESS);
        runStep(1, UNDO_STEP_REPLAY);
        runStep(1, UNDO_STEP_COMMIT);
        ControlRequest.Builder inspect = ControlRequest.newBuilder()
                .setInspectUndo(
                        InspectUndo.newBuilder().setUndo(1).setAddress(ADDRESS).setIncludeTimelines(true));

        assertThat(call(inspect).getUndoMailbox().getChangesJson()).contains("first");
        directive.clearScope();
        runStep(2, UNDO_STEP_COMMIT);
        assertThat(call(inspect).getUndoMailbox().getChangesJson()).contains("first");
        assertThat(listMessages()).containsExactly("Archive: second", "INBOX: first");
        verifyUndo();
    }

    private ByteString buildFirstCommand(long undo) {
        return readMailbox(ADDRESS, mailbox -> {
            ShardPlan plan = ShardPlan.create(mailbox.getShard(), UndoRows.findState(mailbox.getShard(), undo));
            CutoverBuilder builder =
                    new CutoverBuilder(undo, 1, new MailboxReplayer(plan, new Address(ADDRESS), mailbox), 8);
            return CutoverApplier.createCommand(undo, List.of(builder.buildNextPart(mailbox, 1, () -> false)))
                    .toByteString();
        });
    }

    @Test
    void replayWaitsForAPrecedingCommitThatTheShardLacks() {
        createIncidents();
        UndoDirective.Builder revert = directive
                .clone()
                .setUndo(2)
                .setSequence(100)
                .setStep(UNDO_STEP_REPLAY)
                .setRepair(Repair.newBuilder().addRevertedUndos(1))
                .addPrecedingUndos(1);

        assertThat(call(ControlRequest.newBuilder().setDirectUndo(revert))
                        .getUndoProgress()
                        .getAwaitedUndo())
                .isOne();

        runStep(1, UNDO_STEP_REPLAY);
        runStep(1, UNDO_STEP_COMMIT);
        directive.addPrecedingUndos(1);
        runUndo(revert.getRepairBuilder());
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void replayIncludesACutoverThatAStageOfAnotherUndoHasFollowed() {
        createIncidents();
        repairsByUndo.put(3L, Repair.getDefaultInstance());
        runStep(1, UNDO_STEP_REPLAY);
        commitStage(1, "other.example");
        runStep(2, UNDO_STEP_REPLAY);
        // The paused replay creates its plan, which includes undo 1 and lacks undo 2.
        directive.setUndo(3).setRepair(repairsByUndo.get(3L)).setStep(UNDO_STEP_REPLAY);
        call(ControlRequest.newBuilder()
                .setDirectUndo(directive
                        .setSequence(directive.getSequence() + 1)
                        .clone()
                        .setPaused(true)
                        .setWaitMs(500)));

        runStep(2, UNDO_STEP_COMMIT);
        runStep(1, UNDO_STEP_COMMIT);

        assertThat(runStep(3, UNDO_STEP_REPLAY).getTotals().getChanges()).isZero();
    }

    @Test
    void previewOmitsAMailboxThatWasDormantInItsStage() {
        activateFilter("discard;");
        repairsByUndo.put(1L, createFilterRepair("keep;").build());
        directive.setRewindPoint(createSnapshot());
        runStep(1, UNDO_STEP_REPLAY);
        commitStage(1, "");
        deliverEmail("late");

        InspectUndo.Builder inspect = InspectUndo.newBuilder().setUndo(1).setAddress(ADDRESS);
        assertThat(call(ControlRequest.newBuilder().setInspectUndo(inspect))
                        .getUndoMailbox()
                        .getChangesJson())
                .doesNotContain("late");
        runStep(1, UNDO_STEP_COMMIT);
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void stagesCountNoAlias() {
        ControlRequest.Builder alias = ControlRequest.newBuilder();
        alias.getSetAliasBuilder().setAlias("sales@example.org").setMailbox(ADDRESS);
        call(alias);
        createIncidents();
        runStep(1, UNDO_STEP_REPLAY);
        commitStage(1, "example.org");

        assertThat(runStep(1, UNDO_STEP_COMMIT).getMailboxesDone()).isOne();
    }

    /** An empty {@code domain} selects all. */
    private void commitStage(long undo, String domain) {
        CommitStage.Builder stage = directive
                .getExtentBuilder()
                .setKeepsOpen(true)
                .addStagesBuilder()
                .setPercent(100);
        if (!domain.isEmpty()) {
            stage.getScopeBuilder().addDomains(domain);
        }
        runStep(undo, UNDO_STEP_COMMIT);
        directive.clearExtent();
    }

    private void createIncidents() {
        activateFilter("discard;");
        deliverEmail("first");
        var boundary = createSnapshot();
        deliverEmail("second");
        repairsByUndo.put(1L, createFilterRepair("keep;").setUntil(boundary).build());
        repairsByUndo.put(
                2L,
                createFilterRepair("fileinto :create \"Archive\";")
                        .setSince(boundary)
                        .build());
    }

    private UndoProgress runStep(long undo, UndoStep step) {
        directive.setUndo(undo).setRepair(repairsByUndo.get(undo)).setFirstOpenUndo(1);
        return runStep(step);
    }

    private UndoProgress sendCommit(long undo) {
        directive
                .setUndo(undo)
                .setRepair(repairsByUndo.get(undo))
                .setStep(UNDO_STEP_COMMIT)
                .setSequence(directive.getSequence() + 1);
        return call(ControlRequest.newBuilder().setDirectUndo(directive)).getUndoProgress();
    }
}
