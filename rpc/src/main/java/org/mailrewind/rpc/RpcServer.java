package org.mailrewind.rpc;

import com.google.protobuf.MessageLite;

/** A node's single RPC port, on which all methods are multiplexed. Thread-safe. */
public interface RpcServer extends AutoCloseable {
    /** Returns the address under which peers know this node. */
    NodeAddress getAddress();

    /**
     * Starts serving {@code method}. Until then, its callers fail with {@link RpcException.Reason#UNKNOWN_METHOD}.
     *
     * @throws IllegalStateException if a method with the same id is already registered
     */
    <Q extends MessageLite, R extends MessageLite> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler);

    /** Closes the port and all inbound connections. */
    @Override
    void close();
}
