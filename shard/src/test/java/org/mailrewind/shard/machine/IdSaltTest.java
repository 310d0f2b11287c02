package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.MailboxRequest;

class IdSaltTest extends ShardFixture {
    @Test
    void emailKeepsTheSaltOfTheLeaderThatLoggedIt() throws IOException {
        shard.deliverMany(1, "INBOX");
        shard.idSalt = 7;
        shard.deliverMany(2, "INBOX");
        shard.idSalt = 8;
        shard.applyAll(List.of());
        shard.idSalt = Integer.MAX_VALUE;
        shard.deliverMany(1, "INBOX");
        shard.restart();
        shard.idSalt = 5;
        shard.deliverMany(1, "INBOX");

        List<Integer> salts = shard.readMailbox(mailbox -> LongStream.of(1, 2, 3, 4, 5, 3, 1)
                .mapToObj(mailbox.getShard()::getEmailIdSalt)
                .toList());
        assertThat(salts).containsExactly(0, 7, 7, Integer.MAX_VALUE, 5, 7, 0);
        assertThat(shard.getFolder("INBOX").getIdSalt()).isZero();
    }

    @Test
    void importedFolderOfAMailboxWithoutSaltHasAnAmbiguousId() {
        MailboxRequest.Builder request = Requests.createFolder("Work");
        request.getCreateFolderBuilder().setImportUidValidity(77);
        shard.write(request);

        assertThat(shard.getFolder("Work").isIdAmbiguous()).isTrue();
    }
}
