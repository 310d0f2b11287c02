/** A replica's directory, and the scheduling, verification and download of its checkpoints. */
package org.mailrewind.raft.checkpoint;
