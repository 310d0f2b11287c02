package org.mailrewind.raft.jraft;

import com.google.protobuf.AbstractParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Refuses an RPC payload that repeats its singular embedded message. The library's classes copy that message for each
 * occurrence, which takes quadratic time (CVE-2022-3171). No serializer writes such a payload.
 */
final class NonMergingParser<M extends Message> extends AbstractParser<M> {
    private final Parser<M> delegate;
    private final int fieldNumber;

    /** @param fieldNumber the number of the type's only singular field that is a message */
    NonMergingParser(Parser<M> delegate, int fieldNumber) {
        this.delegate = delegate;
        this.fieldNumber = fieldNumber;
    }

    /** The transport calls only this overload. */
    @Override
    public M parseFrom(ByteBuffer payload) throws InvalidProtocolBufferException {
        int occurrenceCount = countOccurrences(CodedInputStream.newInstance(payload));
        if (occurrenceCount > 1) {
            throw new InvalidProtocolBufferException(
                    "the singular field " + fieldNumber + " occurs " + occurrenceCount + " times");
        }
        return delegate.parseFrom(payload);
    }

    @Override
    public M parsePartialFrom(CodedInputStream input, ExtensionRegistryLite registry)
            throws InvalidProtocolBufferException {
        return delegate.parsePartialFrom(input, registry);
    }

    private int countOccurrences(CodedInputStream input) throws InvalidProtocolBufferException {
        int count = 0;
        try {
            for (int tag = input.readTag(); tag != 0 && input.skipField(tag); tag = input.readTag()) {
                count += WireFormat.getTagFieldNumber(tag) == fieldNumber ? 1 : 0;
            }
        } catch (IOException e) {
            throw new InvalidProtocolBufferException(e);
        }
        return count;
    }
}
