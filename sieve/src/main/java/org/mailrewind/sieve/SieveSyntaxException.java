package org.mailrewind.sieve;

/** A script is invalid or uses an unsupported feature. The message starts with the line and column. */
public final class SieveSyntaxException extends Exception {
    private static final long serialVersionUID = 1;

    private final int line;
    private final int column;

    SieveSyntaxException(int line, int column, String reason) {
        super("line " + line + ", column " + column + ": " + reason);
        this.line = line;
        this.column = column;
    }

    /** Counted from 1. */
    public int getLine() {
        return line;
    }

    /** Counted from 1, in characters. */
    public int getColumn() {
        return column;
    }
}
