package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.RecordSummary;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** One verb's value in {@link Columns#OUTLINES}. One thread reuses an instance for verb after verb. */
final class VerbOutline {
    private static final int HAS_EMAIL = 1;
    private static final int HAS_FIELDS = 2;
    private static final int IS_INLINE = 4;
    private static final int HAS_ATTACHMENT_ROW = 8;
    private static final int FLAG_COUNT = 4;

    long position;
    VerbShape shape = VerbShape.NONE;

    // Of the email that a Deliver or Append creates, or zero.
    int sizeBytes;
    int headerSizeBytes;
    long messageIdHash;

    /** Whether the columns have that email's header fields. */
    boolean hasFields;

    // Of a delivery with those fields, or zero.
    long timeMs;
    long deliveredUid;

    // Whether the fields above determine that delivery's email row, and the one further bit of the row.
    boolean isInline;
    boolean hasAttachmentRow;

    /** The offset in the page at which {@link #decode} has stopped. */
    int fragmentsStart;

    /** For each image of a summarized verb: its email id, shifted left by a bit that is set if a kept message is deleted. */
    long[] images = new long[4];

    /** For each image with that bit: the email's Message-ID hash, or zero. */
    long[] imageHashes = new long[4];

    int imageCount;

    void reset(long newPosition) {
        position = newPosition;
        shape = VerbShape.NONE;
        headerSizeBytes = 0;
        sizeBytes = 0;
        messageIdHash = 0;
        hasFields = false;
        timeMs = 0;
        deliveredUid = 0;
        isInline = false;
        hasAttachmentRow = false;
        imageCount = 0;
    }

    void setEmail(int emailSizeBytes, int emailHeaderSizeBytes, long hash) {
        sizeBytes = emailSizeBytes;
        headerSizeBytes = emailHeaderSizeBytes;
        messageIdHash = hash;
    }

    void addImage(long emailId, boolean deletesKeptMessage, long hash) {
        if (imageCount == images.length) {
            images = LongArrays.grow(images, imageCount + 1);
            imageHashes = Arrays.copyOf(imageHashes, images.length);
        }
        imageHashes[imageCount] = hash;
        images[imageCount++] = emailId << 1 | (deletesKeptMessage ? 1 : 0);
    }

    /** Returns the email of an image. A delivery's images all have its own. */
    long getEmailId(int imageIndex) {
        return imageCount == 0 ? position : images[imageIndex] >>> 1;
    }

    /** The verb's fragments may follow. */
    void encode(int shapeIndex, long startPosition, Encoder out) {
        out.putVarint(shapeIndex)
                .putVarint(position - startPosition)
                .putVarint((long) imageCount << FLAG_COUNT
                        | (isInline ? IS_INLINE : 0)
                        | (hasAttachmentRow ? HAS_ATTACHMENT_ROW : 0)
                        | (hasFields ? HAS_FIELDS : 0)
                        | (sizeBytes != 0 ? HAS_EMAIL : 0));
        if (sizeBytes != 0) {
            out.putVarint(sizeBytes).putVarint(headerSizeBytes).putFixed(messageIdHash);
        }
        if (hasFields) {
            out.putFixed(timeMs).putVarint(deliveredUid);
        }
        for (int index = 0; index < imageCount; index++) {
            out.putSigned((position << 1) - images[index]);
            if ((images[index] & 1) != 0) {
                out.putFixed(imageHashes[index]);
            }
        }
    }

    /**
     * Returns the position of the verb at {@code in} if it has a summary, is neither a delivery nor a deletion, and has images but
     * none whose email satisfies {@code isNeeded}. Otherwise it returns zero.
     */
    static long findSkippablePosition(Decoder in, long startPosition, SegmentIndex index, LongPredicate isNeeded) {
        RecordSummary summary = index.getShape(in.readInt()).summary();
        if (summary == null || summary.isDeletion() || summary.action() == Verb.ActionCase.DELIVER) {
            return 0;
        }
        long position = startPosition + in.readVarint();
        int imageCount = in.readInt() >>> FLAG_COUNT;
        for (int image = 0; image < imageCount; image++) {
            if (isNeeded.test(((position << 1) - in.readSigned()) >>> 1)) {
                return 0;
            }
        }
        return imageCount == 0 ? 0 : position;
    }

    /** Reads the value at {@code start}, up to its fragments. */
    void decode(byte[] page, int start, long startPosition, SegmentIndex index) {
        Decoder in = new Decoder(page, start);
        shape = index.getShape(in.readInt());
        position = startPosition + in.readVarint();
        int contents = in.readInt();
        boolean hasEmail = (contents & HAS_EMAIL) != 0;
        sizeBytes = hasEmail ? in.readInt() : 0;
        headerSizeBytes = hasEmail ? in.readInt() : 0;
        messageIdHash = hasEmail ? in.readFixed() : 0;
        hasFields = (contents & HAS_FIELDS) != 0;
        isInline = (contents & IS_INLINE) != 0;
        hasAttachmentRow = (contents & HAS_ATTACHMENT_ROW) != 0;
        timeMs = hasFields ? in.readFixed() : 0;
        deliveredUid = hasFields ? in.readVarint() : 0;
        imageCount = 0;
        while (imageCount < contents >>> FLAG_COUNT) {
            long image = (position << 1) - in.readSigned();
            boolean deletesKeptMessage = (image & 1) != 0;
            addImage(image >>> 1, deletesKeptMessage, deletesKeptMessage ? in.readFixed() : 0);
        }
        fragmentsStart = in.getOffset();
    }
}
