package org.mailrewind.store.kv;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of point reads of one mailbox's {@link Family#STATE} rows, as of one applied index. A log command carries
 * it, so that one worker makes the reads instead of every replica's apply thread (journal/cutover-cost.md).
 *
 * <p>The encoding is the applied index, the mailbox id, the row count, and the rows in key order: the key without the
 * mailbox id, the value's length plus 1 or 0 for an absent row, and the value.
 */
public final class ReadSet {
    private final long appliedIndex;
    private final long mailboxId;
    private final byte[] bytes;
    /** Each key's start and end in {@link #bytes}. The value's length follows the key. */
    private final int[] keyStarts;

    private final int[] keyEnds;

    /** Indexes what {@link Recorder#encode} returned. */
    public ReadSet(byte[] bytes) {
        this.bytes = bytes;
        Decoder in = new Decoder(bytes);
        appliedIndex = in.readVarint();
        mailboxId = in.readFixed();
        keyStarts = new int[in.readInt()];
        keyEnds = new int[keyStarts.length];
        for (int index = 0; index < keyStarts.length; index++) {
            int keyLength = in.readInt();
            keyStarts[index] = in.getOffset();
            in.skip(keyLength);
            keyEnds[index] = in.getOffset();
            in.skip(Math.max(0, in.readInt() - 1));
        }
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public long getMailboxId() {
        return mailboxId;
    }

    /** Returns the index of {@code key} for {@link #getValue}, or -1 if it was not read. */
    int findIndex(byte[] key) {
        if (readMailboxId(key) != mailboxId) {
            return -1;
        }
        int low = 0;
        int high = keyStarts.length - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = Arrays.compareUnsigned(bytes, keyStarts[middle], keyEnds[middle], key, Long.BYTES, key.length);
            if (order == 0) {
                return middle;
            }
            if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1;
    }

    /** Returns null if the row was absent. */
    byte @Nullable [] getValue(int index) {
        Decoder in = new Decoder(bytes, keyEnds[index]);
        int length = in.readInt() - 1;
        return length < 0 ? null : Arrays.copyOfRange(bytes, in.getOffset(), in.getOffset() + length);
    }

    /** Returns the first 8 bytes of a {@link Family#STATE} key, or zero for a shorter key. */
    static long readMailboxId(byte[] key) {
        return key.length < Long.BYTES ? 0 : new Decoder(key).readFixed();
    }

    /** Passes reads to a snapshot, and records the point reads of one mailbox's {@link Family#STATE} rows. */
    public static final class Recorder implements RowReader {
        /** Keeps the command within a log entry. Further reads are not recorded. */
        private static final int MAX_SIZE_BYTES = 48 * 1024;

        private final RowReader snapshot;
        private final long appliedIndex;
        private final long mailboxId;
        private final NavigableMap<byte[], byte @Nullable []> values = new TreeMap<>(Arrays::compareUnsigned);
        private int sizeBytes;

        /** @param appliedIndex the last log entry that {@code snapshot} contains */
        public Recorder(RowReader snapshot, long appliedIndex, long mailboxId) {
            this.snapshot = snapshot;
            this.appliedIndex = appliedIndex;
            this.mailboxId = mailboxId;
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            byte[] value = snapshot.get(family, key);
            recordRead(family, key, value);
            return value;
        }

        @Override
        public List<byte @Nullable []> getAll(Family family, List<byte[]> keys) {
            List<byte @Nullable []> found = snapshot.getAll(family, keys);
            for (int index = 0; index < keys.size(); index++) {
                recordRead(family, keys.get(index), found.get(index));
            }
            return found;
        }

        private void recordRead(Family family, byte[] key, byte @Nullable [] value) {
            if (family == Family.STATE && readMailboxId(key) == mailboxId && sizeBytes < MAX_SIZE_BYTES) {
                values.put(key, value);
                sizeBytes += key.length + (value == null ? 0 : value.length);
            }
        }

        @Override
        public Cursor scan(Family family, byte[] from, byte[] to) {
            return snapshot.scan(family, from, to);
        }

        public byte[] encode() {
            Encoder out = new Encoder(32 + sizeBytes)
                    .putVarint(appliedIndex)
                    .putFixed(mailboxId)
                    .putVarint(values.size());
            values.forEach((key, value) -> {
                out.putBytes(Arrays.copyOfRange(key, Long.BYTES, key.length));
                if (value == null) {
                    out.putVarint(0);
                } else {
                    out.putVarint(value.length + 1L).putRaw(value);
                }
            });
            return out.build();
        }
    }
}
