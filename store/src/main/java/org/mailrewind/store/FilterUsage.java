package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.Arrays;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The size of the rows that a mailbox's filters leave beside its history. They count as the shard's retained bytes. Only
 * a row from feature level 5 is counted, which its position tells again when it is deleted.
 */
public final class FilterUsage {
    /** The limit of each {@link Kind} but the last. */
    public static final long MAX_BYTES = 64 << 20;

    /** In the order of the row's fields. */
    public enum Kind {
        REPLACED_SCRIPTS,
        TRACKED_IDS,
        /** The outbox entries that hold a text: those of vacation replies and rejections, until they leave the queue. */
        QUEUED_REPLIES,
        OTHER_OUTBOX_ENTRIES
    }

    private static final int KIND_COUNT = Kind.values().length;

    private FilterUsage() {}

    public static boolean isAtLimit(StoredMailbox mailbox, Kind kind) {
        return readSizes(mailbox.rows, mailbox.id)[getIndex(kind)] >= MAX_BYTES;
    }

    /** Returns the mailbox's total. */
    public static long readSizeBytes(Rows rows, MailboxId mailbox) {
        return Arrays.stream(readSizes(rows, mailbox)).sum();
    }

    /** Counts a change of the rows that belong to the verb at {@code position}. {@code mailbox} must be that of a transaction. */
    static void addBytes(StoredMailbox mailbox, Kind kind, long position, long deltaBytes) {
        ShardWriter shard = (ShardWriter) mailbox.reader;
        if (!shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                || position <= shard.getLastPositionBelowLevel5()) {
            return;
        }
        shard.counters.retainedBytes += deltaBytes;
        // The row of a reclaimed mailbox may be deleted already, and must not return.
        if (mailbox.head.reclaimed) {
            return;
        }
        long[] sizes = readSizes(mailbox.rows, mailbox.id);
        sizes[getIndex(kind)] += deltaBytes;
        byte[] key = Keys.of(mailbox.id, Keys.FILTER_USAGE);
        if (Arrays.stream(sizes).allMatch(sizeBytes -> sizeBytes == 0)) {
            mailbox.rows.delete(STATE, key);
        } else {
            Encoder value = new Encoder();
            Arrays.stream(sizes).forEach(value::putSigned);
            mailbox.rows.put(STATE, key, value.build());
        }
    }

    @SuppressWarnings("EnumOrdinal") // The order is part of the storage format.
    private static int getIndex(Kind kind) {
        return kind.ordinal();
    }

    private static long[] readSizes(Rows rows, MailboxId mailbox) {
        long[] sizes = new long[KIND_COUNT];
        byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.FILTER_USAGE));
        if (value != null) {
            Decoder in = new Decoder(value);
            Arrays.setAll(sizes, _ -> in.readSigned());
        }
        return sizes;
    }
}
