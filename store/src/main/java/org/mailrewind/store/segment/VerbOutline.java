package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** One verb's value in {@link Columns#OUTLINES}. One thread reuses an instance for verb after verb. */
final class VerbOutline {
    long position;
    VerbShape shape = VerbShape.NONE;

    // Of the email that a Deliver or Append creates, or zero.
    int sizeBytes;
    int headerSizeBytes;
    long messageIdHash;

    /** Whether the columns have that email's header fields. */
    boolean hasFields;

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
        imageCount = 0;
    }

    void setEmail(int emailSizeBytes, int emailHeaderSizeBytes, long hash) {
        sizeBytes = emailSizeBytes;
        headerSizeBytes = emailHeaderSizeBytes;
        messageIdHash = hash;
    }

    void addImage(long emailId, boolean deletesKeptMessage, long hash) {
        images = LongArrays.grow(images, imageCount + 1);
        imageHashes = LongArrays.grow(imageHashes, imageCount + 1);
        imageHashes[imageCount] = hash;
        images[imageCount++] = emailId << 1 | (deletesKeptMessage ? 1 : 0);
    }

    void encode(int shapeIndex, long startPosition, Encoder out) {
        out.putVarint(shapeIndex).putVarint(position - startPosition).putVarint(sizeBytes);
        if (sizeBytes != 0) {
            out.putVarint(headerSizeBytes).putBoolean(hasFields).putFixed(messageIdHash);
        }
        for (int index = 0; index < imageCount; index++) {
            out.putSigned((position << 1) - images[index]);
            if ((images[index] & 1) != 0) {
                out.putFixed(imageHashes[index]);
            }
        }
    }

    /** Reads the value from {@code start} to {@code end} exclusive. */
    void decode(byte[] page, int start, int end, long startPosition, SegmentIndex index) {
        Decoder in = new Decoder(page, start);
        VerbShape decodedShape = index.getShape(in.readInt());
        reset(startPosition + in.readVarint());
        shape = decodedShape;
        sizeBytes = in.readInt();
        if (sizeBytes != 0) {
            headerSizeBytes = in.readInt();
            hasFields = in.readBoolean();
            messageIdHash = in.readFixed();
        }
        while (in.getOffset() < end) {
            long image = (position << 1) - in.readSigned();
            boolean deletesKeptMessage = (image & 1) != 0;
            addImage(image >>> 1, deletesKeptMessage, deletesKeptMessage ? in.readFixed() : 0);
        }
    }
}
