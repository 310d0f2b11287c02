package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.shard.undo.state.ScannerFields;

/**
 * A stored email as the scanner first saw it: without the scanner's fields, and without the trace fields of Mailrewind
 * and of the MTA, which a milter does not get and which would change the score.
 */
record ScanInput(String sender, SmtpClient client, ByteString content) {
    /** Takes a header block or a whole email. Returns null if the MTA's client is unknown. */
    static @Nullable ScanInput parse(String sender, byte[] stored) {
        TraceReader trace = new TraceReader();
        ByteArrayOutputStream content = new ByteArrayOutputStream(stored.length);
        ScannerFields.copyWithout(
                stored, field -> trace.consume(field) || ScannerFields.isScannerField(field.getName()), content);
        SmtpClient client = trace.mtaReceived == null ? null : SmtpClient.parse(trace.mtaReceived);
        return client == null
                ? null
                : new ScanInput(sender, client, UnsafeByteOperations.unsafeWrap(content.toByteArray()));
    }

    /** Returns a hash that a sender cannot make collide with that of another's email. */
    long computeHash() {
        MessageDigest digest = DigestUtils.getSha256Digest();
        digest.update((sender + " " + client.address() + " " + client.helo() + "\n").getBytes(UTF_8));
        digest.update(content.asReadOnlyByteBuffer());
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    /** Reads down to the MTA's Received field. Those below it come from the sender, and are not trusted. */
    private static final class TraceReader {
        private @Nullable String mtaReceived;
        private boolean hasOwnReceived;

        boolean consume(HeaderField field) {
            if (mtaReceived != null) {
                return false;
            }
            if (!field.hasName("Received")) {
                return field.hasName("Return-Path") || field.hasName("Delivered-To") || field.hasName("X-Original-To");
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
