/**
 * A shard's part in an undo. {@link org.mailrewind.shard.undo.UndoService} is the entry point. Dependencies point from
 * {@code leader} to {@code rescan} to {@code worker}, and from all three to {@code state} and {@code pacing}.
 */
package org.mailrewind.shard.undo;
