/** Answers read requests from a consistent view of a shard. */
package org.mailrewind.shard.query;
