package org.mailrewind.rpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.mailrewind.model.FeatureLevel;

/** The wire format: {@code payload length (4) | type (1) | call id (4) | method id (4) | payload}, big-endian. */
final class Frames {
    static final int HEADER_BYTES = 13;
    static final int CALL_ID_OFFSET = 5;

    /** A larger frame is encoded into a direct buffer, which {@link FrameWriter} does not copy. */
    static final int MAX_HEAP_FRAME_BYTES = 2048;

    /** Client to server: a nonce. */
    static final byte HELLO = 1;
    /** Server to client: a nonce and the server's proof of the secret. */
    static final byte CHALLENGE = 2;
    /** Client to server: the client's proof of the secret. */
    static final byte PROOF = 3;

    static final byte REQUEST = 4;
    static final byte RESPONSE = 5;
    static final byte UNKNOWN_METHOD = 6;
    static final byte HANDLER_FAILED = 7;
    /** Either direction; only its arrival matters. */
    static final byte KEEPALIVE = 8;

    private Frames() {}

    static ByteBuf encode(byte type, int callId, byte[] payload) {
        return allocate(type, callId, 0, payload.length).writeBytes(payload);
    }

    /** Encodes a HELLO or CHALLENGE. Its method id is the sender's highest feature level; release 0.1.0 sends zero. */
    static ByteBuf encodeGreeting(byte type, byte[] payload) {
        return allocate(type, 0, FeatureLevel.LATEST.getNumber(), payload.length)
                .writeBytes(payload);
    }

    static ByteBuf encode(byte type, int callId, int methodId, MessageLite message) {
        int size = message.getSerializedSize();
        ByteBuf frame = allocate(type, callId, methodId, size);
        try {
            CodedOutputStream output = frame.hasArray()
                    ? CodedOutputStream.newInstance(frame.array(), frame.arrayOffset() + HEADER_BYTES, size)
                    : CodedOutputStream.newInstance(frame.nioBuffer(HEADER_BYTES, size));
            message.writeTo(output);
            output.flush();
        } catch (IOException e) {
            frame.release();
            throw new UncheckedIOException(e);
        }
        return frame.writerIndex(HEADER_BYTES + size);
    }

    static ByteBuf encodeKeepalive() {
        return allocate(KEEPALIVE, 0, 0, 0);
    }

    private static ByteBuf allocate(byte type, int callId, int methodId, int payloadBytes) {
        int frameBytes = HEADER_BYTES + payloadBytes;
        ByteBuf frame = frameBytes <= MAX_HEAP_FRAME_BYTES
                ? Unpooled.wrappedBuffer(new byte[frameBytes]).clear()
                : ByteBufAllocator.DEFAULT.directBuffer(frameBytes);
        return frame.writeInt(payloadBytes).writeByte(type).writeInt(callId).writeInt(methodId);
    }
}
