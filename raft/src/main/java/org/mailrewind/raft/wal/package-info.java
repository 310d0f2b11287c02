/** The write-ahead log that all Raft groups of a node share. It knows nothing about the consensus library. */
package org.mailrewind.raft.wal;
