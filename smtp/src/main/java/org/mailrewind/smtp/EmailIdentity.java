package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;

/**
 * What tells a sender's retry from a new email.
 *
 * @param exactFingerprint the hash of the sender and all received bytes
 * @param stableFingerprint the same hash without the header fields that an MTA writes anew for each attempt
 * @param relayed whether the email has a Received field, which differs between two emails of the same text
 * @param anonymous whether it has neither a Received field nor a Message-ID
 */
record EmailIdentity(ByteString exactFingerprint, ByteString stableFingerprint, boolean relayed, boolean anonymous) {
    /** The header block is copied to the heap, so later fields count as body. */
    private static final int MAX_HEADER_BYTES = 1 << 20;

    private static final List<String> PER_ATTEMPT_FIELDS = List.of("Delivery-date", "Envelope-to", "Return-path");

    /** Returns the digest that yields a fingerprint once it has been given the received bytes. */
    static MessageDigest startFingerprint(String sender) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        // An address has no NUL, so the sender and the content cannot be confused.
        digest.update((sender + '\0').getBytes(UTF_8));
        return digest;
    }

    static HeaderBlock readHeader(ByteBuffer content) {
        return HeaderBlock.of(content.slice(content.position(), Math.min(content.remaining(), MAX_HEADER_BYTES)));
    }

    /** {@code headers} is the result of {@link #readHeader} for {@code content}. */
    static EmailIdentity of(String sender, ByteBuffer content, HeaderBlock headers, ByteString exactFingerprint) {
        MessageDigest digest = null;
        int hashedEnd = 0;
        boolean relayed = false;
        HeaderCursor cursor = headers.openCursor();
        while (cursor.advance()) {
            relayed |= cursor.hasName("Received");
            if (isPerAttemptField(cursor)) {
                digest = digest == null ? startFingerprint(sender) : digest;
                digest.update(content.slice(content.position() + hashedEnd, cursor.getStartOffset() - hashedEnd));
                hashedEnd = cursor.getEndOffset();
            }
        }
        ByteString stableFingerprint = exactFingerprint;
        if (digest != null) {
            digest.update(content.slice(content.position() + hashedEnd, content.remaining() - hashedEnd));
            stableFingerprint = ByteString.copyFrom(digest.digest());
        }
        return new EmailIdentity(
                exactFingerprint, stableFingerprint, relayed, !relayed && headers.findMessageId() == null);
    }

    /**
     * Returns the identity of an anonymous email, whose fingerprints cover {@code envelopeAddresses} in their order, and
     * all bytes: no MTA has relayed it, so the per-attempt fields are the sender's own.
     */
    EmailIdentity withRecipients(Collection<String> envelopeAddresses) {
        ByteString recipients = ByteString.copyFromUtf8(String.join("\0", envelopeAddresses));
        ByteString fingerprint = computeHash(exactFingerprint.concat(recipients));
        return new EmailIdentity(fingerprint, fingerprint, relayed, anonymous);
    }

    private static ByteString computeHash(ByteString bytes) {
        return ByteString.copyFrom(DigestUtils.sha256(bytes.toByteArray()));
    }

    private static boolean isPerAttemptField(HeaderCursor cursor) {
        for (String name : PER_ATTEMPT_FIELDS) {
            if (cursor.hasName(name)) {
                return true;
            }
        }
        return false;
    }
}
