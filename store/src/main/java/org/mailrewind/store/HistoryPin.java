package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.RowReader;

/** The arguments of a {@link ShardWriter#pinHistory}. */
record HistoryPin(long undo, long from, long to) {
    static List<HistoryPin> listAll(RowReader rows) {
        List<HistoryPin> pins = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(META, Keys.start(Keys.PIN).build())) {
            while (cursor.next()) {
                Decoder value = new Decoder(cursor.getValue());
                pins.add(new HistoryPin(
                        new Decoder(cursor.getKey(), 1).readOrdered(), value.readVarint(), value.readVarint()));
            }
        }
        return pins;
    }

    /** Includes {@code from}, at which the horizon's time could still pass the undo's rewind time. */
    boolean contains(long position) {
        return position >= from && position < to;
    }
}
