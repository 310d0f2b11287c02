package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.replay.TestVerbs.addFlags;
import static org.mailrewind.replay.TestVerbs.append;
import static org.mailrewind.replay.TestVerbs.copyTo;
import static org.mailrewind.replay.TestVerbs.deleteMailbox;
import static org.mailrewind.replay.TestVerbs.fetchMetadata;
import static org.mailrewind.replay.TestVerbs.moveTo;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MessageId;

/** The reasons that replay gives for changed verdicts without a change record. */
class UnchangedEmailsTest extends ReplayScenario {
    @Test
    void explainsWhatUsersDidWithMisfiledMail() {
        mailbox.deliver("Junk");
        mailbox.deliver("INBOX");
        deleteMessage(mailbox.deliver("Junk"));
        MessageId read = mailbox.deliver("Junk");
        openMessage(read);
        mailbox.log(moveTo("Trash"), read);
        MessageId moved = mailbox.deliver("Junk");
        mailbox.log(moveTo("INBOX"), moved);
        mailbox.log(moveTo("Work"), moved);
        for (var verb : List.of(copyTo("Work"), append("Work"))) {
            MessageId source = mailbox.deliver("Junk");
            mailbox.log(TestVerbs.fetchBody(), source);
            mailbox.log(verb, source);
            deleteMessage(source);
        }
        assertThat(describeUnchanged("INBOX"))
                .containsExactly(
                        "deleted-after-reading [Trash]",
                        "moved-by-user [Work]",
                        "moved-by-user [Work]",
                        "moved-by-user []");
    }

    @Test
    void listsFlaggedMailOnlyWhileItStays() {
        MessageId flagged = mailbox.deliver("INBOX");
        MessageId deleted = mailbox.deliver("INBOX");
        mailbox.log(addFlags("\\Flagged"), flagged, deleted);
        mailbox.log(copyTo("Work"), flagged);
        deleteMessage(deleted);
        assertThat(describeUnchanged("Junk")).containsExactly("flagged [INBOX, Work]", "deleted []");
        assertThat(describeUnchanged("Junk $Junk")).containsExactly("flagged [INBOX, Work]", "deleted []");
    }

    @Test
    void explainsVerdictsThatNoUserOverrode() {
        mailbox.log(fetchMetadata(), mailbox.deliver("Junk"));
        assertThat(describeUnchanged()).containsExactly("kept-seen [Junk]");
        repairFilter("INBOX");
        mailbox.deliver("INBOX");
        assertThat(describeUnchanged("Missing")).containsExactly("earlier-undo [INBOX]", "same-result [INBOX]");
        mailbox.log(TestVerbs.deleteFolder("Work", false));
        assertThat(describeUnchanged("Work")).containsExactly("earlier-undo [INBOX]", "same-result [INBOX]");
        mailbox.log(deleteMailbox());
        assertThat(describeUnchanged("INBOX :create")).containsExactly("mailbox-deleted []");
    }

    @Test
    void oldFolderIsWhereAnEarlierUndoPutTheEmail() {
        MessageId id = mailbox.deliver();
        repairFilter("INBOX");
        mailbox.log(addFlags("\\Flagged"), id);

        assertThat(mailbox.replay(mailbox.createFilterRepair(start, "Trash")).listUnchangedEmails())
                .map(UnchangedEmail::oldFolder)
                .containsExactly("INBOX");
    }

    private List<String> describeUnchanged(String... targets) {
        return mailbox.replay(mailbox.createFilterRepair(start, targets)).listUnchangedEmails().stream()
                .map(email -> email.reason().getName() + " " + email.folders())
                .toList();
    }
}
