/** Repairs a node's log, and the state, checkpoint and log of a replica that is out of service. */
package org.mailrewind.raft.recovery;
