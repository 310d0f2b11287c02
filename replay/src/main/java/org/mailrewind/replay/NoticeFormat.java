package org.mailrewind.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;

/** The MIME structure of a notice: the bytes before and after the base64 lines of {@code changes.json}. */
final class NoticeFormat {
    /** The boundary can be constant: no line of the text starts with a hyphen, and base64 has none. */
    static final String CLOSING_BOUNDARY = "\r\n--=_notice--\r\n";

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
    private static final String ATTACHMENT_HEADERS = """
            \r
            --=_notice\r
            Content-Type: application/json\r
            Content-Disposition: attachment; filename="changes.json"\r
            Content-Transfer-Encoding: base64\r
            \r
            """;
    private static final DateTimeFormatter DATE_FORMAT = DateTimeFormatter.ofPattern(
                    "EEE, d MMM yyyy HH:mm:ss Z", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private NoticeFormat() {}

    /** The only outside text in a header is the address, which has no spaces, controls or specials. */
    static byte[] formatPrefix(long undo, Address recipient, long timeMs, String text, boolean isFollowUp) {
        String undoId = Diffs.formatUndoId(undo);
        String domain = recipient.getDomain();
        String subject = isFollowUp ? "We kept messages that were about to be deleted" : "Your mailbox was repaired";
        // Follow-up notices can replace each other within a millisecond, but then their texts differ.
        String uniquePart =
                timeMs + "." + MailboxId.of(recipient) + "." + HexFormat.of().toHexDigits(text.hashCode());
        String prefix = "From: Mail service <postmaster@" + domain + ">\r\n"
                + "To: <" + recipient + ">\r\n"
                + "Subject: " + subject + "\r\n"
                + "Date: " + DATE_FORMAT.format(Instant.ofEpochMilli(timeMs)) + "\r\n"
                + "Message-ID: <" + undoId + "." + uniquePart + "@" + domain + ">\r\n"
                + "X-Mailrewind-Undo: " + undoId + "\r\n"
                + (isFollowUp ? "X-Mailrewind-Follow-Up: yes\r\n" : "")
                + CONTENT_HEADERS
                + text
                + ATTACHMENT_HEADERS;
        return prefix.getBytes(UTF_8);
    }
}
