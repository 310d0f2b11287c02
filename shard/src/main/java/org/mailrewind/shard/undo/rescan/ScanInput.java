package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.mime.ScanRecordField;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.shard.undo.state.ScannerFields;

/**
 * A stored email as it left the MTA's milter.
 *
 * @param client null if {@code received} does not describe it
 * @param received the MTA's Received field, which identifies the transaction; empty if there is none
 * @param originalRecipients this delivery's recipients before aliases, if the MTA has added a field for them
 * @param content without the trace fields of Mailrewind and of the MTA, which a milter does not get and which would
 *     change the score
 */
record ScanInput(
        String sender,
        @Nullable SmtpClient client,
        String received,
        List<String> originalRecipients,
        ByteString content) {
    private static final Pattern FOR_CLAUSE = Pattern.compile("\\sfor\\s+<?([^<>;]{1,1000})>?;[^;]{0,100}$");

    /** Takes a header block or a whole email. */
    static ScanInput parse(String sender, byte[] stored) {
        TraceReader trace = new TraceReader();
        ByteArrayOutputStream content = new ByteArrayOutputStream(stored.length);
        ScannerFields.copyWithout(stored, trace::consume, content);
        String received = Objects.requireNonNullElse(trace.mtaReceived, "");
        return new ScanInput(
                sender,
                SmtpClient.parse(received),
                received,
                trace.originalRecipients,
                UnsafeByteOperations.unsafeWrap(content.toByteArray()));
    }

    /** Returns the encrypted scan record, or no bytes. Below feature level 4 a delivery leaves it in the header. */
    ByteString findRecord(Deliver deliver) {
        ScanRecordField field = deliver.getScanRecord().isEmpty()
                ? ScanRecordField.find(HeaderBlock.of(content.asReadOnlyByteBuffer()))
                : null;
        return field == null ? deliver.getScanRecord() : ByteString.copyFrom(field.encryptedRecord());
    }

    /** Returns the transaction's only recipient, as the client named it, or null if there were several. */
    @Nullable
    String findOnlyRecipient() {
        Matcher clause = FOR_CLAUSE.matcher(received);
        return clause.find() ? clause.group(1).strip() : null;
    }

    /** Returns the recipients that this delivery alone shows, so that they depend on neither the shard nor the undo's scope. */
    List<String> listKnownRecipients(String envelopeRecipient) {
        String onlyRecipient = findOnlyRecipient();
        if (onlyRecipient != null) {
            return List.of(onlyRecipient);
        }
        return originalRecipients.isEmpty() ? List.of(envelopeRecipient) : originalRecipients;
    }

    /** Returns whether the MTA is one that names a transaction's only recipient, and has named none. */
    boolean hasSeveralRecipients() {
        return findOnlyRecipient() == null && (received.contains("(Postfix") || received.contains("(Exim "));
    }

    boolean isSameEmail(ScanInput other) {
        return sender.equals(other.sender) && received.equals(other.received) && content.equals(other.content);
    }

    /** Returns a hash that a sender cannot make collide with that of another's email. */
    long computeHash(ByteString envelopeKey) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        digest.update((sender + " " + received + "\n").getBytes(UTF_8));
        digest.update(envelopeKey.asReadOnlyByteBuffer());
        digest.update(content.asReadOnlyByteBuffer());
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    /** Reads down to the MTA's Received field. Those below it come from the sender, and are not trusted. */
    private static final class TraceReader {
        private final List<String> originalRecipients = new ArrayList<>();
        private @Nullable String mtaReceived;
        private boolean hasOwnReceived;

        boolean consume(HeaderField field) {
            if (mtaReceived != null) {
                return false;
            }
            if (field.hasName("X-Original-To") || field.hasName("Envelope-to")) {
                originalRecipients.addAll(ScanRequest.listAddresses(field.parseMailboxes()));
                return true;
            }
            if (!field.hasName("Received")) {
                return field.hasName("Return-Path") || field.hasName("Delivered-To") || field.hasName("Delivery-date");
            }
            if (!hasOwnReceived && field.getValue().contains(" (Mailrewind) ")) {
                hasOwnReceived = true;
            } else {
                mtaReceived = field.getValue();
            }
            return true;
        }
    }
}
