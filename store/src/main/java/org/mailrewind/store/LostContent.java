package org.mailrewind.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.body.BodyRow;
import org.mailrewind.store.body.BodySegmentTable;
import org.mailrewind.store.body.BodySegmentTable.Owner;
import org.mailrewind.store.body.IntactRange;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.database.Snapshot;
import org.mailrewind.store.database.WriteBuffer;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.kv.ValuePointer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each email whose content a {@linkplain Database#salvage salvage} has dropped, or no replica can read, a placeholder
 * of the same size. Otherwise every fetch, search and replay that includes the email would fail as a whole.
 */
public final class LostContent {
    private static final Logger LOG = LoggerFactory.getLogger(LostContent.class);
    private static final String NOTICE = "[Lost to disk damage]";
    private static final String LINE_END = "\r\n";
    /** Valid in a body, and as the continuation of a header field. */
    private static final String FILLER_LINE = LINE_END + " " + NOTICE;

    private static final byte[] LAST_ID_KEY = Keys.start(Keys.LOST_CONTENT).build();
    private static final byte[] STATE_END_KEY =
            new Encoder().putFixed(-1).putByte(Keys.LAST).build();

    /** An email that has lost content. */
    public record Email(MailboxId mailbox, EmailId id) {
        /** Returns the mailbox's address and the email's id. */
        public String describe(ShardReader shard) {
            return describe(shard.rows);
        }

        private String describe(RowReader rows) {
            return ContentScrub.describeMailbox(rows, mailbox) + " " + id;
        }
    }

    private final WriteBuffer rows;

    /** Several emails can share a chunk. */
    private final Set<ByteString> replacedKeys = new HashSet<>();

    /** Takes the key of a lost part. */
    private final Function<byte[], List<IntactRange>> intactRanges;

    private LostContent(WriteBuffer rows, Function<byte[], List<IntactRange>> intactRanges) {
        this.intactRanges = intactRanges;
        this.rows = rows;
    }

    /** Needs the database's only write buffer. Returns the address and the id of each email that got a placeholder. */
    public static List<String> insertPlaceholders(Database database) {
        try (Snapshot snapshot = database.openBulkSnapshot();
                WriteBuffer rows = database.openWriteBuffer()) {
            List<String> lostEmails = new ArrayList<>();
            LostContent content = new LostContent(
                    rows,
                    key -> Optional.ofNullable(rows.get(Family.BODIES, key))
                            .map(IntactRange::listTextRanges)
                            .orElse(List.of()));
            visitEmails(snapshot, Keys.EMPTY_VALUE, STATE_END_KEY, (email, stored) -> {
                if (content.completeEmail(email.mailbox(), email.id(), stored, null)) {
                    lostEmails.add(email.describe(rows));
                    rows.commit();
                }
            });
            return lostEmails;
        }
    }

    private static void visitEmails(RowReader rows, byte[] from, byte[] to, BiConsumer<Email, StoredEmail> visitor) {
        try (Cursor state = rows.scan(Family.STATE, from, to)) {
            while (state.next()) {
                byte[] key = state.getKey();
                if (key[Long.BYTES] == Keys.EMAIL) {
                    visitor.accept(
                            new Email(
                                    new MailboxId(new Decoder(key).readFixed()),
                                    new EmailId(Keys.decode(key).readOrdered())),
                            StoredEmail.decode(state.getValue()));
                }
            }
        }
    }

    /** Returns the emails, removed ones included, that have a body or a chunk with {@code bodyKey}. */
    static List<Email> listEmails(Rows rows, byte[] bodyKey) {
        boolean isShared = bodyKey[Long.BYTES] != Keys.BODY && bodyKey[Long.BYTES] != Keys.UPLOAD_CHUNK;
        MailboxId owner = isShared ? null : new MailboxId(new Decoder(bodyKey).readFixed());
        List<Email> emails = new ArrayList<>();
        visitEmails(
                rows,
                owner == null ? Keys.EMPTY_VALUE : Keys.of(owner, Keys.EMAIL, 0),
                owner == null ? STATE_END_KEY : Keys.of(owner, Keys.EMAIL, -1),
                (email, stored) -> {
                    if (listParts(rows, email.mailbox(), email.id(), stored).stream()
                            .anyMatch(part -> Arrays.equals(part.key(), bodyKey))) {
                        emails.add(email);
                    }
                });
        return emails;
    }

    /**
     * Replaces the body or chunk that has the value by {@code intactRanges} and placeholders, without reading it or any other value. Returns false
     * if the value has moved, or none of {@code emails} exists any longer. An unpublished upload is deleted instead, so that its email is sent again.
     */
    static boolean replaceValue(
            WriteBuffer rows, ValuePointer pointer, List<Email> emails, List<IntactRange> intactRanges) {
        Owner owner = BodySegmentTable.findOwner(rows, pointer);
        if (owner == null || !pointer.equals(rows.findPointer(owner.family(), owner.key()))) {
            return false;
        }
        if (UploadTable.isChunkKey(owner.key()) && UploadTable.deleteIfUnpublished(rows, owner.key())) {
            return true;
        }
        LostContent content = new LostContent(rows, _ -> intactRanges);
        boolean replaced = false;
        for (Email email : emails) {
            StoredEmail stored = new EmailTable(rows, email.mailbox()).find(email.id());
            replaced |= stored != null && content.completeEmail(email.mailbox(), email.id(), stored, owner.key());
        }
        return replaced;
    }

    /** Returns the highest id of an email that has a placeholder, or zero. */
    static long readLastEmailId(RowReader rows) {
        byte[] value = rows.get(Family.META, LAST_ID_KEY);
        return value == null ? 0 : new Decoder(value).readVarint();
    }

    /** A body, or a chunk of an upload. A chunk holds the email's bytes from {@code offset} on, which may be in its header. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Part(byte[] key, int offset, int sizeBytes) {}

    private static List<Part> listParts(Rows rows, MailboxId mailbox, EmailId id, StoredEmail email) {
        if (email.isRenderedNotice()) {
            return List.of();
        }
        EmailTable emails = new EmailTable(rows, mailbox);
        int chunkBytes = email.chunkSizeBytes();
        if (chunkBytes == 0) {
            int headerBytes = email.headerSizeBytes();
            return List.of(new Part(emails.getBodyKey(id), headerBytes, email.sizeBytes() - headerBytes));
        }
        List<Part> parts = new ArrayList<>();
        for (int offset = email.getUploadOffset(); offset < email.sizeBytes(); offset += chunkBytes) {
            byte[] key = emails.getUploads(email.isShared()).getChunkKey(email.uploadId(), parts.size());
            parts.add(new Part(key, offset, Math.min(chunkBytes, email.sizeBytes() - offset)));
        }
        return parts;
    }

    /** Replaces the part with {@code lostKey}, or if that is null whatever the email lacks. Returns whether it did. */
    private boolean completeEmail(MailboxId mailbox, EmailId id, StoredEmail email, byte @Nullable [] lostKey) {
        if (email.isRenderedNotice()) {
            return false;
        }
        boolean replaced = replaceHeaderIfLost(
                Keys.ofPosition(mailbox, id.value()),
                Math.min(email.headerSizeBytes(), EmailTable.MAX_STORED_HEADER_BYTES));
        for (Part part : listParts(rows, mailbox, id, email)) {
            if (replacedKeys.contains(ByteString.copyFrom(part.key()))) {
                replaced = true;
            } else if (lostKey == null ? isMissing(part) : Arrays.equals(part.key(), lostKey)) {
                // The chunks hold the header block too, which is restored from its copy.
                ByteString header = ByteString.copyFrom(new EmailTable(rows, mailbox).readHeader(id));
                int start = Math.min(part.offset(), header.size());
                replacePart(part, header.substring(start, Math.min(start + part.sizeBytes(), header.size())));
                replaced = true;
            }
        }
        if (replaced) {
            recordLostEmail(mailbox, id);
        }
        return replaced;
    }

    private void recordLostEmail(MailboxId mailbox, EmailId id) {
        LOG.error("A placeholder replaces the lost part of email {} in mailbox {}", id, mailbox);
        rows.put(
                Family.META,
                LAST_ID_KEY,
                new Encoder()
                        .putVarint(Math.max(id.value(), readLastEmailId(rows)))
                        .build());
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

    private boolean isMissing(Part part) {
        byte[] row = rows.get(Family.BODIES, part.key());
        return row == null
                ? part.sizeBytes() > 0
                : !new BodyRow(row, row.length).getRuns().isEmpty() && rows.get(Family.ATTACHMENTS, part.key()) == null;
    }

    private void replacePart(Part part, ByteString prefix) {
        ByteString content = prefix;
        for (IntactRange range : intactRanges.apply(part.key())) {
            int endOffset = range.offset() + range.content().size();
            if (content.size() < endOffset && endOffset <= part.sizeBytes()) {
                content = appendPlaceholder(content, range.offset());
                content = content.concat(range.content().substring(content.size() - range.offset()));
            }
        }
        content = appendPlaceholder(content, part.sizeBytes());
        replacedKeys.add(ByteString.copyFrom(part.key()));
        rows.delete(Family.ATTACHMENTS, part.key());
        rows.delete(Family.BODIES, part.key());
        rows.put(Family.BODIES, part.key(), PackedBody.wrap(content).bodyRow().toByteArray());
    }

    private static ByteString appendPlaceholder(ByteString content, int endOffset) {
        return content.concat(createPlaceholder(NOTICE, LINE_END, Math.max(0, endOffset - content.size())));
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
