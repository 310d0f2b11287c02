package org.mailrewind.rpc;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One inbound connection. Its state belongs to the channel's event loop. */
final class ServerConnection extends FrameDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final Channel channel;
    private final ClusterSecret secret;
    private final PeerAdmission admission;
    private final MethodTable methods;
    private final FrameWriter writer;
    private final BatchingQueue<ByteBuf> responses;
    private final byte[] clientNonce = new byte[ClusterSecret.NONCE_BYTES];
    private final byte[] serverNonce = ClusterSecret.generateNonce();
    private boolean authenticated;
    private int peerLevel;
    private long lastFlushNanos = System.nanoTime();

    ServerConnection(Channel channel, ClusterSecret secret, PeerAdmission admission, MethodTable methods) {
        this.channel = channel;
        this.secret = secret;
        this.admission = admission;
        this.methods = methods;
        this.writer = new FrameWriter(channel);
        this.responses = new BatchingQueue<>(channel.eventLoop(), writer::write, this::flush);
        channel.eventLoop().schedule(this::closeUnlessAuthenticated, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void closeUnlessAuthenticated() {
        if (!authenticated) {
            channel.close();
        }
    }

    @Override
    boolean isAuthenticated() {
        return authenticated;
    }

    @Override
    void onFrame(ChannelHandlerContext context, byte type, int callId, int methodId, ByteBuffer payload) {
        if (!authenticated && type == Frames.HELLO) {
            peerLevel = methodId;
        }
        if (!admission.admitPeer(peerLevel, channel)) {
            channel.close();
        } else if (authenticated) {
            if (type == Frames.REQUEST) {
                handleRequest(callId, methodId, payload);
            }
        } else if (type == Frames.HELLO && payload.remaining() == clientNonce.length) {
            payload.get(clientNonce);
            byte[] proof = secret.computeProof(Frames.CHALLENGE, clientNonce, serverNonce);
            ByteBuffer challenge = ByteBuffer.allocate(serverNonce.length + proof.length);
            responses.add(Frames.encodeGreeting(
                    Frames.CHALLENGE, challenge.put(serverNonce).put(proof).array()));
        } else if (type == Frames.PROOF && secret.verifyProof(Frames.PROOF, clientNonce, serverNonce, payload)) {
            authenticated = true;
        } else {
            throw new CorruptedFrameException("the peer did not prove that it has the cluster secret");
        }
    }

    private void handleRequest(int callId, int methodId, ByteBuffer payload) {
        MethodTable.Binding<?, ?> binding = methods.find(methodId);
        if (binding == null) {
            responses.add(Frames.encode(Frames.UNKNOWN_METHOD, callId, new byte[0]));
            return;
        }
        binding.invoke(payload)
                .whenComplete((response, failure) ->
                        responses.add(encodeResult(binding.method(), callId, response, failure)));
    }

    private static ByteBuf encodeResult(
            RpcMethod<?, ?> method, int callId, @Nullable MessageLite response, @Nullable Throwable failure) {
        if (response != null && response.getSerializedSize() <= RpcClient.MAX_MESSAGE_BYTES) {
            return Frames.encode(Frames.RESPONSE, callId, 0, response);
        }
        String cause = failure != null
                ? failure.toString()
                : "the response is null or exceeds " + RpcClient.MAX_MESSAGE_BYTES + " bytes";
        LOG.warn("Handler of {} failed: {}", method.name(), cause, failure);
        return Frames.encode(Frames.HANDLER_FAILED, callId, cause.getBytes(StandardCharsets.UTF_8));
    }

    private void flush() {
        lastFlushNanos = System.nanoTime();
        writer.flush();
    }

    /** Answers any input, even part of a large frame, so that the client can tell a busy peer from a frozen one. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (authenticated && System.nanoTime() - lastFlushNanos > KEEPALIVE_INTERVAL_NANOS) {
            responses.add(Frames.encodeKeepalive());
        }
        if (channel.isWritable()) {
            super.channelReadComplete(context);
        }
    }

    /** Stops reading requests while the client does not read the responses. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        channel.config().setAutoRead(channel.isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the RPC connection from {}: {}", channel.remoteAddress(), describeFailure(cause));
        }
        channel.close();
    }

    /** The message for plaintext on a TLS port is a dump of the received bytes, which may hold a password. */
    static String describeFailure(Throwable failure) {
        return failure.getCause() instanceof NotSslRecordException ? "the peer does not use TLS" : failure.toString();
    }
}
