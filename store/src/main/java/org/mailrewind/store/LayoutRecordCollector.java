package org.mailrewind.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.store.kv.Decoder;

/** Selects the cutovers and the records with layout events from history rows. It refuses a staged row, and too many bytes. */
final class LayoutRecordCollector implements Predicate<ByteRange> {
    /** The parsed records then need no reservation. */
    private static final int MAX_SIZE_BYTES = 32 * 1024;

    final List<HistoryRecord> records = new ArrayList<>();
    private final RecordOutline outline = new RecordOutline();
    private final long after;
    private final long last;
    private long sizeBytes;

    /** Collects the positions after {@code after} up to {@code last}. */
    LayoutRecordCollector(long after, long last) {
        this.after = after;
        this.last = last;
    }

    @Override
    public boolean test(ByteRange row) {
        Decoder in = new Decoder(row.getArray(), row.getStart());
        boolean isStaged = HistoryTable.readPreamble(in) != 0;
        long position =
                outline.read(row.getArray(), in.getOffset(), row.getEnd()).getPosition();
        if (position <= after || position > last) {
            return true;
        }
        if (!isStaged && (outline.hasLayoutEvents() || outline.getAction() == Verb.ActionCase.CUTOVER)) {
            sizeBytes += row.getLength();
            if (sizeBytes > MAX_SIZE_BYTES) {
                return false;
            }
            records.add(outline.parseRecord());
        }
        return !isStaged;
    }
}
