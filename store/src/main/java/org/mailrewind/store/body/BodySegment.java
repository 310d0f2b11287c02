package org.mailrewind.store.body;

import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * The replicated description of one segment file.
 *
 * @param liveBytes the size of the values that rows point to
 * @param compactedOffset the offset up to which compaction has moved the values; zero unless it has started
 * @param garbageSinceMs the shard's time at the first deletion of a value, if there is garbage
 */
public record BodySegment(long number, int sizeBytes, int liveBytes, int compactedOffset, long garbageSinceMs) {
    public int getGarbageBytes() {
        return sizeBytes - liveBytes;
    }

    public BodySegment withValueAdded(int valueBytes) {
        return new BodySegment(number, sizeBytes + valueBytes, liveBytes + valueBytes, compactedOffset, garbageSinceMs);
    }

    public BodySegment withValueRemoved(int valueBytes, long timeMs) {
        long sinceMs = getGarbageBytes() == 0 ? timeMs : garbageSinceMs;
        return new BodySegment(number, sizeBytes, liveBytes - valueBytes, compactedOffset, sinceMs);
    }

    public BodySegment withCompactedOffset(int offset) {
        return new BodySegment(number, sizeBytes, liveBytes, offset, garbageSinceMs);
    }

    public static BodySegment decode(long number, byte[] row) {
        Decoder in = new Decoder(row);
        return new BodySegment(number, in.readInt(), in.readInt(), in.readInt(), in.readVarint());
    }

    public byte[] encode() {
        return new Encoder()
                .putVarint(sizeBytes)
                .putVarint(liveBytes)
                .putVarint(compactedOffset)
                .putVarint(garbageSinceMs)
                .build();
    }
}
