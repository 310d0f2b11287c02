package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.EmailUploader.CHUNK_SIZE_BYTES;
import static org.mailrewind.shard.machine.Requests.deliver;
import static org.mailrewind.shard.machine.TestShard.MAILBOX;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.CutoverNotice;
import org.mailrewind.shard.proto.EmailSummary;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.store.BodyCompression;
import org.mailrewind.store.EmailReader;
import org.mailrewind.store.EmailTable;

class EmailReaderTest {
    @Test
    void reusedBufferHoldsExactlyEachEmail(@TempDir Path directory) throws IOException {
        try (TestShard shard = new TestShard(directory)) {
            List<ByteString> emails = new ArrayList<>();
            for (int bodySizeBytes : new int[] {5000, 0, 100_000, 10}) {
                emails.add(generateEmail(bodySizeBytes));
                MailboxRequest.Builder request = deliver("size" + bodySizeBytes);
                request.getDeliverBuilder().getContentBuilder().setData(emails.getLast());
                shard.write(request, "INBOX");
            }
            emails.add(generateEmail(2 * CHUNK_SIZE_BYTES));
            storeInChunks(shard, emails.getLast());

            List<ByteString> actual = shard.readMailbox(mailbox -> {
                EmailTable table = mailbox.getEmails();
                EmailReader reader = table.createReader();
                List<ByteString> contents = new ArrayList<>();
                for (int position = 1; position <= emails.size(); position++) {
                    EmailId id = new EmailId(position);
                    contents.add(ByteString.copyFrom(reader.read(id, ByteBuffer.wrap(table.readHeader(id)))));
                }
                return contents;
            });
            assertThat(actual).isEqualTo(emails);
        }
    }

    @Test
    void compressedBodyIsReadWholeAndInRanges(@TempDir Path directory) throws IOException {
        ByteString header = ByteString.copyFromUtf8("Subject: text\r\n\r\n");
        ByteString email = header.concat(ByteString.copyFromUtf8("some text\r\n".repeat(5000)));
        ByteString compressed = BodyCompression.compressBody(email, header.size());
        assertThat(compressed.size()).isLessThan(email.size() / 10);
        try (TestShard shard = new TestShard(directory)) {
            MailboxRequest.Builder request = deliver("compressed");
            request.getDeliverBuilder().getContentBuilder().setData(compressed);
            MailboxCommand.Builder command = MailboxCommand.newBuilder()
                    .setMailboxId(MAILBOX.value())
                    .setRequest(request)
                    .setEmail(EmailSummary.newBuilder()
                            .setHeaderSizeBytes(header.size())
                            .setSavedBytes(email.size() - compressed.size()));
            shard.apply(Command.newBuilder().setMailbox(command));

            EmailId id = new EmailId(1);
            List<ByteString> actual = shard.readMailbox(mailbox -> {
                EmailTable table = mailbox.getEmails();
                return List.of(
                        ByteString.copyFrom(table.createReader().read(id, ByteBuffer.wrap(table.readHeader(id)))),
                        table.read(id, table.get(id), 5, 30_000));
            });
            assertThat(actual).containsExactly(email, email.substring(5, 30_000));
        }
    }

    @Test
    void incompressibleBodyStaysUnchanged() {
        ByteString email = generateEmail(50_000);
        assertThat(BodyCompression.compressBody(email, email.size() - 50_000)).isEqualTo(email);
    }

    /** Stores {@code email} as the notice of an empty cutover. */
    private static void storeInChunks(TestShard shard, ByteString email) {
        for (int offset = 0; offset < email.size(); offset += CHUNK_SIZE_BYTES) {
            int index = offset / CHUNK_SIZE_BYTES;
            ByteString chunk = email.substring(offset, Math.min(email.size(), offset + CHUNK_SIZE_BYTES));
            shard.execute(transaction -> transaction.putUploadChunk(MAILBOX, 1, index, chunk));
        }
        EmailContent content = EmailContent.newBuilder()
                .setUploadId(1)
                .setSizeBytes(email.size())
                .build();
        shard.execute(transaction -> transaction.cutOver(
                MAILBOX,
                1,
                MailboxDiff.getDefaultInstance(),
                CutoverNotice.newBuilder().setContent(content).build()));
    }

    private static ByteString generateEmail(int bodySizeBytes) {
        byte[] body = new byte[bodySizeBytes];
        new Random(bodySizeBytes).nextBytes(body);
        return ByteString.copyFromUtf8("Subject: " + bodySizeBytes + "\r\n\r\n").concat(ByteString.copyFrom(body));
    }
}
