package org.mailrewind.bench.expected;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;

class ExpectedMailboxTest {
    private final ExpectedMailbox mailbox = new ExpectedMailbox(Filter.FAULTY);
    private final int index = mailbox.addMessage(MailKind.MISFILED);

    @ParameterizedTest
    @CsvSource({"NONE, 0, true", "INBOX, 1, true", "INBOX, 0, false", "INBOX, 9, false", "JUNK, 1, false"})
    void deletionDuringAnUndoMayPrecedeOrFollowTheCutover(Folder folder, int flags, boolean legal) {
        mailbox.apply(index, state -> state.fetch(true).markSeen(Folder.JUNK, true));
        mailbox.openUndo();
        mailbox.apply(index, state -> state.addFlag(Folder.JUNK, Flag.DELETED));
        mailbox.apply(index, MessageState::expunge);
        mailbox.finishUndo();
        assertThat(mailbox.narrow(index, placement -> placement.matches(folder, flags)))
                .isEqualTo(legal);
    }

    @Test
    void theOldTimelineIsIllegalOnceTheNewOneWasSeen() {
        mailbox.openUndo();
        assertThat(mailbox.narrow(index, placement -> placement.folder() == Folder.JUNK))
                .isTrue();
        assertThat(mailbox.narrow(index, placement -> placement.folder() == Folder.INBOX))
                .isTrue();
        assertThat(mailbox.narrow(index, placement -> placement.folder() == Folder.JUNK))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "2, false"})
    void aChangedMailboxHasExactlyOneNotice(int noticeCount, boolean legal) {
        mailbox.openUndo();
        mailbox.finishUndo();
        mailbox.observeNoticeCount(noticeCount);
        assertThat(mailbox.getViolation() == null).isEqualTo(legal);
    }

    @Test
    void aKeyNamesOnlyItsOwnMessage() {
        long sharedKey = Email.buildSharedKey(4, 0);
        int sharedIndex = mailbox.addMessage(MailKind.NEWSLETTER, _ -> sharedKey);
        assertThat(mailbox.findKey(index)).isEqualTo(index);
        assertThat(mailbox.findKey(sharedKey)).isEqualTo(sharedIndex);
        assertThat(mailbox.findKey(sharedIndex)).isEqualTo(-1);
        assertThat(mailbox.findKey(Email.buildSharedKey(5, 0))).isEqualTo(-1);
    }

    @Test
    void deletingTheProjectFolderRemovesItsMessagesOnBothTimelines() {
        int filedIndex = mailbox.addMessage(MailKind.PHISHING);
        mailbox.assignProjectName();
        mailbox.apply(filedIndex, state -> state.move(Folder.INBOX, Folder.PROJECT));
        mailbox.deleteProjectFolder(_ -> {});
        mailbox.openUndo();
        mailbox.finishUndo();
        assertThat(mailbox.getState(filedIndex).getLive().folder()).isEqualTo(Folder.NONE);
        assertThat(mailbox.getState(index).getLive().folder()).isEqualTo(Folder.INBOX);
    }

    @Test
    void aChangedEmailIdIsAViolation() {
        mailbox.observeEmailId(index, 7);
        mailbox.observeEmailId(index, 0);
        assertThat(mailbox.getViolation()).isNull();
        mailbox.observeEmailId(index, 8);
        assertThat(mailbox.getViolation()).contains("EMAILID");
    }

    @ParameterizedTest
    @CsvSource({"FALSE, true, false", "UNKNOWN, true, true", "TRUE, false, true"})
    void bodyFetchDecidesWhetherMarkingWasReading(Certainty bodyFetched, boolean mayReturn, boolean mayBeGone) {
        for (Folder folder : List.of(Folder.INBOX, Folder.NONE)) {
            ExpectedMailbox expected = new ExpectedMailbox(Filter.FAULTY);
            int index = expected.addMessage(MailKind.MISFILED);
            expected.apply(index, state -> state.fetch(true));
            expected.markSeen(index, Folder.JUNK, bodyFetched);
            expected.apply(
                    index, state -> state.addFlag(Folder.JUNK, Flag.DELETED).expunge());
            expected.openUndo();
            expected.finishUndo();
            assertThat(expected.narrow(index, placement -> placement.matches(folder, 0)))
                    .isEqualTo(folder == Folder.INBOX ? mayReturn : mayBeGone);
        }
    }
}
