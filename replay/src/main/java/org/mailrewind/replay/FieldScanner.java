package org.mailrewind.replay;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Steps through the varint and length-delimited fields of a serialized Protobuf message, without allocating. */
final class FieldScanner {
    private static final int TAG_TYPE_BITS = 3;
    private static final int TAG_TYPE_MASK = (1 << TAG_TYPE_BITS) - 1;

    byte[] bytes = new byte[0];

    // The current field. The bytes of a length-delimited one are those from valueStart to offset.
    int offset;
    int valueStart;
    long value;

    /** Moves past the next field of the message that ends at {@code end}, and returns the field's number. */
    int readField(int end) {
        int tag = (int) readVarint();
        value = readVarint();
        valueStart = offset;
        if ((tag & TAG_TYPE_MASK) == WIRETYPE_LENGTH_DELIMITED && value >= 0 && value <= end - offset) {
            offset += (int) value;
        } else if ((tag & TAG_TYPE_MASK) != WIRETYPE_VARINT || offset > end) {
            throw new IllegalStateException("a history record is malformed at the tag " + tag);
        }
        return tag >>> TAG_TYPE_BITS;
    }

    /** Moves to the start of the current field's nested message, and returns its end. */
    int enterField() {
        int end = offset;
        offset = valueStart;
        return end;
    }

    private long readVarint() {
        byte first = bytes[offset++];
        return first >= 0 ? first : readLongVarint(first);
    }

    private long readLongVarint(byte first) {
        int index = offset;
        long result = first & 0x7F;
        byte next;
        int shift = 7;
        do {
            next = bytes[index++];
            result |= (long) (next & 0x7F) << shift;
            shift += 7;
        } while (next < 0);
        offset = index;
        return result;
    }

    static <M> M parseMessage(Parser<M> parser, byte[] bytes, int start, int end) {
        try {
            return parser.parseFrom(bytes, start, end - start);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a history record is malformed", e);
        }
    }
}
