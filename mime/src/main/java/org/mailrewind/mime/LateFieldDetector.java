package org.mailrewind.mime;

import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Finds a header field that ends beyond an offset, in a header block of any size that arrives in pieces. */
public final class LateFieldDetector {
    private static final int MAX_NAME_LENGTH = 1000;

    private final int maxBytes;
    private final Predicate<String> isSelectedName;

    /** Without whitespace, of which any amount may precede the colon. */
    private final StringBuilder name = new StringBuilder();

    private long offset;
    private boolean isAtLineStart = true;
    private boolean isInName;
    private boolean isInSelectedField;

    public LateFieldDetector(int maxBytes, Predicate<String> isSelectedName) {
        this.maxBytes = maxBytes;
        this.isSelectedName = isSelectedName;
    }

    /** Consumes the next piece, and returns whether a selected field has a byte in it beyond {@code maxBytes}. */
    public boolean scanPiece(ByteBuffer piece) {
        while (piece.hasRemaining()) {
            char next = (char) (piece.get() & 0xFF);
            if (isAtLineStart && next != ' ' && next != '\t') {
                name.setLength(0);
                isInName = true;
                isInSelectedField = false;
            }
            isAtLineStart = next == '\n';
            if (isInName && (next == ':' || next == '\n')) {
                isInName = false;
                isInSelectedField = next == ':' && isSelectedName.test(name.toString());
            } else if (isInName && next > ' ' && name.length() < MAX_NAME_LENGTH) {
                name.append(next);
            }
            if (++offset > maxBytes && isInSelectedField) {
                return true;
            }
        }
        return false;
    }
}
