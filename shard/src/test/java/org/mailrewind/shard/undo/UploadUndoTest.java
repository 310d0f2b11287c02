package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.shard.machine.Requests;

/** A client uploads the bytes of an email that the filter has discarded. */
class UploadUndoTest extends UndoFixture {
    private static final String CLIENT = "203.0.113.9";
    private static final String MESSAGE_ID = "Message-ID: <a@example.org>";

    @Test
    void cancellingTheUploadRestoresTheRepairedDelivery() {
        activateFilter("discard;");
        deliverEmail("invoice", MESSAGE_ID);
        MailboxRequest.Builder upload = Requests.append("INBOX", "invoice").setClientAddress(CLIENT);
        upload.getAppendBuilder().setContent(createContent("invoice", MESSAGE_ID));
        call(upload);
        runUndo(createFilterRepair("keep;"));
        assertThat(listMessages()).containsExactly("INBOX: invoice");

        runUndo(Repair.newBuilder().addCancelledClients(CLIENT));

        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }
}
