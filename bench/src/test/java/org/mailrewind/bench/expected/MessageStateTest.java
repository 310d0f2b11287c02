package org.mailrewind.bench.expected;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.bench.incident.Filter.FAULTY;
import static org.mailrewind.bench.incident.Filter.REPAIRED;
import static org.mailrewind.bench.incident.Folder.INBOX;
import static org.mailrewind.bench.incident.Folder.JUNK;
import static org.mailrewind.bench.incident.Folder.NONE;

import org.junit.jupiter.api.Test;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;

class MessageStateTest {
    private static final MessageState MISFILED = MessageState.ofDelivery(MailKind.MISFILED, FAULTY);

    @Test
    void droppedMailReturns() {
        assertPlacement(MessageState.ofDelivery(MailKind.DROPPED, FAULTY).finishUndo(REPAIRED), INBOX, 0);
    }

    @Test
    void emptyingJunkDoesNotDeleteMisfiledMail() {
        MessageState deleted = deleteFromJunk(MISFILED.fetch(false));
        assertPlacement(deleted, NONE, 0);
        assertPlacement(deleted.finishUndo(REPAIRED), INBOX, 0);
    }

    @Test
    void deletionThroughAnotherFolderReturnsMisfiledMailUnread() {
        MessageState moved = MISFILED.markSeen(JUNK, false).move(JUNK, Folder.ARCHIVE);
        assertThat(MessageState.unpack(moved.pack())).isEqualTo(moved);
        assertPlacement(moved.addFlag(Folder.ARCHIVE, Flag.DELETED).expunge().finishUndo(REPAIRED), INBOX, 0);
        assertPlacement(
                moved.finishUndo(REPAIRED).addFlag(Folder.ARCHIVE, Flag.DELETED).expunge(), INBOX, 0);
    }

    @Test
    void moveOfReturnedMailClearsTheDeletedFlagOnBothTimelines() {
        MessageState returned = MISFILED.addFlag(JUNK, Flag.DELETED).finishUndo(REPAIRED);
        MessageState moved = returned.markSeen(INBOX, true).move(INBOX, Folder.ARCHIVE);
        assertPlacement(moved.finishUndo(FAULTY), Folder.ARCHIVE, Flag.SEEN.getBit());
    }

    @Test
    void misfiledMailThatWasOpenedStaysDeleted() {
        assertPlacement(deleteFromJunk(openInJunk(MISFILED)).finishUndo(REPAIRED), NONE, 0);
    }

    @Test
    void forwardedDeletionSkipsOpenedMail() {
        MessageState state = deleteFromJunk(openInJunk(MISFILED).applyCutover(REPAIRED));
        assertPlacement(state, INBOX, Flag.SEEN.getBit());
        assertPlacement(state.finishUndo(REPAIRED).finishUndo(FAULTY), JUNK, Flag.SEEN.getBit());
    }

    @Test
    void shownMailIsKeptInJunkInsteadOfDiscarded() {
        MessageState shown = MessageState.ofDelivery(MailKind.DROPPED, REPAIRED).fetch(false);
        assertPlacement(shown.finishUndo(FAULTY), JUNK, 0);
    }

    @Test
    void flaggingKeepsMailOutOfJunk() {
        MessageState flagged =
                MessageState.ofDelivery(MailKind.PHISHING, FAULTY).addFlag(INBOX, Flag.FLAGGED);
        assertPlacement(flagged.finishUndo(REPAIRED), INBOX, Flag.FLAGGED.getBit());
    }

    @Test
    void restoredMailThatWasShownSurvivesTheOppositeUndo() {
        MessageState restored = deleteFromJunk(MISFILED.fetch(false)).finishUndo(REPAIRED);
        assertPlacement(restored.finishUndo(FAULTY), NONE, 0);
        assertPlacement(restored.fetch(false).finishUndo(FAULTY), JUNK, 0);
    }

    @Test
    void forwardedDeletionOfASourceGuardsItsCopy() {
        MessageState stale = openInJunk(MISFILED).applyCutover(REPAIRED);
        assertPlacement(
                stale.move(JUNK, Folder.ARCHIVE)
                        .addFlag(Folder.ARCHIVE, Flag.DELETED)
                        .expunge(),
                NONE,
                0);
        assertPlacement(
                stale.moveByCopy(JUNK, Folder.ARCHIVE)
                        .addFlag(Folder.ARCHIVE, Flag.DELETED)
                        .expunge(),
                INBOX,
                Flag.SEEN.getBit());
    }

    @Test
    void packingKeepsEveryField() {
        MessageState state = openInJunk(MISFILED).addFlag(JUNK, Flag.DELETED);
        assertThat(MessageState.unpack(state.pack())).isEqualTo(state);
        assertThat(MessageState.unpack(state.applyCutover(REPAIRED).pack())).isEqualTo(state.applyCutover(REPAIRED));
    }

    private static MessageState openInJunk(MessageState state) {
        return state.fetch(true).markSeen(JUNK, true);
    }

    private static MessageState deleteFromJunk(MessageState state) {
        return state.addFlag(JUNK, Flag.DELETED).expunge();
    }

    private static void assertPlacement(MessageState state, Folder folder, int flags) {
        assertThat(state.getLive().folder()).isEqualTo(folder);
        assertThat(state.getLive().flags()).isEqualTo(flags);
    }
}
