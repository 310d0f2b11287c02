package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The id salt of the positions above {@code startPosition} and up to {@code endPosition}, which one leader has logged. Its row
 * never changes or expires. The positions below feature level 3 have no row, and the salt zero.
 */
record SaltRange(long startPosition, long endPosition, int salt) {
    static final SaltRange EMPTY = new SaltRange(0, 0, 0);

    static SaltRange readRange(Rows rows, long position) {
        try (Cursor cursor = rows.scan(META, Keys.of(Keys.ID_SALT, position), Keys.getEnd(Keys.ID_SALT))) {
            if (!cursor.next()) {
                return EMPTY;
            }
            Decoder in = new Decoder(cursor.getValue());
            SaltRange range =
                    new SaltRange(in.readVarint(), new Decoder(cursor.getKey(), 1).readOrdered(), in.readInt());
            return range.containsPosition(position) ? range : EMPTY;
        }
    }

    void writeRow(Rows rows) {
        rows.put(
                META,
                Keys.of(Keys.ID_SALT, endPosition),
                new Encoder().putVarint(startPosition).putVarint(salt).build());
    }

    boolean containsPosition(long position) {
        return position > startPosition && position <= endPosition;
    }
}
