package org.mailrewind.store.body;

import static org.mailrewind.store.kv.Family.ATTACHMENTS;
import static org.mailrewind.store.kv.Family.BODIES;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.kv.StorageException;

/** Writes and reads the two rows of a {@link PackedBody}, which have the same key. */
public final class BodyRows {
    private BodyRows() {}

    public static void putBody(Rows rows, byte[] key, PackedBody body) {
        if (body.getSizeBytes() > 0) {
            rows.put(BODIES, key, body.bodyRow().toByteArray());
        }
        if (!body.attachmentRow().isEmpty()) {
            rows.put(ATTACHMENTS, key, body.attachmentRow().toByteArray());
        }
    }

    /** Returns at least the first {@code length} bytes of a body or chunk, or all if it has fewer. */
    public static ByteString readPrefix(RowReader rows, byte[] key, int length, Verification verification) {
        return unpackPrefix(rows, key, getRequired(rows, BODIES, key), length, verification);
    }

    public static ByteString unpackPrefix(
            RowReader rows, byte[] key, byte[] bodyRow, int length, Verification verification) {
        return new BodyRow(bodyRow, bodyRow.length)
                .unpackPrefix(length, () -> ByteBuffer.wrap(getRequired(rows, ATTACHMENTS, key)), verification);
    }

    /**
     * Returns whether a body or chunk matches its digest, or has none.
     *
     * @param readListener gets the size of the attachment row, if one is read
     */
    public static boolean isIntact(RowReader rows, byte[] key, byte[] bodyRow, IntConsumer readListener) {
        if (!BodyRow.hasDigests(bodyRow)) {
            return true;
        }
        Supplier<ByteBuffer> attachmentRow = () -> {
            byte[] row = getRequired(rows, ATTACHMENTS, key);
            readListener.accept(row.length);
            return ByteBuffer.wrap(row);
        };
        try {
            new BodyRow(bodyRow, bodyRow.length).unpackPrefix(Integer.MAX_VALUE, attachmentRow, Verification.REQUIRED);
            return true;
        } catch (StorageException e) {
            throw e;
        } catch (RuntimeException _) {
            // Damage to the list of runs throws before the digest is compared.
            return false;
        }
    }

    static byte[] getRequired(RowReader rows, Family family, byte[] key) {
        byte[] value = rows.get(family, key);
        if (value == null) {
            throw new IllegalStateException(
                    "an email lacks row " + HexFormat.of().formatHex(key) + " of " + family);
        }
        return value;
    }
}
