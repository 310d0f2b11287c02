/**
 * A shard's part in an undo. {@link org.mailrewind.shard.undo.UndoService} is the entry point. Dependencies point from
 * {@code leader} to {@code worker}, and from both to {@code state} and {@code pacing}.
 */
package org.mailrewind.shard.undo;
