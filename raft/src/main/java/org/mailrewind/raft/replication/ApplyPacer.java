package org.mailrewind.raft.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.concurrent.TimeUnit;

/**
 * Makes a follower apply in batches, by withholding the leader's commit index for a moment. No client waits for a
 * follower's state, and each batch costs a context switch and a store write. Thread-safe.
 */
public final class ApplyPacer {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MAX_BATCH_BYTES = 512 << 10;

    private long lastReleaseNanos = System.nanoTime();
    private long withheldBytes;

    /** Returns {@code request}, or a copy that announces no commit. Requests without entries always pass. */
    public synchronized AppendEntriesRequest pace(AppendEntriesRequest request) {
        long now = System.nanoTime();
        withheldBytes += request.getData().size();
        if (request.getEntriesCount() > 0
                && now - lastReleaseNanos < INTERVAL_NANOS
                && withheldBytes < MAX_BATCH_BYTES) {
            return request.toBuilder().setCommittedIndex(0).build();
        }
        lastReleaseNanos = now;
        withheldBytes = 0;
        return request;
    }
}
