/** Assigns a step's mailboxes to workers and logs their results. All of its state can be computed again. */
package org.mailrewind.shard.undo.leader;
