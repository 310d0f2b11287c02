package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.HISTORY;
import static org.mailrewind.store.kv.Family.STATE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;

/**
 * One pass over a shard that measures each mailbox's history and removed mail, slice by slice, each in a fresh view. Only a
 * shard over its retention budget needs these sizes, so no verb pays for a counter. One thread at a time uses an instance.
 */
public final class RetentionSurvey {
    private static final int MAX_VISITED_ROW_COUNT = 20_000;
    private static final int MAILBOX_COST_ROWS = 20;

    private final Map<MailboxId, Long> bytesByMailbox = new HashMap<>();
    private @Nullable MailboxId mailbox;
    /** The first keys of {@link #mailbox} that remain to be visited, or null. */
    private byte @Nullable [] historyKey;

    private byte @Nullable [] emailKey;
    private int remainingRowCount;

    /** Measures the next slice, and returns whether the pass has ended. */
    public boolean measureSlice(ShardReader shard) {
        remainingRowCount = MAX_VISITED_ROW_COUNT;
        while (remainingRowCount > 0) {
            MailboxId id = mailbox;
            if (id != null && historyKey != null) {
                historyKey = measureRows(shard, id, HISTORY, historyKey, Keys.ofPosition(id, -1), row -> row.length);
            } else if (id != null && emailKey != null) {
                emailKey = measureRows(
                        shard,
                        id,
                        STATE,
                        emailKey,
                        Keys.of(id, Keys.EMAIL, -1),
                        row -> StoredEmail.decode(row).getRetainedBytes());
            } else if (!startNextMailbox(shard)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the measured size of each mailbox, including those that retain nothing. */
    public Map<MailboxId, Long> getBytesByMailbox() {
        return bytesByMailbox;
    }

    private boolean startNextMailbox(ShardReader shard) {
        List<StoredAccount> next = shard.listAccounts(mailbox, 1);
        if (next.isEmpty()) {
            return false;
        }
        remainingRowCount -= MAILBOX_COST_ROWS;
        MailboxId id = next.getFirst().id();
        mailbox = id;
        if (!next.getFirst().isAlias()) {
            bytesByMailbox.put(id, FilterUsage.readSizeBytes(shard.rows, id));
            historyKey = Keys.ofPosition(id, 0);
            emailKey = Keys.of(id, Keys.EMAIL);
        }
        return true;
    }

    /** Returns the key at which the next slice continues, or null at the end of the range. */
    private byte @Nullable [] measureRows(
            ShardReader shard, MailboxId id, Family family, byte[] from, byte[] to, ToLongFunction<byte[]> measure) {
        long sizeBytes = 0;
        try (Cursor cursor = shard.rows.scan(family, from, to)) {
            while (cursor.next()) {
                if (remainingRowCount-- <= 0) {
                    return cursor.getKey();
                }
                sizeBytes += measure.applyAsLong(cursor.getValue());
            }
            return null;
        } finally {
            bytesByMailbox.merge(id, sizeBytes, Long::sum);
        }
    }
}
