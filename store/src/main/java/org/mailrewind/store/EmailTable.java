package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.ATTACHMENTS;
import static org.mailrewind.store.kv.Family.BODIES;
import static org.mailrewind.store.kv.Family.HEADERS;
import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Sha256;
import org.mailrewind.store.StoredEmail.Usage;
import org.mailrewind.store.body.BodyRows;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.body.HeaderRow;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.kv.AdjacentRows;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Rows;

/**
 * One mailbox's emails. A small email is a header row and a body row. A large one is the chunks of its
 * upload, and a copy of its header block. A shared upload lacks the first header lines, which only that copy holds.
 * Bodies and chunks are {@linkplain PackedBody packed}.
 */
public final class EmailTable {
    /** Filters see no more of a header block than this, live and in replay. */
    public static final int MAX_STORED_HEADER_BYTES = 1 << 20;

    /** A sender can give any number of emails one Message-ID. */
    private static final int MAX_LISTED_EMAIL_COUNT = 64;

    private static final int DIGEST_STEP_BYTES = 1 << 20;

    private final Rows rows;
    private final MailboxId mailbox;

    /** The rows of {@link #prefetchEmails} that no write has changed since. */
    private final Map<EmailId, StoredEmail> prefetchedEmails = new HashMap<>();

    private final boolean indexesAnonymousEmails;

    /** Creates a table that changes no usage, or does so below feature level 5. */
    EmailTable(Rows rows, MailboxId mailbox) {
        this(rows, mailbox, false);
    }

    EmailTable(Rows rows, MailboxId mailbox, boolean indexesAnonymousEmails) {
        this.indexesAnonymousEmails = indexesAnonymousEmails;
        this.rows = rows;
        this.mailbox = mailbox;
    }

    public @Nullable StoredEmail find(EmailId id) {
        byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.EMAIL, id.value()));
        return value == null ? null : StoredEmail.decode(value);
    }

    public StoredEmail get(EmailId id) {
        StoredEmail email = prefetchedEmails.containsKey(id) ? prefetchedEmails.get(id) : find(id);
        if (email == null) {
            throw new IllegalStateException("mailbox " + mailbox + " has no email " + id);
        }
        return email;
    }

    /** Visits the emails created after {@code position}, including removed ones, except rendered undo notices. */
    public void visitCreatedAfter(long position, BiConsumer<EmailId, StoredEmail> visitor) {
        try (Cursor cursor =
                rows.scan(STATE, Keys.of(mailbox, Keys.EMAIL, position + 1), Keys.of(mailbox, Keys.EMAIL, -1))) {
            while (cursor.next()) {
                StoredEmail email = StoredEmail.decode(cursor.getValue());
                if (!email.isRenderedNotice()) {
                    visitor.accept(new EmailId(Keys.decode(cursor.getKey()).readOrdered()), email);
                }
            }
        }
    }

    /** Returns the header block with its empty line, or its first {@link #MAX_STORED_HEADER_BYTES}, {@linkplain Verification#SKIPPED unverified}. */
    public byte[] readHeader(EmailId id) {
        return readHeader(id, Verification.SKIPPED).toByteArray();
    }

    ByteString readHeader(EmailId id, Verification verification) {
        byte[] header = rows.get(HEADERS, Keys.ofPosition(mailbox, id.value()));
        if (header != null) {
            if (verification == Verification.REQUIRED && !HeaderRow.isIntact(header)) {
                throw new DamagedContentException("a header block");
            }
            return HeaderRow.getHeader(header);
        }
        StoredEmail email = get(id);
        if (!email.isRenderedNotice()) {
            throw new IllegalStateException("email " + id + " of mailbox " + mailbox + " lacks its header row");
        }
        return UnsafeByteOperations.unsafeWrap(new StoredNotice(rows, mailbox, email.uploadId()).renderHeader());
    }

    /** Opens a sequential reader for the header blocks of the emails created after {@code position}. */
    public HeaderCursor openHeaders(long position) {
        return new HeaderCursor(
                this, rows.scan(HEADERS, Keys.ofPosition(mailbox, position + 1), Keys.ofPosition(mailbox, -1)));
    }

    /**
     * Returns the first {@code getLength} bytes of each message's email. It reads the rows of small emails in batches. A damaged
     * email gets an empty prefix, so that only the {@link #read} of its remaining bytes fails.
     */
    public List<ByteString> readPrefixes(List<StoredMessage> messages, ToIntFunction<StoredMessage> getLength) {
        List<byte[]> headerKeys = new ArrayList<>();
        List<byte[]> bodyKeys = new ArrayList<>();
        for (StoredMessage message : messages) {
            int length = getLength.applyAsInt(message);
            if (isReadInBatch(message, length)) {
                headerKeys.add(Keys.ofPosition(mailbox, message.emailId().value()));
                if (length > message.headerSizeBytes()) {
                    bodyKeys.add(getBodyKey(message.emailId()));
                }
            }
        }
        Iterator<byte @Nullable []> headers =
                AdjacentRows.getAll(rows, HEADERS, headerKeys).iterator();
        Iterator<byte @Nullable []> bodies = rows.getAll(BODIES, bodyKeys).iterator();
        List<ByteString> prefixes = new ArrayList<>(messages.size());
        for (StoredMessage message : messages) {
            int length = getLength.applyAsInt(message);
            boolean isBatched = isReadInBatch(message, length);
            byte[] headerRow = isBatched ? headers.next() : null;
            byte[] bodyRow = isBatched && length > message.headerSizeBytes() ? bodies.next() : null;
            try {
                prefixes.add(assemblePrefix(message, length, headerRow, bodyRow));
            } catch (DamagedContentException _) {
                prefixes.add(ByteString.EMPTY);
            }
        }
        return prefixes;
    }

    private ByteString assemblePrefix(
            StoredMessage message, int length, byte @Nullable [] headerRow, byte @Nullable [] bodyRow) {
        EmailId id = message.emailId();
        ByteString bytes = ByteString.EMPTY;
        if (headerRow != null && HeaderRow.isIntact(headerRow)) {
            bytes = HeaderRow.getHeader(headerRow);
            if (bodyRow != null) {
                bytes = bytes.concat(BodyRows.unpackPrefix(
                        rows, getBodyKey(id), bodyRow, length - message.headerSizeBytes(), Verification.REQUIRED));
            }
        }
        // An uploaded email has chunks instead of a body row.
        return bytes.size() >= length
                ? bytes.substring(0, length)
                : read(id, get(id), 0, length, Verification.REQUIRED);
    }

    private static boolean isReadInBatch(StoredMessage message, int length) {
        return length > 0 && (length <= message.headerSizeBytes() || length == message.sizeBytes());
    }

    public EmailReader createReader() {
        return new EmailReader(this);
    }

    /** Scans a small email's body row, which is absent if the body is empty. */
    Cursor scanBody(EmailId id) {
        return rows.scan(BODIES, getBodyKey(id), Keys.of(mailbox, Keys.BODY, id.value() + 1));
    }

    /** Returns the shard's shared uploads, or this mailbox's own. */
    public UploadTable getUploads(boolean shared) {
        return new UploadTable(rows, shared ? null : mailbox);
    }

    /** Scans the attachment row of the body or chunk with this key. */
    Cursor scanAttachmentRow(byte[] key) {
        return rows.scanPrefix(ATTACHMENTS, key);
    }

    public ByteString readWhole(EmailId id, Verification verification) {
        StoredEmail email = get(id);
        return read(id, email, 0, email.sizeBytes(), verification);
    }

    /** Returns the bytes from {@code start} to {@code end} exclusive, which must not exceed the size. */
    public ByteString read(EmailId id, StoredEmail email, int start, int end, Verification verification) {
        try {
            return readRange(id, email, start, end, verification);
        } catch (DamagedContentException _) {
            throw new DamagedContentException(ContentScrub.describeEmail(rows, mailbox, id));
        }
    }

    private ByteString readRange(EmailId id, StoredEmail email, int start, int end, Verification verification) {
        if (start >= end) {
            return ByteString.EMPTY;
        }
        if (email.isRenderedNotice()) {
            return new StoredNotice(rows, mailbox, email.uploadId()).renderRange(start, end);
        }
        int headerSize = email.headerSizeBytes();
        if (end <= Math.min(headerSize, MAX_STORED_HEADER_BYTES)) {
            return readHeader(id, verification).substring(start, end);
        }
        if (email.chunkSizeBytes() != 0) {
            int offset = email.getUploadOffset();
            ByteString uploaded = getUploads(email.isShared())
                    .read(
                            email.uploadId(),
                            email.chunkSizeBytes(),
                            Math.max(0, start - offset),
                            end - offset,
                            verification);
            return readRange(id, email, start, offset, verification).concat(uploaded);
        }
        ByteString body = BodyRows.readPrefix(rows, getBodyKey(id), end - headerSize, verification);
        return readRange(id, email, start, headerSize, verification)
                .concat(body.substring(Math.max(0, start - headerSize), end - headerSize));
    }

    /** Returns the only live message whose Message-ID header has this hash, or null if there are none or several. */
    public @Nullable MessageId findSoleMessage(long messageIdHash) {
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.MESSAGE_ID_HEADER, messageIdHash))) {
            if (!cursor.next()) {
                return null;
            }
            Usage usage = get(decodeIndexedId(cursor)).usage();
            return usage.messageCount() == 1 && !cursor.next() ? new MessageId(usage.messageIdXor()) : null;
        }
    }

    /** Returns the oldest emails, at most {@link #MAX_LISTED_EMAIL_COUNT}, that have a live message and a Message-ID header with this hash. */
    public List<EmailId> listEmailIds(long messageIdHash) {
        List<EmailId> ids = new ArrayList<>(1);
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.MESSAGE_ID_HEADER, messageIdHash))) {
            while (ids.size() < MAX_LISTED_EMAIL_COUNT && cursor.next()) {
                ids.add(decodeIndexedId(cursor));
            }
        }
        return ids;
    }

    /**
     * Like {@link #listEmailIds}, for the newest emails without a Message-ID header whose body has {@code bodySizeBytes}. It omits
     * those that have had a message since before feature level 5.
     */
    List<EmailId> listAnonymousEmailIds(int bodySizeBytes) {
        List<EmailId> ids = new ArrayList<>(1);
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.MESSAGE_ID_HEADER, 0, bodySizeBytes))) {
            while (ids.size() < MAX_LISTED_EMAIL_COUNT && cursor.next()) {
                Decoder key = Keys.decode(cursor.getKey());
                key.readOrdered();
                key.readOrdered();
                ids.add(new EmailId(Long.MAX_VALUE - key.readOrdered()));
            }
        }
        return ids;
    }

    /** Returns the key of the row that lists the email while it has a message. */
    public byte[] getIndexKey(EmailId id, StoredEmail email) {
        return email.messageIdHash() != 0
                ? Keys.of(mailbox, Keys.MESSAGE_ID_HEADER, email.messageIdHash(), id.value())
                : Keys.start(mailbox, Keys.MESSAGE_ID_HEADER)
                        .putOrdered(0)
                        .putOrdered(email.sizeBytes() - email.headerSizeBytes())
                        .putOrdered(Long.MAX_VALUE - id.value())
                        .build();
    }

    private static EmailId decodeIndexedId(Cursor cursor) {
        Decoder key = Keys.decode(cursor.getKey());
        key.readOrdered();
        return new EmailId(key.readOrdered());
    }

    /** Returns the SHA-256 of the email without the header fields that mbsync and offlineimap add to an upload. */
    public ByteString computeContentDigest(EmailId id) {
        MessageDigest digest = Sha256.createDigest();
        byte[] header = readHeader(id);
        int offset = 0;
        for (var fields = HeaderBlock.of(header).openCursor(); fields.advance(); ) {
            if (fields.hasName("X-TUID") || fields.hasName("X-OfflineIMAP")) {
                digest.update(header, offset, fields.getStartOffset() - offset);
                offset = fields.getEndOffset();
            }
        }
        digest.update(header, offset, header.length - offset);
        StoredEmail email = get(id);
        for (long start = header.length; start < email.sizeBytes(); start += DIGEST_STEP_BYTES) {
            int end = (int) Math.min(email.sizeBytes(), start + DIGEST_STEP_BYTES);
            read(id, email, (int) start, end, Verification.SKIPPED)
                    .asReadOnlyByteBufferList()
                    .forEach(digest::update);
        }
        return UnsafeByteOperations.unsafeWrap(digest.digest());
    }

    /** Stores an email from {@code inlineHeader}, followed by {@code body} or by its complete upload. */
    void create(EmailId id, StoredEmail email, ByteString inlineHeader, OptionalLong headerDigest, PackedBody body) {
        ByteString header = inlineHeader;
        if (email.chunkSizeBytes() == 0) {
            BodyRows.putBody(rows, getBodyKey(id), body);
        } else {
            int storedSize = Math.min(email.headerSizeBytes(), MAX_STORED_HEADER_BYTES);
            UploadTable uploads = getUploads(email.isShared());
            header = inlineHeader.concat(uploads.read(
                    email.uploadId(),
                    email.chunkSizeBytes(),
                    0,
                    storedSize - inlineHeader.size(),
                    Verification.SKIPPED));
            uploads.addEmail(email.uploadId(), email.chunkSizeBytes());
        }
        rows.put(HEADERS, Keys.ofPosition(mailbox, id.value()), HeaderRow.encodeRow(header, headerDigest));
        rows.put(STATE, Keys.of(mailbox, Keys.EMAIL, id.value()), email.encode());
    }

    /** Reads in one batch the rows for which {@link #updateUsage} is about to be called. */
    public void prefetchEmails(List<EmailId> ids) {
        List<byte[]> keys = new ArrayList<>(ids.size());
        for (EmailId id : ids) {
            keys.add(Keys.of(mailbox, Keys.EMAIL, id.value()));
        }
        List<byte @Nullable []> values = AdjacentRows.getAll(rows, STATE, keys);
        for (int index = 0; index < ids.size(); index++) {
            byte[] value = values.get(index);
            if (value != null) {
                prefetchedEmails.put(ids.get(index), StoredEmail.decode(value));
            }
        }
    }

    /** Like {@link #prefetchEmails}, for a row that the caller knows. */
    public void putPrefetchedEmail(EmailId id, StoredEmail email) {
        prefetchedEmails.put(id, email);
    }

    /** Must precede any write of an email's row except by {@link #updateUsage}. */
    void discardPrefetchedEmails() {
        prefetchedEmails.clear();
    }

    /** Changes an email's usage, and returns the change of the retained bytes. */
    public long updateUsage(EmailId id, UnaryOperator<Usage> change) {
        StoredEmail prefetched = prefetchedEmails.remove(id);
        StoredEmail before = prefetched != null ? prefetched : get(id);
        StoredEmail after = before.withUsage(change.apply(before.usage()));
        rows.put(STATE, Keys.of(mailbox, Keys.EMAIL, id.value()), after.encode());
        long messageCount = after.usage().messageCount();
        long previousCount = before.usage().messageCount();
        // The index row has a random key, which makes it the most expensive write of a copy. An overlay still gets it
        // on every change of the count, so that a staged cutover never depends on the base row.
        boolean changesIndex = messageCount == 0 || previousCount == 0 || rows instanceof OverlayRows;
        if ((after.messageIdHash() != 0 || indexesAnonymousEmails) && messageCount != previousCount && changesIndex) {
            byte[] key = getIndexKey(id, after);
            if (messageCount > 0) {
                rows.put(STATE, key, Keys.EMPTY_VALUE);
            } else {
                rows.delete(STATE, key);
            }
        }
        return after.getRetainedBytes() - before.getRetainedBytes();
    }

    static UnaryOperator<Usage> addMessage(MessageId id) {
        return usage -> new Usage(
                usage.messageCount() + 1,
                usage.messageIdXor() ^ id.value(),
                usage.releasePosition(),
                usage.discarded());
    }

    static UnaryOperator<Usage> removeMessage(MessageId id, long position) {
        return usage ->
                new Usage(usage.messageCount() - 1, usage.messageIdXor() ^ id.value(), position, usage.discarded());
    }

    static UnaryOperator<Usage> setDiscarded(boolean discarded) {
        return usage -> new Usage(usage.messageCount(), usage.messageIdXor(), usage.releasePosition(), discarded);
    }

    /** Deletes an email's row and bytes. */
    void delete(EmailId id, StoredEmail email) {
        rows.delete(STATE, Keys.of(mailbox, Keys.EMAIL, id.value()));
        rows.delete(HEADERS, Keys.ofPosition(mailbox, id.value()));
        if (email.isRenderedNotice()) {
            StoredNotice.deleteRows(rows, mailbox, email.uploadId());
        } else if (email.chunkSizeBytes() != 0) {
            int chunkCount = Math.ceilDiv(email.sizeBytes() - email.getUploadOffset(), email.chunkSizeBytes());
            getUploads(email.isShared()).removeEmail(email.uploadId(), chunkCount);
        } else if (email.sizeBytes() > email.headerSizeBytes()) {
            rows.delete(BODIES, getBodyKey(id));
            if (email.hasAttachmentRow()) {
                rows.delete(ATTACHMENTS, getBodyKey(id));
            }
        }
    }

    byte[] getBodyKey(EmailId id) {
        return Keys.of(mailbox, Keys.BODY, id.value());
    }
}
