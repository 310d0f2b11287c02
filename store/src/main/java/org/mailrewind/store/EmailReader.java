package org.mailrewind.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mailrewind.mime.AbridgedEmail;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.MimePart;
import org.mailrewind.model.EmailId;
import org.mailrewind.store.body.Base64Run;
import org.mailrewind.store.body.BodyRow;
import org.mailrewind.store.kv.Cursor;

/**
 * Reads emails for a filter, one after another into the same buffers.
 *
 * <p>It scans one row instead of getting it. A bulk view bypasses the block cache, so a get would read and decompress
 * the filter and data blocks for every email, while the view's iterator keeps them (journal/design/replay-cost.md).
 */
public final class EmailReader {
    /** Below this size, a buffer grows to twice what an email needs. */
    private static final int MAX_SPARE_CAPACITY_BYTES = 400 * 1024;

    private final EmailTable emails;
    private final ValueBuffer rowBuffer = new ValueBuffer(0);
    private final ValueBuffer attachmentBuffer = new ValueBuffer(0);
    private final EmailBuffer whole = new EmailBuffer(false);
    private final EmailBuffer abridged = new EmailBuffer(true);

    EmailReader(EmailTable emails) {
        this.emails = emails;
    }

    /**
     * Returns a source whose bytes are valid until another source of this reader is read.
     *
     * @param header the result of {@link HeaderCursor#read}, which the caller already has
     */
    public EmailSource openEmail(EmailId id, ByteBuffer header) {
        return createSource(buffer -> readEmail(id, header, buffer));
    }

    /** Like {@link #openEmail}, for the {@code sizeBytes} bytes of {@code prefix} and a complete upload. */
    public EmailSource openUpload(ByteBuffer prefix, UploadTable uploads, long uploadId, int sizeBytes) {
        return createSource(buffer -> readChunks(prefix, uploads, uploadId, sizeBytes, buffer));
    }

    private EmailSource createSource(Consumer<EmailBuffer> reader) {
        return new EmailSource() {
            @Override
            public ByteBuffer readWhole() {
                return whole.refill(reader);
            }

            @Override
            public AbridgedEmail readAbridged(Function<ByteBuffer, MimePart> parser) {
                return new AbridgedEmail(parser.apply(abridged.refill(reader)), abridged.gapIndexes);
            }
        };
    }

    private void readEmail(EmailId id, ByteBuffer header, EmailBuffer buffer) {
        // Most emails have a body row, and then need no read of their metadata.
        try (Cursor row = emails.scanBody(id)) {
            if (row.next()) {
                buffer.appendHeader(header);
                buffer.appendRow(row);
                return;
            }
        }
        StoredEmail email = emails.get(id);
        if (email.chunkSizeBytes() != 0) {
            ByteBuffer prefix = header.slice(header.position(), email.getUploadOffset());
            readChunks(prefix, emails.getUploads(email.isShared()), email.uploadId(), email.sizeBytes(), buffer);
        } else if (email.sizeBytes() == header.remaining()) {
            buffer.appendHeader(header);
        } else {
            throw new IllegalStateException("email " + id + " lacks its body row");
        }
    }

    private void readChunks(ByteBuffer prefix, UploadTable uploads, long uploadId, int sizeBytes, EmailBuffer buffer) {
        int remainingBytes = sizeBytes - prefix.remaining();
        buffer.maxCapacityBytes = Math.max(sizeBytes, MAX_SPARE_CAPACITY_BYTES);
        buffer.appendHeader(prefix);
        try (Cursor chunks = uploads.scanChunks(uploadId)) {
            while (remainingBytes > 0 && chunks.next()) {
                remainingBytes -= buffer.appendRow(chunks);
            }
        }
        if (remainingBytes != 0) {
            throw new IllegalStateException(
                    "upload " + uploadId + " has " + (sizeBytes - remainingBytes) + " bytes, expected " + sizeBytes);
        }
    }

    private ByteBuffer readAttachmentRow(byte[] key) {
        try (Cursor row = emails.scanAttachmentRow(key)) {
            if (!row.next()) {
                throw new IllegalStateException("body " + HexFormat.of().formatHex(key) + " lacks its attachment row");
            }
            int rowBytes = attachmentBuffer.read(row);
            return ByteBuffer.wrap(attachmentBuffer.getArray(), 0, rowBytes);
        }
    }

    /** Collects one email, with or without its base64 runs. */
    private final class EmailBuffer {
        final List<Integer> gapIndexes = new ArrayList<>();
        int maxCapacityBytes = MAX_SPARE_CAPACITY_BYTES;

        private final boolean omitsRuns;
        private byte[] bytes = Keys.EMPTY_VALUE;
        private int sizeBytes;

        EmailBuffer(boolean omitsRuns) {
            this.omitsRuns = omitsRuns;
        }

        ByteBuffer refill(Consumer<EmailBuffer> reader) {
            sizeBytes = 0;
            gapIndexes.clear();
            reader.accept(this);
            ByteBuffer email = ByteBuffer.wrap(bytes, 0, sizeBytes);
            // A large buffer must not outlive the memory reservation of its email.
            if (bytes.length > MAX_SPARE_CAPACITY_BYTES) {
                bytes = Keys.EMPTY_VALUE;
                maxCapacityBytes = MAX_SPARE_CAPACITY_BYTES;
            }
            return email;
        }

        void appendHeader(ByteBuffer header) {
            int offset = reserveBytes(header.remaining());
            header.get(header.position(), bytes, offset, header.remaining());
        }

        /** Appends the body or chunk under {@code cursor}, and returns its size with its runs. */
        int appendRow(Cursor cursor) {
            int rowBytes = rowBuffer.read(cursor);
            BodyRow row = new BodyRow(rowBuffer.getArray(), rowBytes);
            int offset = reserveBytes(omitsRuns ? row.getTextSizeBytes() : row.getSizeBytes());
            if (omitsRuns) {
                row.unpackText(bytes, offset);
                int omittedBytes = 0;
                for (Base64Run run : row.getRuns()) {
                    gapIndexes.add(offset + run.offset() - omittedBytes);
                    omittedBytes += run.getSizeBytes();
                }
            } else {
                row.unpack(() -> readAttachmentRow(cursor.getKey()), bytes, offset);
            }
            return row.getSizeBytes();
        }

        /** Extends the email by {@code byteCount} bytes, and returns the index of the first. */
        private int reserveBytes(int byteCount) {
            sizeBytes += byteCount;
            if (sizeBytes > bytes.length) {
                bytes = Arrays.copyOf(bytes, (int) Math.max(sizeBytes, Math.min(2L * sizeBytes, maxCapacityBytes)));
            }
            return sizeBytes - byteCount;
        }
    }
}
