package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.time.Duration;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The ids that {@code duplicate} tests have tracked in one mailbox. There is a row per id and position, and the latest
 * one counts. A cutover only adds rows, so a replay can ask what was tracked at any retained point.
 */
public final class TrackedIdTable {
    /** A row outlives the horizon by the longest window of a {@code duplicate} test. */
    static final long LIFETIME_MS = Duration.ofDays(7).toMillis();

    /** The key and the value of a delivery's row. */
    private static final long ROW_SIZE_BYTES = 32;

    /**
     * One row.
     *
     * @param position the delivery's; for a correction, one after its undo's start and after the id's earlier rows
     * @param timeMs when the id was tracked, or zero if a correction says that it was not
     * @param expiryStartMs the time from which the row expires; a correction outlives the rows that it hides
     * @param undo the undo whose cutover wrote the row as a correction, or zero for a delivery's row
     * @param cutover the {@linkplain AppliedUndos number} of that cutover, or zero
     * @param trackingPosition the position of the delivery that tracked the id at {@code timeMs}, or zero if none did
     */
    public record TrackedId(
            long hash, long position, long timeMs, long expiryStartMs, long undo, long cutover, long trackingPosition) {
        public boolean isCorrection() {
            return undo != 0;
        }

        public TrackedId withCutover(long number) {
            return new TrackedId(hash, position, timeMs, expiryStartMs, undo, number, trackingPosition);
        }
    }

    private final StoredMailbox owner;
    private final Rows rows;
    private final MailboxId mailbox;

    public TrackedIdTable(StoredMailbox mailbox) {
        this.owner = mailbox;
        this.rows = mailbox.rows;
        this.mailbox = mailbox.id;
    }

    /** Returns when the live timeline last tracked {@code idHash}, or zero. */
    public long findTimeMs(long idHash) {
        TrackedId latest = findLatest(idHash, Long.MAX_VALUE, _ -> true);
        return latest == null ? 0 : latest.timeMs();
    }

    /** Returns the row that counted live for the delivery at {@code position}, which followed the cutover {@code lastCutover}. */
    public @Nullable TrackedId findLive(long idHash, long position, long lastCutover) {
        return findLatest(idHash, position, row -> row.cutover() <= lastCutover);
    }

    /** Returns the row that counts for the delivery at {@code position} on the present timeline, after all cutovers. */
    public @Nullable TrackedId findCorrected(long idHash, long position) {
        // The rows below a correction belong to an abandoned timeline.
        TrackedId latest =
                findLatest(idHash, Long.MAX_VALUE, row -> row.isCorrection() || row.trackingPosition() < position);
        return latest != null && latest.trackingPosition() < position ? latest : null;
    }

    /** Returns the last row of {@code idHash} before {@code position} that satisfies {@code predicate}. */
    public @Nullable TrackedId findLatest(long idHash, long position, Predicate<TrackedId> predicate) {
        try (Cursor cursor = rows.scan(STATE, getKey(idHash, position - 1), getKey(idHash, 0))) {
            while (cursor.next()) {
                TrackedId row = decodeRow(cursor.getKey(), cursor.getValue());
                if (predicate.test(row)) {
                    return row;
                }
            }
            return null;
        }
    }

    /** Visits all rows. Those of one id are adjacent, and its latest comes first. */
    public void visitRows(Consumer<TrackedId> visitor) {
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.TRACKED_ID))) {
            while (cursor.next()) {
                visitor.accept(decodeRow(cursor.getKey(), cursor.getValue()));
            }
        }
    }

    /** Stores the distinct ids that the delivery at {@code position} tracks. */
    public void putIds(Collection<Long> idHashes, long position, long timeMs) {
        for (long idHash : idHashes) {
            putRow(new TrackedId(idHash, position, timeMs, timeMs, 0, 0, position));
        }
        FilterUsage.addBytes(owner, FilterUsage.Kind.TRACKED_IDS, position, ROW_SIZE_BYTES * idHashes.size());
    }

    /** Subtracts a deleted row from the {@link FilterUsage}, which has no corrections. */
    void countDeletion(byte[] key, byte[] value) {
        TrackedId row = decodeRow(key, value);
        if (!row.isCorrection()) {
            FilterUsage.addBytes(owner, FilterUsage.Kind.TRACKED_IDS, row.position(), -ROW_SIZE_BYTES);
        }
    }

    public void putRow(TrackedId row) {
        Encoder value = new Encoder().putVarint(row.expiryStartMs());
        if (row.isCorrection()) {
            value.putVarint(row.timeMs()).putVarint(row.undo()).putVarint(row.trackingPosition());
        }
        if (row.cutover() != row.undo()) {
            value.putVarint(row.cutover());
        }
        rows.put(STATE, getKey(row.hash(), row.position()), value.build());
    }

    private static TrackedId decodeRow(byte[] rowKey, byte[] rowValue) {
        Decoder key = Keys.decode(rowKey);
        long hash = key.readOrdered();
        long position = Long.MAX_VALUE - key.readOrdered();
        Decoder value = new Decoder(rowValue);
        long expiryStartMs = value.readVarint();
        if (!value.hasRemaining()) {
            return new TrackedId(hash, position, expiryStartMs, expiryStartMs, 0, 0, position);
        }
        long timeMs = value.readVarint();
        long undo = value.readVarint();
        long trackingPosition = value.readVarint();
        return new TrackedId(
                hash,
                position,
                timeMs,
                expiryStartMs,
                undo,
                value.hasRemaining() ? value.readVarint() : undo,
                trackingPosition);
    }

    /** Later positions come first. */
    private byte[] getKey(long idHash, long position) {
        return Keys.of(mailbox, Keys.TRACKED_ID, idHash, Long.MAX_VALUE - position);
    }
}
