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
 * A {@link ReleasedStage}'s changes to the UID indexes. Live writes share those rows with the stage, so it keeps differences instead
 * of overlay rows. Publishing them also yields the folder's counters.
 */
final class ReleasedStageChunks {

    private record ChunkId(long folderId, long index) {}

    private final Rows rows;
    private final MailboxId mailbox;
    private final Map<ChunkId, ChunkDelta> dirtyDeltas = new HashMap<>();

    ReleasedStageChunks(Rows rows, MailboxId mailbox) {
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

    private void update(StoredMessage message, Consumer<ChunkDelta> change) {
        ChunkId chunk = new ChunkId(message.folderId(), UidChunk.getIndex(message.uid()));
        change.accept(dirtyDeltas.computeIfAbsent(chunk, this::readDelta));
    }

    private ChunkDelta readDelta(ChunkId chunk) {
        byte[] value = rows.get(STATE, getKey(chunk));
        return value == null ? new ChunkDelta(new BitSet(), new UidChunk()) : decodeDelta(value);
    }

    private static ChunkDelta decodeDelta(byte[] value) {
        Decoder in = new Decoder(value);
        return new ChunkDelta(BitSet.valueOf(in.readBytes()), UidChunk.decode(in));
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
                ChunkDelta delta = decodeDelta(cursor.getValue());
                Decoder key = Keys.decode(cursor.getKey());
                key.readOrdered();
                long chunkIndex = key.readOrdered();
                delta.applyTo(folders, folder, chunkIndex);
                updated = delta.extendUpdatedSpan(updated, chunkIndex);
            }
        }
        return updated;
    }
}
