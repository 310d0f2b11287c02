package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.store.StoredMailbox;

class RehashTest extends ShardFixture {
    @Test
    void delayedRehashDoesNotRestoreAnOldPassword() {
        long epoch = shard.readMailbox(StoredMailbox::getLoginEpoch);
        MailboxRequest.Builder rehash = Requests.start().setLoginEpoch(epoch).setRehashPassword("{ARGON2ID}old");
        shard.write(rehash.clone());
        assertThat(shard.readMailbox(StoredMailbox::getLoginEpoch)).isEqualTo(epoch);

        shard.control(ControlRequest.newBuilder()
                .setUpdateAccount(
                        UpdateAccount.newBuilder().setAddress(Requests.ADDRESS).setPasswordHash("{ARGON2ID}new")));

        assertThat(shard.tryWrite(rehash).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX);
    }
}
