package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.ReceivePacer;
import org.mailrewind.model.MailboxId;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Protocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames one connection's input and applies flow control; {@link SmtpSession} gives the commands their meaning.
 * Pipelined commands are answered in order, and only consecutive RCPTs run concurrently. Everything
 * runs on the channel's event loop.
 */
final class SmtpHandler extends ChannelInboundHandlerAdapter {
    static final int MAX_LINE_BYTES = 4096;
    static final int MAX_SYNTAX_ERROR_COUNT = 20;

    private static final Logger LOG = LoggerFactory.getLogger(SmtpHandler.class);

    /** Reading continues below this bound while a command waits, so that a disconnect is noticed. */
    private static final int MAX_BUFFERED_INPUT_BYTES = 16 * 1024;

    /** The start of each email, which is all of most emails, is received without waiting for a turn. */
    private static final int UNPACED_BYTES = 128 * 1024;

    private sealed interface State {}

    private enum Phase implements State {
        READING_COMMAND,
        SKIPPING_LONG_LINE,
        AWAITING_SHARD,
        CLOSED
    }

    private record ReadingContent(ContentReader reader, Supplier<CompletableFuture<?>> flush, Runnable onEnd)
            implements State {}

    private final ServerContext server;
    private final Connection connection;
    private final Channel channel;
    private final SmtpSession session;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private State state = Phase.READING_COMMAND;
    private int syntaxErrorCount;
    private boolean draining;
    private boolean inputEnded;
    private @Nullable MailboxId pacedMailbox;
    private long allowedBytes;
    private boolean awaitingTurn;

    SmtpHandler(ServerContext server, Connection connection) {
        this.server = server;
        this.connection = connection;
        channel = connection.getChannel();
        // Exim pipelines QUIT after the email and closes its half of the connection before it reads the replies.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        session = new SmtpSession(server, connection, this);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        session.sendGreeting();
        channel.flush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        allowedBytes -= ((ByteBuf) message).readableBytes();
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
        processInput();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // This event can fire inside a write of processInput, which is not reentrant.
        channel.eventLoop().execute(this::processInput);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == Protocol.Event.DRAIN) {
            draining = true;
            processInput();
        } else if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            processInput();
        } else if (event instanceof IdleStateEvent && state != Phase.AWAITING_SHARD) {
            closeAfter(Reply.IDLE_TIMEOUT);
            // A client that does not read would keep the reply, and with it the connection, pending.
            channel.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        state = Phase.CLOSED;
        input.release();
        input = Unpooled.EMPTY_BUFFER;
        session.resetTransaction();
    }

    /** Closing without a reply is safe in every state: the sender retries. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug(
                    "Connection from {} failed: {}",
                    connection.getClientAddress(),
                    cause.getClass().getName());
        } else {
            LOG.error("Closing the connection from {}", connection.getClientAddress(), cause);
        }
        close();
    }

    void send(Reply reply) {
        if (state != Phase.CLOSED) {
            server.metrics().recordReply(reply);
            channel.write(ByteBufUtil.writeUtf8(channel.alloc(), reply.format()));
            if (reply.isSyntaxError() && ++syntaxErrorCount == MAX_SYNTAX_ERROR_COUNT) {
                closeAfter(Reply.TOO_MANY_ERRORS);
            }
        }
    }

    /** Sends the replies so far, without waiting for those of the commands that are pipelined after them. */
    void flushReplies() {
        channel.flush();
    }

    /** Returns whether the client has closed its half of the connection, and all of its input has been consumed. */
    boolean isInputExhausted() {
        return inputEnded && !input.isReadable();
    }

    void closeAfter(Reply reply) {
        send(reply);
        close();
    }

    /** Ignores further input, and closes the connection once the replies so far are written. */
    void close() {
        state = Phase.CLOSED;
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    /** Drops pipelined plaintext, which must not pass for commands sent under TLS (RFC 3207 section 6). */
    void startTls() {
        input.skipBytes(input.readableBytes());
        connection.startTls(ByteBufUtil.writeUtf8(channel.alloc(), Reply.START_TLS.format()));
    }

    /** Returns false if the event loop is too busy for an email to {@code mailbox}, whose turns the email will take. */
    boolean tryAdmitEmail(MailboxId mailbox) {
        if (!server.receivePacer().admitsEmail(channel.eventLoop(), mailbox)) {
            return false;
        }
        pacedMailbox = mailbox;
        allowedBytes = UNPACED_BYTES;
        return true;
    }

    /**
     * Returns a future that completes when a received email may be delivered, or null if that would take too long. The
     * senders of a flood of small emails wait here, which keeps a pass of the event loop short.
     */
    @Nullable
    CompletableFuture<?> requestDeliveryTurn(int sizeBytes) {
        if (sizeBytes >= UNPACED_BYTES || pacedMailbox == null) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> started = new CompletableFuture<>();
        boolean isAdmitted = server.receivePacer()
                .tryRequestDeliveryTurn(channel.eventLoop(), pacedMailbox, sizeBytes, () -> {
                    started.complete(null);
                    return scheduleTurnEnd();
                });
        return isAdmitted ? started : null;
    }

    /**
     * Gives the input to {@code reader} until it finishes, and then runs {@code onEnd}. After each piece of input it waits
     * for the future from {@code flush}.
     */
    void readContent(ContentReader reader, Supplier<CompletableFuture<?>> flush, Runnable onEnd) {
        if (state != Phase.CLOSED) {
            state = new ReadingContent(reader, flush, onEnd);
        }
    }

    /** Consumes the next line and returns its argument, if the line has arrived and is the command {@code name}. */
    @Nullable
    String pollCommandArgument(String name) {
        int lineBytes = input.bytesBefore((byte) '\n') + 1;
        if (lineBytes > MAX_LINE_BYTES) {
            return null;
        }
        String line = input.toString(input.readerIndex(), lineBytes, UTF_8);
        if (!line.regionMatches(true, 0, name + " ", 0, name.length() + 1)) {
            return null;
        }
        input.skipBytes(lineBytes);
        return line.substring(name.length()).strip();
    }

    /** Reads no command until {@code future} completes, and then runs {@code continuation} unless closed. */
    <T> void await(CompletableFuture<T> future, Consumer<T> continuation) {
        state = Phase.AWAITING_SHARD;
        future.thenAcceptAsync(
                        result -> {
                            if (state == Phase.AWAITING_SHARD) {
                                state = Phase.READING_COMMAND;
                                continuation.accept(result);
                                processInput();
                            }
                        },
                        channel.eventLoop())
                .exceptionally(failure -> {
                    channel.pipeline().fireExceptionCaught(failure);
                    return null;
                });
    }

    /** Like {@link #await}, but runs {@code continuation} at once if {@code future} has completed normally. */
    void runAfter(CompletableFuture<?> future, Runnable continuation) {
        if (future.state() == Future.State.SUCCESS) {
            continuation.run();
        } else {
            await(future, _ -> continuation.run());
        }
    }

    private void processInput() {
        boolean progressed = true;
        while (progressed && channel.isWritable()) {
            progressed = switch (state) {
                case ReadingContent content -> consumeContent(content);
                case Phase.READING_COMMAND, Phase.SKIPPING_LONG_LINE -> consumeLine();
                case Phase.AWAITING_SHARD, Phase.CLOSED -> false;
            };
        }
        if (inputEnded && !progressed && state != Phase.AWAITING_SHARD && state != Phase.CLOSED) {
            close();
        }
        if (!input.isReadable() || state == Phase.CLOSED) {
            input.release();
            input = Unpooled.EMPTY_BUFFER;
        } else if (input.refCnt() == 1) {
            input.discardSomeReadBytes();
        }
        channel.config().setAutoRead(!awaitingTurn && input.readableBytes() < MAX_BUFFERED_INPUT_BYTES);
        // The replies to a group of pipelined commands share one packet (RFC 2920 section 3.2).
        if (state != Phase.AWAITING_SHARD || !input.isReadable()) {
            channel.flush();
        }
    }

    private void requestTurnIfDue() {
        if (allowedBytes <= 0 && !awaitingTurn && pacedMailbox != null) {
            awaitingTurn = true;
            server.receivePacer().requestTurn(channel.eventLoop(), pacedMailbox, this::startTurn);
        }
    }

    /** A turn lasts for a pass of the event loop. A slow sender keeps the rest of its allowance without holding it. */
    private CompletableFuture<?> startTurn() {
        awaitingTurn = false;
        allowedBytes = ReceivePacer.TURN_BYTES;
        channel.config().setAutoRead(true);
        return scheduleTurnEnd();
    }

    private CompletableFuture<?> scheduleTurnEnd() {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        channel.eventLoop().schedule(() -> ended.complete(null), 1, TimeUnit.MILLISECONDS);
        return ended;
    }

    private boolean consumeContent(ReadingContent content) {
        boolean hasEnded = content.reader().readContent(input);
        CompletableFuture<?> flushed = content.flush().get();
        if (hasEnded) {
            state = Phase.READING_COMMAND;
            runAfter(flushed, content.onEnd());
        } else {
            requestTurnIfDue();
            runAfter(flushed, () -> state = content);
        }
        return hasEnded;
    }

    private boolean consumeLine() {
        if (draining) {
            closeAfter(Reply.SHUTTING_DOWN);
            return false;
        }
        int lineBytes = input.bytesBefore((byte) '\n') + 1;
        if (lineBytes == 0) {
            if (input.readableBytes() >= MAX_LINE_BYTES) {
                input.skipBytes(input.readableBytes());
                state = Phase.SKIPPING_LONG_LINE;
            }
            return false;
        }
        if (state == Phase.SKIPPING_LONG_LINE || lineBytes > MAX_LINE_BYTES) {
            input.skipBytes(lineBytes);
            state = Phase.READING_COMMAND;
            send(new Reply(500, "5.5.2 A command line must not exceed " + MAX_LINE_BYTES + " bytes"));
        } else {
            session.executeCommand(
                    input.readCharSequence(lineBytes, UTF_8).toString().strip());
        }
        return true;
    }
}
