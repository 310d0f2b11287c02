package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Base64;
import java.util.Random;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.replay.Diffs;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.notice.NoticeRenderer;

/** Checks the rendered bytes of a stored notice. */
final class NoticeChecker {
    private NoticeChecker() {}

    /** Returns the notice, after checking that it lists the records of {@code diff} and that its byte ranges agree. */
    static ByteString checkNotice(TestShard shard, EmailId id, MailboxDiff diff, Random random) throws IOException {
        ByteString bytes = shard.readMailbox(mailbox -> {
            EmailTable emails = mailbox.getEmails();
            ByteString whole = emails.readWhole(id, Verification.REQUIRED);
            StoredEmail email = emails.get(id);
            assertThat(ByteString.copyFrom(emails.readHeader(id)))
                    .isEqualTo(whole.substring(0, email.headerSizeBytes()));
            for (int count = 0; count < 20; count++) {
                int start = whole.size() - 1 - random.nextInt(count % 2 == 0 ? whole.size() : 200);
                int end = Math.min(whole.size(), start + 1 + random.nextInt(count % 4 == 0 ? 20_000 : 100));
                assertThat(emails.read(id, email, start, end, Verification.REQUIRED))
                        .isEqualTo(whole.substring(start, end));
            }
            return whole;
        });
        String text = bytes.toStringUtf8();
        assertThat(text).endsWith(NoticeRenderer.CLOSING_BOUNDARY);
        String base64 =
                text.substring(text.lastIndexOf("\r\n\r\n"), text.length() - NoticeRenderer.CLOSING_BOUNDARY.length());
        JsonNode json = new ObjectMapper().readTree(Base64.getMimeDecoder().decode(base64));
        assertThat(json.required("changes")
                        .valueStream()
                        .map(change -> change.required("email_id").asText()
                                + change.required("change").asText()
                                + change.required("to_folder").asText(""))
                        .sorted()
                        .toList())
                .isEqualTo(diff.getChangesList().stream()
                        .map(change -> new EmailId(change.getEmailId())
                                + Diffs.getName(change.getKind())
                                + Diffs.getToFolder(change))
                        .sorted()
                        .toList());
        assertThat(json.required("folders").findValuesAsText("name"))
                .isEqualTo(diff.getFoldersList().stream()
                        .map(FolderRecord::getName)
                        .toList());
        return bytes;
    }
}
