package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.mailrewind.model.Sha256;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.segment.EmailMetadata;

/**
 * An email's metadata.
 *
 * @param zoneMinutes the offset of the INTERNALDATE from UTC
 * @param messageIdHash a hash of the Message-ID header, or zero
 * @param chunkSizeBytes nonzero if the bytes are the chunks of upload {@code uploadId}
 * @param uploadId without chunks: the undo whose {@link StoredNotice} this is, or zero
 * @param sharedOffset where in the email a shared upload starts, or {@link #NOT_SHARED}
 * @param hasAttachmentRow whether the body of a small email has base64 runs
 * @param usage what refers to the email
 */
public record StoredEmail(
        int sizeBytes,
        int headerSizeBytes,
        long internalDateMs,
        int zoneMinutes,
        long messageIdHash,
        int chunkSizeBytes,
        long uploadId,
        int sharedOffset,
        boolean hasAttachmentRow,
        Usage usage)
        implements EmailMetadata {
    public static final int NOT_SHARED = -1;

    // The bits of the byte after uploadId.
    private static final int HAS_ATTACHMENT_ROW = 1;
    private static final int HAS_SHARED_OFFSET = 2;
    private static final int HAS_ZONE = 4;

    /**
     * What keeps an email from being reclaimed.
     *
     * @param messageIdXor the exclusive or of the live messages' ids: the id itself when there is one
     * @param releasePosition the last verb that needs the bytes even though it left no message
     * @param discarded see {@code MailboxState.isDiscarded}
     */
    public record Usage(long messageCount, long messageIdXor, long releasePosition, boolean discarded) {
        public static final Usage NONE = new Usage(0, 0, 0, false);
    }

    public static StoredEmail createNotice(
            int sizeBytes, int headerSizeBytes, long timeMs, String messageId, long undo) {
        return new StoredEmail(
                sizeBytes,
                headerSizeBytes,
                timeMs,
                0,
                hashMessageId(messageId),
                0,
                undo,
                NOT_SHARED,
                false,
                Usage.NONE);
    }

    /** Returns a delivered email that has a header row and no chunks. */
    public static StoredEmail createInline(
            int sizeBytes, int headerSizeBytes, long timeMs, long messageIdHash, boolean hasAttachmentRow) {
        return new StoredEmail(
                sizeBytes, headerSizeBytes, timeMs, 0, messageIdHash, 0, 0, NOT_SHARED, hasAttachmentRow, Usage.NONE);
    }

    @Override
    public boolean isInlineDeliveryAt(long timeMs) {
        return equals(createInline(sizeBytes, headerSizeBytes, timeMs, messageIdHash, hasAttachmentRow)
                .withUsage(usage));
    }

    /** Returns the {@link #messageIdHash} of a Message-ID with its angle brackets. */
    public static long hashMessageId(String messageId) {
        return ByteBuffer.wrap(Sha256.createDigest().digest(messageId.getBytes(UTF_8)))
                        .getLong()
                | 1;
    }

    /** Returns whether the bytes are rendered from records. Such an email has no header row and no body row. */
    public boolean isRenderedNotice() {
        return chunkSizeBytes == 0 && uploadId != 0;
    }

    boolean isShared() {
        return sharedOffset != NOT_SHARED;
    }

    /** Returns how many bytes of the header block precede the upload. */
    int getUploadOffset() {
        return isShared() ? sharedOffset : 0;
    }

    public StoredEmail withUsage(Usage newUsage) {
        return new StoredEmail(
                sizeBytes,
                headerSizeBytes,
                internalDateMs,
                zoneMinutes,
                messageIdHash,
                chunkSizeBytes,
                uploadId,
                sharedOffset,
                hasAttachmentRow,
                newUsage);
    }

    /** Returns the bytes that count against the retention budget. */
    long getRetainedBytes() {
        return usage.messageCount() == 0 ? sizeBytes : 0;
    }

    public static StoredEmail decode(byte[] value) {
        Decoder in = new Decoder(value);
        int sizeBytes = in.readInt();
        int headerSizeBytes = in.readInt();
        long internalDateMs = in.readSigned();
        long messageIdHash = in.readOrdered();
        int chunkSizeBytes = in.readInt();
        long uploadId = in.readOrdered();
        int bits = in.readByte();
        int zoneMinutes = (bits & HAS_ZONE) != 0 ? (int) in.readSigned() : 0;
        return new StoredEmail(
                sizeBytes,
                headerSizeBytes,
                internalDateMs,
                zoneMinutes,
                messageIdHash,
                chunkSizeBytes,
                uploadId,
                (bits & HAS_SHARED_OFFSET) != 0 ? in.readInt() : NOT_SHARED,
                (bits & HAS_ATTACHMENT_ROW) != 0,
                new Usage(in.readVarint(), in.readVarint(), in.readVarint(), in.readBoolean()));
    }

    public byte[] encode() {
        Encoder out = new Encoder(64)
                .putVarint(sizeBytes)
                .putVarint(headerSizeBytes)
                .putSigned(internalDateMs)
                .putOrdered(messageIdHash)
                .putVarint(chunkSizeBytes)
                .putOrdered(uploadId)
                .putByte((hasAttachmentRow ? HAS_ATTACHMENT_ROW : 0)
                        | (isShared() ? HAS_SHARED_OFFSET : 0)
                        | (zoneMinutes != 0 ? HAS_ZONE : 0));
        if (zoneMinutes != 0) {
            out.putSigned(zoneMinutes);
        }
        if (isShared()) {
            out.putVarint(sharedOffset);
        }
        return out.putVarint(usage.messageCount())
                .putVarint(usage.messageIdXor())
                .putVarint(usage.releasePosition())
                .putBoolean(usage.discarded())
                .build();
    }
}
