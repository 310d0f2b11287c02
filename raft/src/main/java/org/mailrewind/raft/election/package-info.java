/** Decides when a replica campaigns, and which candidates it may support. */
package org.mailrewind.raft.election;
