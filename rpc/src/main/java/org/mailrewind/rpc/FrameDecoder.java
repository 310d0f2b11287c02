package org.mailrewind.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.List;

/** Splits a connection's input into {@link Frames}. An unauthenticated peer can make it buffer only a handshake. */
abstract class FrameDecoder extends ByteToMessageDecoder {
    private static final int MAX_HANDSHAKE_BYTES = 128;

    abstract boolean isAuthenticated();

    /** Handles one frame. {@code payload} is valid only during the call. */
    abstract void onFrame(ChannelHandlerContext context, byte type, int callId, int methodId, ByteBuffer payload);

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        while (input.readableBytes() >= Frames.HEADER_BYTES) {
            if (!context.channel().isOpen()) {
                input.skipBytes(input.readableBytes());
                return;
            }
            int payloadBytes = input.getInt(input.readerIndex());
            int limit = isAuthenticated() ? RpcClient.MAX_MESSAGE_BYTES : MAX_HANDSHAKE_BYTES;
            if (payloadBytes < 0 || payloadBytes > limit) {
                input.skipBytes(input.readableBytes());
                throw new CorruptedFrameException("frame of " + payloadBytes + " bytes exceeds the limit of " + limit
                        + "; the peer uses another protocol or another TLS setting");
            }
            if (input.readableBytes() < Frames.HEADER_BYTES + payloadBytes) {
                return;
            }
            byte type = input.skipBytes(Integer.BYTES).readByte();
            int callId = input.readInt();
            int methodId = input.readInt();
            ByteBuffer payload = input.nioBuffer(input.readerIndex(), payloadBytes);
            input.skipBytes(payloadBytes);
            onFrame(context, type, callId, methodId, payload);
        }
    }
}
