package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.MergingCursor;
import org.mailrewind.store.kv.Rows;

/**
 * One mailbox's STATE rows as changed by its overlay, in which a staged cutover writes. An overlay row has the key of
 * the row that it replaces behind {@link Keys#OVERLAY}; its value is empty for a deletion, or a marker and the value.
 */
public final class OverlayRows implements Rows {
    private final Rows base;
    private final boolean published;

    /** @param published false to write to the overlay, true to write to the base and drop what the write replaces */
    OverlayRows(Rows base, boolean published) {
        this.base = base;
        this.published = published;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        byte[] overlayValue = isOverlaid(family, key) ? base.get(STATE, toOverlayKey(key)) : null;
        if (overlayValue == null) {
            return base.get(family, key);
        }
        return overlayValue.length == 0 ? null : toBaseValue(overlayValue);
    }

    @Override
    public Cursor scan(Family family, byte[] from, byte[] to) {
        if (!isOverlaid(family, from)) {
            return base.scan(family, from, to);
        }
        Cursor overlay = base.scan(STATE, toOverlayKey(from), toOverlayKey(to));
        try {
            return new MergingCursor(base.scan(STATE, from, to), new OverlayCursor(overlay));
        } catch (RuntimeException e) {
            overlay.close();
            throw e;
        }
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        if (published) {
            base.put(family, key, value);
            revert(family, key);
        } else {
            base.put(STATE, toOverlayKey(key), toOverlayValue(value));
        }
    }

    @Override
    public void delete(Family family, byte[] key) {
        if (published) {
            base.delete(family, key);
            revert(family, key);
        } else {
            base.put(STATE, toOverlayKey(key), Keys.EMPTY_VALUE);
        }
    }

    boolean contains(byte[] key) {
        return base.get(STATE, toOverlayKey(key)) != null;
    }

    /** Returns the value that the overlay gives a row, without reading the base. */
    byte @Nullable [] findStagedValue(byte[] key) {
        byte[] value = base.get(STATE, toOverlayKey(key));
        return value == null || value.length == 0 ? null : toBaseValue(value);
    }

    /** Drops the overlay's change of a row. */
    void revert(Family family, byte[] key) {
        if (isOverlaid(family, key)) {
            base.delete(STATE, toOverlayKey(key));
        }
    }

    /** Applies the overlay row under {@code cursor} to the base, and returns the size of its value. */
    static int fold(Rows base, Cursor cursor) {
        byte[] value = cursor.getValue();
        if (value.length == 0) {
            base.delete(STATE, toBaseKey(cursor.getKey()));
        } else {
            base.put(STATE, toBaseKey(cursor.getKey()), toBaseValue(value));
        }
        return value.length;
    }

    private static boolean isOverlaid(Family family, byte[] key) {
        int tag = family == STATE && key.length > Long.BYTES ? key[Long.BYTES] : 0;
        return (tag >= Keys.FOLDER && tag <= Keys.UID_REDIRECT)
                || tag == Keys.STAGED_RECORD
                || tag == Keys.NOTICE
                || tag == Keys.RETURN_FOLDER
                || tag == Keys.FORWARDED_COPY
                || tag == Keys.TRACKED_ID
                || (tag >= Keys.FAMILY_MEMBER && tag <= Keys.FOLDER_HOLDER);
    }

    public static byte[] toOverlayKey(byte[] key) {
        byte[] overlayKey = Arrays.copyOf(key, key.length + 1);
        overlayKey[Long.BYTES] = Keys.OVERLAY;
        System.arraycopy(key, Long.BYTES, overlayKey, Long.BYTES + 1, key.length - Long.BYTES);
        return overlayKey;
    }

    /** Encodes the value of an overlay row. A null {@code value} is a deletion. */
    public static byte[] toOverlayValue(byte @Nullable [] value) {
        return value == null
                ? Keys.EMPTY_VALUE
                : new Encoder(value.length + 1).putByte(1).putRaw(value).build();
    }

    private static byte[] toBaseKey(byte[] overlayKey) {
        byte[] key = Arrays.copyOf(overlayKey, overlayKey.length - 1);
        System.arraycopy(overlayKey, Long.BYTES + 1, key, Long.BYTES, key.length - Long.BYTES);
        return key;
    }

    private static byte[] toBaseValue(byte[] overlayValue) {
        return Arrays.copyOfRange(overlayValue, 1, overlayValue.length);
    }

    private record OverlayCursor(Cursor rows) implements MergingCursor.Overlay {
        @Override
        public boolean next() {
            return rows.next();
        }

        @Override
        public boolean isDeletion() {
            return rows.getValue().length == 0;
        }

        @Override
        public byte[] getKey() {
            return toBaseKey(rows.getKey());
        }

        @Override
        public byte[] getValue() {
            return toBaseValue(rows.getValue());
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
