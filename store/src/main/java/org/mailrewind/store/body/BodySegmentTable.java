package org.mailrewind.store.body;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.ValuePointer;

/** Defines and reads the {@link Family#META} rows that describe the segment files. {@link BodySegmentWriter} writes them. */
public final class BodySegmentTable {
    /** Alone, the key of the {@link Head}. With a segment number, the key of a {@link BodySegment}. */
    private static final byte SEGMENT_TAG = 'g';

    /** With a segment number and an offset, the key of an {@link Owner}. */
    private static final byte OWNER_TAG = 'h';

    private static final byte[] HEAD_KEY = {SEGMENT_TAG};

    // These two bound the time for which one compaction step occupies the apply thread. They are part of the log
    // format.
    private static final int MAX_STEP_BYTES = 1 << 20;
    private static final int MAX_STEP_VALUE_COUNT = 128;

    /** The state of the allocation. A stream is the new or the compacted values of one family. */
    public static final class Head {
        private static final int STREAM_COUNT = 4;

        /** By stream: the segment that takes the next value, or zero. */
        public final long[] openSegmentNumbers = new long[STREAM_COUNT];

        public long lastSegmentNumber;

        /** The size of all segments that take no more values. */
        public long sealedBytes;

        public static int getStream(Family family, boolean compacted) {
            return (family == Family.BODIES ? 0 : 1) + (compacted ? 2 : 0);
        }

        boolean isOpen(BodySegment segment) {
            return Arrays.stream(openSegmentNumbers).anyMatch(number -> number == segment.number());
        }

        /** Does nothing if {@code segment} is sealed already. */
        public void sealSegment(BodySegment segment) {
            for (int stream = 0; stream < STREAM_COUNT; stream++) {
                if (openSegmentNumbers[stream] == segment.number()) {
                    openSegmentNumbers[stream] = 0;
                    sealedBytes += segment.sizeBytes();
                }
            }
        }

        public byte[] encode() {
            Encoder out = new Encoder().putVarint(lastSegmentNumber).putVarint(sealedBytes);
            Arrays.stream(openSegmentNumbers).forEach(out::putVarint);
            return out.build();
        }
    }

    /** The row that points to the value at {@code offset}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Owner(Family family, int offset, int sizeBytes, byte[] key) {
        public static Owner decode(byte[] ownerKey, byte[] row) {
            Decoder location = new Decoder(ownerKey, 1);
            location.readOrdered();
            Decoder in = new Decoder(row);
            return new Owner(
                    in.readBoolean() ? Family.ATTACHMENTS : Family.BODIES,
                    (int) location.readOrdered(),
                    in.readInt(),
                    in.readRemaining());
        }

        /** Returns false if the row, which now holds {@code pointer}, has been overwritten. */
        public boolean matchesPointer(long segmentNumber, ValuePointer pointer) {
            return pointer.segmentNumber() == segmentNumber && pointer.offset() == offset;
        }

        public byte[] encode() {
            return new Encoder()
                    .putBoolean(family == Family.ATTACHMENTS)
                    .putVarint(sizeBytes)
                    .putRaw(key)
                    .build();
        }
    }

    private BodySegmentTable() {}

    public static byte[] getHeadKey() {
        return HEAD_KEY.clone();
    }

    public static boolean containsKey(Family family, byte[] key) {
        return family == Family.META && (key[0] == SEGMENT_TAG || key[0] == OWNER_TAG);
    }

    public static byte[] getSegmentKey(long number) {
        return new Encoder().putByte(SEGMENT_TAG).putOrdered(number).build();
    }

    public static byte[] getOwnerKey(long segmentNumber, int offset) {
        return new Encoder()
                .putByte(OWNER_TAG)
                .putOrdered(segmentNumber)
                .putOrdered(offset)
                .build();
    }

    public static Head readHead(RowReader rows) {
        Head head = new Head();
        byte[] row = rows.get(Family.META, HEAD_KEY);
        if (row != null) {
            Decoder in = new Decoder(row);
            head.lastSegmentNumber = in.readVarint();
            head.sealedBytes = in.readVarint();
            Arrays.setAll(head.openSegmentNumbers, _ -> in.readVarint());
        }
        return head;
    }

    /** Returns the segments in the order of their creation. */
    public static List<BodySegment> listSegments(RowReader rows) {
        List<BodySegment> segments = new ArrayList<>();
        try (Cursor cursor = rows.scan(Family.META, getSegmentKey(1), Encoder.getPrefixEnd(HEAD_KEY))) {
            while (cursor.next()) {
                segments.add(BodySegment.decode(new Decoder(cursor.getKey(), 1).readOrdered(), cursor.getValue()));
            }
        }
        return segments;
    }

    /** Returns the row that points to the value, or null if the value is garbage or unknown. */
    public static @Nullable Owner findOwner(RowReader rows, ValuePointer pointer) {
        byte[] key = getOwnerKey(pointer.segmentNumber(), pointer.offset());
        byte[] row = rows.get(Family.META, key);
        return row == null ? null : Owner.decode(key, row);
    }

    /** Scans the {@link Owner} rows of the values of {@code segment} from {@code startOffset} on. */
    public static Cursor scanOwners(RowReader rows, BodySegment segment, int startOffset) {
        return rows.scan(
                Family.META,
                getOwnerKey(segment.number(), startOffset),
                getOwnerKey(segment.number(), segment.sizeBytes()));
    }

    /** Returns the rows whose values the next compaction step of {@code segment} moves. */
    public static List<Owner> listNextCompactedRows(RowReader rows, BodySegment segment) {
        List<Owner> owners = new ArrayList<>();
        try (Cursor cursor = scanOwners(rows, segment, segment.compactedOffset())) {
            int stepBytes = 0;
            while (stepBytes < MAX_STEP_BYTES && owners.size() < MAX_STEP_VALUE_COUNT && cursor.next()) {
                owners.add(Owner.decode(cursor.getKey(), cursor.getValue()));
                stepBytes += owners.getLast().sizeBytes();
            }
        }
        return owners;
    }
}
