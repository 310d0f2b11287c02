package org.mailrewind.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Compares a serialized message with its type. Every replica does that for every record, and reflection on the parsed
 * message costs several times as much (journal/design/serving-default-settings.md).
 */
final class WireSchema {
    private WireSchema() {}

    /** Describes the first field or enum value that {@code type} lacks, if any. {@code bytes} must be parsable. */
    static @Nullable String findUnknownPart(Descriptor type, ByteString bytes) {
        try {
            return findInMessage(type, bytes.newCodedInput());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable String findInMessage(Descriptor type, CodedInputStream input) throws IOException {
        String part = null;
        while (part == null && !input.isAtEnd()) {
            int tag = input.readTag();
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            part = field == null || !acceptsWireType(field, WireFormat.getTagWireType(tag))
                    ? "field " + WireFormat.getTagFieldNumber(tag) + " of " + type.getFullName()
                    : findInField(field, tag, input);
        }
        return part;
    }

    /** The parser treats a field with any other wire type as unknown. */
    private static boolean acceptsWireType(FieldDescriptor field, int wireType) {
        return wireType == field.getLiteType().getWireType()
                || (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED && field.isPackable());
    }

    private static @Nullable String findInField(FieldDescriptor field, int tag, CodedInputStream input)
            throws IOException {
        FieldDescriptor.Type type = field.getType();
        if (type != FieldDescriptor.Type.MESSAGE && type != FieldDescriptor.Type.ENUM) {
            input.skipField(tag);
            return null;
        }
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
            return findInEnum(field, input.readEnum());
        }
        int outerLimit = input.pushLimit(input.readRawVarint32());
        String part = null;
        while (part == null && !input.isAtEnd()) {
            part = type == FieldDescriptor.Type.MESSAGE
                    ? findInMessage(field.getMessageType(), input)
                    : findInEnum(field, input.readEnum());
        }
        input.popLimit(outerLimit);
        return part;
    }

    private static @Nullable String findInEnum(FieldDescriptor field, int number) {
        return field.getEnumType().findValueByNumber(number) == null
                ? "value " + number + " of " + field.getEnumType().getFullName()
                : null;
    }
}
