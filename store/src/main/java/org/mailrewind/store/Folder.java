package org.mailrewind.store;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** A folder and its maintained counters. An instance from a {@link MailboxWriter} follows that mailbox's changes. */
public final class Folder {
    public static final long MAX_UID = 0xFFFF_FFFEL;

    private static final int HAS_REDIRECTS = 1;
    private static final int KEYWORD_FREE = 2;
    private static final int FOLLOWS_GAP = 4;
    private static final int ID_IS_AMBIGUOUS = 8;
    private static final int HAS_RESERVED_UIDS = 16;
    private static final int HAS_OBJECT_ID = 32;
    private static final int HAS_INHERITED_UIDS = 64;

    public final long id;
    /** The number in the MAILBOXID. It differs from {@link #id} if this folder continues one of the {@link FormerFolders}. */
    long objectId;

    /** The UIDs up to this one belonged to the folders that this one continues, and are not forwarded. Zero without any. */
    long lastInheritedUid;

    public String name;
    long uidValidity;
    public long uidNext = 1;
    /** The source of an unfinished import may have used the UIDs below this one, so only imported messages get them. */
    long reservedUidNext;
    /** Each verb that clients can notice adds 1. A published stage adds more. */
    public long highestModseq = 1;
    /** The position of the last such verb, whose history row links to the one before. A staged cutover does not count. */
    public long lastChangePosition;

    public int messageCount;
    int unseenCount;
    int deletedCount;
    public long sizeBytes;
    long firstRecentUid = 1;
    int recentCount;
    /** A cutover has retired UIDs of this folder. */
    public boolean hasRedirects;
    /** No message of this folder has had a keyword, so listing the keywords needs no iterator. */
    public boolean keywordFree = true;
    /** The highest chunk is part of this row: most writes touch it, and most folders have no other. */
    long tailChunkIndex;

    UidChunk tailChunk = new UidChunk();

    public @Nullable StageSummary lastStage;

    /** How many of the shard's gaps this folder includes. */
    int gapCount;

    /** It was created or got a new UIDVALIDITY after a gap, or was imported without {@code idSalt}, so clients may know its id from a lost folder or other UIDs. */
    boolean isIdAmbiguous;

    /** A copy of the head's value. It is not stored in the folder's row. */
    int idSalt;

    /** One range for each gap that kept the UIDVALIDITY, since a client can stay offline across several. */
    private List<SkippedModseqs> skippedModseqs = List.of();

    /** The MODSEQs strictly between {@code before} and {@code after}. */
    private record SkippedModseqs(long before, long after) {}

    public Folder(long id, String name, long uidValidity) {
        this.id = id;
        this.objectId = id;
        this.name = name;
        this.uidValidity = uidValidity;
    }

    public long getId() {
        return id;
    }

    public long getObjectId() {
        return objectId;
    }

    public long getLastInheritedUid() {
        return lastInheritedUid;
    }

    public String getName() {
        return name;
    }

    public long getUidValidity() {
        return uidValidity;
    }

    public long getUidNext() {
        return uidNext;
    }

    /** Returns the position of the last verb that raised the MODSEQ. */
    public long getLastChangePosition() {
        return lastChangePosition;
    }

    public long getHighestModseq() {
        return highestModseq;
    }

    public int getMessageCount() {
        return messageCount;
    }

    public int getUnseenCount() {
        return unseenCount;
    }

    public int getDeletedCount() {
        return deletedCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public long getFirstRecentUid() {
        return firstRecentUid;
    }

    public int getRecentCount() {
        return recentCount;
    }

    public boolean hasRedirects() {
        return hasRedirects;
    }

    /** Returns the last published stage that changed this folder, unless it is no newer than {@code modseq}. */
    public @Nullable StageSummary findStageAfter(long modseq) {
        return lastStage != null && lastStage.modseq() > modseq ? lastStage : null;
    }

    /** Returns the number of verbs that changed this folder after {@code modseq}; an earlier stage inflates it. */
    long countChangesAfter(long modseq) {
        StageSummary stage = findStageAfter(modseq);
        return stage == null
                ? highestModseq - modseq
                : highestModseq
                        - stage.modseq()
                        + (stage.isLinked() ? 1 : 0)
                        + Math.max(0, stage.previousModseq() - modseq);
    }

    /**
     * Returns {@code modseq}, or zero if lost entries gave it to a client. That client's cache can differ from this folder
     * in any message.
     */
    public long getSharedModseq(long modseq) {
        for (SkippedModseqs range : skippedModseqs) {
            if (modseq > range.before() && modseq < range.after()) {
                return 0;
            }
        }
        return modseq;
    }

    public boolean isIdAmbiguous() {
        return isIdAmbiguous;
    }

    public int getIdSalt() {
        return idSalt;
    }

    /** Returns the next UID for a message that does not keep an imported one. */
    public long getNextUnreservedUid() {
        return Math.max(uidNext, reservedUidNext);
    }

    boolean hasSkippedUids() {
        return !skippedModseqs.isEmpty();
    }

    /** Applies those of the shard's {@code gaps} that this folder does not include; {@code head} includes them all. */
    Folder applyGaps(List<HistoryGap> gaps, MailboxHead head) {
        for (; gapCount < gaps.size(); gapCount++) {
            HistoryGap gap = gaps.get(gapCount);
            if (gap.renewsUidValidity()) {
                uidValidity = head.renewedUidValidity + id - head.firstFolderId;
                isIdAmbiguous = true;
            } else {
                uidNext = gap.advanceUidNext(getNextUnreservedUid());
                long previousModseq = highestModseq;
                highestModseq += HistoryGap.SKIPPED_MODSEQ_COUNT + gap.endPosition() - gap.startPosition();
                skippedModseqs = Stream.concat(
                                skippedModseqs.stream(), Stream.of(new SkippedModseqs(previousModseq, highestModseq)))
                        .toList();
            }
        }
        return this;
    }

    /** Returns the {@link #lastChangePosition} of an encoded folder. */
    public static long readLastChangePosition(byte[] row) {
        return seekLastChangePosition(row).readVarint();
    }

    /** Returns an encoded folder with another {@link #lastChangePosition}. */
    public static byte[] replaceLastChangePosition(byte[] row, long position) {
        Decoder in = seekLastChangePosition(row);
        Encoder out =
                new Encoder(row.length + 10).putRaw(row, 0, in.getOffset()).putVarint(position);
        in.readVarint();
        return out.putRaw(row, in.getOffset(), row.length - in.getOffset()).build();
    }

    private static Decoder seekLastChangePosition(byte[] row) {
        Decoder in = new Decoder(row);
        in.skip(in.readInt());
        // The UIDVALIDITY, the next UID and the MODSEQ.
        for (int index = 0; index < 3; index++) {
            in.readVarint();
        }
        return in;
    }

    public static Folder decode(long id, byte[] value) {
        Decoder in = new Decoder(value);
        Folder folder = new Folder(id, in.readString(), in.readVarint());
        folder.uidNext = in.readVarint();
        folder.highestModseq = in.readVarint();
        folder.lastChangePosition = in.readVarint();
        folder.messageCount = in.readInt();
        folder.unseenCount = in.readInt();
        folder.deletedCount = in.readInt();
        folder.sizeBytes = in.readVarint();
        folder.firstRecentUid = in.readVarint();
        folder.recentCount = in.readInt();
        int flags = in.readInt();
        folder.hasRedirects = (flags & HAS_REDIRECTS) != 0;
        folder.keywordFree = (flags & KEYWORD_FREE) != 0;
        folder.isIdAmbiguous = (flags & ID_IS_AMBIGUOUS) != 0;
        if ((flags & FOLLOWS_GAP) != 0) {
            folder.gapCount = in.readInt();
            folder.skippedModseqs = Stream.generate(() -> new SkippedModseqs(in.readVarint(), in.readVarint()))
                    .limit(in.readInt())
                    .toList();
        }
        if ((flags & HAS_RESERVED_UIDS) != 0) {
            folder.reservedUidNext = in.readVarint();
        }
        if ((flags & HAS_OBJECT_ID) != 0) {
            folder.objectId = in.readVarint();
        }
        if ((flags & HAS_INHERITED_UIDS) != 0) {
            folder.lastInheritedUid = in.readVarint();
        }
        folder.tailChunkIndex = in.readVarint();
        folder.tailChunk = UidChunk.decode(in);
        folder.lastStage = in.hasRemaining() ? StageSummary.decode(in) : null;
        return folder;
    }

    public byte[] encode() {
        Encoder out = new Encoder(128)
                .putString(name)
                .putVarint(uidValidity)
                .putVarint(uidNext)
                .putVarint(highestModseq)
                .putVarint(lastChangePosition)
                .putVarint(messageCount)
                .putVarint(unseenCount)
                .putVarint(deletedCount)
                .putVarint(sizeBytes)
                .putVarint(firstRecentUid)
                .putVarint(recentCount)
                .putVarint((hasRedirects ? HAS_REDIRECTS : 0)
                        | (keywordFree ? KEYWORD_FREE : 0)
                        | (gapCount != 0 ? FOLLOWS_GAP : 0)
                        | (isIdAmbiguous ? ID_IS_AMBIGUOUS : 0)
                        | (objectId != id ? HAS_OBJECT_ID : 0)
                        | (lastInheritedUid != 0 ? HAS_INHERITED_UIDS : 0)
                        | (reservedUidNext > uidNext ? HAS_RESERVED_UIDS : 0));
        if (gapCount != 0) {
            out.putVarint(gapCount).putVarint(skippedModseqs.size());
            skippedModseqs.forEach(range -> out.putVarint(range.before()).putVarint(range.after()));
        }
        if (reservedUidNext > uidNext) {
            out.putVarint(reservedUidNext);
        }
        if (objectId != id) {
            out.putVarint(objectId);
        }
        if (lastInheritedUid != 0) {
            out.putVarint(lastInheritedUid);
        }
        tailChunk.encode(out.putVarint(tailChunkIndex));
        if (lastStage != null) {
            lastStage.encode(out);
        }
        return out.build();
    }
}
