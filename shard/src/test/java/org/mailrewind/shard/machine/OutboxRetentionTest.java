package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.UpdateOutbox;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.OutboxTable;
import org.mailrewind.store.ShardView;

class OutboxRetentionTest extends ShardFixture {
    private static final OutgoingAction FORWARD =
            OutgoingAction.newBuilder().setRecipient("home@example.com").build();

    private long emailId;

    @BeforeEach
    void queueForward() {
        shard.write(Requests.putScript("main", "redirect \"home@example.com\";", true));
        Command.Builder command = TestShard.prepare(Requests.deliver("a"));
        command.getMailboxBuilder().addOutgoingMailBuilder().setAction(FORWARD);
        assertThat(shard.apply(command)).isEqualTo(Retry.FILTER_SUPERSEDED);
        command.getMailboxBuilder().setScriptPosition(shard.read(ShardView::getPosition));
        emailId = ((MailboxResponse) shard.apply(command)).getDelivered().getEmailId();
    }

    @Test
    void queuedEntryKeepsItsEmailBeyondTheHorizon() {
        shard.expireHistory();
        assertThat(hasEmail()).isTrue();
        reportResult(OutboxEvent.OUTBOX_EVENT_SENT);
        shard.expireHistory();
        assertThat(hasEmail()).isFalse();
        assertThat(shard.<OutboxEntry>readMailbox(mailbox -> new OutboxTable(mailbox).findEntry(emailId, FORWARD)))
                .isNull();
    }

    @Test
    void lateRefusalFilesTheEmailOnce() {
        shard.expireHistory();
        reportResult(OutboxEvent.OUTBOX_EVENT_REFUSED);
        reportResult(OutboxEvent.OUTBOX_EVENT_REFUSED);
        assertThat(shard.listMessages("INBOX")).hasSize(1);
        assertThat(shard.listHistory()).hasSize(1);
    }

    private boolean hasEmail() {
        return shard.readMailbox(mailbox -> mailbox.getEmails().find(new EmailId(emailId)) != null);
    }

    private void reportResult(OutboxEvent event) {
        shard.write(Requests.start()
                .setUpdateOutbox(UpdateOutbox.newBuilder()
                        .setEmailId(emailId)
                        .setAction(FORWARD)
                        .setAttemptId(1)
                        .setEvent(event)));
    }
}
