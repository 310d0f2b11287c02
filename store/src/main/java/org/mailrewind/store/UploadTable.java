package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.ATTACHMENTS;
import static org.mailrewind.store.kv.Family.BODIES;

import com.google.protobuf.ByteString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.body.BodyRow;
import org.mailrewind.store.body.BodyRows;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.Rows;

/** Uploads and their chunks: either one mailbox's, or those that the emails of any mailboxes of the shard may share. */
public final class UploadTable {
    /**
     * The chunks received so far of a large or shared email.
     *
     * @param chunkCount one more than the highest index
     * @param emailCount how many emails consist of the chunks
     */
    public record Upload(long timeMs, int chunkCount, long sizeBytes, long emailCount) {
        static Upload decode(byte[] value) {
            Decoder in = new Decoder(value);
            return new Upload(in.readVarint(), in.readInt(), in.readVarint(), in.readVarint());
        }

        /** Returns whether an email owns the chunks, which then never change. */
        public boolean isPublished() {
            return emailCount > 0;
        }
    }

    private final Rows rows;
    private final @Nullable MailboxId mailbox;

    /** @param mailbox null for the shared uploads */
    UploadTable(Rows rows, @Nullable MailboxId mailbox) {
        this.rows = rows;
        this.mailbox = mailbox;
    }

    public @Nullable Upload find(long uploadId) {
        byte[] value = rows.get(getFamily(), getKey(uploadId));
        return value == null ? null : Upload.decode(value);
    }

    /** Returns the bytes from {@code start} to {@code end} exclusive of a complete upload. */
    public ByteString read(long uploadId, int chunkSizeBytes, int start, int end, Verification verification) {
        ByteString bytes = ByteString.EMPTY;
        for (int index = start / chunkSizeBytes; (long) index * chunkSizeBytes < end; index++) {
            int offset = index * chunkSizeBytes;
            ByteString chunk = BodyRows.readPrefix(rows, getChunkKey(uploadId, index), end - offset, verification);
            bytes = bytes.concat(chunk.substring(Math.max(0, start - offset), Math.min(chunk.size(), end - offset)));
        }
        return bytes;
    }

    /** Scans an upload's chunks in order. */
    Cursor scanChunks(long uploadId) {
        return rows.scanPrefix(BODIES, startChunkKey(uploadId).build());
    }

    /** Stores, replaces or, if {@code chunk} is empty, removes a chunk, unless its upload is published. */
    void putChunk(long uploadId, int index, PackedBody chunk, long timeMs) {
        Upload upload = find(uploadId);
        if (upload == null) {
            upload = new Upload(timeMs, 0, 0, 0);
        } else if (upload.isPublished()) {
            return;
        }
        byte[] key = getChunkKey(uploadId, index);
        byte[] replaced = index < upload.chunkCount() ? rows.get(BODIES, key) : null;
        long sizeBytes = upload.sizeBytes() + chunk.getSizeBytes();
        if (replaced != null) {
            sizeBytes -= new BodyRow(replaced, replaced.length).getSizeBytes();
            deleteChunk(key);
        }
        BodyRows.putBody(rows, key, chunk);
        putUpload(uploadId, new Upload(timeMs, Math.max(upload.chunkCount(), index + 1), sizeBytes, 0));
    }

    /** Counts one more email that consists of a complete upload. */
    void addEmail(long uploadId, int chunkSizeBytes) {
        Upload upload = Objects.requireNonNull(find(uploadId));
        int chunkCount = Math.toIntExact(Math.ceilDiv(upload.sizeBytes(), chunkSizeBytes));
        putUpload(uploadId, new Upload(0, chunkCount, upload.sizeBytes(), upload.emailCount() + 1));
    }

    /** Counts one email less, and deletes the upload with its last. */
    void removeEmail(long uploadId, int chunkCount) {
        Upload upload = find(uploadId);
        if (upload != null && upload.emailCount() > 1) {
            putUpload(uploadId, new Upload(0, chunkCount, upload.sizeBytes(), upload.emailCount() - 1));
        } else {
            delete(uploadId, chunkCount);
        }
    }

    void delete(long uploadId, int chunkCount) {
        rows.delete(getFamily(), getKey(uploadId));
        for (int index = 0; index < chunkCount; index++) {
            deleteChunk(getChunkKey(uploadId, index));
        }
    }

    /** Returns whether {@code bodyKey} is that of an upload's chunk. */
    static boolean isChunkKey(byte[] bodyKey) {
        return bodyKey[Long.BYTES] == Keys.UPLOAD_CHUNK || bodyKey[Long.BYTES] == Keys.SHARED_CHUNK;
    }

    /** Deletes the upload that has the chunk with {@code chunkKey}, unless it is published. Returns whether it did. */
    static boolean deleteIfUnpublished(Rows rows, byte[] chunkKey) {
        UploadTable uploads = new UploadTable(
                rows,
                chunkKey[Long.BYTES] == Keys.SHARED_CHUNK ? null : new MailboxId(new Decoder(chunkKey).readFixed()));
        long uploadId = Keys.decode(chunkKey).readOrdered();
        Upload upload = uploads.find(uploadId);
        if (upload == null || upload.isPublished()) {
            return false;
        }
        uploads.delete(uploadId, upload.chunkCount());
        return true;
    }

    private void deleteChunk(byte[] key) {
        rows.delete(BODIES, key);
        rows.delete(ATTACHMENTS, key);
    }

    private void putUpload(long uploadId, Upload upload) {
        byte[] value = new Encoder()
                .putVarint(upload.timeMs())
                .putVarint(upload.chunkCount())
                .putVarint(upload.sizeBytes())
                .putVarint(upload.emailCount())
                .build();
        rows.put(getFamily(), getKey(uploadId), value);
    }

    private Family getFamily() {
        return mailbox == null ? Family.META : Family.STATE;
    }

    private byte[] getKey(long uploadId) {
        return mailbox == null ? Keys.of(Keys.SHARED_UPLOAD, uploadId) : Keys.of(mailbox, Keys.UPLOAD, uploadId);
    }

    byte[] getChunkKey(long uploadId, int index) {
        return startChunkKey(uploadId).putOrdered(index).build();
    }

    private Encoder startChunkKey(long uploadId) {
        Encoder key = mailbox == null
                ? new Encoder().putFixed(0).putByte(Keys.SHARED_CHUNK)
                : Keys.start(mailbox, Keys.UPLOAD_CHUNK);
        return key.putOrdered(uploadId);
    }
}
