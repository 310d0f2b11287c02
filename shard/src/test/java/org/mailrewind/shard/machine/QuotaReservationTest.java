package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.proto.FailureCode.FAILURE_CODE_OVER_QUOTA;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.store.QuotaReservations;
import org.mailrewind.store.StoredMailbox;

/** The mailbox has two messages of one size, and quota for one copy of each. Each COPY takes a page per message. */
class QuotaReservationTest extends ShardFixture {
    private long totalBytes;

    @BeforeEach
    void fillHalfOfTheQuota() {
        shard.deliverMany(2, "INBOX");
        totalBytes = shard.readMailbox(StoredMailbox::getUsedBytes);
        shard.control(ControlRequest.newBuilder()
                .setUpdateAccount(
                        UpdateAccount.newBuilder().setAddress(Requests.ADDRESS).setQuotaBytes(2 * totalBytes)));
    }

    @Test
    void runningCopyKeepsItsQuotaFromOtherWritesAcrossARestart() throws IOException {
        shard.write(createPage(7, 1));
        shard.restart();

        assertOverQuota(createPage(8, 1));
        assertOverQuota(Requests.copy(Requests.select(TestShard.INBOX, UidSet.ofRange(1, 1)), "Trash"));
        assertOverQuota(Requests.append("INBOX", "a"));
        assertThat(shard.tryWrite(Requests.deliver("a"), "INBOX").getFailure().getCode())
                .isEqualTo(FAILURE_CODE_OVER_QUOTA);
        shard.write(createPage(7, 2));
        assertThat(shard.readMailbox(StoredMailbox::getUsedBytes)).isEqualTo(2 * totalBytes);
    }

    @Test
    void abandonedReservationExpiresAndALatePageIsChecked() {
        shard.write(createPage(7, 1));
        shard.timeMs += QuotaReservations.TIMEOUT_MS;

        shard.write(Requests.append("INBOX", "a"));
        assertOverQuota(createPage(7, 2));
    }

    private MailboxRequest.Builder createPage(long reservationId, long uid) {
        MailboxRequest.Builder request = Requests.copy(
                Requests.select(TestShard.INBOX, UidSet.ofRange(uid, uid)).setResumed(uid > 1), "Trash");
        request.getCopyBuilder().getReservationBuilder().setId(reservationId).setTotalBytes(totalBytes);
        return request;
    }

    private void assertOverQuota(MailboxRequest.Builder request) {
        assertThat(shard.tryWrite(request).getFailure().getCode()).isEqualTo(FAILURE_CODE_OVER_QUOTA);
    }
}
