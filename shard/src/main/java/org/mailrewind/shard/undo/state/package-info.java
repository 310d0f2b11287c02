/** The undo's replicated state and its transitions. Deterministic; it runs on every replica's apply thread. */
package org.mailrewind.shard.undo.state;
