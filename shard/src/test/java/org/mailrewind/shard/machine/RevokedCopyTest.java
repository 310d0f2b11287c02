package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.RecordGap;
import org.mailrewind.store.StoredMailbox;

/** The password changes after the first of a COPY's two pages. */
class RevokedCopyTest extends ShardFixture {
    private long loginEpoch;

    @BeforeEach
    void changePasswordAfterFirstPage() {
        shard.deliverMany(2, "INBOX");
        loginEpoch = shard.readMailbox(StoredMailbox::getLoginEpoch);
        shard.write(Requests.copy(selectPage(1), "Trash").setLoginEpoch(loginEpoch));
        shard.control(ControlRequest.newBuilder()
                .setUpdateAccount(
                        UpdateAccount.newBuilder().setAddress(Requests.ADDRESS).setPasswordHash("{ARGON2ID}new")));
    }

    @Test
    void resumedCopyCompletes() {
        shard.write(Requests.copy(selectPage(2), "Trash").setLoginEpoch(loginEpoch));

        assertThat(shard.readMailbox(StoredMailbox::getMessageCount)).isEqualTo(4);
    }

    @Test
    void newCopyAndOtherResumedWritesAreRefused() {
        assertRevoked(Requests.copy(selectPage(1), "Trash"));
        assertRevoked(Requests.move(selectPage(2), "Trash"));
        assertRevoked(Requests.addFlags(selectPage(2), "\\Deleted"));
        assertRevoked(Requests.expunge(selectPage(2)));
    }

    @Test
    void resumedCopyIsRefusedAfterAHistoryGap() {
        shard.apply(Command.newBuilder().setRecordGap(RecordGap.newBuilder().setRenewsUidValidity(true)));

        assertRevoked(Requests.copy(selectPage(2), "Trash"));
    }

    @Test
    void resumedCopyIsRefusedAfterAMailboxDeletion() {
        shard.control(ControlRequest.newBuilder()
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                        .setAddress(Requests.ADDRESS)
                        .setOperationId(1)));

        assertRevoked(Requests.copy(selectPage(2), "Trash"));
    }

    private static Selection.Builder selectPage(long uid) {
        return Requests.select(TestShard.INBOX, UidSet.ofRange(uid, uid)).setResumed(uid > 1);
    }

    private void assertRevoked(MailboxRequest.Builder request) {
        assertThat(shard.tryWrite(request.setLoginEpoch(loginEpoch))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX);
    }
}
