/** What a shard replica offers to the undo engine, which adds its own commands and rows to the state machine. */
package org.mailrewind.shard.extension;
