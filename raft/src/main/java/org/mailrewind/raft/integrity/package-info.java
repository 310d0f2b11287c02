/** The evidence of what a replica has stored and applied, and the repairs that a contradiction requires. */
package org.mailrewind.raft.integrity;
