package org.mailrewind.store;

import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * What the last published stage did to a folder, in constant size. Its history row lists none of its UIDs, so without
 * this a client that is behind the stage would have to scan the whole folder.
 *
 * @param previousModseq the folder's MODSEQ before the publishing verb
 * @param modseq the folder's MODSEQ after the publishing verb
 * @param added contains the UIDs that the stage allocated, and no other
 * @param updated contains every UID whose message the stage changed in place
 * @param isLinked whether the history row links the folder, as in release 0.1.0
 */
public record StageSummary(long previousModseq, long modseq, UidSpan added, UidSpan updated, boolean isLinked) {
    /** The UIDs from {@code start} to {@code end} exclusive. */
    public record UidSpan(long start, long end) {
        public static final UidSpan EMPTY = new UidSpan(0, 0);

        public boolean isEmpty() {
            return start >= end;
        }
    }

    static StageSummary decode(Decoder in) {
        return new StageSummary(
                in.readVarint(),
                in.readVarint(),
                new UidSpan(in.readVarint(), in.readVarint()),
                new UidSpan(in.readVarint(), in.readVarint()),
                !in.hasRemaining() || in.readBoolean());
    }

    void encode(Encoder out) {
        out.putVarint(previousModseq)
                .putVarint(modseq)
                .putVarint(added.start())
                .putVarint(added.end())
                .putVarint(updated.start())
                .putVarint(updated.end());
        if (!isLinked) {
            out.putBoolean(false);
        }
    }
}
