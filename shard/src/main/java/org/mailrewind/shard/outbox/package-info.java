/** Hands the outbox entries of the shards that a node leads to the relay. */
package org.mailrewind.shard.outbox;
