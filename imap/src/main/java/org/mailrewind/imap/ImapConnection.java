package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.command.CommandDispatcher;
import org.mailrewind.imap.session.PageMemory;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.TimeSlice;
import org.mailrewind.imap.session.Transport;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Protocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a channel to its session. The event loop only queues bytes. Commands run one after another on a virtual
 * thread, which starts when there is work and ends when there is none, so an idle connection holds no stack.
 */
final class ImapConnection extends SimpleChannelInboundHandler<ByteBuf> implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(ImapConnection.class);
    private static final ThreadFactory SESSION_THREADS =
            Thread.ofVirtual().name("imap-session").factory();
    /** How long a closing connection waits for the client to read the last responses. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

    /** How long input is discarded before a close, which would otherwise reset the connection and lose the BYE. */
    private static final Duration LINGER_TIME = Duration.ofSeconds(1);

    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** What a session holds while its client does not read: the smallest page, and the buffers of its output. */
    private static final int BLOCKED_SESSION_BYTES = 192 * 1024;

    private static final long UNRESERVED_BLOCK_MS = 1000;
    private static final long MAX_BLOCK_WITH_SCARCE_MEMORY_MS = 60_000;

    private final Connection connection;
    private final Channel channel;
    private final ImapOptions options;
    private final CommandDispatcher dispatcher;
    private final InputQueue input;
    private final long connectNanos = System.nanoTime();
    private final Session session;
    /** The wake-ups that the session's thread has not handled. The thread exists while this is above zero. */
    private final AtomicInteger wakeUpCount = new AtomicInteger();

    private volatile boolean plaintextLoginAllowed;
    private volatile boolean tlsAvailable;
    private volatile boolean authenticated;
    private volatile boolean draining;
    private volatile long lastActivityNanos;
    private volatile boolean inputEnded;
    private long probeIntervalStartNanos;
    /** Accessed on the event loop only. */
    private @Nullable Future<?> timeoutTask;

    ImapConnection(
            Connection connection, ImapOptions options, Session.Services services, CommandDispatcher dispatcher) {
        super(ByteBuf.class);
        this.connection = connection;
        this.channel = connection.getChannel();
        this.options = options;
        this.dispatcher = dispatcher;
        this.input = new InputQueue(channel);
        this.session = new Session(services, this);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        // A client may send its commands and shut down its output before it reads the responses.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        readTlsState();
        scheduleTimeoutCheck(options.loginTimeout());
        channel.writeAndFlush(encode("* OK [CAPABILITY " + session.getCapabilities() + "] Mailrewind ready\r\n"));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        lastActivityNanos = System.nanoTime();
        input.add(ByteBufUtil.getBytes(bytes));
        // Tasks run after all ready sockets have been read, so their sessions share one wake-up of a carrier thread.
        context.executor().execute(this::wakeUp);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            endInput("Connection closed by the client");
        } else if (event == Protocol.Event.DRAIN) {
            draining = true;
            wakeUp();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelTimeoutCheck();
        endInput("Connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The message of a TLS error can hold the received bytes, and so a password.
        LOG.debug(
                "Closing the IMAP connection from {}: {}",
                getClientAddress(),
                cause.getClass().getName());
        channel.close();
    }

    @Override
    public byte[] readLine(int maxBytes) {
        return TimeSlice.excludeWait(() -> input.readLine(maxBytes, this::reserveBytes));
    }

    @Override
    public void readBytes(long sizeBytes, Consumer<ByteBuffer> consumer) {
        TimeSlice.excludeWait(() -> input.readBytes(sizeBytes, consumer));
    }

    @Override
    public void reserveBytes(int sizeBytes) {
        try {
            session.getResources().holdCommand(sizeBytes);
        } catch (OverloadedException _) {
            throw ImapException.bye("[UNAVAILABLE] Server has no free memory for so long a command; try again later");
        }
    }

    @Override
    public void requestLiteral() {
        session.getWriter().writeLine("+ Ready for the literal");
        session.getWriter().flush();
    }

    @Override
    public InetAddress getClientAddress() {
        return connection.getClientAddress();
    }

    @Override
    public boolean allowsPlaintextLogin() {
        return plaintextLoginAllowed;
    }

    @Override
    public boolean canStartTls() {
        return tlsAvailable;
    }

    @Override
    public void startTls(String reply) {
        channel.eventLoop()
                .submit(() -> {
                    input.clear();
                    connection.startTls(encode(reply));
                    readTlsState();
                })
                .syncUninterruptibly();
    }

    @Override
    public void send(ByteBuf bytes) {
        if (!channel.isActive()) {
            bytes.release();
            throw ImapException.bye("Connection closed");
        }
        ChannelFuture written = channel.writeAndFlush(bytes);
        // The timeout check closes the channel of a client that stops reading, which completes the future.
        if (!channel.isWritable()) {
            TimeSlice.excludeWait(() -> awaitWrite(written));
        }
        if (!session.getIdleWatcher().isIdling()) {
            lastActivityNanos = System.nanoTime();
        }
    }

    /** Disconnects a slow client only if the memory that it blocks is needed. */
    private void awaitWrite(ChannelFuture written) {
        if (written.awaitUninterruptibly(UNRESERVED_BLOCK_MS)) {
            return;
        }
        try (MemoryBudget.Reservation memory =
                MemoryBudget.PROCESS.openReservation(session.getResources().getMemoryOwner())) {
            for (boolean mayWait = memory.tryGrow(BLOCKED_SESSION_BYTES); mayWait; mayWait = !PageMemory.isScarce()) {
                if (written.awaitUninterruptibly(MAX_BLOCK_WITH_SCARCE_MEMORY_MS)) {
                    return;
                }
            }
        }
        channel.close();
        throw ImapException.bye("The client does not read, and memory is scarce");
    }

    @Override
    public void yieldIfDue() {
        long nowNanos = System.nanoTime();
        long sliceNanos = TimeSlice.getElapsedNanos(nowNanos);
        if (sliceNanos < TIME_SLICE_NANOS) {
            return;
        }
        if (!channel.isActive()) {
            throw ImapException.bye("Connection closed");
        }
        // Only a write tells a client that has left from one that has shut down its output and still reads.
        if (inputEnded && nowNanos - probeIntervalStartNanos > PROBE_INTERVAL_NANOS) {
            probeIntervalStartNanos = nowNanos;
            if (!session.getWriter().isInsideResponse()) {
                session.getWriter().writeStatus("*", "OK", "Still working");
            }
            session.getWriter().flush();
        }
        try {
            Thread.sleep(Duration.ofNanos(SlicePacer.PROCESS.finishSlice(sliceNanos, nowNanos)));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        TimeSlice.restart();
    }

    @Override
    public void scheduleWakeUp(Duration delay) {
        if (delay.isZero()) {
            wakeUp();
        } else if (channel.isActive()) {
            channel.eventLoop().schedule(this::wakeUp, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void wakeUp() {
        if (wakeUpCount.getAndIncrement() == 0) {
            SESSION_THREADS.newThread(this::runSession).start();
        }
    }

    /** Leaves {@code wakeUpCount} above zero when the session ends, so that no thread starts again. */
    private void runSession() {
        boolean open = false;
        try {
            int handledCount;
            do {
                handledCount = wakeUpCount.get();
                handlePendingWork();
            } while (wakeUpCount.addAndGet(-handledCount) > 0);
            open = true;
        } catch (ImapException e) {
            LOG.debug("IMAP session from {} ended: {}", getClientAddress(), e.getText());
        } finally {
            if (!open) {
                closeAfterOutput();
                session.getResources().close();
            }
        }
    }

    /** Throws a BYE if the session has ended. */
    private void handlePendingWork() {
        while (!session.isClosing() && !draining && input.isReadable()) {
            TimeSlice.restart();
            probeIntervalStartNanos = System.nanoTime();
            dispatcher.executeNextCommand(session);
            session.getResources().endCommand();
            session.reserveState();
            authenticated = session.isAuthenticated();
            session.getWriter().flush();
        }
        session.getResources().getSectionCache().expireUnusedEntry();
        if (draining) {
            session.close("[UNAVAILABLE] Server is shutting down; connect again");
        } else if (!session.isClosing()) {
            dispatcher.handleWakeUp(session);
            session.reserveState();
        }
        session.getWriter().flush();
        if (session.isClosing()) {
            throw ImapException.bye("Session closed");
        }
    }

    private void closeAfterOutput() {
        session.getIdleWatcher().cancelWatch();
        boolean lingers = input.hasUnconsumedBytes();
        input.end("Connection closed");
        input.clear();
        if (channel.isActive()) {
            scheduleClose(CLOSE_TIMEOUT);
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                    .addListener(_ -> scheduleClose(lingers ? LINGER_TIME : Duration.ZERO));
        }
    }

    private void scheduleClose(Duration delay) {
        Future<?> task = channel.eventLoop().schedule(() -> channel.close(), delay.toNanos(), TimeUnit.NANOSECONDS);
        channel.closeFuture().addListener(_ -> task.cancel(false));
    }

    private void endInput(String reason) {
        inputEnded = true;
        input.end(reason);
        wakeUp();
    }

    private void checkTimeout() {
        Duration remaining = authenticated
                ? options.inactivityTimeout().minusNanos(System.nanoTime() - lastActivityNanos)
                : options.loginTimeout().minusNanos(System.nanoTime() - connectNanos);
        if (remaining.isPositive()) {
            scheduleTimeoutCheck(remaining);
        } else if (channel.isWritable()) {
            endInput(
                    authenticated
                            ? "Logged out after " + options.inactivityTimeout().toSeconds() + " seconds of inactivity"
                            : "No login within " + options.loginTimeout().toSeconds() + " seconds");
            scheduleClose(CLOSE_TIMEOUT);
        } else {
            channel.close();
        }
    }

    /** A login does not reschedule the check, so no delay may exceed the inactivity timeout. */
    private void scheduleTimeoutCheck(Duration delay) {
        long delayNanos = Math.min(delay.toNanos(), options.inactivityTimeout().toNanos());
        timeoutTask = channel.eventLoop().schedule(this::checkTimeout, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void cancelTimeoutCheck() {
        if (timeoutTask != null) {
            timeoutTask.cancel(false);
        }
    }

    private void readTlsState() {
        plaintextLoginAllowed = connection.allowsPlaintextLogin();
        tlsAvailable = connection.canStartTls();
    }

    private static ByteBuf encode(String ascii) {
        return Unpooled.wrappedBuffer(ascii.getBytes(US_ASCII));
    }
}
