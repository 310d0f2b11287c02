package org.mailrewind.mime;

/**
 * Iterates over the fields of a header block without allocating. Lines end with CRLF or a bare LF. A line that has no
 * colon is skipped. Iteration stops at the first blank line, so the input may be a whole email.
 */
public final class HeaderCursor {
    private final byte[] bytes;
    private final int blockStart;
    private final int limit;
    private int fieldStart;
    private int colonIndex;
    private int nameEnd;
    private int firstLineEnd;
    private int fieldEnd;

    HeaderCursor(ByteRange block) {
        bytes = block.getArray();
        limit = block.getEnd();
        blockStart = block.getStart();
        fieldEnd = blockStart;
    }

    /** Moves to the next field; returns false at the end of the block. */
    public boolean advance() {
        while (!isBlockEnd(fieldEnd)) {
            fieldStart = fieldEnd;
            firstLineEnd = Bytes.find(bytes, fieldStart, limit, '\n');
            int next = firstLineEnd + 1;
            while (next < limit && (bytes[next] == ' ' || bytes[next] == '\t')) {
                next = Bytes.find(bytes, next, limit, '\n') + 1;
            }
            fieldEnd = Math.min(next, limit);
            colonIndex = Bytes.find(bytes, fieldStart, firstLineEnd, ':');
            nameEnd = Bytes.skipTrailingWhitespace(bytes, fieldStart, colonIndex);
            if (colonIndex < firstLineEnd && nameEnd > fieldStart) {
                return true;
            }
        }
        return false;
    }

    private boolean isBlockEnd(int index) {
        return index >= limit
                || bytes[index] == '\n'
                || (bytes[index] == '\r' && index + 1 < limit && bytes[index + 1] == '\n');
    }

    int findSlot(HeaderNames names) {
        return names.findSlot(bytes, fieldStart, nameEnd - fieldStart);
    }

    byte[] getArray() {
        return bytes;
    }

    int getValueStart() {
        return colonIndex + 1;
    }

    /** Returns the index of the field's first line feed, or the end of the block. */
    int getFirstLineEnd() {
        return firstLineEnd;
    }

    int getFieldEnd() {
        return fieldEnd;
    }

    /** Returns the offset of the field's name in the header block. */
    public int getStartOffset() {
        return fieldStart - blockStart;
    }

    /** Returns the offset after the field's last line break. */
    public int getEndOffset() {
        return fieldEnd - blockStart;
    }

    public int getNameLength() {
        return nameEnd - fieldStart;
    }

    /** Compares the current field's name with an ASCII name, ignoring letter case. */
    public boolean hasName(String name) {
        return HeaderField.equalsIgnoreCase(bytes, fieldStart, nameEnd, name);
    }

    public HeaderField getField() {
        return new HeaderField(bytes, fieldStart, nameEnd, colonIndex + 1, fieldEnd);
    }
}
