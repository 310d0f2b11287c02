package org.mailrewind.shard.outbox;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.NamedAddress;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.store.notice.NoticeWordings;

/** Composes vacation replies and rejections from an outbox entry and the stored email. Each attempt gives the same Message-ID. */
final class OutgoingEmails {
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("EEE, d MMM uuuu HH:mm:ss xx", Locale.US)
            .withZone(ZoneOffset.UTC);
    private static final Pattern MESSAGE_ID = Pattern.compile("<[!-~&&[^<>]]{1,250}>");
    private static final Pattern ATOMS = Pattern.compile("[\\w!#$%&'*+/=?^`{|}~-]++(?: [\\w!#$%&'*+/=?^`{|}~-]++)*+");
    private static final String ENCODING_FIELD = "Content-Transfer-Encoding";
    private static final int MAX_REFERENCE_COUNT = 50;
    private static final int MAX_SUBJECT_CODE_POINTS = 900;
    private static final int MAX_LINE_LENGTH = 998;
    private static final int MAX_RETURNED_HEADER_BYTES = 64 * 1024;

    private final String address;
    private final OutboxEntry entry;
    private final OutgoingMail mail;
    private final HeaderBlock original;
    private final String uniqueId;
    private final boolean allowsEightBit;
    private final StringBuilder text = new StringBuilder();

    private OutgoingEmails(String address, OutboxEntry entry, byte[] header, boolean allowsEightBit) {
        this.address = NamedAddress.encodeDomain(address);
        this.allowsEightBit = allowsEightBit;
        this.entry = entry;
        mail = entry.getMail();
        original = HeaderBlock.of(header);
        uniqueId = DigestUtils.sha256Hex(address + " " + entry.getQueuePosition() + " " + entry.getQueueTimeMs())
                .substring(0, 32);
    }

    /** Returns a whole vacation reply or rejection from the mailbox {@code address}, for the email with {@code header}. */
    static byte[] composeReply(String address, OutboxEntry entry, byte[] header, boolean allowsEightBit) {
        OutgoingEmails email = new OutgoingEmails(address, entry, header, allowsEightBit);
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
                Objects.requireNonNullElse(NamedAddress.parseMailbox(mail.getFrom()), new NamedAddress("", address)),
                mail.hasSubject()
                        ? encodeScriptSubject(mail.getSubject())
                        : encodeSubject(subject == null || subject.isBlank() ? "Automated reply" : "Auto: " + subject));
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
        int bodyStart = HeaderBlock.findEnd(ByteBuffer.wrap(entity));
        String body = new String(entity, bodyStart, entity.length - bodyStart, UTF_8);
        // A composite entity must not be encoded (RFC 2045 6.4).
        boolean needsEncoding = !isTransmittable(body)
                && fields.stream()
                        .noneMatch(field -> field.hasName("Content-Type")
                                ? field.getValue().matches("(?is)\\s*(multipart|message)/.*")
                                : field.hasName(ENCODING_FIELD)
                                        && !field.getValue().matches("(?i)\\s*([78]bit|binary)\\s*"));
        fields.stream()
                .filter(field -> !needsEncoding || !field.hasName(ENCODING_FIELD))
                .forEach(field -> text.append(new String(field.getRawBytes(), UTF_8).stripTrailing())
                        .append("\r\n"));
        if (needsEncoding) {
            writeEncodedBody(body);
        } else {
            text.append("\r\n").append(body);
        }
    }

    /**
     * A disposition notification (RFC 5429 2.2.1, RFC 8098), or for {@code ereject} a delivery status notification (RFC 5429
     * 2.1.2, RFC 3464). It returns no body, so it cannot carry spam to a forged sender.
     */
    private void writeRejection() {
        writeReplyFields(
                new NamedAddress("Mail service", "postmaster@" + getDomain()),
                encodeSubject("Rejected: " + Objects.requireNonNullElse(original.findText("Subject"), "")));
        String reportType = mail.getIsDeliveryFailure() ? "delivery-status" : "disposition-notification";
        writeField(
                "Content-Type", "multipart/report; report-type=" + reportType + ";\r\n boundary=\"" + uniqueId + "\"");
        String delimiter = "\r\n--" + uniqueId;
        text.append(delimiter).append("\r\n");
        writeTextEntity("Your message to <" + address + "> was automatically rejected:\r\n" + mail.getText());
        text.append(delimiter).append("\r\nContent-Type: message/" + reportType + "\r\n\r\n");
        if (mail.getIsDeliveryFailure()) {
            writeField("Reporting-MTA", "dns; " + getDomain());
            text.append("\r\n");
            writeField("Final-Recipient", formatFinalRecipient());
            writeField("Action", "failed");
            writeField("Status", "5.7.1");
        } else {
            writeField("Final-Recipient", formatFinalRecipient());
            writeMessageIds("Original-Message-ID", findMessageIds("Message-ID").limit(1));
            writeField("Disposition", "automatic-action/MDN-sent-automatically; deleted");
        }
        text.append(delimiter).append("\r\nContent-Type: text/rfc822-headers\r\n");
        StringBuilder header = new StringBuilder();
        original.streamFields()
                .map(field -> new String(field.getRawBytes(), UTF_8).replaceAll("\r(?!\n)", " "))
                .takeWhile(field -> header.length() + field.length() <= MAX_RETURNED_HEADER_BYTES)
                .forEach(header::append);
        writeEncodedBody(header.toString());
        text.append(delimiter).append("--\r\n");
    }

    /** RFC 6533 3 has a 7-bit form for an address that is not ASCII. */
    private String formatFinalRecipient() {
        return isAscii(address)
                ? "rfc822; " + address
                : address.codePoints()
                        .mapToObj(point -> point > '~' || " +=\\".indexOf(point) >= 0
                                ? "\\x{%X}".formatted(point)
                                : Character.toString(point))
                        .collect(Collectors.joining("", "utf-8; ", ""));
    }

    private void writeReplyFields(NamedAddress from, String encodedSubject) {
        writeField("From", formatMailbox(from));
        writeField("To", formatMailbox(new NamedAddress("", mail.getAction().getRecipient())));
        writeField("Subject", encodedSubject);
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
        writeField("Content-Type", "text/plain; charset=utf-8");
        writeEncodedBody(content);
    }

    /** Ends an entity's header, and adds its body. */
    private void writeEncodedBody(String content) {
        String lines = content.lines().collect(Collectors.joining("\r\n", "", "\r\n"));
        boolean isPlain = isTransmittable(content);
        writeField(ENCODING_FIELD, !isPlain ? "base64" : isAscii(content) ? "7bit" : "8bit");
        text.append("\r\n").append(isPlain ? lines : Base64.getMimeEncoder().encodeToString(lines.getBytes(UTF_8)));
    }

    private boolean isTransmittable(String content) {
        return content.indexOf(0) < 0
                && (allowsEightBit || isAscii(content))
                && content.lines().allMatch(line -> line.getBytes(UTF_8).length <= MAX_LINE_LENGTH);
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
        return address.substring(address.lastIndexOf('@') + 1);
    }

    /** An ASCII subject is not encoded (RFC 5230 4.3), so any encoded words in it stay as they are. */
    private static String encodeScriptSubject(String subject) {
        return isAscii(subject) && subject.length() <= MAX_SUBJECT_CODE_POINTS
                ? subject
                : encodeSubject(decodeWords(subject));
    }

    private static String encodeSubject(String subject) {
        int[] codePoints = subject.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ")
                .codePoints()
                .limit(MAX_SUBJECT_CODE_POINTS)
                .toArray();
        return NoticeWordings.encodeFieldText(new String(codePoints, 0, codePoints.length));
    }

    /** RFC 5322 3.4. A script may give a display name as encoded words. */
    private static String formatMailbox(NamedAddress mailbox) {
        String angleAddress = "<" + NamedAddress.encodeDomain(mailbox.address()) + ">";
        if (mailbox.displayName().isEmpty()) {
            return angleAddress;
        }
        if (ATOMS.matcher(mailbox.displayName()).matches()) {
            return mailbox.displayName() + " " + angleAddress;
        }
        String name = decodeWords(mailbox.displayName()).replaceAll("\\p{Cc}", " ");
        return isAscii(name) && !name.contains("=?")
                ? "\"" + name.replaceAll("[\"\\\\]", "\\\\$0") + "\" " + angleAddress
                : NoticeWordings.encodeFieldText(name) + "\r\n " + angleAddress;
    }

    private static String decodeWords(String text) {
        return Objects.requireNonNull(
                HeaderBlock.of(("Subject: " + text + "\r\n").getBytes(UTF_8)).findText("Subject"));
    }

    private static boolean isAscii(String text) {
        return US_ASCII.newEncoder().canEncode(text);
    }
}
