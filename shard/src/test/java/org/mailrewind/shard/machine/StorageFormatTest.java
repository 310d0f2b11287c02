package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.addFlags;
import static org.mailrewind.shard.machine.Requests.append;
import static org.mailrewind.shard.machine.Requests.createFolder;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.Requests.select;
import static org.mailrewind.shard.machine.TestShard.JUNK;
import static org.mailrewind.shard.machine.TestShard.describeMove;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.database.Database;

/** Opens a checkpoint that each released storage format wrote. Never regenerate an existing one. */
class StorageFormatTest {
    private static final RequestId REQUEST_ID =
            RequestId.newBuilder().setClient(5).setSequence(1).build();

    /** Writes the present format's checkpoint to a new directory, such as {@code src/test/resources/format-2}. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("storage-format");
        try (TestShard shard = new TestShard(directory)) {
            shard.write(Requests.deliverWithAttachment("misfiled"), "Junk");
            shard.write(deliver("discarded"));
            shard.write(createFolder("Work"));
            shard.write(append("Work", "appended").setRequestId(REQUEST_ID));
            shard.control(ControlRequest.newBuilder().setCreateSnapshot("before"));
            shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Seen", "$Label"));
            MailboxDiff part = MailboxDiff.newBuilder()
                    .addChanges(describeMove(shard.listMessages("Junk").getFirst(), "INBOX"))
                    .build();
            new FixedDiff(part).cutOver(shard, 1, 0);
            shard.getDatabase().writeCheckpoint(Path.of(arguments[0]));
        } finally {
            Database.deleteRecursively(directory);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void formatIsReadAndWritten(int format, @TempDir Path directory) throws IOException {
        Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/format-" + format))) {
            for (Path file : files.toList()) {
                Files.copy(file, checkpoint.resolve(file.getFileName()));
            }
        }
        try (TestShard shard = new TestShard(directory.resolve("database"), 32 << 20)) {
            shard.getMachine().installCheckpoint(checkpoint);

            assertThat(shard.listHistory())
                    .extracting(record -> Verbs.getName(record.getVerb()))
                    .containsExactly("Deliver", "Deliver", "CreateFolder", "Append", "SetFlags", "Cutover");
            assertThat(shard.listHistory()
                            .getLast()
                            .getVerb()
                            .getCutover()
                            .getDiff()
                            .getChangesCount())
                    .isEqualTo(1);
            assertThat(shard.control(ControlRequest.newBuilder()
                                    .setResolvePoint(Point.newBuilder().setSnapshot("before")))
                            .getPosition())
                    .isEqualTo(4);
            ByteString email =
                    shard.readMailbox(mailbox -> mailbox.getEmails().readWhole(new EmailId(1), Verification.REQUIRED));
            assertThat(email).isEqualTo(Requests.createEmailWithAttachment("misfiled"));
            if (format >= 2) {
                ByteString notice = shard.readMailbox(
                        mailbox -> mailbox.getEmails().readWhole(new EmailId(6), Verification.REQUIRED));
                assertThat(notice.toStringUtf8()).contains("X-Mailrewind-Undo: u1", "Subject of " + new EmailId(1));
            }

            shard.write(append("Work", "appended").setRequestId(REQUEST_ID));
            shard.write(deliver("misfiled"), "INBOX");
            shard.write(deliver("discarded"), "Trash");
            shard.write(addFlags(select(JUNK, UidSet.of(1)), "\\Flagged"));
            shard.settleStage();
            assertThat(shard.readMailbox(IndexChecker::check)).hasSize(4);
            assertThat(Flags.toNames(shard.listMessages("INBOX").getFirst().flags()))
                    .containsExactly("\\Seen", "\\Flagged", "$Label");
        }
    }
}
