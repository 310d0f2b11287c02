package org.mailrewind.shard.machine;

import static org.mailrewind.client.EmailUploader.CHUNK_SIZE_BYTES;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.LateFieldDetector;
import org.mailrewind.model.EmailId;
import org.mailrewind.shard.proto.EmailSummary;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.UploadTable;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.body.Verification;

/** An email that is not stored yet: inline bytes, or an upload. */
public final class IncomingEmail {
    private static final int TYPICAL_MAX_HEADER_BYTES = 8 * 1024;

    private final EmailContent content;
    private final Supplier<EmailTable> emails;
    private final Verification verification;
    private final byte[] header;
    private final int headerSizeBytes;
    private byte @Nullable [] inlineBytes;

    /**
     * Reads the header block.
     *
     * @param emails the recipient's table; used only for an upload, which must be complete
     */
    public IncomingEmail(EmailContent content, Supplier<EmailTable> emails) {
        this(content, emails, Verification.REQUIRED);
    }

    private IncomingEmail(EmailContent content, Supplier<EmailTable> emails, Verification verification) {
        this.verification = verification;
        this.content = content;
        this.emails = emails;
        int sizeBytes = getSizeBytes(content);
        int maxLength = Math.min(sizeBytes, EmailTable.MAX_STORED_HEADER_BYTES);
        int length = Math.min(sizeBytes, TYPICAL_MAX_HEADER_BYTES);
        byte[] prefix = read(0, length).toByteArray();
        int end = HeaderBlock.findEnd(ByteBuffer.wrap(prefix));
        while (end == length && length < maxLength) {
            length = Math.min(maxLength, 4 * length);
            prefix = read(0, length).toByteArray();
            end = HeaderBlock.findEnd(ByteBuffer.wrap(prefix));
        }
        headerSizeBytes = end == length ? findHeaderEndAfter(length, sizeBytes) : end;
        header = Arrays.copyOf(prefix, end);
    }

    private IncomingEmail(EmailContent content, EmailTable emails, int headerSizeBytes) {
        this.content = content;
        this.emails = () -> emails;
        verification = Verification.SKIPPED;
        this.headerSizeBytes = headerSizeBytes;
        header = read(0, Math.min(headerSizeBytes, EmailTable.MAX_STORED_HEADER_BYTES))
                .toByteArray();
    }

    /** Returns the {@linkplain #getHeader header block} of an email in the log, without searching for its end. */
    static byte[] readHeader(EmailContent content, EmailSummary summary, EmailTable emails) {
        if (!isComplete(content, emails)) {
            throw createIncompleteRefusal();
        }
        return new IncomingEmail(content, emails, summary.getHeaderSizeBytes()).header;
    }

    /** Scans a header block that has at least {@code knownBytes} bytes, holding one chunk of it at a time. */
    private int findHeaderEndAfter(int knownBytes, int sizeBytes) {
        for (int offset = knownBytes; offset < sizeBytes; offset += CHUNK_SIZE_BYTES) {
            // The overlap holds a line feed and a blank line. The byte before them must not read as a line's start.
            int start = offset - "-\n\r\n".length();
            byte[] window =
                    read(start, Math.min(sizeBytes, offset + CHUNK_SIZE_BYTES)).toByteArray();
            window[0] = '-';
            int end = HeaderBlock.findEnd(ByteBuffer.wrap(window));
            if (end < window.length) {
                return start + end;
            }
        }
        return sizeBytes;
    }

    public static int getSizeBytes(EmailContent content) {
        return content.hasUploadId()
                ? content.getSizeBytes()
                : content.getData().size();
    }

    /** Returns the fingerprint that all attempts of a delivery have. It is a copy, because the field may be a view of the whole request. */
    public static ByteString copyStableFingerprint(DeliverEmail deliver) {
        ByteString stableFingerprint = deliver.getIdentity().getStableFingerprint();
        return ByteString.copyFrom(
                (stableFingerprint.isEmpty() ? deliver.getFingerprint() : stableFingerprint).asReadOnlyByteBuffer());
    }

    /** Returns the size of an email in the log, whose body may be packed. */
    static int getSizeBytes(EmailContent content, EmailSummary summary) {
        return getSizeBytes(content)
                + (summary.hasPackedBody()
                        ? PackedBodies.fromProto(summary.getPackedBody()).getSizeBytes()
                        : 0);
    }

    /** Returns whether the content is inline, or an upload that has all its bytes and is shared or unused. */
    public static boolean isComplete(EmailContent content, EmailTable emails) {
        if (!content.hasUploadId()) {
            return true;
        }
        UploadTable.Upload upload = emails.getUploads(content.getShared()).find(content.getUploadId());
        return upload != null
                && (content.getShared() || !upload.isPublished())
                && content.getPrefix().size() + upload.sizeBytes() == content.getSizeBytes();
    }

    /** Returns the header block as the store will keep it. The caller must not modify it. */
    public byte[] getHeader() {
        return header;
    }

    /** Returns whether a header field with a selected name ends after the first {@code maxBytes} bytes. */
    public boolean hasFieldBeyond(int maxBytes, Predicate<String> isSelectedName) {
        if (headerSizeBytes <= maxBytes) {
            return false;
        }
        LateFieldDetector detector = new LateFieldDetector(maxBytes, isSelectedName);
        for (int start = 0; start < headerSizeBytes; start += CHUNK_SIZE_BYTES) {
            ByteString piece = read(start, Math.min(headerSizeBytes, start + CHUNK_SIZE_BYTES));
            if (detector.scanPiece(piece.asReadOnlyByteBuffer())) {
                return true;
            }
        }
        return false;
    }

    /** Updates {@code digest} with the bytes after the header block, holding one chunk of them at a time. */
    public void addBodyTo(MessageDigest digest) {
        int sizeBytes = getSizeBytes(content);
        for (int start = headerSizeBytes; start < sizeBytes; start += CHUNK_SIZE_BYTES) {
            digest.update(
                    read(start, Math.min(sizeBytes, start + CHUNK_SIZE_BYTES)).asReadOnlyByteBuffer());
        }
    }

    public EmailSource openSource() {
        return content.hasUploadId()
                ? emails.get()
                        .createReader()
                        .openUpload(
                                content.getPrefix().asReadOnlyByteBuffer(),
                                getUploads(),
                                content.getUploadId(),
                                content.getSizeBytes())
                : () -> ByteBuffer.wrap(getInlineBytes());
    }

    /** The caller must not modify the result. */
    byte[] getInlineBytes() {
        if (inlineBytes == null) {
            inlineBytes = content.getData().toByteArray();
        }
        return inlineBytes;
    }

    public EmailSummary summarize() {
        String messageId = HeaderBlock.of(header).findMessageId();
        return EmailSummary.newBuilder()
                .setHeaderSizeBytes(headerSizeBytes)
                .setMessageIdHash(messageId == null ? 0 : StoredEmail.hashMessageId(messageId))
                .build();
    }

    /** Stores an email for the mailbox's next verb. */
    static void store(
            MailboxWriter mailbox, EmailId id, EmailContent content, EmailSummary summary, long internalDateMs) {
        store(mailbox, id, content, summary, internalDateMs, 0);
    }

    /** Stores an email whose INTERNALDATE is {@code zoneMinutes} east of UTC. */
    static void store(
            MailboxWriter mailbox,
            EmailId id,
            EmailContent content,
            EmailSummary summary,
            long internalDateMs,
            int zoneMinutes) {
        if (!isComplete(content, mailbox.getEmails())) {
            throw createIncompleteRefusal();
        }
        checkPrefix(content, summary);
        ByteString data = content.getShared() ? content.getPrefix() : content.getData();
        int inlineHeaderBytes = Math.min(data.size(), summary.getHeaderSizeBytes());
        PackedBody body = summary.hasPackedBody()
                ? PackedBodies.fromProto(summary.getPackedBody())
                : PackedBody.wrap(data.substring(inlineHeaderBytes));
        StoredEmail email = new StoredEmail(
                getSizeBytes(content, summary),
                summary.getHeaderSizeBytes(),
                internalDateMs,
                zoneMinutes,
                summary.getMessageIdHash(),
                content.hasUploadId() ? CHUNK_SIZE_BYTES : 0,
                content.getUploadId(),
                content.getShared() ? data.size() : StoredEmail.NOT_SHARED,
                !body.attachmentRow().isEmpty(),
                StoredEmail.Usage.NONE);
        OptionalLong headerDigest =
                summary.hasHeaderDigest() ? OptionalLong.of(summary.getHeaderDigest()) : OptionalLong.empty();
        mailbox.createEmail(id, email, data.substring(0, inlineHeaderBytes), headerDigest, body);
    }

    /** Only the stored header block holds the prefix. */
    private static void checkPrefix(EmailContent content, EmailSummary summary) {
        int maxBytes = content.getShared() ? Math.min(summary.getHeaderSizeBytes(), CHUNK_SIZE_BYTES) : 0;
        if (content.getPrefix().size() > maxBytes || (content.getShared() && !content.hasUploadId())) {
            throw new IllegalArgumentException("a prefix of "
                    + content.getPrefix().size() + " bytes is not part of the header block of a shared upload");
        }
    }

    /** Stores the notice that the mailbox's next verb files. */
    static void storeNotice(MailboxWriter mailbox, EmailContent notice, long timeMs) {
        if (!isComplete(notice, mailbox.getEmails())) {
            throw createIncompleteRefusal();
        }
        EmailSummary summary = new IncomingEmail(notice, mailbox::getEmails, Verification.SKIPPED).summarize();
        store(mailbox, mailbox.getNextEmailId(), notice, summary, timeMs);
    }

    static RefusedException createIncompleteRefusal() {
        return new RefusedException(
                FailureCode.FAILURE_CODE_NO_SUCH_EMAIL,
                "the upload is incomplete, expired or used; send the email again");
    }

    private ByteString read(int start, int end) {
        if (!content.hasUploadId()) {
            return content.getData().substring(start, end);
        }
        int offset = content.getPrefix().size();
        ByteString uploaded = getUploads()
                .read(
                        content.getUploadId(),
                        CHUNK_SIZE_BYTES,
                        Math.max(0, start - offset),
                        Math.max(0, end - offset),
                        verification);
        return content.getPrefix()
                .substring(Math.min(start, offset), Math.min(end, offset))
                .concat(uploaded);
    }

    private UploadTable getUploads() {
        return emails.get().getUploads(content.getShared());
    }
}
