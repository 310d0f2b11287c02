/** The production {@link org.mailrewind.raft.RaftNode}, which assembles, supervises and restarts replicas. */
package org.mailrewind.raft.node;
