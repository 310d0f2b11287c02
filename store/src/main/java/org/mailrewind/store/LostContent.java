package org.mailrewind.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.body.BodyRow;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.Snapshot;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each email whose content a {@linkplain Database#salvage salvage} has dropped a placeholder of the same size.
 * Otherwise every fetch, search and replay that includes the email would fail as a whole.
 */
public final class LostContent {
    private static final Logger LOG = LoggerFactory.getLogger(LostContent.class);
    private static final String NOTICE = "[Lost to disk damage]";
    private static final String LINE_END = "\r\n";
    /** Valid in a body, and as the continuation of a header field. */
    private static final String FILLER_LINE = LINE_END + " " + NOTICE;

    private static final byte[] LAST_ID_KEY = Keys.start(Keys.LOST_CONTENT).build();

    private final WriteBuffer rows;
    private final List<String> lostEmails = new ArrayList<>();

    private LostContent(WriteBuffer rows) {
        this.rows = rows;
    }

    /** Needs the database's only write buffer. Returns the address and the id of each email that got a placeholder. */
    public static List<String> insertPlaceholders(Database database) {
        try (Snapshot snapshot = database.openBulkSnapshot();
                Cursor state = snapshot.scan(
                        Family.STATE,
                        Keys.EMPTY_VALUE,
                        new Encoder().putFixed(-1).putByte(Keys.LAST).build());
                WriteBuffer rows = database.openWriteBuffer()) {
            LostContent content = new LostContent(rows);
            while (state.next()) {
                byte[] key = state.getKey();
                if (key[Long.BYTES] == Keys.EMAIL) {
                    content.completeEmail(
                            new MailboxId(new Decoder(key).readFixed()),
                            new EmailId(Keys.decode(key).readOrdered()),
                            StoredEmail.decode(state.getValue()));
                }
            }
            return content.lostEmails;
        }
    }

    /** Returns the highest id of an email that has a placeholder, or zero. */
    static long readLastEmailId(RowReader rows) {
        byte[] value = rows.get(Family.META, LAST_ID_KEY);
        return value == null ? 0 : new Decoder(value).readVarint();
    }

    private void completeEmail(MailboxId mailbox, EmailId id, StoredEmail email) {
        if (email.isRenderedNotice()) {
            return;
        }
        EmailTable emails = new EmailTable(rows, mailbox);
        boolean replaced = replaceHeaderIfLost(
                Keys.ofPosition(mailbox, id.value()),
                Math.min(email.headerSizeBytes(), EmailTable.MAX_STORED_HEADER_BYTES));
        int chunkBytes = email.chunkSizeBytes();
        if (chunkBytes == 0) {
            replaced |= replaceBodyIfLost(
                    emails.getBodyKey(id), ByteString.EMPTY, email.sizeBytes() - email.headerSizeBytes());
        } else {
            // The chunks hold the header block too, which is restored from its copy.
            ByteString header = ByteString.copyFrom(emails.readHeader(id)).substring(email.getUploadOffset());
            UploadTable uploads = emails.getUploads(email.isShared());
            int uploadBytes = email.sizeBytes() - email.getUploadOffset();
            for (int offset = 0; offset < uploadBytes; offset += chunkBytes) {
                int end = Math.min(offset + chunkBytes, uploadBytes);
                ByteString prefix = header.substring(Math.min(offset, header.size()), Math.min(end, header.size()));
                replaced |= replaceBodyIfLost(
                        uploads.getChunkKey(email.uploadId(), offset / chunkBytes), prefix, end - offset);
            }
        }
        if (replaced) {
            LOG.error("A placeholder replaces the lost part of email {} in mailbox {}", id, mailbox);
            lostEmails.add(ContentScrub.describeMailbox(rows, mailbox) + " " + id);
            rows.put(
                    Family.META,
                    LAST_ID_KEY,
                    new Encoder()
                            .putVarint(Math.max(id.value(), readLastEmailId(rows)))
                            .build());
            rows.commit();
        }
    }

    private boolean replaceHeaderIfLost(byte[] key, int sizeBytes) {
        if (rows.get(Family.HEADERS, key) != null) {
            return false;
        }
        rows.put(
                Family.HEADERS,
                key,
                createPlaceholder("Subject: " + NOTICE + LINE_END + "Comments:", LINE_END + LINE_END, sizeBytes)
                        .toByteArray());
        return true;
    }

    private boolean replaceBodyIfLost(byte[] key, ByteString prefix, int sizeBytes) {
        byte[] row = rows.get(Family.BODIES, key);
        boolean lost = row == null
                ? sizeBytes > 0
                : !new BodyRow(row, row.length).getRuns().isEmpty() && rows.get(Family.ATTACHMENTS, key) == null;
        if (lost) {
            ByteString content = prefix.concat(createPlaceholder(NOTICE, LINE_END, sizeBytes - prefix.size()));
            rows.delete(Family.BODIES, key);
            rows.put(Family.BODIES, key, PackedBody.wrap(content).bodyRow().toByteArray());
        }
        return lost;
    }

    private static ByteString createPlaceholder(String firstLine, String terminator, int sizeBytes) {
        int fillerBytes = Math.max(0, sizeBytes - firstLine.length() - terminator.length());
        String text = firstLine
                + FILLER_LINE.repeat(fillerBytes / FILLER_LINE.length())
                + " ".repeat(fillerBytes % FILLER_LINE.length());
        return ByteString.copyFromUtf8(text.substring(0, Math.max(0, sizeBytes - terminator.length())) + terminator)
                .substring(0, sizeBytes);
    }
}
