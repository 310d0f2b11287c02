package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.shard.undo.state.ScannerFields;

/** An email without the changes that rspamd's milter made to it. */
final class OriginalEmail {
    /** rspamd's default for the action {@code rewrite subject}. */
    private static final String SUBJECT_PREFIX = "*** SPAM *** ";

    /** Postfix breaks a longer line at delivery, and starts the next with a space. */
    private static final int MAX_LINE_LENGTH = 998;

    private final FirstScan firstScan;
    private final byte[] header;
    private final ByteString body;
    private final @Nullable HeaderField restoredSubject;

    private OriginalEmail(FirstScan firstScan, byte[] header, ByteString body, @Nullable HeaderField restoredSubject) {
        this.firstScan = firstScan;
        this.header = header;
        this.body = body;
        this.restoredSubject = restoredSubject;
    }

    static OriginalEmail restore(ByteString content) throws UnknownInputException {
        ByteBuffer buffer = content.asReadOnlyByteBuffer();
        int headerSize = HeaderBlock.findEnd(buffer) - buffer.position();
        HeaderBlock stored = HeaderBlock.of(content.substring(0, headerSize).toByteArray());
        FirstScan firstScan = FirstScan.parse(stored);
        if (firstScan.hasAmbiguousSpamField()) {
            throw new UnknownInputException("its last header field can be the sender's or the milter's spam_header");
        }
        HeaderField subject = restoreSubject(stored.findFirst("Subject"), firstScan);
        ByteArrayOutputStream header = new ByteArrayOutputStream(headerSize + 4);
        boolean isFirstSubject = true;
        int copiedEnd = 0;
        for (HeaderCursor cursor = stored.openCursor(); cursor.advance(); ) {
            boolean isRestored = subject != null && isFirstSubject && cursor.hasName("Subject");
            if (isRestored || firstScan.isOwnField(cursor.getField())) {
                header.writeBytes(
                        content.substring(copiedEnd, cursor.getStartOffset()).toByteArray());
                copiedEnd = cursor.getEndOffset();
            }
            if (isRestored && subject != null) {
                header.writeBytes(subject.getRawBytes());
                isFirstSubject = false;
            }
        }
        header.writeBytes(content.substring(copiedEnd, headerSize).toByteArray());
        // The milter protocol ends every header with a blank line, also that of an email without a body.
        while (!endsWithBlankLine(header.toString(ISO_8859_1))) {
            header.writeBytes("\r\n".getBytes(UTF_8));
        }
        return new OriginalEmail(firstScan, header.toByteArray(), content.substring(headerSize), subject);
    }

    private static boolean endsWithBlankLine(String header) {
        return header.equals("\r\n") || header.endsWith("\n\r\n") || header.endsWith("\n\n");
    }

    /** Returns null unless the first scan rewrote {@code stored}. */
    private static @Nullable HeaderField restoreSubject(@Nullable HeaderField stored, FirstScan firstScan)
            throws UnknownInputException {
        if (firstScan.action().isEmpty()
                && stored != null
                && stored.decodeText().startsWith(SUBJECT_PREFIX.strip())) {
            throw new UnknownInputException("no X-Rspamd-Action field shows which scanner rewrote its subject");
        }
        if (!firstScan.action().equals(RspamdReply.REWRITE_SUBJECT)) {
            return null;
        }
        // rspamd encodes the subject anew, so the sender's encoded words are lost.
        String value = stored == null ? "" : stored.getValue();
        if (!value.startsWith(SUBJECT_PREFIX) || value.contains("=?")) {
            throw new UnknownInputException("the first scan rewrote its subject irreversibly");
        }
        String field = "Subject: " + value.substring(SUBJECT_PREFIX.length()) + "\r\n";
        return HeaderBlock.of(field.getBytes(UTF_8)).findFirst("Subject");
    }

    FirstScan getFirstScan() {
        return firstScan;
    }

    @Nullable
    HeaderField getRestoredSubject() {
        return restoredSubject;
    }

    /** Returns the fields that have a scanner's name but that the first scan did not add. */
    Stream<HeaderField> streamUpstreamFields() {
        return HeaderBlock.of(header).streamFields().filter(field -> ScannerFields.isScannerField(field.getName()));
    }

    /** Returns the envelope sender of the first scan, or the empty string if its result does not show it. */
    String findFirstSender() {
        if (!firstScan.scoresBySymbol().containsKey("FROM_EQ_ENVFROM")) {
            return firstScan.sender();
        }
        List<String> authors = ScanRequest.listAddresses(
                HeaderBlock.of(header).parseMailboxes("From").limit(2));
        return authors.size() == 1 ? authors.getFirst() : "";
    }

    List<String> listHeaderRecipients() {
        HeaderBlock fields = HeaderBlock.of(header);
        return ScanRequest.listAddresses(Stream.concat(fields.parseMailboxes("To"), fields.parseMailboxes("Cc")));
    }

    /** Returns the email to post, without the upstream fields whose name satisfies {@code isOwnName}. */
    ByteString buildContent(Predicate<String> isOwnName) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(header.length);
        ScannerFields.copyWithout(
                header,
                field -> ScannerFields.isScannerField(field.getName()) && isOwnName.test(field.getName()),
                output);
        byte[] fields = output.toByteArray();
        ByteString content = UnsafeByteOperations.unsafeWrap(fields).concat(body);
        if (firstScan.scoresBySymbol().containsKey(FirstScan.UPSTREAM_FLAG_SYMBOL)
                && HeaderBlock.of(fields).streamFields().noneMatch(FirstScan::isSpamFlag)) {
            // The first scan scored an upstream flag and then removed it.
            return appendSpamFlag(content, FirstScan.DEFAULT_SPAM_FIELD);
        }
        return content;
    }

    /** Adds a last field {@code fieldName} with the value Yes to {@code content}, whose header ends with a blank line. */
    static ByteString appendSpamFlag(ByteString content, String fieldName) {
        int headerSize = HeaderBlock.findEnd(content.asReadOnlyByteBuffer().slice());
        int blankLineSize = content.byteAt(headerSize - 2) == '\r' ? 2 : 1;
        return content.substring(0, headerSize - blankLineSize)
                .concat(ByteString.copyFromUtf8(fieldName + ": Yes\r\n\r\n"))
                .concat(content.substring(headerSize));
    }

    /** Returns whether the MTA may have broken a long line after the first scan. */
    boolean hasBrokenLine() {
        int lineLength = 0;
        boolean followsFullLine = false;
        ByteString.ByteIterator bytes =
                UnsafeByteOperations.unsafeWrap(header).concat(body).iterator();
        while (bytes.hasNext()) {
            byte next = bytes.nextByte();
            if (followsFullLine && next == ' ') {
                return true;
            }
            followsFullLine = next == '\n' && lineLength == MAX_LINE_LENGTH + 1;
            lineLength = next == '\n' ? 0 : lineLength + 1;
        }
        return false;
    }
}
