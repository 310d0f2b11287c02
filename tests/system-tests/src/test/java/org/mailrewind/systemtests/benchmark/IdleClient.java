package org.mailrewind.systemtests.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.bench.incident.Incident;

/** A client that idles in an empty INBOX, and records when it is told of the first message. */
final class IdleClient extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int MAX_LINE_BYTES = 4096;

    final CompletableFuture<Boolean> idleConfirmation = new CompletableFuture<>();
    final CompletableFuture<Long> notificationNanos = new CompletableFuture<>();

    private final String address;
    private volatile int messageCount;
    private volatile boolean failed;

    IdleClient(String address) {
        this.address = address;
    }

    boolean isIdlingWith(int expectedMessageCount) {
        return !failed && messageCount == expectedMessageCount;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.pipeline().addFirst(new LineBasedFrameDecoder(MAX_LINE_BYTES));
        String commands = "a LOGIN " + address + " " + Incident.PASSWORD + "\r\na SELECT INBOX\r\nb IDLE\r\n";
        context.writeAndFlush(Unpooled.copiedBuffer(commands, US_ASCII));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        String line = bytes.toString(US_ASCII);
        if (line.startsWith("+")) {
            idleConfirmation.complete(true);
        } else if (line.endsWith(" EXISTS")) {
            messageCount = Integer.parseInt(line, 2, line.lastIndexOf(' '), 10);
            if (messageCount > 0) {
                notificationNanos.complete(System.nanoTime());
            }
        } else if (!line.startsWith("* ") && !line.startsWith("a OK")) {
            recordFailure(line);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        recordFailure("the server closed the connection");
    }

    private void recordFailure(String cause) {
        failed = true;
        idleConfirmation.completeExceptionally(new IOException("The session of " + address + " failed: " + cause));
    }
}
