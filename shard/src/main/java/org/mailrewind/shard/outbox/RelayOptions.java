package org.mailrewind.shard.outbox;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/**
 * How one node sends outgoing mail.
 *
 * @param address the relay's SMTP port, or null if the node has none; the entries then stay queued
 * @param rejectDelay how long a rejection stays queued before the first attempt
 * @param retryInterval the pause before a deferred entry, or an unreachable relay, is tried again
 */
public record RelayOptions(@Nullable NodeAddress address, Duration rejectDelay, Duration retryInterval) {
    public static final Duration DEFAULT_RETRY_INTERVAL = Duration.ofSeconds(10);
}
