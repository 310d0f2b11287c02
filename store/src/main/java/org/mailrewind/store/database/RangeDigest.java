package org.mailrewind.store.database;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Sha256;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;

/**
 * A digest of consecutive rows. It depends only on their keys and values, not on the files that hold them, so replicas
 * that have applied the same entries get equal ones.
 *
 * @param next where the following range starts; null after the last row of the last family
 */
public record RangeDigest(ByteString digest, @Nullable Start next) {
    /** The first key of a range. */
    public record Start(Family family, ByteString key) {
        public static final Start FIRST = new Start(Family.META, ByteString.EMPTY);

        /** Reads the result of {@link #toString}. Any other text stands for {@link #FIRST}. */
        public static Start parse(String text) {
            String[] fields = text.split(":", 2);
            try {
                return fields.length < 2
                        ? FIRST
                        : new Start(
                                Family.valueOf(fields[0]),
                                ByteString.copyFrom(HexFormat.of().parseHex(fields[1])));
            } catch (IllegalArgumentException _) {
                return FIRST;
            }
        }

        @Override
        public String toString() {
            return family + ":" + HexFormat.of().formatHex(key.toByteArray());
        }
    }

    /** Digests the rows from {@code start} on, across families, until they exceed {@code maxBytes}. */
    public static RangeDigest compute(Snapshot snapshot, Start start, long maxBytes) {
        MessageDigest digest = Sha256.createDigest();
        Start next = digestRows(snapshot, start, maxBytes, digest);
        return new RangeDigest(ByteString.copyFrom(digest.digest()), next);
    }

    private static @Nullable Start digestRows(Snapshot snapshot, Start start, long maxBytes, MessageDigest digest) {
        List<Family> families = List.of(Family.values());
        long remainingBytes = maxBytes;
        for (Family family : families.subList(families.indexOf(start.family()), families.size())) {
            digestField(digest, family.name().getBytes(UTF_8));
            byte[] from = family == start.family() ? start.key().toByteArray() : new byte[0];
            try (Cursor cursor = snapshot.scanUncached(family, from, ChecksumScan.LAST_KEY)) {
                while (cursor.next()) {
                    // The key that starts the next range counts too, so no row can lie between two ranges.
                    byte[] key = cursor.getKey();
                    digestField(digest, key);
                    if (remainingBytes < 0) {
                        return new Start(family, ByteString.copyFrom(key));
                    }
                    byte[] value = cursor.getValue();
                    digestField(digest, value);
                    remainingBytes -= Math.max(ChecksumScan.MIN_ROW_COST_BYTES, value.length);
                }
            }
        }
        return null;
    }

    private static void digestField(MessageDigest digest, byte[] field) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(field.length).array());
        digest.update(field);
    }
}
