package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.HISTORY;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.segment.RecentVerbs;

/**
 * Reads the history rows that no replay segment holds, and their headers: by key if they are recent, and otherwise by
 * scanning. One thread uses an instance.
 */
final class HistoryRange implements AutoCloseable {
    /** For more rows, a scan is cheaper than point reads. */
    private static final int MAX_POINT_READ_COUNT = 64;

    private static final int INITIAL_ROW_BUFFER_BYTES = 512;

    /** Receives a row at the start of {@code bytes}, which is valid during the call only. */
    @FunctionalInterface
    interface RowVisitor {
        void visitRow(byte[] bytes, int sizeBytes);
    }

    private final Rows rows;
    private final MailboxId mailbox;
    private final @Nullable RecentVerbs recentVerbs;
    private @Nullable HeaderCursor headers;
    private boolean readsByKey;

    HistoryRange(Rows rows, MailboxId mailbox, @Nullable RecentVerbs recentVerbs) {
        this.rows = rows;
        this.mailbox = mailbox;
        this.recentVerbs = recentVerbs;
    }

    /** Visits the rows after position {@code after} up to {@code last}. */
    void visitRows(long after, long last, RowVisitor visitor) {
        long[] positions = recentVerbs == null ? null : recentVerbs.findPositions(mailbox.value(), after, last);
        if (positions != null && positions.length <= MAX_POINT_READ_COUNT) {
            readsByKey = true;
            for (long position : positions) {
                byte[] row = rows.get(HISTORY, Keys.ofPosition(mailbox, position));
                if (row != null) {
                    visitor.visitRow(row, row.length);
                }
            }
            readsByKey = false;
            return;
        }
        ValueBuffer buffer = new ValueBuffer(INITIAL_ROW_BUFFER_BYTES);
        try (Cursor cursor =
                rows.scan(HISTORY, Keys.ofPosition(mailbox, after + 1), Keys.ofPosition(mailbox, last + 1))) {
            while (cursor.next()) {
                int sizeBytes = buffer.read(cursor);
                visitor.visitRow(buffer.getArray(), sizeBytes);
            }
        }
    }

    /** Returns a header block, which is valid until the next call. Ascending ids are read sequentially. */
    ByteBuffer readHeader(EmailId id, Verification verification) {
        if (readsByKey) {
            return ByteBuffer.wrap(
                    new EmailTable(rows, mailbox).readHeader(id, verification).toByteArray());
        }
        if (headers == null) {
            headers = new EmailTable(rows, mailbox).openHeaders(id.value() - 1);
        }
        return headers.read(id, verification);
    }

    @Override
    public void close() {
        if (headers != null) {
            headers.close();
        }
    }
}
