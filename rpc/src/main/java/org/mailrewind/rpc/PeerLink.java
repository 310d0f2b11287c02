package org.mailrewind.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.RpcException.Reason;

/**
 * The calls of one traffic class to one peer, across successive connections. Except for {@link #call}, everything runs
 * on one event loop.
 *
 * <p>Silence is counted in ticks, not in elapsed time, so a pause of this process does not condemn its peers. Once a
 * peer is silent, calls fail at once until a new connection has completed its handshake.
 */
final class PeerLink {
    static final int MAX_OUTSTANDING_BYTES = 2 * RpcClient.MAX_MESSAGE_BYTES;
    /** Charged per call in addition to its frame, which bounds the number of calls as well. */
    private static final int CALL_OVERHEAD_BYTES = 256;

    private static final long TICK_MILLIS = 100;
    private static final int TICKS_PER_KEEPALIVE = 3;
    private static final int MAX_SILENT_TICKS = 10;
    /** Replication and bulk calls gain nothing from an early failure, since no other peer can take them. */
    private static final int MAX_SILENT_TICKS_OF_TRANSFERS = 30;

    private static final int HANDSHAKE_TICKS_UNTIL_SUSPECTED = 20;
    private static final int MAX_HANDSHAKE_TICKS = 40;
    /** A connection without calls is closed after one to two of these, so a node keeps only those that it uses. */
    private static final long IDLE_CHECK_SECONDS = 30;

    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final NettyTransport transport;
    private final NodeAddress address;
    private final TrafficClass trafficClass;
    private final EventLoop eventLoop;
    private final int maxSilentTicks;
    private final BatchingQueue<Call<?>> submissions;
    private final AtomicLong outstandingBytes = new AtomicLong();
    private final Map<Integer, Call<?>> calls = new LinkedHashMap<>();

    private @Nullable ClientConnection connection;
    private @Nullable RpcException connectFailure;
    private long connectFailureNanos;
    private int nextCallId;
    private int silentTicks;
    private boolean tickScheduled;
    private boolean suspected;
    private boolean calledWhileSuspected;

    PeerLink(NettyTransport transport, NodeAddress address, TrafficClass trafficClass, EventLoop eventLoop) {
        this.transport = transport;
        this.address = address;
        this.trafficClass = trafficClass;
        this.eventLoop = eventLoop;
        this.maxSilentTicks = switch (trafficClass) {
            case CONTROL, DEFAULT, PATH_TEST -> MAX_SILENT_TICKS;
            case REPLICATION, BULK -> MAX_SILENT_TICKS_OF_TRANSFERS;
        };
        this.submissions = new BatchingQueue<>(eventLoop, this::start, this::flush);
    }

    /** Serializes {@code request} on the calling thread, so the caller may reuse its buffers on return. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            RpcMethod<Q, R> method, Q request, Duration timeout) {
        int size = request.getSerializedSize();
        if (size > RpcClient.MAX_MESSAGE_BYTES) {
            return refuse(Reason.TOO_LARGE, size + " bytes exceed the limit of " + RpcClient.MAX_MESSAGE_BYTES);
        }
        long cost = (long) Frames.HEADER_BYTES + size + CALL_OVERHEAD_BYTES;
        if (outstandingBytes.addAndGet(cost) > MAX_OUTSTANDING_BYTES) {
            outstandingBytes.addAndGet(-cost);
            return refuse(Reason.OVERLOADED, "more than " + MAX_OUTSTANDING_BYTES + " bytes are outstanding");
        }
        ByteBuf frame = Frames.encode(Frames.REQUEST, 0, method.getId(), request);
        Call<R> call = new Call<>(method, frame, System.nanoTime() + timeout.toNanos());
        submissions.add(call);
        return call.result;
    }

    private <R> CompletableFuture<R> refuse(Reason reason, String cause) {
        transport.countFailure(reason);
        return CompletableFuture.failedFuture(new RpcException(reason, "call to " + address + " refused: " + cause));
    }

    private void start(Call<?> call) {
        if (transport.isClosed()) {
            fail(call, Reason.UNREACHABLE, "the client is closed");
        } else if (suspected) {
            calledWhileSuspected = true;
            fail(call, Reason.UNREACHABLE, "the peer does not respond");
        } else if (connectFailure != null && System.nanoTime() - connectFailureNanos < RECONNECT_DELAY_NANOS) {
            fail(call, connectFailure.getReason(), String.valueOf(connectFailure.getMessage()));
        } else if (connection != null && connection.isAuthenticated() && connection.closeIfPeerOutdated()) {
            fail(call, Reason.UNAUTHORIZED, PeerAdmission.REFUSAL);
        } else if (connection != null && connection.isBacklogged()) {
            fail(call, Reason.OVERLOADED, "the peer has not read the requests of calls that timed out");
        } else {
            int callId = nextCallId++;
            calls.put(callId, call);
            long remainingNanos = call.deadlineNanos - System.nanoTime();
            call.timeoutTask = eventLoop.schedule(() -> expire(callId), remainingNanos, TimeUnit.NANOSECONDS);
            if (connection == null) {
                connect();
            } else if (connection.isAuthenticated()) {
                send(connection, callId, call);
            }
            scheduleTick();
        }
    }

    private void connect() {
        silentTicks = 0;
        connection = new ClientConnection(this, transport, address, eventLoop);
        connection.open();
        scheduleTick();
    }

    private static void send(ClientConnection target, int callId, Call<?> call) {
        ByteBuf frame = call.unsentFrame;
        if (frame != null) {
            call.unsentFrame = null;
            target.write(frame.setInt(Frames.CALL_ID_OFFSET, callId));
        }
    }

    private void flush() {
        if (connection != null && connection.isAuthenticated()) {
            connection.flush();
        }
    }

    private void expire(int callId) {
        Call<?> call = calls.remove(callId);
        if (call != null) {
            fail(call, call.unsentFrame == null ? Reason.TIMEOUT : Reason.UNREACHABLE, "timed out");
        }
    }

    private void scheduleTick() {
        if (!tickScheduled) {
            tickScheduled = true;
            eventLoop.schedule(this::checkLiveness, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkLiveness() {
        tickScheduled = false;
        ClientConnection current = connection;
        if (current == null || (current.isAuthenticated() && calls.isEmpty())) {
            silentTicks = 0;
            return;
        }
        silentTicks++;
        if (current.isAuthenticated()) {
            if (silentTicks >= maxSilentTicks) {
                reconnectToSilentPeer(current);
            } else if (silentTicks % TICKS_PER_KEEPALIVE == 0) {
                current.write(Frames.encodeKeepalive());
                current.flush();
            }
        } else if (silentTicks == HANDSHAKE_TICKS_UNTIL_SUSPECTED) {
            suspected = true;
            failAll(Reason.UNREACHABLE, "the peer does not respond");
        } else if (silentTicks >= MAX_HANDSHAKE_TICKS && calledWhileSuspected) {
            reconnectToSilentPeer(current);
        } else if (silentTicks >= MAX_HANDSHAKE_TICKS) {
            current.close(Reason.UNREACHABLE, "the handshake timed out");
        }
        scheduleTick();
    }

    private void reconnectToSilentPeer(ClientConnection current) {
        current.close(Reason.UNREACHABLE, "the peer does not respond");
        suspected = true;
        calledWhileSuspected = false;
        connect();
    }

    void onAuthenticated(ClientConnection source) {
        suspected = false;
        connectFailure = null;
        calls.forEach((callId, call) -> send(source, callId, call));
        source.flush();
        scheduleIdleCheck(source);
    }

    private void scheduleIdleCheck(ClientConnection checked) {
        int callIdBefore = nextCallId;
        eventLoop.schedule(
                () -> {
                    if (checked.equals(connection) && (nextCallId != callIdBefore || !calls.isEmpty())) {
                        scheduleIdleCheck(checked);
                    } else {
                        checked.close(Reason.UNREACHABLE, "the connection is idle");
                    }
                },
                IDLE_CHECK_SECONDS,
                TimeUnit.SECONDS);
    }

    void onBytesReceived() {
        silentTicks = 0;
    }

    void onResult(byte type, int callId, ByteBuffer payload) {
        Call<?> call = calls.remove(callId);
        if (call == null) {
            return;
        }
        switch (type) {
            case Frames.RESPONSE -> {
                try {
                    call.complete(payload);
                    release(call);
                } catch (InvalidProtocolBufferException e) {
                    fail(call, Reason.HANDLER_FAILED, "malformed response: " + e.getMessage());
                }
            }
            case Frames.UNKNOWN_METHOD -> fail(call, Reason.UNKNOWN_METHOD, "the peer does not serve the method");
            default ->
                fail(
                        call,
                        Reason.HANDLER_FAILED,
                        StandardCharsets.UTF_8.decode(payload).toString());
        }
    }

    void onClosed(Reason reasonForUnsentCalls, String cause) {
        boolean established = connection != null && connection.isAuthenticated();
        if (connection != null && !established) {
            connectFailure = new RpcException(reasonForUnsentCalls, cause);
            connectFailureNanos = System.nanoTime();
        }
        connection = null;
        suspected = false;
        failAll(reasonForUnsentCalls, cause);
        if (established && trafficClass == TrafficClass.CONTROL && !transport.isClosed()) {
            transport.notifyDisconnect(address);
        }
    }

    private void failAll(Reason reasonForUnsentCalls, String cause) {
        List<Call<?>> failed = List.copyOf(calls.values());
        calls.clear();
        for (Call<?> call : failed) {
            fail(call, call.unsentFrame == null ? Reason.CONNECTION_LOST : reasonForUnsentCalls, cause);
        }
    }

    private void fail(Call<?> call, Reason reason, String cause) {
        release(call);
        transport.countFailure(reason);
        call.result.completeExceptionally(
                new RpcException(reason, call.method.name() + " to " + address + " failed: " + cause));
    }

    private void release(Call<?> call) {
        outstandingBytes.addAndGet(-((long) call.frameBytes + CALL_OVERHEAD_BYTES));
        if (call.timeoutTask != null) {
            call.timeoutTask.cancel(false);
        }
        if (call.unsentFrame != null) {
            call.unsentFrame.release();
        }
    }

    void close() {
        eventLoop.execute(() -> {
            if (connection != null) {
                connection.close(Reason.UNREACHABLE, "the client is closed");
            }
        });
    }
}
