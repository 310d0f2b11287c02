package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.StoredMailbox;

class RestoredMailboxTest extends ShardFixture {
    @Test
    void sessionsFromBeforeTheDeletionStayRevoked() {
        long loginEpoch = shard.readMailbox(StoredMailbox::getLoginEpoch);
        shard.control(ControlRequest.newBuilder()
                .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                        .setAddress(Requests.ADDRESS)
                        .setOperationId(1)));

        new FixedDiff(MailboxDiff.getDefaultInstance()).cutOver(shard, 1, 4096);

        assertThat(shard.readMailbox(StoredMailbox::isDeleted)).isFalse();
        assertThat(shard.readMailbox(StoredMailbox::getLoginEpoch)).isGreaterThan(loginEpoch);
    }
}
