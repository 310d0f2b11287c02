package org.mailrewind.store;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.kv.Cursor;

/** A mailbox's history records in log order. */
public final class HistoryCursor implements Iterator<HistoryRecord>, AutoCloseable {
    private final HistoryTable table;
    private final Cursor cursor;
    private boolean onUnreadRow;

    HistoryCursor(HistoryTable table, Cursor cursor) {
        this.table = table;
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
        return table.decodeRecord(cursor.getValue());
    }

    @Override
    public void close() {
        cursor.close();
    }
}
