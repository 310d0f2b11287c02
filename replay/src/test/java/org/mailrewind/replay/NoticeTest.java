package org.mailrewind.replay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import jakarta.mail.Multipart;
import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImage;

class NoticeTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Address RECIPIENT = new Address("ada@example.org");
    private static final Instant TIME = Instant.parse("2026-09-03T08:05:00Z");

    private record ParsedNotice(ByteString bytes, MimeMessage email, String text, JsonNode json) {}

    @Test
    void describesChangesInTextAndJson() throws Exception {
        MailboxDiff diff = MailboxDiff.newBuilder()
                .addChanges(createMove(0x5f2c, "INBOX").setCompensation(true))
                .addChanges(createMove(2, "INBOX").setKind(ChangeKind.CHANGE_KIND_RESTORED))
                .addChanges(createMove(3, "INBOX")
                        .setKind(ChangeKind.CHANGE_KIND_REMOVED)
                        .clearAfter())
                .addChanges(createMove(4, "Junk").setKind(ChangeKind.CHANGE_KIND_FLAGS))
                .addFolders(FolderRecord.newBuilder()
                        .setName("Quarantine")
                        .setKind(FolderChangeKind.FOLDER_CHANGE_KIND_REMOVED))
                .build();
        ParsedNotice notice = parseNotice(diff, emailId -> emailId.value() == 3 ? "" : "Grüße", false);

        assertThat(notice.email().getHeader("X-Mailrewind-Undo")).containsExactly("u7");
        assertThat(notice.email().getSentDate().toInstant()).isEqualTo(TIME);
        assertThat(notice.text())
                .contains(
                        "Messages moved: 1",
                        "* \"Grüße\"\r\n  Moved from \"Junk\" to \"INBOX\": the mail filter was corrected.",
                        "* (no subject)\r\n  Removed from \"Junk\"",
                        "now marked \"unread\" instead of \"unread, $Junk\"",
                        "* \"Quarantine\" was removed.");
        assertThat(notice.json().get("undo_id").asText()).isEqualTo("u7");
        assertThat(notice.json().at("/changes/0")).isEqualTo(MAPPER.readTree("""
                {"email_id": "M5f2c", "subject": "Grüße", "change": "moved", "reason": "filter", "compensation": true,
                 "from_folder": "Junk", "to_folder": "INBOX", "from_flags": ["$Junk"], "to_flags": []}"""));
        assertThat(List.of("1/from_folder", "1/from_flags", "2/to_folder", "2/to_flags"))
                .allMatch(path -> notice.json().at("/changes/" + path).isNull());
        assertThat(notice.json().get("folders"))
                .isEqualTo(MAPPER.readTree("[{\"name\": \"Quarantine\", \"change\": \"removed\"}]"));
    }

    @Test
    void listsFiftyChangesWithCompensationsFirstAndAttachesAll() throws Exception {
        MailboxDiff.Builder diff = MailboxDiff.newBuilder();
        for (int position = 1; position <= 5000; position++) {
            diff.addChanges(createMove(position, "INBOX").setCompensation(position == 5000));
        }
        ParsedNotice notice = parseNotice(diff.build(), emailId -> "Number " + emailId.value(), false);

        assertThat(notice.text().lines().filter(line -> line.startsWith("* ")))
                .hasSize(50)
                .startsWith("* \"Number 5000\"", "* \"Number 1\"");
        assertThat(notice.text()).contains("Messages moved: 5000", "not listed here: 4950");
        assertThat(notice.json().get("changes")).hasSize(5000);
    }

    @Test
    void keepsSubjectsAndFolderNamesAsText() throws Exception {
        String markup = "x\r\n--=_notice\r\nContent-Type: text/html\r\n\r\n<b>\"\0\r\n--=_notice--\r\n";
        String longText = "📧".repeat(3000);
        MailboxDiff diff = MailboxDiff.newBuilder()
                .addChanges(createMove(1, markup))
                .addChanges(createMove(2, longText))
                .build();
        ParsedNotice notice = parseNotice(diff, emailId -> emailId.value() == 1 ? markup : longText, false);

        assertThat(notice.text().lines()).noneMatch(line -> line.startsWith("-") || line.startsWith("Content-Type"));
        assertThat(notice.bytes().toString(ISO_8859_1).split("\r\n", -1))
                .allMatch(line -> line.length() <= 998 && line.chars().allMatch(value -> value >= ' '));
        assertThat(notice.json().at("/changes/0/subject").asText()).isEqualTo(markup);
        assertThat(notice.json().at("/changes/1/subject").asText()).isEqualTo("📧".repeat(997) + "...");
    }

    @Test
    void describesSkippedDeletionsInAFollowUp() throws Exception {
        Message message = new Message(MessageId.of(9, 0), new EmailId(9), "INBOX", Flags.NONE, true, 0);
        Message otherMessage = new Message(MessageId.of(10, 0), new EmailId(10), "INBOX", Flags.NONE, true, 0);
        MailboxDiff diff = MailboxDiff.newBuilder()
                .addChanges(
                        Diffs.describeSkipped(TestVerbs.addFlags("\\Deleted").build(), message))
                .addChanges(Diffs.describeSkipped(TestVerbs.moveTo("Trash").build(), otherMessage))
                .build();
        ParsedNotice notice = parseNotice(diff, _ -> "Invoice", true);

        assertThat(notice.email().getHeader("X-Mailrewind-Undo")).containsExactly("u7");
        assertThat(notice.text())
                .contains("delete it again", "Restored to \"INBOX\"", "Moved from \"Trash\" to \"INBOX\"");
        assertThat(notice.json().findValuesAsText("reason")).containsExactly("delete-overridden", "delete-overridden");
    }

    private static ChangeRecord.Builder createMove(long position, String destination) {
        return ChangeRecord.newBuilder()
                .setMessageId(MessageId.of(position, 0).value())
                .setEmailId(position)
                .setBefore(MessageImage.newBuilder().setFolder("Junk").setFlags(Flags.parse(List.of("$Junk"))))
                .setAfter(MessageImage.newBuilder().setFolder(destination));
    }

    private static ParsedNotice parseNotice(MailboxDiff diff, Function<EmailId, String> subjects, boolean isFollowUp)
            throws Exception {
        return parseBytes(new Notice(7, RECIPIENT, TIME.toEpochMilli(), diff, subjects, isFollowUp).toBytes());
    }

    private static ParsedNotice parseBytes(byte[] bytes) throws Exception {
        MimeMessage email = new MimeMessage(null, new ByteArrayInputStream(bytes));
        Multipart parts = (Multipart) email.getContent();
        assertThat(parts.getCount()).isEqualTo(2);
        assertThat(parts.getBodyPart(1).getFileName()).isEqualTo("changes.json");
        return new ParsedNotice(
                ByteString.copyFrom(bytes),
                email,
                (String) parts.getBodyPart(0).getContent(),
                MAPPER.readTree(parts.getBodyPart(1).getInputStream()));
    }
}
