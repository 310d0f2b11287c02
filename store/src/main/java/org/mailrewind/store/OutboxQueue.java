package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The shard's index of queued {@link OutboxTable} entries, oldest first. Rejections follow all other entries, because they
 * wait for a delay. An instance is one pass over the index, which later entries extend. One thread uses it.
 */
public final class OutboxQueue {
    private static final byte[] SIZE_KEY = Keys.start(Keys.OUTBOX_SIZE).build();
    private static final byte[] FIRST_REJECTION_KEY = Keys.of(Keys.OUTBOX_QUEUE, 1);

    /** A queued entry, and the time from which it may be sent. */
    public record Item(MailboxId mailbox, long emailId, OutgoingAction action, long queuePosition, long dueTimeMs) {}

    private final long rejectDelayMs;
    private byte[] nextKey = Keys.of(Keys.OUTBOX_QUEUE, 0);
    private byte[] nextRejectionKey = FIRST_REJECTION_KEY;

    public OutboxQueue(Duration rejectDelay) {
        rejectDelayMs = rejectDelay.toMillis();
    }

    /** Moves the pass beyond the entries that {@code shard} has, except for the rejections that are not due at {@code timeMs}. */
    public void skipDueItems(ShardReader shard, long timeMs) {
        nextKey = Keys.start(Keys.OUTBOX_QUEUE)
                .putOrdered(0)
                .putOrdered(shard.getPosition() + 1)
                .build();
        nextRejectionKey = getRejectionEndKey(timeMs);
    }

    private byte[] getRejectionEndKey(long timeMs) {
        return Keys.of(Keys.OUTBOX_QUEUE, Math.max(0, timeMs - rejectDelayMs) + 1);
    }

    /** Returns the number of queued entries, due or not. */
    public static long readSize(Rows rows) {
        byte[] value = rows.get(META, SIZE_KEY);
        return value == null ? 0 : new Decoder(value).readVarint();
    }

    /** Returns the position up to which a lost timeline may have sent the queued entries, or zero. They must not be sent. */
    public static long getLostPosition(ShardReader shard) {
        return shard.listGaps().stream()
                .filter(HistoryGap::renewsUidValidity)
                .mapToLong(HistoryGap::startPosition)
                .max()
                .orElse(0);
    }

    /** Returns the pass's next items that are due at {@code timeMs}: up to {@code limit} rejections, and as many others. */
    public List<Item> takeDueItems(ShardReader shard, long timeMs, int limit) {
        List<Item> items = new ArrayList<>();
        nextKey = readItems(shard, nextKey, FIRST_REJECTION_KEY, limit, items);
        nextRejectionKey = readItems(shard, nextRejectionKey, getRejectionEndKey(timeMs), limit, items);
        return items;
    }

    /** Returns the key at which the next scan starts. */
    private byte[] readItems(ShardReader shard, byte[] from, byte[] to, int limit, List<Item> items) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return from;
        }
        byte[] next = from;
        try (Cursor cursor = shard.rows.scan(META, from, to)) {
            for (int count = 0; count < limit && cursor.next(); count++) {
                Decoder key = new Decoder(cursor.getKey(), 1);
                long delayMs = key.readOrdered() == 0 ? 0 : rejectDelayMs;
                long queuePosition = key.readOrdered();
                MailboxId mailbox = new MailboxId(key.readFixed());
                key.skip(1);
                items.add(new Item(
                        mailbox,
                        key.readOrdered(),
                        OutgoingAction.newBuilder()
                                .setKindValue(key.readByte())
                                .setRecipient(key.readString())
                                .build(),
                        queuePosition,
                        new Decoder(cursor.getValue()).readVarint() + delayMs));
                next = Arrays.copyOf(cursor.getKey(), cursor.getKey().length + 1);
            }
        }
        return next;
    }

    static void addEntry(Rows rows, byte[] entryKey, OutboxEntry entry) {
        byte[] key = getKey(entryKey, entry);
        if (rows.get(META, key) == null) {
            rows.put(META, key, new Encoder().putVarint(entry.getQueueTimeMs()).build());
            addSize(rows, 1);
        }
    }

    static void removeEntry(Rows rows, byte[] entryKey, OutboxEntry entry) {
        byte[] key = getKey(entryKey, entry);
        if (rows.get(META, key) != null) {
            rows.delete(META, key);
            addSize(rows, -1);
        }
    }

    private static void addSize(Rows rows, int increment) {
        rows.put(
                META,
                SIZE_KEY,
                new Encoder().putVarint(readSize(rows) + increment).build());
    }

    private static byte[] getKey(byte[] entryKey, OutboxEntry entry) {
        boolean isRejection = entry.getMail().getAction().getKind() == OutgoingKind.OUTGOING_KIND_REJECTION;
        return Keys.start(Keys.OUTBOX_QUEUE)
                .putOrdered(isRejection ? entry.getQueueTimeMs() : 0)
                .putOrdered(entry.getQueuePosition())
                .putRaw(entryKey)
                .build();
    }
}
