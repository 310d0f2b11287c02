/** The RocksDB layout of a shard replica. */
package org.mailrewind.store;
