package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Base64;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.NoticePage;
import org.mailrewind.model.proto.NoticeRoot;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.notice.NoticeRenderer;

/**
 * Renders byte ranges of a cutover's notice from its stored records, which depend on no other email.
 *
 * <p>The root row holds the {@link NoticeRoot}. Unless that lists every record, the JSON sizes of the change pages and of
 * the folder pages follow, so that a read renders only the pages in its range.
 */
public final class StoredNotice {
    public static final int CHANGE_PAGES = 0;
    public static final int FOLDER_PAGES = 1;

    private static final int JSON_BYTES_PER_LINE = 57;
    private static final int LINE_SIZE_BYTES = 78;
    private static final ByteString COMMA = ByteString.copyFromUtf8(",");

    private final Rows rows;
    private final MailboxId mailbox;
    private final long undo;
    private final NoticeRenderer renderer;
    private final byte[] rootRow;
    private final int pageSizesOffset;

    StoredNotice(Rows rows, MailboxId mailbox, long undo) {
        this.rows = rows;
        this.mailbox = mailbox;
        this.undo = undo;
        rootRow = getRow(getRootKey(mailbox, undo));
        Decoder in = new Decoder(rootRow);
        NoticeRoot root = new Decoder(in.readBytes()).readMessage(NoticeRoot.parser());
        renderer = NoticeWordingTable.createRenderer(rows, root, NoticeWordingTable.readSettings(rows, root.getUndo()));
        pageSizesOffset = in.getOffset();
    }

    /** The root's key is a prefix of the pages' keys. */
    public static byte[] getRootKey(MailboxId mailbox, long undo) {
        return Keys.of(mailbox, Keys.NOTICE, undo);
    }

    public static byte[] getPageKey(MailboxId mailbox, long undo, int section, int pageIndex) {
        return Keys.start(mailbox, Keys.NOTICE)
                .putOrdered(undo)
                .putByte(section)
                .putOrdered(pageIndex)
                .build();
    }

    static void deleteRows(Rows rows, MailboxId mailbox, long undo) {
        try (Cursor cursor = rows.scanPrefix(STATE, getRootKey(mailbox, undo))) {
            while (cursor.next()) {
                rows.delete(STATE, cursor.getKey());
            }
        }
    }

    byte[] renderHeader() {
        return renderer.renderHeader();
    }

    /** Returns the bytes from {@code start} to {@code end} exclusive, which must not exceed the size. */
    ByteString renderRange(int start, int end) {
        if (renderer.isSelfContained()) {
            return UnsafeByteOperations.unsafeWrap(renderer.render()).substring(start, end);
        }
        ByteString prefix = UnsafeByteOperations.unsafeWrap(renderer.renderPrefix());
        if (end <= prefix.size()) {
            return prefix.substring(start, end);
        }
        return prefix.substring(Math.min(start, prefix.size()))
                .concat(renderAttachment(Math.max(0, start - prefix.size()), end - prefix.size()));
    }

    /** Renders a range of the base64 lines and the closing boundary. */
    private ByteString renderAttachment(int start, int end) {
        // With a spare line on each side, the window has the last line if the range reaches the boundary, and otherwise
        // ends after the range.
        long firstLine = Math.max(0, start / LINE_SIZE_BYTES - 1);
        long endLine = end / LINE_SIZE_BYTES + 2L;
        JsonWindow json = new JsonWindow(firstLine * JSON_BYTES_PER_LINE, endLine * JSON_BYTES_PER_LINE);
        Decoder pageSizes = new Decoder(rootRow, pageSizesOffset);
        json.appendBytes(UnsafeByteOperations.unsafeWrap(renderer.renderJsonStart()));
        appendPages(json, CHANGE_PAGES, pageSizes);
        json.appendBytes(ByteString.copyFromUtf8(NoticeRenderer.JSON_MIDDLE));
        appendPages(json, FOLDER_PAGES, pageSizes);
        json.appendBytes(ByteString.copyFromUtf8(NoticeRenderer.JSON_END));
        int offset = (int) (firstLine * LINE_SIZE_BYTES);
        return UnsafeByteOperations.unsafeWrap(Base64.getMimeEncoder().encode(json.bytes.toByteArray()))
                .concat(ByteString.copyFromUtf8(NoticeRenderer.CLOSING_BOUNDARY))
                .substring(start - offset, end - offset);
    }

    private void appendPages(JsonWindow json, int section, Decoder pageSizes) {
        ByteString separator = ByteString.EMPTY;
        int pageCount = pageSizes.readInt();
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            int sizeBytes = pageSizes.readInt();
            if (sizeBytes == 0) {
                continue;
            }
            json.appendBytes(separator);
            separator = COMMA;
            if (!json.skipIfOutside(sizeBytes)) {
                byte[] row = getRow(getPageKey(mailbox, undo, section, pageIndex));
                json.appendBytes(UnsafeByteOperations.unsafeWrap(
                        renderer.renderJson(new Decoder(row).readMessage(NoticePage.parser()))));
            }
        }
    }

    private byte[] getRow(byte[] key) {
        byte[] value = rows.get(STATE, key);
        if (value == null) {
            throw new IllegalStateException("the notice of undo " + undo + " in mailbox " + mailbox + " lacks a row");
        }
        return value;
    }

    /** Keeps the appended bytes from {@code start} to {@code end} exclusive. */
    private static final class JsonWindow {
        ByteString bytes = ByteString.EMPTY;
        private final long start;
        private final long end;
        private long offset;

        JsonWindow(long start, long end) {
            this.start = start;
            this.end = end;
        }

        boolean skipIfOutside(int sizeBytes) {
            boolean isOutside = offset >= end || offset + sizeBytes <= start;
            offset += isOutside ? sizeBytes : 0;
            return isOutside;
        }

        void appendBytes(ByteString piece) {
            if (!skipIfOutside(piece.size())) {
                bytes = bytes.concat(piece.substring(
                        Math.clamp(start - offset, 0, piece.size()), Math.clamp(end - offset, 0, piece.size())));
                offset += piece.size();
            }
        }
    }
}
