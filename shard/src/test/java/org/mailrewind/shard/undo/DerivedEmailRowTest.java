package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.model.EmailId;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;

/** A cutover derives the row of a restored or removed email from the replay segments, instead of reading it. */
class DerivedEmailRowTest extends UndoFixture {
    private final Repair.Builder repair = createFilterRepair("keep;");

    @BeforeEach
    void activateFaultyFilter() {
        activateFilter("if header :contains \"Subject\" \"junk\" { fileinto \"Junk\"; } else { discard; }");
    }

    @Test
    void restoredEmailsKeepTheirRows() throws IOException {
        deliverEmail("discarded", "Message-ID: <a@example.org>");
        MailboxRequest.Builder request = Requests.deliver("attachment");
        request.getDeliverBuilder()
                .getContentBuilder()
                .setData(ByteString.copyFromUtf8("Subject: attachment\r\nContent-Transfer-Encoding: base64\r\n\r\n"
                        + Base64.getMimeEncoder().encodeToString(new byte[5700]) + "\r\n"));
        call(request);
        deliverEmail("expunged junk");
        emptyFolder("Junk");
        updateSegments();
        Map<EmailId, StoredEmail> rows = readMailbox(Requests.ADDRESS, DerivedEmailRowTest::readRowsWithoutUsage);
        assertThat(rows.values()).anyMatch(StoredEmail::hasAttachmentRow);

        assertThat(checkDerivedEmailRows(repair)).isEqualTo(3);
        runUndo(repair);

        assertThat(listMessages()).containsExactly("INBOX: attachment", "INBOX: discarded", "INBOX: expunged junk");
        assertThat(readMailbox(Requests.ADDRESS, DerivedEmailRowTest::readRowsWithoutUsage))
                .isEqualTo(rows);
        checkEmailUsage();
    }

    @Test
    void liveCopyIsCounted() throws IOException {
        deliverEmail("copied junk");
        call(Requests.copy(selectAll("Junk"), "Trash"));
        emptyFolder("Junk");
        updateSegments();

        assertThat(checkDerivedEmailRows(repair)).isOne();
        runUndo(repair);

        checkEmailUsage();
    }

    @Test
    void revertRemovesTheRestoredMessages() throws IOException {
        deliverEmail("discarded");
        updateSegments();
        runUndo(repair);
        Repair.Builder faultyRepair = createFilterRepair("discard;");

        assertThat(checkDerivedEmailRows(faultyRepair)).isOne();
        runUndo(faultyRepair);

        assertThat(listMessages()).isEmpty();
        checkEmailUsage();
    }

    @Test
    void stagedCutoverCountsTheRestoredMessages() throws IOException {
        for (int index = 0; index < 40; index++) {
            deliverEmail("discarded " + index);
        }
        updateSegments();

        assertThat(checkDerivedEmailRows(repair)).isEqualTo(40);
        runUndo(repair);

        assertThat(listMessages()).hasSize(40);
        checkEmailUsage();
    }

    private void updateSegments() throws IOException {
        try (ShardView view = engine.context.openView()) {
            SegmentBuilder.updateSegments(view, 1, Long.MAX_VALUE);
        }
    }

    private static Map<EmailId, StoredEmail> readRowsWithoutUsage(StoredMailbox mailbox) {
        Map<EmailId, StoredEmail> rows = new HashMap<>();
        mailbox.getEmails().visitCreatedAfter(0, (id, email) -> rows.put(id, email.withUsage(StoredEmail.Usage.NONE)));
        return rows;
    }
}
