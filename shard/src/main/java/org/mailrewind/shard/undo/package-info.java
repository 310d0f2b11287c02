/**
 * A shard's part in an undo. {@link org.mailrewind.shard.undo.UndoService} is the entry point.
 *
 * <p>The replicated half ({@code DirectiveApplier}, {@code CutoverApplier}) runs on every replica's apply thread. The
 * working half ({@code StepJob} and its processors) runs on the leader only, holds nothing that cannot be computed again,
 * and changes state only by proposing commands.
 */
package org.mailrewind.shard.undo;
