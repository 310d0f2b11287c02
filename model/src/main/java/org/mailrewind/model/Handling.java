package org.mailrewind.model;

/**
 * Encodes {@link Message#handling}: marks, together with the number of the mailbox's last undo when they were set. A
 * cutover thereby expires every message's marks without writing any message.
 */
public final class Handling {
    static final int COPIED = 1;
    static final int OPENED = 2;

    private static final int MARK_BITS = 2;

    private Handling() {}

    /** Returns the marks that were set since the cutover of undo {@code lastUndo}. */
    public static int getMarks(long handling, long lastUndo) {
        return handling >>> MARK_BITS == lastUndo ? (int) (handling & (COPIED | OPENED)) : 0;
    }

    static long addMark(long handling, long lastUndo, int mark) {
        return lastUndo << MARK_BITS | getMarks(handling, lastUndo) | mark;
    }
}
