package org.mailrewind.rpc;

import java.util.concurrent.CompletableFuture;

/** The server side of an {@link RpcMethod}. */
@FunctionalInterface
public interface RpcHandler<Q, R> {
    /**
     * Starts handling a request. Runs on an I/O thread, in arrival order per connection, and must not block.
     *
     * <p>The future may complete on any thread and at any later time, so long polling is possible. An exception,
     * thrown or in the future, reaches the caller as {@link RpcException.Reason#HANDLER_FAILED}; expected refusals
     * belong in the response message.
     */
    CompletableFuture<R> handle(Q request);
}
