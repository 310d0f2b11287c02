package org.mailrewind.shard.outbox;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.DomainNames;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.shard.filter.OutgoingPolicy;
import org.mailrewind.store.notice.NoticeWordings;

/** Composes the bytes of outgoing mail from an outbox entry and the stored email. Each attempt gives the same bytes. */
final class OutgoingEmails {
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("EEE, d MMM uuuu HH:mm:ss xx", Locale.US)
            .withZone(ZoneOffset.UTC);
    private static final Pattern MESSAGE_ID = Pattern.compile("<[!-~&&[^<>]]{1,250}>");
    private static final Pattern NAME_AND_ADDRESS = Pattern.compile("\"?([^<>]*?)\"?\\s*(<[^<>]*>)");
    private static final int MAX_REFERENCE_COUNT = 50;
    private static final int MAX_SUBJECT_CODE_POINTS = 900;
    private static final int MAX_LINE_LENGTH = 998;
    private static final int MAX_RETURNED_HEADER_BYTES = 64 * 1024;

    private final String address;
    private final OutboxEntry entry;
    private final OutgoingMail mail;
    private final HeaderBlock original;
    private final String uniqueId;
    private final StringBuilder text = new StringBuilder();

    private OutgoingEmails(String address, OutboxEntry entry, byte[] header) {
        this.address = address;
        this.entry = entry;
        mail = entry.getMail();
        original = HeaderBlock.of(header);
        uniqueId = DigestUtils.sha256Hex(address + " " + entry.getQueuePosition() + " " + entry.getQueueTimeMs())
                .substring(0, 32);
    }

    /** Returns the first part of a forward, given that of the stored email. Only the final delivery adds a Return-Path (RFC 5321 4.4). */
    static byte[] composeForwardStart(String address, byte[] start) {
        HeaderCursor cursor = HeaderBlock.of(start).openCursor();
        int offset = cursor.advance() && cursor.hasName("Return-Path") ? cursor.getEndOffset() : 0;
        ByteArrayOutputStream result = new ByteArrayOutputStream();
        result.writeBytes((OutgoingPolicy.FORWARDER_FIELD + ": " + address + "\r\n").getBytes(UTF_8));
        result.write(start, offset, start.length - offset);
        return result.toByteArray();
    }

    /** Returns a whole vacation reply or rejection from the mailbox {@code address}, for the email with {@code header}. */
    static byte[] composeReply(String address, OutboxEntry entry, byte[] header) {
        OutgoingEmails email = new OutgoingEmails(address, entry, header);
        if (entry.getMail().getAction().getKind() == OutgoingKind.OUTGOING_KIND_VACATION) {
            email.writeVacationReply();
        } else {
            email.writeRejection();
        }
        return email.text.toString().getBytes(UTF_8);
    }

    /** RFC 5230 section 5. */
    private void writeVacationReply() {
        String subject = original.findText("Subject");
        writeReplyFields(
                encodeMailbox(mail.getFrom()),
                mail.hasSubject()
                        ? mail.getSubject()
                        : subject == null || subject.isBlank() ? "Automated reply" : "Auto: " + subject);
        if (!mail.getIsMime()) {
            writeTextEntity(mail.getText());
            return;
        }
        byte[] entity = mail.getTextBytes().toByteArray();
        List<HeaderField> fields = HeaderBlock.of(entity)
                .streamFields()
                .filter(field -> field.getName().toLowerCase(Locale.ROOT).startsWith("content-"))
                .toList();
        if (fields.isEmpty()) {
            writeTextEntity(mail.getText().stripLeading());
            return;
        }
        fields.forEach(field -> text.append(new String(field.getRawBytes(), UTF_8)));
        int bodyStart = HeaderBlock.findEnd(ByteBuffer.wrap(entity));
        text.append("\r\n").append(new String(entity, bodyStart, entity.length - bodyStart, UTF_8));
    }

    /** A disposition notification (RFC 5429 2.2.1, RFC 8098). It returns no body, so it cannot carry spam to a forged sender. */
    private void writeRejection() {
        writeReplyFields(
                "Mail service <postmaster@" + getDomain() + ">",
                "Rejected: " + Objects.requireNonNullElse(original.findText("Subject"), ""));
        writeField(
                "Content-Type",
                "multipart/report; report-type=disposition-notification;\r\n boundary=\"" + uniqueId + "\"");
        String delimiter = "\r\n--" + uniqueId;
        text.append(delimiter).append("\r\n");
        writeTextEntity("Your message to <" + address + "> was automatically rejected:\r\n" + mail.getText());
        text.append(delimiter).append("\r\nContent-Type: message/disposition-notification\r\n\r\n");
        writeField("Final-Recipient", "rfc822; " + address);
        writeMessageIds("Original-Message-ID", findMessageIds("Message-ID").limit(1));
        writeField("Disposition", "automatic-action/MDN-sent-automatically; deleted");
        text.append(delimiter)
                .append("\r\nContent-Type: text/rfc822-headers\r\nContent-Transfer-Encoding: 8bit\r\n\r\n");
        int maxLength = text.length() + MAX_RETURNED_HEADER_BYTES;
        original.streamFields()
                .map(field -> new String(field.getRawBytes(), UTF_8))
                .takeWhile(field -> text.length() + field.length() <= maxLength)
                .forEach(text::append);
        text.append(delimiter).append("--\r\n");
    }

    private void writeReplyFields(String from, String subject) {
        int[] codePoints = subject.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ")
                .codePoints()
                .limit(MAX_SUBJECT_CODE_POINTS)
                .toArray();
        writeField("From", from);
        writeField("To", "<" + mail.getAction().getRecipient() + ">");
        writeField("Subject", NoticeWordings.encodeFieldText(new String(codePoints, 0, codePoints.length)));
        writeField("Date", DATE.format(Instant.ofEpochMilli(entry.getQueueTimeMs())));
        writeField("Message-ID", "<" + uniqueId + "@" + getDomain() + ">");
        writeMessageIds("In-Reply-To", findMessageIds("Message-ID").limit(1));
        writeMessageIds(
                "References",
                Stream.concat(
                        findMessageIds("References").limit(MAX_REFERENCE_COUNT),
                        findMessageIds("Message-ID").limit(1)));
        writeField("Auto-Submitted", "auto-replied");
        writeField("X-Auto-Response-Suppress", "All");
        writeField("MIME-Version", "1.0");
    }

    private void writeTextEntity(String content) {
        String lines = content.lines().collect(Collectors.joining("\r\n", "", "\r\n"));
        boolean isPlain = lines.indexOf(0) < 0
                && content.lines().allMatch(line -> line.getBytes(UTF_8).length <= MAX_LINE_LENGTH);
        writeField("Content-Type", "text/plain; charset=utf-8");
        writeField("Content-Transfer-Encoding", isPlain ? "8bit" : "base64");
        text.append("\r\n").append(isPlain ? lines : Base64.getMimeEncoder().encodeToString(lines.getBytes(UTF_8)));
    }

    private Stream<String> findMessageIds(String fieldName) {
        HeaderField field = original.findFirst(fieldName);
        return field == null
                ? Stream.empty()
                : MESSAGE_ID.matcher(field.getValue()).results().map(MatchResult::group);
    }

    private void writeMessageIds(String fieldName, Stream<String> ids) {
        String value = ids.collect(Collectors.joining("\r\n "));
        if (!value.isEmpty()) {
            writeField(fieldName, value);
        }
    }

    private void writeField(String name, String value) {
        text.append(name).append(": ").append(value).append("\r\n");
    }

    private String getDomain() {
        return DomainNames.toAscii(address.substring(address.indexOf('@') + 1));
    }

    private static String encodeMailbox(String mailbox) {
        Matcher parts = NAME_AND_ADDRESS.matcher(mailbox);
        return mailbox.length() <= MAX_LINE_LENGTH
                        && parts.matches()
                        && !US_ASCII.newEncoder().canEncode(parts.group(1))
                ? NoticeWordings.encodeFieldText(parts.group(1)) + "\r\n " + parts.group(2)
                : mailbox;
    }
}
