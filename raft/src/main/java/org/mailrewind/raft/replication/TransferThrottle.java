package org.mailrewind.raft.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Spaces out the chunks of all checkpoint transfers of a node, inbound and outbound. */
public final class TransferThrottle {
    private final long bytesPerSecond;
    private long nextChunkNanos = System.nanoTime();

    public TransferThrottle(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Completes with {@code chunk} once the chunks before it have had their share of time. */
    public CompletableFuture<GetFileResponse> delay(GetFileResponse chunk) {
        return new CompletableFuture<GetFileResponse>()
                .completeOnTimeout(chunk, reserveNanos(chunk.getData().size()), TimeUnit.NANOSECONDS);
    }

    private synchronized long reserveNanos(int bytes) {
        long now = System.nanoTime();
        long delayNanos = Math.max(0, nextChunkNanos - now);
        nextChunkNanos = now + delayNanos + TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
        return delayNanos;
    }
}
