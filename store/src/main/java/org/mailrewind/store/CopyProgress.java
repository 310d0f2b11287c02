package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MessageId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** The scalar state of an open {@link CopyStage}. Its row is deleted with the overlay. */
final class CopyProgress {
    long stageId;
    long destinationId;

    /** The copies' ids have this position, which no verb has. */
    long idPosition;

    /** The UID of the copy with ordinal 0. Live writes may use the UIDs below it. */
    long firstUid;

    long modseq;
    long lastPageMs;
    int nextOrdinal;
    int withdrawnCount;
    boolean requiresAll;
    boolean hasKeywords;
    long sizeBytes;
    long recordBytes;

    /** Returns null unless {@code mailbox} has an open stage of a COPY. */
    static @Nullable CopyProgress find(StoredMailbox mailbox) {
        byte[] value = mailbox.hasOpenStage() && mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
                ? mailbox.rows.get(STATE, getKey(mailbox))
                : null;
        if (value == null) {
            return null;
        }
        Decoder in = new Decoder(value);
        CopyProgress progress = new CopyProgress();
        progress.stageId = in.readVarint();
        progress.destinationId = in.readVarint();
        progress.idPosition = in.readVarint();
        progress.firstUid = in.readVarint();
        progress.modseq = in.readVarint();
        progress.lastPageMs = in.readVarint();
        progress.nextOrdinal = in.readInt();
        progress.withdrawnCount = in.readInt();
        progress.requiresAll = in.readBoolean();
        progress.hasKeywords = in.readBoolean();
        progress.sizeBytes = in.readVarint();
        progress.recordBytes = in.readVarint();
        return progress;
    }

    void writeRow(StoredMailbox mailbox) {
        Encoder out = new Encoder(64)
                .putVarint(stageId)
                .putVarint(destinationId)
                .putVarint(idPosition)
                .putVarint(firstUid)
                .putVarint(modseq)
                .putVarint(lastPageMs)
                .putVarint(nextOrdinal)
                .putVarint(withdrawnCount)
                .putBoolean(requiresAll)
                .putBoolean(hasKeywords)
                .putVarint(sizeBytes)
                .putVarint(recordBytes);
        mailbox.rows.put(STATE, getKey(mailbox), out.build());
    }

    long getUid(MessageId copyId) {
        return firstUid + copyId.getOrdinal();
    }

    /** Returns whether live writes to {@code destination} have reached the staged UIDs or MODSEQ. */
    boolean isOvertakenBy(Folder destination) {
        return destination.getNextUnreservedUid() > firstUid
                || destination.highestModseq + HistoryTable.MAX_FOLLOWED_LINK_COUNT >= modseq;
    }

    private static byte[] getKey(StoredMailbox mailbox) {
        return Keys.of(mailbox.id, Keys.STAGE_PROGRESS, 0);
    }
}
