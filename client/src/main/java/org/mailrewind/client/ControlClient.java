package org.mailrewind.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;

/** Executes operator and coordinator requests on one shard. Thread-safe and non-blocking. */
public interface ControlClient {
    /**
     * Sends {@code request} to the shard's leader, retrying until {@code timeout}.
     *
     * <p>The future may complete on an event loop. It fails with {@link RefusedException} or {@link
     * UnavailableException}, so a response never has a {@code failure}.
     */
    CompletableFuture<ControlResponse> call(ControlRequest request, Duration timeout);
}
