package org.mailrewind.shard.undo.rescan;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.security.SecretBox;

/**
 * How one node reaches rspamd.
 *
 * @param url the base address, or null if the node has no scanner
 * @param concurrency the most requests in flight, for all shards together
 * @param timeout bounds one request and its answer
 * @param keys decrypt the scan records
 */
public record ScannerOptions(@Nullable URI url, int concurrency, Duration timeout, List<SecretBox> keys) {
    public static final ScannerOptions NONE = new ScannerOptions(null, 1, Duration.ofSeconds(1), List.of());
}
