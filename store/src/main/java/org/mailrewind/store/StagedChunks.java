package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.StageSummary.UidSpan;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * A stage's changes to the UID indexes. Live writes share those rows with the stage, so it keeps differences instead
 * of overlay rows. Publishing them also yields the folder's counters.
 */
final class StagedChunks {
    /** The UIDs whose bits are cleared, and the bits that are then set. */
    private record Delta(BitSet cleared, UidChunk added) {
        static Delta decode(byte[] value) {
            Decoder in = new Decoder(value);
            return new Delta(BitSet.valueOf(in.readBytes()), UidChunk.decode(in));
        }

        /** Returns the bits of the messages that keep their UID. */
        BitSet computeUpdatedBits() {
            BitSet bits = (BitSet) cleared.clone();
            bits.and(added.present());
            return bits;
        }
    }

    private record ChunkId(long folderId, long index) {}

    private final Rows rows;
    private final MailboxId mailbox;
    private final Map<ChunkId, Delta> dirtyDeltas = new HashMap<>();

    StagedChunks(Rows rows, MailboxId mailbox) {
        this.rows = rows;
        this.mailbox = mailbox;
    }

    /** Stages, or withdraws, the removal of a live message's UID. */
    void setRemoved(StoredMessage message, boolean removed) {
        update(message, delta -> delta.cleared().set(UidChunk.getBit(message.uid()), removed));
    }

    /** Stages, or withdraws, a message's new UID and flags. */
    void setAdded(StoredMessage message, boolean added) {
        update(message, delta -> {
            if (added) {
                delta.added().set(message.uid(), message.flags());
            } else {
                delta.added().clear(message.uid());
            }
        });
    }

    private void update(StoredMessage message, Consumer<Delta> change) {
        ChunkId chunk = new ChunkId(message.folderId(), UidChunk.getIndex(message.uid()));
        change.accept(dirtyDeltas.computeIfAbsent(chunk, this::readDelta));
    }

    private Delta readDelta(ChunkId chunk) {
        byte[] value = rows.get(STATE, getKey(chunk));
        return value == null ? new Delta(new BitSet(), new UidChunk()) : Delta.decode(value);
    }

    /** Writes the differences that have changed. */
    void flush() {
        dirtyDeltas.forEach((chunk, delta) -> {
            Encoder out = new Encoder(520).putBytes(delta.cleared().toByteArray());
            rows.put(STATE, getKey(chunk), delta.added().encode(out).build());
        });
        dirtyDeltas.clear();
    }

    private byte[] getKey(ChunkId chunk) {
        return Keys.of(mailbox, Keys.STAGED_CHUNK, chunk.folderId(), chunk.index());
    }

    /** Applies a folder's differences to its indexes and counts, and returns the span of the UIDs updated in place. */
    UidSpan publish(FolderTable folders, Folder folder) {
        UidSpan updated = UidSpan.EMPTY;
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.STAGED_CHUNK, folder.id))) {
            while (cursor.next()) {
                Delta delta = Delta.decode(cursor.getValue());
                if (delta.cleared().isEmpty() && delta.added().present().isEmpty()) {
                    continue;
                }
                Decoder key = Keys.decode(cursor.getKey());
                key.readOrdered();
                long chunkIndex = key.readOrdered();
                folders.updateChunk(folder, chunkIndex, chunk -> {
                    addToCounts(folder, chunkIndex, chunk, -1);
                    for (UidIndex index : UidIndex.values()) {
                        chunk.get(index).andNot(delta.cleared());
                        chunk.get(index).or(delta.added().get(index));
                    }
                    addToCounts(folder, chunkIndex, chunk, 1);
                });
                BitSet updatedBits = delta.computeUpdatedBits();
                if (!updatedBits.isEmpty()) {
                    long baseUid = chunkIndex * UidChunk.UID_COUNT;
                    updated = new UidSpan(
                            updated.isEmpty() ? baseUid + updatedBits.nextSetBit(0) : updated.start(),
                            baseUid + updatedBits.length());
                }
            }
        }
        return updated;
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
