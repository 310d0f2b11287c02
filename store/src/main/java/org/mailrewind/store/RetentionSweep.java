package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.HISTORY;
import static org.mailrewind.store.kv.Family.META;
import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;

/**
 * One pass over a shard that finds expired rows, slice by slice, each in a fresh view. It runs off the apply thread,
 * so that applying a verb costs no expiry index. One thread at a time uses an instance.
 */
public final class RetentionSweep {
    /** Bounds the time that a {@link Reclaimer} occupies the apply thread. */
    private static final int MAX_CANDIDATE_COUNT = 500;

    private static final int MAX_VISITED_ROW_COUNT = 20_000;
    private static final int RANGE_COST_ROWS = 20;
    /** A candidate's first byte is its family's index here. Log entries hold it, so the order is fixed. */
    private static final List<Family> FAMILIES = List.of(META, STATE, HISTORY);

    /** Keys that remain to be visited. {@code mailbox} is null for the shard's own rows. */
    private static final class Range {
        final @Nullable MailboxId mailbox;
        final Family family;
        final byte[] to;
        byte[] from;

        Range(@Nullable MailboxId mailbox, Family family, byte[] from, byte[] to) {
            this.mailbox = mailbox;
            this.family = family;
            this.from = from;
            this.to = to;
        }
    }

    private final long windowMs;
    private final Deque<Range> ranges = new ArrayDeque<>();
    private @Nullable MailboxId lastMailbox;
    private boolean mailboxesDone;
    private int remainingRowCount;

    public RetentionSweep(long windowMs) {
        this.windowMs = windowMs;
    }

    public boolean isDone() {
        return mailboxesDone && ranges.isEmpty();
    }

    /** Returns the next slice's candidates for {@link Reclaimer#reclaim}, which may be none. */
    public List<ByteString> findCandidates(ShardReader shard) {
        ExpiryPolicy policy = new ExpiryPolicy(shard, windowMs);
        List<ByteString> candidates = new ArrayList<>();
        remainingRowCount = MAX_VISITED_ROW_COUNT;
        while (!isDone() && hasCapacity(candidates)) {
            remainingRowCount -= RANGE_COST_ROWS;
            if (ranges.isEmpty()) {
                addNextRanges(shard, policy);
            } else if (visit(ranges.element(), shard, policy, candidates)) {
                ranges.remove();
            }
        }
        return candidates;
    }

    private void addNextRanges(ShardReader shard, ExpiryPolicy policy) {
        List<StoredAccount> next = shard.listAccounts(lastMailbox, 1);
        if (next.isEmpty()) {
            mailboxesDone = true;
            for (char tag : new char[] {Keys.TIME, Keys.DELIVERY_COUNT, Keys.ACTIVITY}) {
                ranges.add(new Range(null, META, Keys.of(tag, 0), Keys.of(tag, shard.getHorizonMs())));
            }
            ranges.add(new Range(null, META, Keys.of(Keys.SHARED_UPLOAD, 0), Keys.getEnd(Keys.SHARED_UPLOAD)));
            return;
        }
        MailboxId id = next.getFirst().id();
        lastMailbox = id;
        MailboxHead head = shard.findHead(id);
        if (head == null || next.getFirst().isAlias()) {
            return;
        }
        boolean expired = policy.isMailboxExpired(id, head);
        long horizonPosition = policy.getHorizon(id).position();
        long historyEnd = expired ? -1 : horizonPosition + 1;
        ranges.add(new Range(id, HISTORY, Keys.ofPosition(id, 0), Keys.ofPosition(id, historyEnd)));
        if (expired) {
            byte[] accountKey = Keys.of(Keys.ACCOUNT, id);
            ranges.add(new Range(id, STATE, Keys.of(id, Keys.FOLDER), Keys.of(id, Keys.LAST)));
            ranges.add(new Range(id, META, accountKey, Encoder.getPrefixEnd(accountKey)));
        } else if (ExpiryPolicy.isSettled(head)) {
            byte[] emailEnd = Keys.of(id, Keys.EMAIL, horizonPosition + 1);
            ranges.add(new Range(id, STATE, Keys.of(id, Keys.EMAIL), emailEnd));
            ranges.add(new Range(id, STATE, Keys.of(id, Keys.UID_REDIRECT), Keys.of(id, Keys.LAST)));
        }
    }

    /** Returns whether the range is finished. */
    private boolean visit(Range range, ShardReader shard, ExpiryPolicy policy, List<ByteString> candidates) {
        MailboxHead head = range.mailbox == null ? null : shard.findHead(range.mailbox);
        Predicate<Cursor> isExpired = head == null
                ? row -> policy.isShardRowExpired(row.getKey())
                : row -> policy.isMailboxRowExpired(head, range.family, row.getKey(), row.getValue());
        try (Cursor cursor = shard.rows.scan(range.family, range.from, range.to)) {
            while (cursor.next()) {
                if (!hasCapacity(candidates)) {
                    range.from = cursor.getKey();
                    return false;
                }
                remainingRowCount--;
                if (isExpired.test(cursor)) {
                    candidates.add(ByteString.copyFrom(new Encoder()
                            .putByte(FAMILIES.indexOf(range.family))
                            .putRaw(cursor.getKey())
                            .build()));
                }
            }
        }
        return true;
    }

    private boolean hasCapacity(List<ByteString> candidates) {
        return remainingRowCount > 0 && candidates.size() < MAX_CANDIDATE_COUNT;
    }

    public static Family getFamily(ByteString candidate) {
        return FAMILIES.get(candidate.byteAt(0));
    }

    public static byte[] getKey(ByteString candidate) {
        return candidate.substring(1).toByteArray();
    }
}
