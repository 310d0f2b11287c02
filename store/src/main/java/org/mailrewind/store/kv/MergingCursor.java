package org.mailrewind.store.kv;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows of a base cursor, as added to, replaced and deleted by the rows of an overlay cursor. */
public final class MergingCursor implements Cursor {
    /** A cursor over changes. */
    public interface Overlay extends Cursor {
        /** Returns whether the current row deletes its key. */
        boolean isDeletion();
    }

    private final Cursor base;
    private final Overlay overlay;
    private byte @Nullable [] baseKey;
    private byte @Nullable [] overlayKey;
    private boolean advanceBase = true;
    private boolean advanceOverlay = true;

    public MergingCursor(Cursor base, Overlay overlay) {
        this.base = base;
        this.overlay = overlay;
    }

    @Override
    public boolean next() {
        do {
            if (advanceBase) {
                baseKey = base.next() ? base.getKey() : null;
            }
            if (advanceOverlay) {
                overlayKey = overlay.next() ? overlay.getKey() : null;
            }
            if (baseKey == null && overlayKey == null) {
                return false;
            }
            int order = baseKey == null ? 1 : overlayKey == null ? -1 : Arrays.compareUnsigned(baseKey, overlayKey);
            advanceBase = order <= 0;
            advanceOverlay = order >= 0;
        } while (advanceOverlay && overlay.isDeletion());
        return true;
    }

    @Override
    public byte[] getKey() {
        return advanceOverlay ? overlay.getKey() : base.getKey();
    }

    @Override
    public byte[] getValue() {
        return advanceOverlay ? overlay.getValue() : base.getValue();
    }

    @Override
    public void close() {
        base.close();
        overlay.close();
    }
}
