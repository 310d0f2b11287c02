package org.mailrewind.replay;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.Guard;
import org.mailrewind.model.MessageId;

/** Replay guards a family even while it exceeds {@link Guard#MAX_MESSAGE_COUNT}. */
class LargeFamilyTest extends ReplayScenario {
    @ParameterizedTest
    @ValueSource(ints = {Guard.MAX_MESSAGE_COUNT, Guard.MAX_MESSAGE_COUNT + 1})
    void restoresMisfiledEmailAfterJunkIsEmptied(int messageCount) {
        mailbox.deliver("Junk");
        for (int count = 1; count < messageCount; count *= 2) {
            mailbox.log(TestVerbs.copyTo("Junk"), listJunkIds(messageCount - count));
        }
        MessageId[] ids = listJunkIds(messageCount);
        mailbox.log(TestVerbs.addFlags("\\Deleted"), ids);
        mailbox.log(TestVerbs.expunge(), ids);

        assertRecords(repairFilter("INBOX"), "restored delete-overridden (c)");
        assertMessages("INBOX");
        assertRecords(mailbox.verify(0));
    }

    private MessageId[] listJunkIds(int maxCount) {
        return mailbox.state.listMessageIds("Junk").stream().limit(maxCount).toArray(MessageId[]::new);
    }
}
