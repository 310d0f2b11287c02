/** Monitoring of the free space and the sync latency of a node's disk, and the limits that follow from them. */
package org.mailrewind.raft.disk;
