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
import org.mailrewind.shard.proto.CutoverNotice;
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
                    contents.add(ByteString.copyFrom(reader.openEmail(id, ByteBuffer.wrap(table.readHeader(id)))
                            .readWhole()));
                }
                return contents;
            });
            assertThat(actual).isEqualTo(emails);
        }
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
