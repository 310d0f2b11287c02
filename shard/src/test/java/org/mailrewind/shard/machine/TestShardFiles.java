package org.mailrewind.shard.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.store.StoredMailbox;

/** Writes shard databases for tests outside this package. */
public final class TestShardFiles {
    private TestShardFiles() {}

    /** Leaves one email, a time correction by an hour, and two further emails. */
    public static void createCorrectedMailbox(Path directory) throws IOException {
        try (TestShard shard = new TestShard(directory)) {
            shard.write(Requests.deliver("shared"), "INBOX");
            long correctTimeMs = shard.timeMs + 60_000;
            long wrongTimeMs = correctTimeMs + 3_600_000;
            shard.timeMs = wrongTimeMs;
            shard.write(Requests.createFolder("Work"));
            shard.timeMs = correctTimeMs;
            shard.apply(Command.newBuilder().setCorrectTimeMs(correctTimeMs));
            shard.deliverMany(2, "INBOX");
        }
    }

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
