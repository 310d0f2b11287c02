package org.mailrewind.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One outstanding call. After its creation it belongs to the event loop of its {@link PeerLink}. */
final class Call<R extends MessageLite> {
    final RpcMethod<?, R> method;
    final int frameBytes;
    final long deadlineNanos;
    final CompletableFuture<R> result = new CompletableFuture<>();

    /** The encoded request; null once it has been handed to the socket. */
    @Nullable
    ByteBuf unsentFrame;

    @Nullable
    Future<?> timeoutTask;

    Call(RpcMethod<?, R> method, ByteBuf frame, long deadlineNanos) {
        this.method = method;
        this.unsentFrame = frame;
        this.frameBytes = frame.readableBytes();
        this.deadlineNanos = deadlineNanos;
    }

    void complete(ByteBuffer payload) throws InvalidProtocolBufferException {
        result.complete(method.responseParser().parseFrom(payload));
    }
}
