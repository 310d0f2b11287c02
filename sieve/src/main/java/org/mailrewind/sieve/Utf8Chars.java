package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.mime.ByteRange;

/**
 * The characters of {@link ByteRange#toString}, decoded one piece at a time. A string would need up to four times the
 * size of a body. Fast for nearly sequential access. Not thread-safe.
 */
final class Utf8Chars implements CharSequence {
    static final int PIECE_BYTES = 32 * 1024;
    private static final int MAX_CONTINUATION_BYTES = 3;

    private record Piece(ByteRange bytes, int startIndex) {}

    private final List<Piece> pieces = new ArrayList<>();
    private int length;
    private int pieceIndex;
    private int textStartIndex;
    private String text = "";

    private Utf8Chars(ByteRange value) {
        for (int start = value.getStart(); start < value.getEnd(); ) {
            ByteRange bytes = new ByteRange(value.getArray(), start, findPieceEnd(value, start));
            pieces.add(new Piece(bytes, length));
            length += bytes.toString().length();
            start = bytes.getEnd();
        }
    }

    static CharSequence decode(ByteRange value) {
        return value.getLength() <= PIECE_BYTES ? value.toString() : new Utf8Chars(value);
    }

    /** No sequence, well-formed or not, continues into a byte that is no continuation or that follows three. */
    private static int findPieceEnd(ByteRange value, int start) {
        int end = Math.min(start + PIECE_BYTES, value.getEnd());
        int maxEnd = Math.min(end + MAX_CONTINUATION_BYTES, value.getEnd());
        while (end < maxEnd && (value.getArray()[end] & 0xC0) == 0x80) {
            end++;
        }
        return end;
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public char charAt(int index) {
        if (index < textStartIndex || index >= textStartIndex + text.length()) {
            loadPiece(index);
        }
        return text.charAt(index - textStartIndex);
    }

    private void loadPiece(int index) {
        while (index < pieces.get(pieceIndex).startIndex()) {
            pieceIndex--;
        }
        while (pieceIndex + 1 < pieces.size()
                && index >= pieces.get(pieceIndex + 1).startIndex()) {
            pieceIndex++;
        }
        textStartIndex = pieces.get(pieceIndex).startIndex();
        text = pieces.get(pieceIndex).bytes().toString();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return new StringBuilder(end - start).append(this, start, end);
    }

    @Override
    public String toString() {
        return subSequence(0, length).toString();
    }
}
