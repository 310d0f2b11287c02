package org.mailrewind.store;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.kv.Cursor;

/** A mailbox's history records in log order. */
public final class HistoryCursor implements Iterator<HistoryRecord>, AutoCloseable {
    private final Function<byte[], HistoryRecord> decoder;
    private final Cursor cursor;
    private boolean onUnreadRow;

    HistoryCursor(Function<byte[], HistoryRecord> decoder, Cursor cursor) {
        this.decoder = decoder;
        this.cursor = cursor;
    }

    @Override
    public boolean hasNext() {
        onUnreadRow = onUnreadRow || cursor.next();
        return onUnreadRow;
    }

    @Override
    public HistoryRecord next() {
        if (!hasNext()) {
            throw new NoSuchElementException("the history has no further record");
        }
        onUnreadRow = false;
        return decoder.apply(cursor.getValue());
    }

    @Override
    public void close() {
        cursor.close();
    }
}
