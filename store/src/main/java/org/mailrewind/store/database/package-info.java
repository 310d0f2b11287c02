/** One replica's RocksDB instance: writes, snapshots, checkpoints, checks and salvage. */
package org.mailrewind.store.database;
