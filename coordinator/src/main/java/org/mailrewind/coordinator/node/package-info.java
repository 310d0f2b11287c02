/** What each process runs to be part of a cluster: heartbeats, the topology, and its local replicas. */
package org.mailrewind.coordinator.node;
