package org.mailrewind.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.Future;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection with blocking reads and writes on its own virtual thread, for protocols whose cost per request does not
 * matter. The socket is read only on demand, so a client cannot queue input.
 */
public final class BlockingConnection {
    /** Serves one connection, which is closed when the method ends. */
    public interface Handler {
        void serveConnection(BlockingConnection connection) throws IOException, InterruptedException;
    }

    private sealed interface Input {}

    private record Data(ByteBuffer bytes) implements Input {}

    private enum Signal implements Input {
        CLOSED,
        DRAINING
    }

    private static final Logger LOG = LoggerFactory.getLogger(BlockingConnection.class);
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(1);

    private final Connection connection;
    private final Channel channel;
    private final BlockingQueue<Input> inputs = new LinkedBlockingQueue<>();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long readDeadlineNs;
    private volatile boolean draining;

    private BlockingConnection(Connection connection) {
        this.connection = connection;
        channel = connection.getChannel();
    }

    /** Implements {@link Protocol#initializeConnection}. */
    public static void start(Connection connection, Handler handler) {
        BlockingConnection blocking = new BlockingConnection(connection);
        blocking.channel.config().setAutoRead(false);
        blocking.channel.pipeline().addLast(blocking.new InputHandler());
        Thread.startVirtualThread(() -> {
            try {
                handler.serveConnection(blocking);
            } catch (IOException | InterruptedException e) {
                LOG.debug("Closing the connection from {}: {}", connection.getClientAddress(), e.toString());
            } catch (RuntimeException e) {
                LOG.error("The connection from {} failed", connection.getClientAddress(), e);
            } finally {
                blocking.channel.close();
            }
        });
    }

    public InetAddress getClientAddress() {
        return connection.getClientAddress();
    }

    public boolean canStartTls() {
        return connection.canStartTls();
    }

    public boolean allowsPlaintextLogin() {
        return connection.allowsPlaintextLogin();
    }

    /**
     * Waits for the first byte of a request, and returns false instead once the listener drains.
     *
     * @param timeout covers the reads of the whole request, which then throw {@link SocketTimeoutException}
     */
    public boolean awaitRequest(Duration timeout) throws IOException, InterruptedException {
        readDeadlineNs = System.nanoTime() + timeout.toNanos();
        while (!draining && !buffer.hasRemaining()) {
            takeInput();
        }
        return !draining;
    }

    /** Returns the next byte without consuming it. Throws {@link EOFException} if the client has closed the connection. */
    public int peekByte() throws IOException, InterruptedException {
        while (!buffer.hasRemaining()) {
            takeInput();
        }
        return buffer.get(buffer.position()) & 0xFF;
    }

    public int readByte() throws IOException, InterruptedException {
        int value = peekByte();
        buffer.position(buffer.position() + 1);
        return value;
    }

    public void writeBytes(byte[] bytes) throws IOException, InterruptedException {
        awaitWrite(channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)));
    }

    /** Sends {@code reply} in plaintext, discards all input so far, and starts the handshake. */
    public void startTls(byte[] reply) throws IOException, InterruptedException {
        buffer.position(buffer.limit());
        awaitWrite(channel.eventLoop().submit(() -> {
            inputs.removeIf(Data.class::isInstance);
            connection.startTls(Unpooled.wrappedBuffer(reply));
            // The next write waits for the handshake, which needs the client's first record.
            channel.read();
        }));
    }

    private void takeInput() throws IOException, InterruptedException {
        if (inputs.isEmpty()) {
            channel.read();
        }
        long remainingNs = readDeadlineNs - System.nanoTime();
        switch (remainingNs > 0 ? inputs.poll(remainingNs, TimeUnit.NANOSECONDS) : null) {
            case null -> throw new SocketTimeoutException("the client's request timed out");
            case Data data -> buffer = data.bytes();
            case Signal.CLOSED -> throw new EOFException("the client has closed the connection");
            case Signal.DRAINING -> {}
        }
    }

    private static void awaitWrite(Future<?> write) throws IOException, InterruptedException {
        if (!write.await(WRITE_TIMEOUT.toMillis()) || !write.isSuccess()) {
            throw new IOException("a reply could not be sent within " + WRITE_TIMEOUT, write.cause());
        }
    }

    private final class InputHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            inputs.add(new Data(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes))));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            inputs.add(Signal.CLOSED);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event == Protocol.Event.DRAIN) {
                draining = true;
                inputs.add(Signal.DRAINING);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug(
                    "Closing the connection from {}: {}",
                    getClientAddress(),
                    cause.getClass().getName());
            context.close();
        }
    }
}
