package org.mailrewind.shard.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.store.StoredMailbox;

/** Writes shard databases for tests outside this package. */
public final class TestShardFiles {
    private TestShardFiles() {}

    /** Leaves one mailbox, which an operator has deleted {@code idleTime} after it exceeded {@code minSizeBytes}. */
    public static void createDeletedMailbox(Path directory, long minSizeBytes, Duration idleTime) throws IOException {
        try (TestShard shard = new TestShard(directory)) {
            while (shard.readMailbox(StoredMailbox::getUsedBytes) <= minSizeBytes) {
                shard.write(Requests.append("INBOX", "x".repeat(10_000)));
            }
            shard.timeMs += idleTime.toMillis();
            shard.control(ControlRequest.newBuilder()
                    .setDeleteMailbox(DeleteMailboxRequest.newBuilder()
                            .setAddress(Requests.ADDRESS)
                            .setOperationId(1)));
        }
    }
}
