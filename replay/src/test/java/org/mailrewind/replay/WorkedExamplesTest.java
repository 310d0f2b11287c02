package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.replay.TestVerbs.addFlags;
import static org.mailrewind.replay.TestVerbs.copyTo;
import static org.mailrewind.replay.TestVerbs.deleteFolder;
import static org.mailrewind.replay.TestVerbs.expunge;
import static org.mailrewind.replay.TestVerbs.fetchBody;
import static org.mailrewind.replay.TestVerbs.fetchMetadata;
import static org.mailrewind.replay.TestVerbs.moveTo;
import static org.mailrewind.replay.TestVerbs.purge;
import static org.mailrewind.replay.TestVerbs.renameFolder;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.HistoryRecord;

/** The examples of docs/design/undo-rules.md, by number. */
class WorkedExamplesTest extends ReplayScenario {
    @Test
    void example01RestoresDiscardedMail() {
        mailbox.deliver();
        assertRecords(repairFilter("INBOX"), "restored filter");
        assertMessages("INBOX");
    }

    @Test
    void example02OverridesEmptyingJunk() {
        deleteMessage(mailbox.deliver("Junk"));
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example03KeepsDeletionAfterReading() {
        MessageId id = mailbox.deliver("Junk");
        openMessage(id);
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"));
        assertMessages();
    }

    @Test
    void example04DoesNotCountSeenWithDeletedAsReading() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(fetchBody(), id);
        mailbox.log(addFlags("\\Seen", "\\Deleted"), id);
        mailbox.log(expunge(), id);
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example05DoesNotDuplicateRescuedMail() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(copyTo("INBOX"), id);
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"));
        assertMessages("INBOX");
    }

    @Test
    void example06OverridesDeletionThroughTrash() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(copyTo("Trash"), id);
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"), "moved delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example07OverridesMoveToJunkAndPurge() {
        MessageId id = mailbox.deliver("Work");
        mailbox.log(moveTo("Junk"), id);
        mailbox.log(purge(), id);
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example08KeepsShownMailInJunk() {
        mailbox.log(fetchMetadata(), mailbox.deliver("INBOX"));
        assertRecords(repairFilter(), "moved kept-seen (c)");
        assertMessages("Junk");
    }

    @Test
    void example09KeepsFlaggedMailOutOfJunk() {
        mailbox.log(addFlags("\\Flagged"), mailbox.deliver("INBOX"));
        assertRecords(repairFilter("Junk"));
        assertMessages("INBOX \\Flagged");
    }

    @Test
    void example10ExpungesOnlyWhatIsDeletedOnTheNewTimeline() {
        MessageId id = mailbox.deliver("INBOX \\Deleted");
        MessageId copyId = MessageId.of(mailbox.log(copyTo("Work"), id).getPosition(), 0);
        mailbox.log(expunge(), id);
        mailbox.log(expunge(), copyId);
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)", "restored delete-overridden (c)");
        assertMessages("INBOX", "Work");
    }

    @Test
    void example11MovesMailOfDeletedFolderToInbox() {
        mailbox.deliver("Junk");
        mailbox.log(deleteFolder("Work", false));
        assertRecords(repairFilter("Work"), "moved folder-deleted");
        assertMessages("INBOX");
    }

    @Test
    void example12RemovesASurplusMessageThatWasOnlyListed() {
        mailbox.log(fetchMetadata(), mailbox.deliver("Work", "Junk"));
        assertRecords(repairFilter("Junk"), "removed filter (c)");
        assertMessages("Junk");
    }

    @Test
    void example13KeepsTheDestinationOfARename() {
        mailbox.deliver("Held :create");
        mailbox.log(renameFolder("Held", "Old"));
        assertRecords(repairFilter("INBOX"), "moved filter");
        assertMessages("INBOX");
        assertThat(mailbox.getFolderNames()).contains("Old").doesNotContain("Held");
    }

    @Test
    void example14CancelsARename() {
        MessageId id = mailbox.deliver("Work");
        HistoryRecord rename = mailbox.log(renameFolder("Work", "Old"));
        mailbox.log(addFlags("\\Flagged"), id);
        assertRecords(
                mailbox.runUndo(mailbox.createCancelRepair(start, rename)),
                "moved verb-cancelled (c)",
                "Work created",
                "Old removed");
        assertMessages("Work \\Flagged");
    }

    @Test
    void example15KeepsMailThatWasShownAfterAnEarlierUndo() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(fetchMetadata(), id);
        deleteMessage(id);
        repairFilter("INBOX");
        mailbox.log(fetchMetadata(), id);
        assertRecords(repairFilter("Junk"), "moved kept-seen (c)");
        assertMessages("Junk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void example16ForgetsReadingAtACutover(boolean rewindsBeforeFirstUndo) {
        MessageId id = mailbox.deliver("Junk");
        openMessage(id);
        repairFilter("INBOX");
        long rewindPosition = rewindsBeforeFirstUndo ? start : mailbox.position;
        HistoryRecord move = mailbox.log(moveTo("Trash"), id);
        deleteMessage(id);
        assertRecords(
                mailbox.runUndo(mailbox.createCancelRepair(rewindPosition, move)), "restored delete-overridden (c)");
        assertMessages("INBOX \\Seen");
    }

    @Test
    void example17OverridesDeletionThroughAnotherFolder() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(moveTo("Work"), id);
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example18OverridesDeletionThroughACopy() {
        MessageId id = mailbox.deliver("Junk");
        MessageId copyId = MessageId.of(mailbox.log(copyTo("Work"), id).getPosition(), 0);
        deleteMessage(id);
        deleteMessage(copyId);
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example19KeepsAMove() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(moveTo("Work"), id);
        assertRecords(repairFilter("INBOX"));
        assertMessages("Work");
    }

    @Test
    void example20KeepsDeletionInInbox() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(moveTo("INBOX"), id);
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"));
        assertMessages();
    }

    @Test
    void example21DoesNotCountMarkingWhileDeletingAsReading() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(fetchBody(), id);
        mailbox.log(addFlags("\\Seen"), id);
        mailbox.timeMs += 1999;
        mailbox.log(moveTo("Trash"), id);
        mailbox.timeMs += 60_000;
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example22DoesNotCountALaterDeletionAsReading() {
        playExample22();
        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
    }

    @Test
    void example22KeepsTheResultOfVersion2() {
        playExample22();
        mailbox.runEarlierUndo(RulesVersion.V2, mailbox.createFilterRepair(start, "INBOX"), false);
        assertRecords(repairFilter("INBOX"));
        assertMessages();
    }

    private void playExample22() {
        MessageId id = mailbox.deliver("Junk");
        mailbox.log(fetchBody(), id);
        mailbox.log(addFlags("\\Seen"), id);
        mailbox.timeMs += 2000;
        mailbox.log(moveTo("Trash"), id);
        mailbox.timeMs += 60_000;
        deleteMessage(id);
    }

    @Test
    void example23RemovesASurplusMessageThatWasOnlyFetched() {
        MessageId id = mailbox.deliver("INBOX", "Work");
        mailbox.log(fetchBody(), MessageId.of(id.getPosition(), 1));
        assertRecords(repairFilter("INBOX"), "removed filter (c)");
        assertMessages("INBOX");
    }

    @Test
    void example24KeepsASurplusMessageWhenTheOtherIsDeleted() {
        MessageId id = mailbox.deliver("INBOX", "Work");
        deleteMessage(id);
        assertRecords(repairFilter("INBOX"));
        assertMessages("Work");
    }

    @Test
    void example25KeepsASurplusMessageThatWasRead() {
        MessageId id = mailbox.deliver("INBOX", "Work");
        openMessage(MessageId.of(id.getPosition(), 1));
        assertRecords(repairFilter("INBOX"));
        assertMessages("INBOX", "Work \\Seen");
    }

    @Test
    void example26LeavesADeletedCopyDeleted() {
        MessageId id = mailbox.deliver("Junk");
        MessageId copyId = MessageId.of(mailbox.log(copyTo("Work"), id).getPosition(), 0);
        deleteMessage(copyId);
        assertRecords(repairFilter("INBOX"), "moved filter (c)");
        assertMessages("INBOX");
    }
}
