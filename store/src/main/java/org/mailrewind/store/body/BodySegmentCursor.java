package org.mailrewind.store.body;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.ValuePointer;

/**
 * A scan whose values may be in segment files. It reads a file only when the value is requested.
 *
 * @param readAhead if not null, it precedes each {@link #readValue} of a body
 */
public record BodySegmentCursor(
        Cursor rows,
        Family family,
        BodySegmentFiles files,
        @Nullable BodySegmentReadAhead readAhead) implements Cursor {
    @Override
    public boolean next() {
        return rows.next();
    }

    @Override
    public byte[] getKey() {
        return rows.getKey();
    }

    @Override
    public byte[] getValue() {
        return Objects.requireNonNull(files.loadValue(family, rows.getValue()));
    }

    @Override
    public int readValue(byte[] target, int offset) {
        int rowBytes = rows.readValue(target, offset);
        ValuePointer pointer =
                rowBytes == ValuePointer.ENCODED_BYTES ? ValuePointer.decode(family, rows.getValue()) : null;
        if (pointer == null) {
            return rowBytes;
        }
        if (pointer.sizeBytes() <= target.length - offset) {
            if (readAhead != null && family == Family.BODIES) {
                readAhead.loadBlock(pointer);
            }
            files.readValue(pointer, target, offset);
        }
        return pointer.sizeBytes();
    }

    @Override
    public void close() {
        rows.close();
    }
}
