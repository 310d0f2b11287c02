package org.mailrewind.store;

import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * An email's metadata.
 *
 * @param messageIdHash a hash of the Message-ID header, or zero
 * @param chunkSizeBytes nonzero if the bytes are the chunks of upload {@code uploadId}
 * @param hasAttachmentRow whether the body of a small email has base64 runs
 * @param usage what refers to the email
 */
public record StoredEmail(
        int sizeBytes,
        int headerSizeBytes,
        long internalDateMs,
        long messageIdHash,
        int chunkSizeBytes,
        long uploadId,
        boolean hasAttachmentRow,
        Usage usage) {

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

    StoredEmail withUsage(Usage newUsage) {
        return new StoredEmail(
                sizeBytes,
                headerSizeBytes,
                internalDateMs,
                messageIdHash,
                chunkSizeBytes,
                uploadId,
                hasAttachmentRow,
                newUsage);
    }

    /** Returns the bytes that count against the retention budget. */
    long getRetainedBytes() {
        return usage.messageCount() == 0 ? sizeBytes : 0;
    }

    static StoredEmail decode(byte[] value) {
        Decoder in = new Decoder(value);
        return new StoredEmail(
                in.readInt(),
                in.readInt(),
                in.readSigned(),
                in.readOrdered(),
                in.readInt(),
                in.readOrdered(),
                in.readBoolean(),
                new Usage(in.readVarint(), in.readVarint(), in.readVarint(), in.readBoolean()));
    }

    byte[] encode() {
        return new Encoder(64)
                .putVarint(sizeBytes)
                .putVarint(headerSizeBytes)
                .putSigned(internalDateMs)
                .putOrdered(messageIdHash)
                .putVarint(chunkSizeBytes)
                .putOrdered(uploadId)
                .putBoolean(hasAttachmentRow)
                .putVarint(usage.messageCount())
                .putVarint(usage.messageIdXor())
                .putVarint(usage.releasePosition())
                .putBoolean(usage.discarded())
                .build();
    }
}
