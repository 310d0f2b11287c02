package org.mailrewind.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import org.mailrewind.model.FeatureLevel;

/**
 * Keeps a state machine from applying a record that it understands only in part. Protobuf skips unknown fields, so a
 * later release's record would otherwise have another effect here than on the other replicas.
 */
public final class LogRecords {
    private static final String REMEDY = "; run a later release on this node";

    private LogRecords() {}

    /**
     * Parses a record, whose byte fields then share the memory of {@code bytes}.
     *
     * @throws HaltException if the record is unreadable or has an unknown part
     */
    public static <M extends Message> M parseRecord(Parser<M> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        M message;
        try {
            message = parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new HaltException("a replicated record has an unknown format (" + e.getMessage() + ")" + REMEDY);
        }
        String unknownPart = WireSchema.findUnknownPart(message.getDescriptorForType(), bytes);
        if (unknownPart != null) {
            throw createHalt(unknownPart);
        }
        return message;
    }

    /** Returns a record's level, or throws {@link HaltException} if {@code number} belongs to a later release. */
    public static FeatureLevel parseFeatureLevel(int number) {
        if (Integer.compareUnsigned(number, FeatureLevel.LATEST.getNumber()) > 0) {
            throw createHalt("feature level " + Integer.toUnsignedString(number));
        }
        return FeatureLevel.fromNumber(number);
    }

    /**
     * For a leader, before it logs {@code request}: an unknown part would halt every replica.
     *
     * @throws IllegalArgumentException if there is one
     */
    public static void checkRequest(Message request) {
        String unknownPart = WireSchema.findUnknownPart(request.getDescriptorForType(), request.toByteString());
        if (unknownPart != null) {
            throw new IllegalArgumentException(
                    "the request has the unknown " + unknownPart + "; upgrade every node first");
        }
    }

    private static HaltException createHalt(String unknownPart) {
        return new HaltException("a replicated record has the unknown " + unknownPart + REMEDY);
    }
}
