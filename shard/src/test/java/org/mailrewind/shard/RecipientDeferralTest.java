package org.mailrewind.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.UndoService;
import org.mailrewind.shard.undo.rescan.ScannerOptions;
import org.mailrewind.shard.undo.worker.UndoOptions;

class RecipientDeferralTest {
    private static final String ADDRESS = "ann@example.org";

    @Test
    void deferralEndsWithItsLeadersTerm(@TempDir Path directory) throws IOException {
        CheckRecipient.Builder check = CheckRecipient.newBuilder().setDeferralKey(ByteString.copyFromUtf8("key"));
        MailboxRequest request = MailboxRequest.newBuilder()
                .setAddress(ADDRESS)
                .setCheckRecipient(check)
                .build();
        try (UndoService service =
                        new UndoService(UndoOptions.defaults(), ScannerOptions.NONE, new SimpleMeterRegistry());
                EmbeddedShard shard = new EmbeddedShard(ShardOptions.defaults(directory), service)) {
            shard.createMailbox(ADDRESS, "", 0);
            shard.call(request.toBuilder()
                            .setCheckRecipient(check.setDeferForQuota(ByteString.copyFromUtf8("email")))
                            .build())
                    .join();
            assertThatThrownBy(() -> shard.call(request).join()).hasCauseInstanceOf(RefusedException.class);

            shard.forceRecovery();

            assertThat(shard.call(request).join().getAccount().getAddress()).isEqualTo(ADDRESS);
        }
    }
}
