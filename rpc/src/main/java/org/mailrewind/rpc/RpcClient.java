package org.mailrewind.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Calls methods on other nodes. Connections are opened on demand and shared. Thread-safe. */
public interface RpcClient extends AutoCloseable {
    /** The largest serialized request or response. */
    int MAX_MESSAGE_BYTES = 64 << 20;

    /** Makes a request fill a jumbo frame, so that it fails on a path that drops only large packets. */
    ByteString PATH_TEST_PADDING = ByteString.copyFrom(new byte[10_000]);

    /**
     * Sends {@code request} at most once, and serializes it before returning. Never blocks and never throws.
     *
     * <p>The future completes within {@code timeout}, usually on an I/O thread, so its callbacks must not block. It
     * fails only with {@link RpcException}. A call to a frozen peer fails before its timeout, as soon as the
     * connection's liveness probe expires; a long poll on a healthy peer does not.
     */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout);

    /**
     * Tells {@code listener}, which must not block, of each peer whose established {@link TrafficClass#CONTROL}
     * connection ends. It is only a hint: the peer may be alive, and a transport without connections gives none.
     */
    default void addDisconnectListener(Consumer<NodeAddress> listener) {}

    /** Closes all connections and fails the outstanding calls. */
    @Override
    void close();
}
