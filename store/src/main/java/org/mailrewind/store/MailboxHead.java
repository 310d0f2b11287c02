package org.mailrewind.store;

import java.util.List;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** A mailbox's scalar state, written with every verb. It outlives the mailbox, so that no folder id is used twice. */
public final class MailboxHead {
    /** The life cycle of a staged cutover's rows. Stored by number. */
    static final int STAGE_NONE = 0;

    static final int STAGE_OPEN = 1;
    static final int STAGE_PUBLISHED = 2;
    static final int STAGE_DISCARDED = 3;

    private static final long MIN_SKIPPED_UID_VALIDITY_COUNT = 1 << 16;

    public long version;
    public long verbCount;
    public long usedBytes;
    public long messageCount;
    long quotaBytes;
    /** The permanent folders have consecutive ids from this one, and have no row until they change. */
    public long firstFolderId;

    public long nextFolderId = 1;
    long permanentUidValidity;
    public long lastUidValidity;
    int folderCount;
    int subscriptionCount;
    public AppliedUndos undos = AppliedUndos.NONE;
    public int stageState;
    public boolean deleted;
    public long deletionPosition;
    /** The mailbox's deletion can no longer be undone, and its rows are being or have been deleted. */
    public boolean reclaimed;
    /**
     * The number of writes of this row at {@code RELEASE_0_2} or later. A cutover applies only at the count from which it
     * was computed. While it is zero, the row has the format of release 0.1.0, which ends before this field.
     */
    public long writeCount;

    /** How often the sessions of this address have been revoked. */
    long revocationCount;

    /** No entry of the layout index has a higher position. */
    long lastLayoutPosition;

    /** How many of the shard's gaps this head includes. This and the next fields are stored only if it or {@code idSalt} is positive. */
    int gapCount;

    /** How many gaps preceded the mailbox's creation. */
    int creationGapCount;

    /** The UIDVALIDITY that the last renewal gave to the first folder id, or zero. Each further id got one more. */
    long renewedUidValidity;

    /** The shard's id salt when the mailbox was created. Stored only if it is positive. */
    int idSalt;

    /** The position of the last verb that changed the mailbox's scripts, or zero. Stored only if it is positive. */
    public long scriptPosition;

    public static MailboxHead decode(byte[] value) {
        Decoder in = new Decoder(value);
        MailboxHead head = new MailboxHead();
        head.version = in.readVarint();
        head.verbCount = in.readVarint();
        head.usedBytes = in.readVarint();
        head.messageCount = in.readVarint();
        head.quotaBytes = in.readVarint();
        head.firstFolderId = in.readVarint();
        head.nextFolderId = in.readVarint();
        head.permanentUidValidity = in.readVarint();
        head.lastUidValidity = in.readVarint();
        head.folderCount = in.readInt();
        head.subscriptionCount = in.readInt();
        head.undos = AppliedUndos.createOrdered(in.readVarint());
        head.stageState = in.readByte();
        head.deleted = in.readBoolean();
        head.deletionPosition = in.readVarint();
        head.reclaimed = in.readBoolean();
        head.lastLayoutPosition = head.version;
        if (in.hasRemaining()) {
            head.writeCount = in.readVarint();
            head.revocationCount = in.readVarint();
            head.lastLayoutPosition = in.readVarint();
        }
        if (in.hasRemaining()) {
            head.gapCount = in.readInt();
            head.creationGapCount = in.readInt();
            head.renewedUidValidity = in.readVarint();
        }
        head.idSalt = in.hasRemaining() ? in.readInt() : 0;
        if (in.hasRemaining()) {
            head.undos = AppliedUndos.decode(head.undos.lastUndo(), in);
        }
        head.scriptPosition = in.hasRemaining() ? in.readVarint() : 0;
        return head;
    }

    public byte[] encode() {
        Encoder out = new Encoder(64)
                .putVarint(version)
                .putVarint(verbCount)
                .putVarint(usedBytes)
                .putVarint(messageCount)
                .putVarint(quotaBytes)
                .putVarint(firstFolderId)
                .putVarint(nextFolderId)
                .putVarint(permanentUidValidity)
                .putVarint(lastUidValidity)
                .putVarint(folderCount)
                .putVarint(subscriptionCount)
                .putVarint(undos.lastUndo())
                .putByte(stageState)
                .putBoolean(deleted)
                .putVarint(deletionPosition)
                .putBoolean(reclaimed);
        if (writeCount != 0) {
            out.putVarint(writeCount).putVarint(revocationCount).putVarint(lastLayoutPosition);
        }
        boolean storesUndos = !undos.isOrdered() || scriptPosition != 0;
        if (gapCount != 0 || idSalt != 0 || storesUndos) {
            out.putVarint(gapCount).putVarint(creationGapCount).putVarint(renewedUidValidity);
        }
        if (idSalt != 0 || storesUndos) {
            out.putVarint(idSalt);
        }
        if (storesUndos) {
            undos.encode(out);
        }
        if (scriptPosition != 0) {
            out.putVarint(scriptPosition);
        }
        return out.build();
    }

    /** Applies those of the shard's {@code gaps} that this head does not include. Each counts as a write. */
    void applyGaps(List<HistoryGap> gaps) {
        for (; gapCount < gaps.size(); gapCount++) {
            HistoryGap gap = gaps.get(gapCount);
            lastUidValidity = gap.advanceUidValidity(lastUidValidity);
            if (gap.renewsUidValidity()) {
                renewedUidValidity = lastUidValidity + 1;
                lastUidValidity += nextFolderId - firstFolderId;
            }
            writeCount++;
        }
    }

    /** Ends the sessions that have logged in so far. Below RELEASE_0_2, front-ends compare the password hash instead. */
    public void revokeLogins(FeatureLevel level) {
        if (level.isAtLeast(FeatureLevel.RELEASE_0_2)) {
            revocationCount++;
        }
    }

    /**
     * Keeps later UIDVALIDITY values above {@code uidValidity}. If that is ahead of the clock, its source has given the next
     * values to the folders that followed the export, so a varying number is skipped.
     */
    void includeImportedUidValidity(long uidValidity, long timeMs, FeatureLevel level) {
        if (uidValidity > lastUidValidity) {
            lastUidValidity = uidValidity;
            if (uidValidity > timeMs / 1000 && level.isAtLeast(FeatureLevel.RELEASE_0_3)) {
                lastUidValidity += MIN_SKIPPED_UID_VALIDITY_COUNT + timeMs % MIN_SKIPPED_UID_VALIDITY_COUNT;
            }
        }
    }

    /** Returns a UIDVALIDITY above every earlier one of this mailbox (RFC 9051 2.3.1.1). */
    long allocateUidValidity(long timeMs) {
        lastUidValidity = Math.max(lastUidValidity + 1, timeMs / 1000);
        return lastUidValidity;
    }
}
