package org.mailrewind.store.cutover;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.store.ChunkDelta;
import org.mailrewind.store.Folder;
import org.mailrewind.store.FolderTable;
import org.mailrewind.store.HistoryTable;
import org.mailrewind.store.StageSummary;
import org.mailrewind.store.StageSummary.UidSpan;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.UidChunk;

/**
 * What a cutover does to one folder's counters, indexes and keywords. It does not depend on the folder's other messages,
 * so it stays valid while live writes change those.
 */
final class FolderDelta {
    /** The UIDs and MODSEQs that a staged cutover leaves to the folder's live writes. */
    private static final long RESERVED_UID_COUNT = 1 << 18;

    private static final long RESERVED_MODSEQ_COUNT = 1 << 24;

    /** The folder's MODSEQ after the cutover. */
    final long modseq;

    boolean hasRedirects;

    private final long firstUid;
    private final Map<Long, ChunkDelta> chunks = new TreeMap<>();
    private final Set<String> keywords = new LinkedHashSet<>();
    private long uidNext;
    private long addedBytes;
    private int changeCount;

    FolderDelta(Folder folder, boolean isStaged) {
        long reservedUidCount = Math.min(RESERVED_UID_COUNT, (Folder.MAX_UID - folder.getNextUnreservedUid()) / 8);
        firstUid = folder.getNextUnreservedUid() + (isStaged ? reservedUidCount : 0);
        uidNext = firstUid;
        modseq = folder.highestModseq + (isStaged ? RESERVED_MODSEQ_COUNT : 1);
    }

    long allocateUid() {
        return uidNext++;
    }

    long getUidNext() {
        return uidNext;
    }

    boolean isEmpty() {
        return changeCount == 0;
    }

    /** Records, or takes back, that the live message with {@code uid} leaves the indexes. */
    void setRemoved(long uid, int sizeBytes, boolean isRemoved) {
        getChunk(uid).cleared().set(UidChunk.getBit(uid), isRemoved);
        addedBytes += isRemoved ? -sizeBytes : sizeBytes;
        changeCount += isRemoved ? 1 : -1;
    }

    void addMessage(long uid, FlagSet flags, int sizeBytes) {
        getChunk(uid).added().set(uid, flags);
        for (int index = 0; index < flags.getKeywordsCount(); index++) {
            keywords.add(flags.getKeywords(index));
        }
        addedBytes += sizeBytes;
        changeCount++;
    }

    /** Takes back {@link #addMessage}. The folder still lists the message's keywords, as after an expunge. */
    void withdrawMessage(long uid, int sizeBytes) {
        getChunk(uid).added().clear(uid);
        addedBytes -= sizeBytes;
        changeCount--;
    }

    /** Returns whether live writes have reached the UIDs or the MODSEQ of a staged cutover. */
    boolean isOvertakenBy(Folder folder) {
        // Once a later stage has replaced its summary, only a large MODSEQ jump makes clients scan the folder.
        return folder.getNextUnreservedUid() > firstUid
                || folder.highestModseq + HistoryTable.MAX_FOLLOWED_LINK_COUNT >= modseq;
    }

    void applyTo(StoredMailbox mailbox, Folder folder) {
        int previousCount = folder.messageCount;
        for (Map.Entry<Long, ChunkDelta> entry : chunks.entrySet()) {
            entry.getValue().applyTo(mailbox.folders, folder, entry.getKey());
            int addedLength = entry.getValue().added().present().length();
            if (addedLength > 0) {
                folder.uidNext = Math.max(folder.uidNext, entry.getKey() * UidChunk.UID_COUNT + addedLength);
            }
        }
        // An empty folder may be about to be removed, which deletes only the keywords that it had before.
        if (folder.messageCount > 0) {
            for (String keyword : keywords) {
                folder.keywordFree = false;
                FolderTable.putKeyword(mailbox.rows, mailbox.id, folder.id, keyword);
            }
        }
        folder.sizeBytes += addedBytes;
        folder.hasRedirects |= hasRedirects;
        folder.highestModseq = modseq;
        mailbox.head.messageCount += folder.messageCount - previousCount;
        mailbox.head.usedBytes += addedBytes;
    }

    /** Returns the UIDs that appear, change flags or disappear, in ascending order. */
    LongArrayList listChangedUids() {
        LongArrayList uids = new LongArrayList(changeCount);
        for (Map.Entry<Long, ChunkDelta> entry : chunks.entrySet()) {
            BitSet bits = (BitSet) entry.getValue().cleared().clone();
            bits.or(entry.getValue().added().present());
            for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
                uids.add(entry.getKey() * UidChunk.UID_COUNT + bit);
            }
        }
        return uids;
    }

    /** Summarizes the changes after {@link #applyTo}. */
    StageSummary summarizeStage(Folder folder, long previousModseq) {
        UidSpan updated = UidSpan.EMPTY;
        for (Map.Entry<Long, ChunkDelta> entry : chunks.entrySet()) {
            updated = entry.getValue().extendUpdatedSpan(updated, entry.getKey());
        }
        return new StageSummary(previousModseq, modseq, new UidSpan(firstUid, folder.uidNext), updated, false);
    }

    private ChunkDelta getChunk(long uid) {
        return chunks.computeIfAbsent(UidChunk.getIndex(uid), _ -> new ChunkDelta());
    }
}
