/** The rule that keeps a replica with an old or empty disk from undoing what it once promised. No I/O. */
package org.mailrewind.raft.fence;
