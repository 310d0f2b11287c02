package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** One verb's value in {@link Columns#OUTLINES}. One thread reuses an instance for verb after verb. */
final class VerbOutline {
    long position;
    VerbShape shape = VerbShape.NONE;

    // Zero unless the columns have the header fields of the verb, a delivery.
    int headerSizeBytes;
    int sizeBytes;
    long messageIdHash;

    /** For each image of a summarized verb: its email id, shifted left by a bit that is set if a kept message is deleted. */
    long[] images = new long[4];

    int imageCount;

    void reset(long newPosition) {
        position = newPosition;
        shape = VerbShape.NONE;
        headerSizeBytes = 0;
        sizeBytes = 0;
        messageIdHash = 0;
        imageCount = 0;
    }

    void addImage(long emailId, boolean deletesKeptMessage) {
        images = LongArrays.grow(images, imageCount + 1);
        images[imageCount++] = emailId << 1 | (deletesKeptMessage ? 1 : 0);
    }

    void encode(int shapeIndex, long startPosition, Encoder out) {
        out.putVarint(shapeIndex).putVarint(position - startPosition).putVarint(headerSizeBytes);
        if (headerSizeBytes != 0) {
            out.putVarint(sizeBytes).putFixed(messageIdHash);
        }
        for (int index = 0; index < imageCount; index++) {
            out.putSigned((position << 1) - images[index]);
        }
    }

    /** Reads the value from {@code start} to {@code end} exclusive. */
    void decode(byte[] page, int start, int end, long startPosition, SegmentIndex index) {
        Decoder in = new Decoder(page, start);
        VerbShape decodedShape = index.getShape(in.readInt());
        reset(startPosition + in.readVarint());
        shape = decodedShape;
        headerSizeBytes = in.readInt();
        if (headerSizeBytes != 0) {
            sizeBytes = in.readInt();
            messageIdHash = in.readFixed();
        }
        while (in.getOffset() < end) {
            long image = (position << 1) - in.readSigned();
            addImage(image >>> 1, (image & 1) != 0);
        }
    }
}
