package org.mailrewind.store.cutover;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.mailrewind.store.OverlayRows;
import org.mailrewind.store.cutover.RecordedRows.Row;

/** The rows of a cutover that no part has taken yet. */
final class PartQueue {
    private final Deque<Row> rows = new ArrayDeque<>();
    private final boolean isStaged;
    private final int maxPartRowCount;
    private final int maxPartSizeBytes;
    private long sizeBytes;

    /** @param isStaged whether the rows go to the mailbox's overlay */
    PartQueue(boolean isStaged, int maxPartRowCount, int maxPartSizeBytes) {
        this.isStaged = isStaged;
        this.maxPartRowCount = maxPartRowCount;
        this.maxPartSizeBytes = maxPartSizeBytes;
    }

    /** Returns whether the queued rows exceed the limits of one part. */
    boolean exceedsPart() {
        return rows.size() > maxPartRowCount || sizeBytes > maxPartSizeBytes;
    }

    void addRow(Row row) {
        enqueueRow(
                isStaged ? new Row(OverlayRows.toOverlayKey(row.key()), OverlayRows.toOverlayValue(row.value())) : row);
    }

    /** Counts bytes that the only part of a direct cutover carries in its seal. */
    void addSealBytes(int byteCount) {
        sizeBytes += byteCount;
    }

    void addRows(List<Row> addedRows) {
        for (Row row : addedRows) {
            addRow(row);
        }
    }

    /** Takes back the staged write of the row with {@code key}. */
    void withdrawRow(byte[] key) {
        enqueueRow(new Row(OverlayRows.toOverlayKey(key), null));
    }

    /** Removes and returns the rows of one part. They exceed the size limit by at most one row. */
    List<Row> takePart() {
        List<Row> part = new ArrayList<>(Math.min(rows.size(), maxPartRowCount));
        long minRemainingBytes = sizeBytes - maxPartSizeBytes;
        while (!rows.isEmpty() && part.size() < maxPartRowCount && sizeBytes >= minRemainingBytes) {
            part.add(rows.removeFirst());
            sizeBytes -= part.getLast().getSizeBytes();
        }
        // Ascending keys are cheaper to insert on every replica. The sort is stable, so a key's last write still wins.
        part.sort(PartQueue::compareKeys);
        return part;
    }

    /** The keys share their mailbox id, and most differ in the next byte. */
    private static int compareKeys(Row first, Row second) {
        byte[] firstKey = first.key();
        byte[] secondKey = second.key();
        int length = Math.min(firstKey.length, secondKey.length);
        for (int index = Long.BYTES; index < length; index++) {
            if (firstKey[index] != secondKey[index]) {
                return Byte.compareUnsigned(firstKey[index], secondKey[index]);
            }
        }
        return firstKey.length - secondKey.length;
    }

    private void enqueueRow(Row row) {
        rows.add(row);
        sizeBytes += row.getSizeBytes();
    }
}
