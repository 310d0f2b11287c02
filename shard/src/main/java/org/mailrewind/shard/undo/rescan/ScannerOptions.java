package org.mailrewind.shard.undo.rescan;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one node reaches rspamd.
 *
 * @param url the base address, or null if the node has no scanner
 * @param concurrency the requests in flight, for all shards together
 * @param timeout bounds one request and its answer
 */
public record ScannerOptions(@Nullable URI url, int concurrency, Duration timeout) {
    public static final ScannerOptions NONE = new ScannerOptions(null, 1, Duration.ofSeconds(1));
}
