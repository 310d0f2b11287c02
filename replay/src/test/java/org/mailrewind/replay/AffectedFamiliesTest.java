package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.replay.TestVerbs.addFlags;
import static org.mailrewind.replay.TestVerbs.copyTo;
import static org.mailrewind.replay.TestVerbs.expunge;
import static org.mailrewind.replay.TestVerbs.moveTo;
import static org.mailrewind.replay.TestVerbs.purge;
import static org.mailrewind.replay.TestVerbs.renameFolder;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.ClientNetworks;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.replay.mailbox.MailboxReplay;

/** Which emails an undo replays, which of them form a family, and from which state. */
class AffectedFamiliesTest extends ReplayScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancellingAPurgeDoesNotDuplicateMailThatWasImportedAgain(boolean rewindsBeforeDelivery) {
        MessageId imported = mailbox.deliver("INBOX \\Flagged");
        HistoryRecord purge = mailbox.log(purge(), imported, mailbox.deliver("INBOX"));
        mailbox.appendAgain(new EmailId(imported.getPosition()), "INBOX");
        mailbox.runUndo(mailbox.createCancelRepair(rewindsBeforeDelivery ? start : purge.getPosition() - 1, purge));
        assertMessages("INBOX \\Flagged", "INBOX");
    }

    @Test
    void uploadAfterThePreviewReplacesTheRestoredMessage() {
        MessageId id = mailbox.deliver("INBOX");
        MailboxReplay replay = mailbox.replay(createCancellation(mailbox.log(purge(), id)));
        assertThat(replay.listChangedIds()).containsExactly(id.value());
        assertThat(replay.takeTouchedIds()).isNull();
        mailbox.appendAgain(new EmailId(id.getPosition()), "Work");
        mailbox.catchUp(replay);
        assertThat(replay.takeTouchedIds()).contains(id.value());
        assertRecords(replay.computeDiff(mailbox));
    }

    @Test
    void cancelledUploadStaysIfItsOlderOriginalWasDeleted() {
        MessageId original = mailbox.deliver("INBOX");
        mailbox.appendAgain(new EmailId(original.getPosition()), "Work");
        Repair cancellation = createCancellation(mailbox.history.getLast());
        deleteMessage(original);
        assertRecords(mailbox.runUndo(cancellation));
        assertMessages("Work");
    }

    @Test
    void guardReachesAMessageWithoutARecordSinceTheStart() {
        MessageId id = mailbox.deliver("INBOX");
        MessageId copy = MessageId.of(mailbox.log(copyTo("Work"), id).getPosition(), 0);
        Repair cancellation = createCancellation(mailbox.log(purge(), id));
        mailbox.log(renameFolder("Work", "Old"));
        MailboxDiff diff = mailbox.runUndo(cancellation);
        assertRecords(diff, "restored verb-cancelled (c)");
        assertThat(diff.getHiddenChangesList()).map(ChangeRecord::getMessageId).containsExactly(copy.value());
        assertMessages("INBOX", "Old");
    }

    @Test
    void cancellingTheDeletionOfAHomeRestoresItForTheGuard() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(moveTo("Archive"), id);
        repairFilter("Work");
        Repair cancellation = createCancellation(mailbox.log(TestVerbs.deleteFolder("Work", false)));
        mailbox.runUndo(cancellation);
        deleteMessage(id);
        assertMessages("Work");
    }

    @Test
    void liveReturnDoesNotOutlastARevert() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(moveTo("Work"), id);
        repairFilter("INBOX");
        deleteMessage(id);
        assertMessages("INBOX");
        assertThat(mailbox.history.getLast().getImages(0).getReturned()).isTrue();
        mailbox.runUndo(mailbox.createRevertRepair(1));
        assertMessages();
    }

    @Test
    void recordedPendingReturnIsTheGuardAtTheStart() {
        MessageId id = mailbox.deliver("Archive");
        NamedMessage named = mailbox.nameMessage(id).toBuilder()
                .setPendingReturn(PendingReturn.newBuilder().setFolder("Work"))
                .build();
        Repair cancellation = createCancellation(mailbox.log(moveTo("Trash").addMessages(named)));
        mailbox.log(addFlags("\\Deleted"), id);
        mailbox.log(expunge(), id);
        mailbox.runUndo(cancellation);
        assertMessages("Archive");
        deleteMessage(id);
        assertMessages("Work");
    }

    @Test
    void unrelatedUndoKeepsTheResultOfAnEarlierRelease() {
        deleteMessage(mailbox.deliver("Junk"));
        HistoryRecord purge = mailbox.log(purge(), mailbox.deliver("INBOX"));
        mailbox.runEarlierUndo(RulesVersion.V3, mailbox.createFilterRepair(start, "INBOX"), false);
        assertRecords(mailbox.runUndo(mailbox.createCancelRepair(start, purge)), "restored verb-cancelled");
        assertRecords(mailbox.verify(start));
    }

    @Test
    void laterUndoKeepsTheImportThatRulesVersion4Kept() {
        MessageId original = mailbox.deliver("INBOX");
        deleteMessage(original);
        HistoryRecord append = mailbox.importAgain(new EmailId(original.getPosition()), "INBOX");
        MessageId imported = MessageId.of(append.getPosition(), 0);
        mailbox.log(TestVerbs.fetchBody(), imported);
        mailbox.log(moveTo("Archive"), imported);
        HistoryRecord keyword = mailbox.log(addFlags("$Label"), imported);
        mailbox.runEarlierUndo(RulesVersion.V4, mailbox.createCancelRepair(start, append), false);

        mailbox.runUndo(mailbox.createCancelRepair(start, keyword));

        assertMessages("Archive");
    }

    @Test
    void verificationFindsAChangeThatACutoverOmitted() {
        mailbox.deliver("Junk");
        mailbox.runEarlierUndo(RulesVersion.V3, mailbox.createFilterRepair(start, "Work"), false);
        Repair repair = mailbox.createFilterRepair(mailbox.position, "INBOX");
        mailbox.deliver("Junk");
        mailbox.deliver("Junk");
        mailbox.cutOver(
                repair, mailbox.computeDiff(repair).toBuilder().removeChanges(1).build());
        assertRecords(mailbox.verify(start), "moved verb-cancelled");
    }

    @Test
    void highestUndoWinsWhateverTheCommitOrder() {
        mailbox.deliver("Junk");
        Repair lower = mailbox.createFilterRepair(start, "Work");
        mailbox.filters.put(2L, _ -> TestVerbs.parseVerdict("INBOX"));
        mailbox.runUndo(new Repair(
                2, start, Repair.OPEN, PositionRange.ALL, Set.of(), ClientNetworks.NONE, PositionRange.ALL, Set.of()));
        mailbox.deliver("Junk");
        mailbox.runUndo(lower);
        assertMessages("INBOX", "Work");
    }

    private Repair createCancellation(HistoryRecord record) {
        return mailbox.createCancelRepair(record.getPosition() - 1, record);
    }
}
