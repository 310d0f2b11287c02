package org.mailrewind.model.legacy;

import org.mailrewind.model.Message;

/**
 * Encodes {@link Message#interactionFlags}: what clients did with a displaced message (rule 6), together with the
 * number of the mailbox's last undo at that time. A cutover thereby expires every message's flags without writing any
 * message. The live mailbox stores them too, because a forwarded verb finds its message displaced.
 *
 * <p>From the lowest bit: two flags, 20 bits of the undo number, three flags, the low 38 bits of the time of
 * {@link #UNDECIDED_SEEN} in milliseconds, and one flag. Release 0.1.0 wrote the first two parts only.
 */
public final class InteractionFlags {
    /** Copied to a folder other than Junk and Trash. */
    static final long COPIED = 1;

    /** Named alone by a version 1 verb that added \Seen. */
    static final long SEEN_ALONE = 1 << 1;

    static final long OPENED = 1 << 22;

    /** The message, or its source, gained its \Seen flag while displaced, and has not been opened since. */
    static final long GAINED_SEEN = 1 << 23;

    /** Named alone by a verb that added \Seen. The next move, copy or deletion decides whether that was an opening. */
    static final long UNDECIDED_SEEN = 1 << 24;

    /** Opened while it had a retired UID, or {@link #OPENED} when the last cutover moved it. Only forwarded verbs read this. */
    static final long OPENED_WITH_RETIRED_UID = 1L << 63;

    private static final int UNDO_SHIFT = 2;
    private static final long UNDO_MASK = ((1L << 20) - 1) << UNDO_SHIFT;
    private static final int TIME_SHIFT = 25;
    private static final int TIME_BITS = 38;
    private static final long TIME_MASK = ((1L << TIME_BITS) - 1) << TIME_SHIFT;

    private InteractionFlags() {}

    /** Returns the flags and the time that were set since the cutover of undo {@code lastUndo}. */
    public static long getUnexpired(long encoded, long lastUndo) {
        return (encoded & UNDO_MASK) == encodeUndo(lastUndo) ? encoded & ~UNDO_MASK : 0;
    }

    /** Returns whether the message was copied while displaced, to a folder other than Junk and Trash, since that cutover. */
    public static boolean isCopied(Message message, long lastUndo) {
        return hasAny(message, lastUndo, COPIED);
    }

    /** Returns whether a client has opened the message since that cutover, or had when the cutover moved it. */
    public static boolean isOpened(Message message, long lastUndo) {
        return hasAny(message, lastUndo, OPENED | OPENED_WITH_RETIRED_UID);
    }

    static boolean hasAny(Message message, long lastUndo, long flags) {
        return (getUnexpired(message.interactionFlags(), lastUndo) & flags) != 0;
    }

    static Message add(Message message, long lastUndo, long flags) {
        return message.withInteractionFlags(
                encodeUndo(lastUndo) | getUnexpired(message.interactionFlags(), lastUndo) | flags);
    }

    static Message remove(Message message, long flags) {
        long mask = (flags & UNDECIDED_SEEN) == 0 ? flags : flags | TIME_MASK;
        long encoded = message.interactionFlags();
        return (encoded & mask) == 0 ? message : message.withInteractionFlags(encoded & ~mask);
    }

    /** Adds {@link #UNDECIDED_SEEN} at {@code timeMs}. A message that has the flag keeps its earlier time. */
    static Message addUndecidedSeen(Message message, long lastUndo, long timeMs) {
        return hasAny(message, lastUndo, UNDECIDED_SEEN)
                ? message
                : add(message, lastUndo, UNDECIDED_SEEN | ((timeMs << TIME_SHIFT) & TIME_MASK));
    }

    /** Returns the time from {@link #UNDECIDED_SEEN} to {@code timeMs}, which is negative if the clock was set back. */
    static long getUndecidedDurationMs(Message message, long timeMs) {
        int unusedBits = Long.SIZE - TIME_BITS;
        return ((timeMs - (message.interactionFlags() >>> TIME_SHIFT)) << unusedBits) >> unusedBits;
    }

    private static long encodeUndo(long undo) {
        return (undo << UNDO_SHIFT) & UNDO_MASK;
    }
}
