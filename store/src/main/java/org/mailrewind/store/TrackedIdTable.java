package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.time.Duration;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The ids that the active filter's {@code duplicate} tests have tracked in one mailbox. There is a row per id and
 * position, and no undo changes it, so a replay can ask what was tracked at any retained point.
 */
public final class TrackedIdTable {
    /** A row outlives the horizon by the longest window of a {@code duplicate} test. */
    static final long LIFETIME_MS = Duration.ofDays(7).toMillis();

    private final Rows rows;
    private final MailboxId mailbox;

    public TrackedIdTable(StoredMailbox mailbox) {
        this.rows = mailbox.rows;
        this.mailbox = mailbox.id;
    }

    /** Returns the time of the last delivery before {@code position} that tracked {@code idHash}, or zero. */
    public long findTimeMs(long idHash, long position) {
        try (Cursor cursor = rows.scan(STATE, getKey(idHash, position - 1), getKey(idHash, 0))) {
            return cursor.next() ? new Decoder(cursor.getValue()).readVarint() : 0;
        }
    }

    public void putId(long idHash, long position, long timeMs) {
        rows.put(
                STATE, getKey(idHash, position), new Encoder().putVarint(timeMs).build());
    }

    /** Later positions come first. */
    private byte[] getKey(long idHash, long position) {
        return Keys.of(mailbox, Keys.TRACKED_ID, idHash, Long.MAX_VALUE - position);
    }
}
