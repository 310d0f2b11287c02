package org.mailrewind.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.MailboxDiff;

/**
 * The email that tells a user what an undo changed: a readable summary, and every record in {@code changes.json}.
 *
 * @param subjects gives an email's decoded subject, or the empty string
 * @param isFollowUp the records are those of {@link Diffs#describeSkipped}, not a cutover's
 */
public record Notice(
        long undo,
        Address recipient,
        long timeMs,
        MailboxDiff diff,
        Function<EmailId, String> subjects,
        boolean isFollowUp) {
    private static final DateTimeFormatter DATE_FORMAT = DateTimeFormatter.ofPattern(
                    "EEE, d MMM yyyy HH:mm:ss Z", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    // The boundary can be constant: no line of the text starts with a hyphen, and base64 has none.
    private static final String CONTENT_HEADERS = """
            Auto-Submitted: auto-generated\r
            MIME-Version: 1.0\r
            Content-Type: multipart/mixed; boundary="=_notice"\r
            Content-Transfer-Encoding: 8bit\r
            \r
            --=_notice\r
            Content-Type: text/plain; charset=utf-8\r
            Content-Transfer-Encoding: 8bit\r
            \r
            """;
    private static final byte[] ATTACHMENT_HEADERS = """
            \r
            --=_notice\r
            Content-Type: application/json\r
            Content-Disposition: attachment; filename="changes.json"\r
            Content-Transfer-Encoding: base64\r
            \r
            """.getBytes(US_ASCII);
    private static final byte[] CLOSING_BOUNDARY = "\r\n--=_notice--\r\n".getBytes(US_ASCII);

    public byte[] toBytes() {
        ByteArrayOutputStream output = new ByteArrayOutputStream(2048 + 384 * Math.min(diff.getChangesCount(), 4096));
        try {
            writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Streams the email to {@code output}, which stays open. Memory use does not depend on the number of records. */
    public void writeTo(OutputStream output) throws IOException {
        // Reading a subject is the main cost, so the attachment reuses those that the text has read.
        Map<EmailId, String> listedSubjects = new HashMap<>();
        String text = NoticeText.format(diff, emailId -> listedSubjects.computeIfAbsent(emailId, subjects), isFollowUp);
        output.write(formatHeaders().getBytes(UTF_8));
        output.write(text.getBytes(UTF_8));
        output.write(ATTACHMENT_HEADERS);
        try (OutputStream encoder = Base64.getMimeEncoder().wrap(new UnclosedStream(output))) {
            ChangesJson.write(
                    undo,
                    diff,
                    emailId -> {
                        String subject = listedSubjects.get(emailId);
                        return subject != null ? subject : subjects.apply(emailId);
                    },
                    encoder);
        }
        output.write(CLOSING_BOUNDARY);
    }

    /** The only outside text in a header is the address, which has no spaces, controls or specials. */
    private String formatHeaders() {
        String undoId = Diffs.formatUndoId(undo);
        String domain = recipient.getDomain();
        String uniquePart = isFollowUp ? "follow-up." + diff.getChangesCount() : "notice";
        return "From: Mail service <postmaster@" + domain + ">\r\n"
                + "To: <" + recipient + ">\r\n"
                + "Subject: "
                + (isFollowUp ? "We kept messages that were about to be deleted" : "Your mailbox was repaired") + "\r\n"
                + "Date: " + DATE_FORMAT.format(Instant.ofEpochMilli(timeMs)) + "\r\n"
                + "Message-ID: <" + undoId + "." + uniquePart + "." + timeMs + "." + MailboxId.of(recipient) + "@"
                + domain + ">\r\n"
                + "X-Mailrewind-Undo: " + undoId + "\r\n"
                + (isFollowUp ? "X-Mailrewind-Follow-Up: yes\r\n" : "")
                + CONTENT_HEADERS;
    }

    /** The base64 encoder writes its padding only when closed, which would also close the caller's stream. */
    private static final class UnclosedStream extends FilterOutputStream {
        UnclosedStream(OutputStream output) {
            super(output);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
        }

        @Override
        public void close() {}
    }
}
