package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.MailboxDiff;

/** The fixture of the example-based tests: a mailbox with the folder Work, and assertions in a short notation. */
abstract class ReplayScenario {
    final TestMailbox mailbox = new TestMailbox();

    /** The position just after Work was created. */
    long start;

    @BeforeEach
    void createWorkFolder() {
        start = mailbox.log(TestVerbs.createFolder("Work")).getPosition();
    }

    void openMessage(MessageId id) {
        mailbox.log(TestVerbs.fetchBody(), id);
        mailbox.log(TestVerbs.markRead(), id);
    }

    void deleteMessage(MessageId id) {
        mailbox.log(TestVerbs.addFlags("\\Deleted"), id);
        mailbox.log(TestVerbs.expunge(), id);
    }

    MailboxDiff repairFilter(String... targets) {
        return mailbox.runUndo(mailbox.createFilterRepair(start, targets));
    }

    /** Each expected message is its folder and flags. Notices are left out. */
    void assertMessages(String... expected) {
        assertThat(mailbox.state.listMessages().stream()
                        .filter(message -> !Flags.hasKeyword(message.flags(), Flags.UNDO_NOTICE_KEYWORD))
                        .map(message ->
                                (message.folder() + " " + String.join(" ", Flags.toNames(message.flags()))).strip()))
                .containsExactlyInAnyOrder(expected);
    }

    /** A change record is its kind, its reason and {@code (c)} for a compensation; a folder record its name and kind. */
    static void assertRecords(MailboxDiff diff, String... expected) {
        List<String> records = new ArrayList<>();
        diff.getChangesList()
                .forEach(change -> records.add(Diffs.getName(change.getKind()) + " " + Diffs.getName(change.getReason())
                        + (change.getCompensation() ? " (c)" : "")));
        diff.getFoldersList().forEach(folder -> records.add(folder.getName() + " " + Diffs.getName(folder.getKind())));
        assertThat(records).containsExactly(expected);
    }
}
