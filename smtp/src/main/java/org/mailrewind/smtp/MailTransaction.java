package org.mailrewind.smtp;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.RecipientDeferrals;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.ScanRecordField;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.security.IpNetwork;
import org.mailrewind.smtp.RecipientResolver.Recipient;

/** The envelope and the received bytes of one transaction. Not thread-safe. */
final class MailTransaction implements AutoCloseable {
    /** A recipient's objects, and its share of the delivery's, without the characters of its addresses. */
    private static final int RECIPIENT_OVERHEAD_BYTES = 512;

    /** Belongs to the connection, so that a spent budget still lets mail with a few recipients through. */
    private static final int UNRESERVED_ENVELOPE_BYTES = 16 * 1024;

    /** Likewise for the copies of a small email that are on their way to the shards. */
    private static final int UNRESERVED_COPY_BYTES = 32 * 1024;

    /**
     * @param content valid until the transaction is closed
     * @param scanRecord the encrypted record that was removed from the content, or no bytes
     */
    record ReceivedEmail(ByteBuffer content, EmailIdentity identity, ByteString scanRecord) {}

    private final ServerContext server;
    private final PathArgument sender;
    private final long declaredSizeBytes;
    private final List<Recipient> recipients = new ArrayList<>();
    private final Set<Recipient> deferredRecipients = new HashSet<>();
    private final ContentSpool spool;
    private final MessageDigest digest;
    private final MemoryBudget.Reservation envelopeMemory;
    private final MemoryBudget.Reservation copyMemory;
    private long envelopeBytes;
    private long sizeBytes;
    private boolean hasDeferredRecipient;
    private boolean chunked;
    private @Nullable Reply refusal;
    private @Nullable ReceivedEmail email;

    MailTransaction(ServerContext server, InetAddress client, PathArgument sender, long declaredSizeBytes) {
        envelopeMemory = MemoryBudget.PROCESS.openReservation(client);
        copyMemory = MemoryBudget.PROCESS.openReservation(client);
        this.server = server;
        this.sender = sender;
        this.declaredSizeBytes = declaredSizeBytes;
        spool = new ContentSpool(new EmailSpool(server.options().spoolDirectory(), IpNetwork.ofClient(client)));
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
        return tryReserveRecipient(recipient) && recipients.add(recipient);
    }

    private boolean tryReserveRecipient(Recipient recipient) {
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

    /** A recipient beyond the limit or the memory budget is omitted, so its deferral ends only by its timeout. */
    void addDeferredRecipient(Recipient recipient) {
        hasDeferredRecipient = true;
        if (deferredRecipients.size() < SmtpSession.MAX_RECIPIENT_COUNT
                && !deferredRecipients.contains(recipient)
                && tryReserveRecipient(recipient)) {
            deferredRecipients.add(recipient);
        }
    }

    Set<Recipient> getDeferredRecipients() {
        return deferredRecipients;
    }

    CheckRecipient.Builder createCheck(String envelopeAddress) {
        // Without SIZE, asking for one byte refuses only a full mailbox.
        return CheckRecipient.newBuilder()
                .setSizeBytes(Math.max(1, declaredSizeBytes))
                .setSender(getSender())
                .setDeferralKey(RecipientDeferrals.computeKey(getSender(), declaredSizeBytes, envelopeAddress));
    }

    void markChunked() {
        chunked = true;
    }

    boolean isChunked() {
        return chunked;
    }

    /** After a refusal, content is discarded: the client reads no reply until it has sent everything. */
    void appendContent(ByteBuffer content) {
        if (tryGrow(content.remaining())) {
            digest.update(content.duplicate());
            spool.append(content);
        }
    }

    /** Call it after the last content. The fingerprint still differs from that of the email without those dots. */
    void restoreDots(DataReader.RemovedDots dots) {
        if (tryGrow(dots.count())) {
            digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, dots.endOffset()));
            spool.restoreDots(Math.toIntExact(dots.endOffset()), Math.toIntExact(dots.count()));
        }
    }

    private boolean tryGrow(long byteCount) {
        sizeBytes += byteCount;
        if (refusal == null && sizeBytes > server.options().maxEmailBytes()) {
            refusal = Reply.createSizeError(server.options().maxEmailBytes());
            spool.close();
        }
        return getRefusal() == null;
    }

    /** Writes the appended content. Until the future completes, only {@link #close} may be called. */
    CompletableFuture<?> flushContent() {
        return spool.flush();
    }

    /** Call it once, after the last flush. When the future completes, there is a refusal or an email. */
    CompletableFuture<?> finishContent() {
        return refusal != null ? spool.flush() : spool.readContent(content -> email = parseEmail(content));
    }

    private ReceivedEmail parseEmail(ByteBuffer content) {
        HeaderBlock header = EmailIdentity.readHeader(content);
        // The fingerprints cover the scan record, so a retry matches whichever release or feature level received it.
        EmailIdentity identity = EmailIdentity.of(getSender(), content, header, ByteString.copyFrom(digest.digest()));
        ScanRecordField field = ScanRecordField.find(header);
        if (field == null) {
            return new ReceivedEmail(content, identity, ByteString.EMPTY);
        }
        return new ReceivedEmail(
                spool.removeRange(content, field.startOffset(), field.endOffset()),
                identity,
                ByteString.copyFrom(field.encryptedRecord()));
    }

    /** Returns why the content was not accepted, if it was not. */
    @Nullable
    Reply getRefusal() {
        return refusal == null && spool.hasFailed() ? Reply.NO_SPOOL_SPACE : refusal;
    }

    /** Returns false if the memory budget cannot cover {@code totalBytes} of copies until {@link #close}. */
    boolean tryReserveCopies(long totalBytes) {
        return copyMemory.tryCover(totalBytes - UNRESERVED_COPY_BYTES);
    }

    ReceivedEmail getEmail() {
        return Objects.requireNonNull(email, "the content is unfinished or refused");
    }

    /** Idempotent. */
    @Override
    public void close() {
        spool.close();
        envelopeMemory.close();
        copyMemory.close();
    }
}
