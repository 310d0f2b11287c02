package org.mailrewind.smtp;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.smtp.RecipientResolver.Recipient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The envelope and the received bytes of one transaction. Not thread-safe. */
final class MailTransaction implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MailTransaction.class);

    /** A recipient's objects, and its share of the delivery's, without the characters of its addresses. */
    private static final int RECIPIENT_OVERHEAD_BYTES = 512;

    /** Belongs to the connection, so that a spent budget still lets mail with a few recipients through. */
    private static final int UNRESERVED_ENVELOPE_BYTES = 16 * 1024;

    private final ServerContext server;
    private final PathArgument sender;
    private final long declaredSizeBytes;
    private final List<Recipient> recipients = new ArrayList<>();
    private final EmailSpool spool;
    private final MessageDigest digest;
    private final MemoryBudget.Reservation envelopeMemory;
    private long envelopeBytes;
    private int reservedHeapBytes;
    private boolean hasDeferredRecipient;
    private boolean chunked;
    private @Nullable Reply refusal;

    MailTransaction(ServerContext server, InetAddress client, PathArgument sender, long declaredSizeBytes) {
        envelopeMemory = MemoryBudget.PROCESS.openReservation(client);
        this.server = server;
        this.sender = sender;
        this.declaredSizeBytes = declaredSizeBytes;
        spool = new EmailSpool(server.options().spoolDirectory());
        digest = EmailIdentity.startFingerprint(sender.address());
    }

    String getSender() {
        return sender.address();
    }

    boolean usesSmtpUtf8() {
        return sender.parameters().containsKey("SMTPUTF8");
    }

    /** The SIZE parameter, or zero. */
    long getDeclaredSizeBytes() {
        return declaredSizeBytes;
    }

    /** Returns false if the memory budget cannot hold another recipient. */
    boolean tryAddRecipient(Recipient recipient) {
        // The delivery copies each address into a trace field, a tag and a request.
        long newBytes = envelopeBytes
                + RECIPIENT_OVERHEAD_BYTES
                + 8L
                        * (recipient.envelopeAddress().length()
                                + recipient.mailbox().length());
        if (!envelopeMemory.tryCover(newBytes - UNRESERVED_ENVELOPE_BYTES)) {
            return false;
        }
        envelopeBytes = newBytes;
        recipients.add(recipient);
        return true;
    }

    /** One element per accepted RCPT; several may name one mailbox. */
    List<Recipient> getRecipients() {
        return recipients;
    }

    void recordRecipientRefusal(Reply reply) {
        hasDeferredRecipient |= reply.code() < 500;
    }

    boolean hasDeferredRecipient() {
        return hasDeferredRecipient;
    }

    void markChunked() {
        chunked = true;
    }

    boolean isChunked() {
        return chunked;
    }

    /** After a refusal, content is discarded: the client reads no reply until it has sent everything. */
    void appendContent(ByteBuffer content) {
        if (refusal == null) {
            refusal = spoolContent(content);
            if (refusal != null) {
                releaseContent();
            }
        }
    }

    private @Nullable Reply spoolContent(ByteBuffer content) {
        long sizeBytes = (long) spool.getSizeBytes() + content.remaining();
        if (sizeBytes > server.options().maxEmailBytes()) {
            return Reply.createSizeError(server.options().maxEmailBytes());
        }
        digest.update(content.duplicate());
        try {
            if (spool.isInHeap() && server.spoolHeapBudget().tryAcquire(content.remaining())) {
                reservedHeapBytes += content.remaining();
            } else {
                // Refusing instead would let a few slow senders defer everyone's mail.
                spool.moveToFile();
                releaseHeapBudget();
            }
            spool.append(content);
            return null;
        } catch (UncheckedIOException e) {
            LOG.warn("Deferring an email: {}: {}", e.getMessage(), String.valueOf(e.getCause()));
            return Reply.NO_SPOOL_SPACE;
        }
    }

    /** Returns why the content was not accepted, if it was not. */
    @Nullable
    Reply getRefusal() {
        return refusal;
    }

    /** Valid until {@link #close}. */
    ByteBuffer getContent() {
        return spool.getBytes();
    }

    /** Call it once, after the last content. */
    EmailIdentity computeIdentity() {
        return EmailIdentity.of(getSender(), getContent(), ByteString.copyFrom(digest.digest()));
    }

    /** Idempotent. */
    @Override
    public void close() {
        releaseContent();
        envelopeMemory.close();
    }

    private void releaseContent() {
        releaseHeapBudget();
        spool.close();
    }

    private void releaseHeapBudget() {
        server.spoolHeapBudget().release(reservedHeapBytes);
        reservedHeapBytes = 0;
    }
}
