package org.mailrewind.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;

/**
 * Keeps a state machine from applying a record that it understands only in part. Protobuf skips unknown fields, so a
 * later release's record would otherwise have another effect here than on the other replicas.
 */
public final class LogRecords {
    private static final String REMEDY = "; run a later release on this node";
    private static final Map<Descriptor, Layout> LAYOUTS = new ConcurrentHashMap<>();

    /** The parts of a message type that can hold something unknown. Reflection on the others would only cost time. */
    private record Layout(List<FieldDescriptor> fields, List<OneofDescriptor> oneofs) {
        Layout(Descriptor type) {
            this(
                    type.getFields().stream()
                            .filter(field -> field.getRealContainingOneof() == null && isMessageOrEnum(field))
                            .toList(),
                    type.getRealOneofs());
        }
    }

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
        String unknownPart = findUnknownPart(message);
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
        String unknownPart = findUnknownPart(request);
        if (unknownPart != null) {
            throw new IllegalArgumentException(
                    "the request has the unknown " + unknownPart + "; upgrade every node first");
        }
    }

    private static HaltException createHalt(String unknownPart) {
        return new HaltException("a replicated record has the unknown " + unknownPart + REMEDY);
    }

    private static @Nullable String findUnknownPart(Message message) {
        if (!message.getUnknownFields().isEmpty()) {
            return "field " + Collections.min(message.getUnknownFields().asMap().keySet()) + " of "
                    + message.getDescriptorForType().getFullName();
        }
        Layout layout = LAYOUTS.computeIfAbsent(message.getDescriptorForType(), Layout::new);
        for (OneofDescriptor oneof : layout.oneofs()) {
            FieldDescriptor field = message.getOneofFieldDescriptor(oneof);
            String part = field != null && isMessageOrEnum(field) ? findInValue(message.getField(field)) : null;
            if (part != null) {
                return part;
            }
        }
        for (FieldDescriptor field : layout.fields()) {
            String part = !field.hasPresence() || message.hasField(field) ? findInValue(message.getField(field)) : null;
            if (part != null) {
                return part;
            }
        }
        return null;
    }

    private static @Nullable String findInValue(Object value) {
        return switch (value) {
            case Message message -> findUnknownPart(message);
            case EnumValueDescriptor constant
            when constant.getIndex() < 0 ->
                "value " + constant.getNumber() + " of " + constant.getType().getFullName();
            case List<?> elements -> {
                for (Object element : elements) {
                    String part = findInValue(element);
                    if (part != null) {
                        yield part;
                    }
                }
                yield null;
            }
            default -> null;
        };
    }

    private static boolean isMessageOrEnum(FieldDescriptor field) {
        return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                || field.getJavaType() == FieldDescriptor.JavaType.ENUM;
    }
}
