package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeliveryKey;
import org.mailrewind.client.proto.FindDeliveries;
import org.mailrewind.client.proto.InspectUndo;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.MailboxHorizon;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.HeldHistory;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.RetentionSweep;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** Undos of a mailbox whose horizon is behind its shard's, or ahead of it. */
class MailboxHorizonTest extends UndoFixture {
    private static final String OTHER_ADDRESS = "bob@example.org";
    private static final long LONG_WINDOW_MS = Duration.ofDays(7).toMillis();

    private Point incident;
    private int otherEmailCount;

    @BeforeEach
    void discardMail() throws InterruptedException {
        shard.createMailbox(OTHER_ADDRESS, "", 0);
        deliverToOther();
        incident = Point.newBuilder().setTimeMs(markTime()).build();
        directive.setRewindPoint(incident);
        activateFilter("discard;");
        deliverEmail("invoice");
        deliverToOther();
    }

    @Test
    void skippedMailboxIsHeldAloneUntilItIsRepaired() throws InterruptedException {
        commitWithSkip();
        expireUntil(markTime());

        assertThat(readMailbox(OTHER_ADDRESS, StoredMailbox::getVerbCount)).isZero();
        assertThat(call(ControlRequest.newBuilder()
                                .setFindDeliveries(FindDeliveries.newBuilder().setLimit(10)))
                        .getDeliveriesList())
                .extracting(DeliveryKey::getAddress)
                .containsExactly(ADDRESS);
        assertThatThrownBy(() -> replayUndo(createFilterRepair("keep;"))).hasMessageContaining("older than");
        selectMailbox(ADDRESS);
        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
        assertThat(readShard(HeldHistory::listAll)).isEmpty();
        expireUntil(markTime());
        assertThat(readMailbox(ADDRESS, StoredMailbox::getVerbCount)).isZero();
        assertThat(readShard(MailboxHorizons::listAll)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoThatDoesNotRepairTheSkippedMailboxKeepsItHeld(boolean startsLater) throws InterruptedException {
        commitWithSkip();
        selectMailbox(ADDRESS);
        if (startsLater) {
            directive.setRewindPoint(createSnapshot());
        }
        runUndo(startsLater ? createFilterRepair("keep;") : Repair.newBuilder().addCancelledClients("192.0.2.99"));
        expireUntil(markTime());

        directive.setRewindPoint(incident);
        runUndo(createFilterRepair("keep;"));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void catchUpReportsTheSnapshotsAndOperationsOfAHeldMailbox() throws InterruptedException {
        Point snapshot = createSnapshot();
        call(ControlRequest.newBuilder()
                .setPurge(PurgeRequest.newBuilder()
                        .setOperationId(1)
                        .setFolder("INBOX")
                        .setReceivedBeforeMs(Long.MAX_VALUE)));
        commitWithSkip();
        expireUntil(markTime());

        CatchUpStatus status = call(ControlRequest.newBuilder().setCatchUp(CatchUp.getDefaultInstance()))
                .getCatchUp();

        assertThat(status.getSnapshotTimesMsMap()).containsKey(snapshot.getSnapshot());
        assertThat(status.getOperationsList()).hasSize(1);
    }

    @Test
    void releasedMailboxExpires() throws InterruptedException {
        commitWithSkip();
        expireUntil(markTime());

        assertThat(call(ControlRequest.newBuilder().setReleaseHistory(ADDRESS)).getCount())
                .isEqualTo(1);
        expireUntil(markTime());

        assertThat(readMailbox(ADDRESS, StoredMailbox::getVerbCount)).isZero();
    }

    @Test
    void openUndoHoldsOnlyItsMailbox() throws InterruptedException {
        selectMailbox(ADDRESS);
        replayUndo(createFilterRepair("fileinto \"Junk\";"));
        expireUntil(markTime());

        assertThat(readMailbox(OTHER_ADDRESS, StoredMailbox::getVerbCount)).isZero();
        directive.setRepair(createFilterRepair("keep;"));
        runStep(UndoStep.UNDO_STEP_REPLAY);
        runStep(UndoStep.UNDO_STEP_COMMIT);
        verifyUndo();
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void openUndoOfADomainHoldsALaterMailbox() throws InterruptedException {
        directive.setScope(UndoScope.newBuilder().addDomains("example.org"));
        replayUndo(createFilterRepair("keep;"));
        shard.createMailbox("new@example.org", "", 0);
        call(Requests.deliver("contract").setAddress("new@example.org"));
        expireUntil(markTime());

        runStep(UndoStep.UNDO_STEP_COMMIT);

        int messageCount = readMailbox(
                "new@example.org", mailbox -> mailbox.listMessages("INBOX").size());
        assertThat(messageCount).as("the restored email and its notice").isEqualTo(2);
    }

    /** Each undo rewinds to before the end of the previous one. */
    @Test
    void seriesOfSmallUndosHoldsOnlyItsMailbox() throws InterruptedException {
        selectMailbox(ADDRESS);
        long rewindMs = 0;
        for (int index = 0; index < 4; index++) {
            rewindMs = markTime();
            deliverEmail("letter " + index);
            deliverToOther();
            runUndo(createFilterRepair("fileinto \"Junk\";"));
            directive.setRewindPoint(Point.newBuilder().setTimeMs(rewindMs));
        }

        // A span holds the shard only if it is shorter than the window, which starts at rewindMs.
        Thread.sleep(rewindMs - incident.getTimeMs());
        markTime();
        expireUntil(rewindMs);

        assertThat(readMailbox(OTHER_ADDRESS, StoredMailbox::getVerbCount)).isEqualTo(2);
        long horizonMs = readShard(ShardView::getHorizonMs);
        directive.clearScope().setRewindPoint(Point.newBuilder().setTimeMs(horizonMs));
        runUndo(createFilterRepair("keep;"));
        assertThat(listMessages())
                .containsExactly(
                        "INBOX: letter 2", "INBOX: letter 3", "Junk: invoice", "Junk: letter 0", "Junk: letter 1");
        assertThat(countOtherMessages())
                .as("the first email, two repaired ones and a notice")
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shortenedMailboxIsRepairedFromItsOwnHorizonAndReported(boolean isSwept) throws InterruptedException {
        long horizonMs = markTime();
        deliverEmail("letter");
        shortenMailbox(horizonMs);
        if (isSwept) {
            sweepShard();
        }
        selectMailbox(ADDRESS);
        assertThatThrownBy(() -> replayUndo(createFilterRepair("keep;"))).hasMessageContaining("older than");

        directive.clearScope();
        replayUndo(createFilterRepair("keep;"));
        List<MailboxError> shortened = runStep(UndoStep.UNDO_STEP_COMMIT).getShortenedMailboxesList();
        verifyUndo();

        assertThat(shortened).extracting(MailboxError::getAddress).containsExactly(ADDRESS);
        assertThat(listMessages()).containsExactly("INBOX: letter");
        assertThat(countOtherMessages()).isEqualTo(3);
        runUndo(Repair.newBuilder().addRevertedUndos(directive.getUndo()));
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void reportOfAShortenedMailboxDoesNotDenyItsChanges() throws InterruptedException {
        runUndo(createFilterRepair("keep;"));
        shortenMailbox(markTime());
        sweepShard();
        InspectUndo.Builder inspection =
                InspectUndo.newBuilder().setUndo(directive.getUndo()).setAddress(ADDRESS);

        assertThatThrownBy(() -> call(ControlRequest.newBuilder().setInspectUndo(inspection)))
                .hasMessageContaining("reclaimed");
    }

    private void shortenMailbox(long horizonMs) {
        submitAdvance(AdvanceHorizon.newBuilder()
                .setWindowMs(LONG_WINDOW_MS)
                .addMailboxHorizons(MailboxHorizon.newBuilder()
                        .setMailboxId(MailboxId.of(new Address(ADDRESS)).value())
                        .setTimeMs(horizonMs)));
    }

    private void commitWithSkip() {
        directive.addSkippedAddresses(ADDRESS);
        replayUndo(createFilterRepair("keep;"));
        runStep(UndoStep.UNDO_STEP_COMMIT);
        directive.clearSkippedAddresses();
    }

    private long countOtherMessages() {
        return readMailbox(OTHER_ADDRESS, mailbox -> mailbox.head.messageCount);
    }

    private void selectMailbox(String address) {
        directive.setScope(UndoScope.newBuilder().addAddresses(address));
    }

    private void deliverToOther() {
        call(Requests.deliver("other " + otherEmailCount++).setAddress(OTHER_ADDRESS));
    }

    /** Returns a time after every earlier verb and before every later one, which the retention clock has passed. */
    private long markTime() throws InterruptedException {
        Thread.sleep(2);
        long timeMs = System.currentTimeMillis();
        Thread.sleep(2);
        submitAdvance(AdvanceHorizon.newBuilder().setElapsedMs(LONG_WINDOW_MS).setWindowMs(LONG_WINDOW_MS));
        return timeMs;
    }

    private void expireUntil(long timeMs) {
        submitAdvance(AdvanceHorizon.newBuilder().setWindowMs(readShard(ShardView::getRetentionClockMs) - timeMs));
        sweepShard();
    }

    private void submitAdvance(AdvanceHorizon.Builder advance) {
        shard.submitCommand(Command.newBuilder().setAdvanceHorizon(advance));
    }

    private void sweepShard() {
        for (RetentionSweep sweep = new RetentionSweep(LONG_WINDOW_MS); !sweep.isDone(); ) {
            shard.submitCommand(Command.newBuilder()
                    .setReclaim(Reclaim.newBuilder()
                            .setWindowMs(LONG_WINDOW_MS)
                            .addAllCandidates(readShard(sweep::findCandidates))));
        }
    }

    private <T> T readShard(Function<ShardView, T> reader) {
        try (ShardView view = engine.context.openView()) {
            return reader.apply(view);
        }
    }
}
