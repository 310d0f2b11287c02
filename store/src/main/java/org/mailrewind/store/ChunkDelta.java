package org.mailrewind.store;

import java.util.BitSet;

/** A change of one {@link UidChunk}: the UIDs whose bits are cleared, and the bits that are then set. */
public record ChunkDelta(BitSet cleared, UidChunk added) {
    public ChunkDelta() {
        this(new BitSet(), new UidChunk());
    }

    /** Updates the folder's indexes and message counts. */
    public void applyTo(FolderTable folders, Folder folder, long chunkIndex) {
        if (cleared.isEmpty() && added.present().isEmpty()) {
            return;
        }
        folders.updateChunk(folder, chunkIndex, chunk -> {
            addToCounts(folder, chunkIndex, chunk, -1);
            for (UidIndex index : UidIndex.values()) {
                chunk.get(index).andNot(cleared);
                chunk.get(index).or(added.get(index));
            }
            addToCounts(folder, chunkIndex, chunk, 1);
        });
    }

    /** Extends {@code span}, which lies in lower chunks, to the messages that change and keep their UID. */
    public StageSummary.UidSpan extendUpdatedSpan(StageSummary.UidSpan span, long chunkIndex) {
        BitSet updatedBits = (BitSet) cleared.clone();
        updatedBits.and(added.present());
        long baseUid = chunkIndex * UidChunk.UID_COUNT;
        return updatedBits.isEmpty()
                ? span
                : new StageSummary.UidSpan(
                        span.isEmpty() ? baseUid + updatedBits.nextSetBit(0) : span.start(),
                        baseUid + updatedBits.length());
    }

    private static void addToCounts(Folder folder, long chunkIndex, UidChunk chunk, int sign) {
        int firstRecentBit = Math.clamp(folder.firstRecentUid - chunkIndex * UidChunk.UID_COUNT, 0, UidChunk.UID_COUNT);
        folder.messageCount += sign * chunk.present().cardinality();
        folder.unseenCount += sign * chunk.unseen().cardinality();
        folder.deletedCount += sign * chunk.deleted().cardinality();
        folder.recentCount +=
                sign * chunk.present().get(firstRecentBit, UidChunk.UID_COUNT).cardinality();
    }
}
