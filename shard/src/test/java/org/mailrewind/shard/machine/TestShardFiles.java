package org.mailrewind.shard.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.RetentionSweep;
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

    /** Leaves one email, which a client has expunged after its Deliver verb was reclaimed. */
    public static void createExpungedOldEmail(Path directory) throws IOException {
        try (TestShard shard = new TestShard(directory)) {
            shard.write(Requests.deliver("old"), "INBOX");
            long elapsedMs = Duration.ofDays(30).toMillis();
            shard.timeMs += elapsedMs;
            shard.apply(Command.newBuilder()
                    .setAdvanceHorizon(
                            AdvanceHorizon.newBuilder().setElapsedMs(elapsedMs).setWindowMs(1)));
            for (RetentionSweep sweep = new RetentionSweep(1); !sweep.isDone(); ) {
                shard.apply(Command.newBuilder()
                        .setReclaim(Reclaim.newBuilder()
                                .setWindowMs(1)
                                .addAllCandidates(shard.read(sweep::findCandidates))));
            }
            Selection.Builder messages = Requests.select(TestShard.INBOX, UidSet.ALL);
            shard.write(Requests.addFlags(messages, "\\Deleted"));
            shard.write(Requests.expunge(messages));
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
