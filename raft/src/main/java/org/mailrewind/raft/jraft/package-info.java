/**
 * The adapter for SOFAJRaft. The library replicates the log, counts votes and changes configurations; this package
 * supplies its storage, timers and transport.
 */
package org.mailrewind.raft.jraft;
