package org.mailrewind.shard.undo.state;

/** The result of applying one part of a mailbox's cutover. */
public enum CutoverOutcome {
    /** The mailbox is cut over, by this part or an earlier one, and needs no further part. */
    DONE,
    /** Build the next part from a new view. */
    CONTINUE,
    /** The mailbox was written after the part was built. Build the next one while its writes are held. */
    CONFLICT
}
