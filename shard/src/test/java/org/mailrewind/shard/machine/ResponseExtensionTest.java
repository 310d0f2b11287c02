package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.store.ShardReader;

class ResponseExtensionTest implements ShardStateMachine.Listener {
    @Override
    public void onFolderChanged(MailboxId mailbox, long folderId) {}

    @Override
    public MailboxResponse extendResponse(ShardReader shard, MailboxCommand command, MailboxResponse response) {
        throw new IllegalStateException("injected failure");
    }

    @Test
    void failedExtensionKeepsTheWriteAndItsResponse(@TempDir Path directory) throws IOException {
        try (TestShard shard = new TestShard(directory)) {
            shard.listener = this;
            shard.restart();
            Entry entry = Entry.newBuilder()
                    .addCommands(TestShard.prepare(Requests.deliver("a"), "INBOX"))
                    .build();
            long index = shard.getMachine().getAppliedIndex() + 1;
            List<Object> results = shard.getMachine().apply(index, entry.toByteString(), entry);
            shard.getMachine().endBatch(index);

            assertThat(((MailboxResponse) results.getFirst()).hasFailure()).isFalse();
            assertThat(shard.listMessages("INBOX")).hasSize(1);
        }
    }
}
