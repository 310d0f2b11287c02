package org.mailrewind.shard.replica;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;

/**
 * Decides whether a shard's time is in the future. A leader cannot tell that from its own clock being behind, and a
 * mistaken correction would erase the time index, so a majority of the voters must agree. Thread-safe.
 */
public final class ClockQuorum {
    /** A smaller error is ordinary skew, and passes by itself. */
    static final long TOLERANCE_MS = 1000;

    private static final Duration TIMEOUT = Duration.ofMillis(500);
    private static final RpcMethod<Empty, Int64Value> GET_CLOCK =
            RpcMethod.of("shard.GetClock", Empty.parser(), Int64Value.parser());

    private final RpcClient client;
    private final InstantSource clock;

    /** Also serves {@code clock} to the other nodes. */
    ClockQuorum(RpcServer server, RpcClient client, InstantSource clock) {
        this.client = client;
        this.clock = clock;
        server.register(GET_CLOCK, _ -> CompletableFuture.completedFuture(Int64Value.of(clock.millis())));
    }

    public boolean isAheadOfOwnClock(long shardTimeMs) {
        return shardTimeMs > clock.millis() + TOLERANCE_MS;
    }

    /** Completes with the least time that a majority of the clocks do not exceed, if the shard is ahead of that. */
    public CompletableFuture<OptionalLong> findCorrection(long shardTimeMs, List<NodeAddress> voters) {
        // A voter that does not answer counts against a correction.
        List<CompletableFuture<Long>> clocks = voters.stream()
                .map(voter -> client.call(voter, GET_CLOCK, Empty.getDefaultInstance(), TIMEOUT)
                        .thenApply(Int64Value::getValue)
                        .exceptionally(_ -> Long.MAX_VALUE))
                .toList();
        return CompletableFuture.allOf(clocks.toArray(CompletableFuture[]::new))
                .thenApply(_ -> clocks.stream()
                        .mapToLong(CompletableFuture::join)
                        .sorted()
                        .skip(voters.size() / 2)
                        .filter(timeMs -> timeMs < shardTimeMs - TOLERANCE_MS)
                        .findFirst());
    }
}
