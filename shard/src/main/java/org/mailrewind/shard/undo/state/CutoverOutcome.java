package org.mailrewind.shard.undo.state;

/** The result of applying one mailbox's cutover, or one part of its stage. */
public enum CutoverOutcome {
    /** Applied, by this command or an earlier one. */
    APPLIED,
    /** The mailbox has newer verbs: replay them and try again. */
    CONFLICT,
    /** The rows of an earlier stage are being cleaned up: send the same command again shortly. */
    BUSY,
    /** The stage can no longer be published: start a new one. */
    STAGE_LOST,
    /** The cutover no longer fits one command, and nothing was proposed: stage it. */
    TOO_LARGE
}
