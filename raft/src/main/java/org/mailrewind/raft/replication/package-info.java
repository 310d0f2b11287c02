/**
 * A leader's proposals, heartbeats, read barriers and membership changes, and the pace at which followers get entries.
 */
package org.mailrewind.raft.replication;
