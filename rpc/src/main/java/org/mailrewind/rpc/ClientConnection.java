package org.mailrewind.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.RpcException.Reason;

/** One outbound connection of a {@link PeerLink}, confined to the link's event loop. */
final class ClientConnection extends FrameDecoder {
    private final PeerLink link;
    private final NettyTransport transport;
    private final NodeAddress address;
    private final EventLoop eventLoop;
    private final byte[] clientNonce = ClusterSecret.generateNonce();
    private @Nullable Channel channel;
    private @Nullable FrameWriter writer;
    private boolean authenticated;
    private int peerLevel;
    private boolean closed;

    ClientConnection(PeerLink link, NettyTransport transport, NodeAddress address, EventLoop eventLoop) {
        this.link = link;
        this.transport = transport;
        this.address = address;
        this.eventLoop = eventLoop;
    }

    /** Name resolution blocks, so it runs on a thread of its own. */
    void open() {
        CompletableFuture.supplyAsync(
                        () -> new InetSocketAddress(address.host(), address.port()), Thread::startVirtualThread)
                .thenAcceptAsync(this::connect, eventLoop);
    }

    private void connect(InetSocketAddress resolved) {
        if (resolved.isUnresolved()) {
            close(Reason.UNREACHABLE, "host name " + address.host() + " does not resolve");
        } else if (!closed) {
            ChannelFuture connecting = transport.connect(eventLoop, address, resolved, this);
            channel = connecting.channel();
            writer = new FrameWriter(channel);
            connecting.addListener(result -> {
                if (result.isSuccess()) {
                    write(Frames.encodeGreeting(Frames.HELLO, clientNonce));
                    flush();
                } else {
                    close(
                            classifyConnectFailure(result.cause()),
                            String.valueOf(result.cause().getMessage()));
                }
            });
        }
    }

    private static Reason classifyConnectFailure(Throwable cause) {
        return cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException)
                ? Reason.REFUSED
                : Reason.UNREACHABLE;
    }

    /** A dying process resets the connections that the kernel has accepted for it. */
    private Reason classifyClosure() {
        return authenticated ? Reason.UNREACHABLE : Reason.REFUSED;
    }

    @Override
    boolean isAuthenticated() {
        return authenticated;
    }

    /** A call that times out returns its budget, but Netty keeps its frame and never refuses a write. */
    boolean isBacklogged() {
        return authenticated && channel != null && channel.isActive() && !channel.isWritable();
    }

    /** Returns whether it has closed the connection. Valid once the peer's challenge has arrived. */
    boolean closeIfPeerOutdated() {
        boolean outdated = !transport.getAdmission().admitPeer(peerLevel, Objects.requireNonNull(channel));
        if (outdated) {
            close(Reason.UNAUTHORIZED, PeerAdmission.REFUSAL);
        }
        return outdated;
    }

    void write(ByteBuf frame) {
        Objects.requireNonNull(writer).write(frame);
    }

    void flush() {
        Objects.requireNonNull(writer).flush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        if (authenticated && !closed) {
            link.onBytesReceived();
        }
        super.channelRead(context, bytes);
    }

    @Override
    void onFrame(ChannelHandlerContext context, byte type, int callId, int methodId, ByteBuffer payload) {
        if (!authenticated) {
            peerLevel = methodId;
            answerChallenge(type, payload);
        } else if (type != Frames.KEEPALIVE) {
            link.onResult(type, callId, payload);
        }
    }

    private void answerChallenge(byte type, ByteBuffer payload) {
        byte[] serverNonce = new byte[ClusterSecret.NONCE_BYTES];
        ClusterSecret secret = transport.getSecret();
        if (type != Frames.CHALLENGE
                || payload.remaining() < serverNonce.length
                || !secret.verifyProof(Frames.CHALLENGE, clientNonce, serverNonce, payload.get(serverNonce))) {
            close(Reason.UNAUTHORIZED, "the peer has another cluster secret; check its address and configuration");
            return;
        }
        if (closeIfPeerOutdated()) {
            return;
        }
        authenticated = true;
        write(Frames.encode(Frames.PROOF, 0, secret.computeProof(Frames.PROOF, clientNonce, serverNonce)));
        link.onBytesReceived();
        link.onAuthenticated(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        close(classifyClosure(), "the peer closed the connection");
    }

    /** A decoder exception before authentication is a TLS alert or another protocol's bytes. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(cause instanceof DecoderException ? Reason.UNAUTHORIZED : classifyClosure(), cause.toString());
    }

    void close(Reason reasonForUnsentCalls, String cause) {
        if (!closed) {
            closed = true;
            link.onClosed(reasonForUnsentCalls, cause);
            if (channel != null) {
                channel.close();
            }
        }
    }
}
