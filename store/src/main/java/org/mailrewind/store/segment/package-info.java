/**
 * Replay segments: local files that hold a range of positions' history and header fields in mailbox order, so that a
 * replay reads sequentially however much older mail the shard has (journal/design/replay-segments.md). They are derived from
 * the rows, never replicated, and never needed for a correct result.
 */
package org.mailrewind.store.segment;
