/**
 * The implementation of {@link org.mailrewind.raft.RaftNode} on SOFAJRaft. The library replicates the log, counts votes
 * and changes configurations; this package supplies its storage and transport, and decides when to campaign.
 */
package org.mailrewind.raft.jraft;
