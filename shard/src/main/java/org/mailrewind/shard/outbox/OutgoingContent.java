package org.mailrewind.shard.outbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.NamedAddress;
import org.mailrewind.shard.filter.OutgoingPolicy;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.ScannerFields;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.body.Verification;

/**
 * The bytes of one outgoing email.
 *
 * @param hasUtf8Header whether the header needs SMTPUTF8
 */
record OutgoingContent(long sizeBytes, boolean hasUtf8Header, int partCount, IntFunction<byte[]> readPart) {
    /** In the field that this system added (RFC 6531 4.3). */
    private static final Pattern UTF8_PROTOCOL = Pattern.compile("\\(Mailrewind\\) with UTF8");

    /** Their stored fields describe the email's reception, and later servers verify them as a chain (RFC 8617). */
    private static final Predicate<String> IS_AUTHENTICATION_FIELD = Pattern.compile(
                    "Authentication-Results|ARC-.*|DKIM-Signature", Pattern.CASE_INSENSITIVE)
            .asMatchPredicate();

    /** The start of a line that exceeds the 998 bytes of RFC 5322 2.1.1, up to the last space at which it can be folded. */
    private static final Pattern LONG_LINE_START = Pattern.compile(
            "(?:^|\\G)(?=[^\r\n]{999})[^\r\n]{0,997}[^ \t\r\n](?=[ \t]+[^ \t\r\n])",
            Pattern.MULTILINE | Pattern.UNIX_LINES);

    /** Runs a function on a current view of the mailbox's emails. */
    interface EmailAccess {
        <T> T readEmails(Function<EmailTable, T> reader);
    }

    static OutgoingContent createReply(byte[] email) {
        return new OutgoingContent(
                email.length, !isAscii(email, HeaderBlock.findEnd(ByteBuffer.wrap(email))), 1, _ -> email);
    }

    /**
     * Like any relay, a forward asks for SMTPUTF8 only if its sender did. Otherwise a later server without that extension would
     * bounce the 8-bit headers of older programs.
     *
     * @param rescan replaces the stored fields of the spam scanner, but no authentication field, unless it is null
     */
    static OutgoingContent createForward(
            String address, EmailId emailId, @Nullable ScanAnswer rescan, EmailAccess access) {
        StoredEmail email = access.readEmails(emails -> emails.get(emailId));
        byte[] header = access.readEmails(emails -> emails.readHeader(emailId));
        HeaderField received = HeaderBlock.of(header).findFirst("Received");
        // Only the final delivery adds a Return-Path (RFC 5321 4.4).
        HeaderCursor cursor = HeaderBlock.of(header).openCursor();
        int headerStart = cursor.advance() && cursor.hasName("Return-Path") ? cursor.getEndOffset() : 0;
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        fields.writeBytes(
                (OutgoingPolicy.FORWARDER_FIELD + ": " + NamedAddress.encodeDomain(address) + "\r\n").getBytes(UTF_8));
        // The store keeps only the start of a very large header apart from the body.
        ScanAnswer answer = header.length == email.headerSizeBytes() ? rescan : null;
        if (answer != null) {
            fields.writeBytes(ScannerFields.replace(
                    Arrays.copyOfRange(header, headerStart, header.length), adaptToForward(answer)));
        }
        byte[] prefix = fields.toByteArray();
        int offset = answer != null ? header.length : headerStart;
        int chunkBytes = EmailUploader.CHUNK_SIZE_BYTES;
        return new OutgoingContent(
                (long) prefix.length + email.sizeBytes() - offset,
                received != null
                        && UTF8_PROTOCOL.matcher(received.getValue()).find()
                        && !isAscii(header, header.length),
                1 + Math.ceilDiv(email.sizeBytes(), chunkBytes),
                index -> {
                    if (index == 0) {
                        return prefix;
                    }
                    int start = Math.max(offset, (index - 1) * chunkBytes);
                    int end = Math.max(start, Math.min(email.sizeBytes(), index * chunkBytes));
                    return access.readEmails(emails -> emails.read(emailId, email, start, end, Verification.REQUIRED)
                            .toByteArray());
                });
    }

    /** Returns {@code answer} without its changes to authentication fields, and with its long lines folded. */
    private static ScanAnswer adaptToForward(ScanAnswer answer) {
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        ScannerFields.copyWithout(
                answer.getAddedFields().toByteArray(), field -> IS_AUTHENTICATION_FIELD.test(field.getName()), fields);
        String folded = LONG_LINE_START.matcher(fields.toString(ISO_8859_1)).replaceAll("$0\r\n");
        return ScanAnswer.newBuilder()
                .setAddedFields(ByteString.copyFrom(folded, ISO_8859_1))
                .addAllRemovedFieldNames(answer.getRemovedFieldNamesList().stream()
                        .filter(IS_AUTHENTICATION_FIELD.negate())
                        .toList())
                .build();
    }

    /** Reads all parts. */
    boolean hasEightBitData() {
        return IntStream.range(0, partCount).mapToObj(readPart).anyMatch(part -> !isAscii(part, part.length));
    }

    private static boolean isAscii(byte[] bytes, int length) {
        return IntStream.range(0, length).allMatch(index -> bytes[index] >= 0);
    }
}
