/** Ordered rows in RocksDB: snapshots, atomic write batches and checkpoints. It knows nothing about mail. */
package org.mailrewind.store.kv;
