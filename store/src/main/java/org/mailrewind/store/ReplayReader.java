package org.mailrewind.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.AbridgedEmail;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.MimePart;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.RecordSummary;
import org.mailrewind.replay.ReplaySource;
import org.mailrewind.replay.SummarizedRecord;
import org.mailrewind.store.body.Verification;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.segment.ContentKeys;
import org.mailrewind.store.segment.FieldSet;
import org.mailrewind.store.segment.SegmentEntry;
import org.mailrewind.store.segment.SegmentReader;
import org.mailrewind.store.segment.SegmentWriter;
import org.mailrewind.store.segment.TestResults;

/** Reads one mailbox's history, and the emails that it delivers, for a replay. One thread uses an instance. */
public final class ReplayReader implements AutoCloseable {
    /** Receives a serialized {@code HistoryRecord}, which is the <em>current record</em> during the call. */
    @FunctionalInterface
    public interface RecordVisitor {
        void visitRecord(byte[] bytes, int start, int end);

        /** Receives a record whose bytes have not been read. Returns false to get it through {@link #visitRecord} instead, which costs a point read unless it is a delivery. */
        default boolean visitSummary(SummarizedRecord record) {
            return false;
        }

        default void visitSkippedVerbs(int count) {}
    }

    private final class SummarizedEntry implements SummarizedRecord {
        @Override
        public RecordSummary getSummary() {
            return Objects.requireNonNull(getEntry().getSummary());
        }

        @Override
        public long getPosition() {
            return getEntry().getPosition();
        }

        @Override
        public int getSizeBytes() {
            return getEntry().getSizeBytes();
        }

        @Override
        public int getImageCount() {
            return getEntry().getImageCount();
        }

        @Override
        public long getEmailId(int imageIndex) {
            return getEntry().getEmailId(imageIndex);
        }

        @Override
        public boolean deletesKeptMessage(int imageIndex) {
            return getEntry().deletesKeptMessage(imageIndex);
        }

        @Override
        public long findTimeMs() {
            return getEntry().getTimeMs();
        }

        @Override
        public @Nullable FragmentedRecord findFragments() {
            return getEntry().findFragments();
        }

        @Override
        public @Nullable ByteString findClientAddress() {
            return getEntry().findClientAddress();
        }

        @Override
        public void readRecord(RecordOutline outline) {
            ByteRange loaded = loadRow();
            Decoder in = new Decoder(loaded.getArray(), loaded.getStart());
            HistoryTable.readPreamble(in);
            outline.read(loaded.getArray(), in.getOffset(), loaded.getEnd());
        }
    }

    private final StoredMailbox mailbox;
    private final @Nullable ViewSegments segments;
    private final HistoryRange history;
    private @Nullable EmailReader bodies;
    private final ContentKeys contentKeys = new ContentKeys();

    // Of the current record.
    private @Nullable SegmentEntry entry;
    private @Nullable ByteRange row;
    private @Nullable ByteBuffer header;

    /** Unless {@code usesSegments} is true, only rows are read, even if the view has replay segments. */
    public ReplayReader(StoredMailbox mailbox, boolean usesSegments) {
        this.mailbox = mailbox;
        segments = usesSegments && mailbox.reader instanceof ShardView view ? view.segments : null;
        history = new HistoryRange(mailbox.rows, mailbox.id, segments == null ? null : segments.files.getRecentVerbs());
    }

    /** Visits the records after {@code position} and after the mailbox's horizon, and a staged Copy as its {@linkplain HistoryTable#visitSlices slices}. */
    public void visitRecords(long position, RecordVisitor visitor) {
        visitRecords(position, null, visitor);
    }

    /** Unless {@code isNeeded} is null, it may skip verbs as {@link ReplaySource#visitNeededRecords} does. */
    public void visitRecords(long position, @Nullable LongPredicate isNeeded, RecordVisitor visitor) {
        SummarizedEntry summarized = new SummarizedEntry();
        SegmentReader.Visitor rangeVisitor = new SegmentReader.Visitor() {
            @Override
            public void visitEntry(SegmentEntry next) {
                entry = next;
                contentKeys.addEntry(next);
                row = null;
                header = null;
                if (next.getSummary() == null || !visitor.visitSummary(summarized)) {
                    visitRow(loadRow(), visitor);
                }
            }

            @Override
            public @Nullable LongPredicate findEmailFilter() {
                return isNeeded;
            }

            @Override
            public void visitSkippedVerbs(int count) {
                visitor.visitSkippedVerbs(count);
            }

            @Override
            public void visitGap(long after, long last) {
                entry = null;
                history.visitRows(
                        after, last, (bytes, sizeBytes) -> visitRow(new ByteRange(bytes, 0, sizeBytes), visitor));
            }
        };
        long startPosition = Math.max(position, mailbox.getHorizon().position());
        if (segments != null) {
            segments.visitRange(mailbox.id, startPosition, mailbox.getVersion(), rangeVisitor);
        } else if (startPosition < mailbox.getVersion()) {
            rangeVisitor.visitGap(startPosition, mailbox.getVersion());
        }
    }

    /** Like {@link #visitRecords}, but it may omit any record that is no delivery. */
    public void visitDeliveries(long position, RecordVisitor visitor) {
        visitRecords(position, new RecordVisitor() {
            @Override
            public void visitRecord(byte[] bytes, int start, int end) {
                visitor.visitRecord(bytes, start, end);
            }

            @Override
            public boolean visitSummary(SummarizedRecord record) {
                return record.getSummary().action() != Verb.ActionCase.DELIVER || visitor.visitSummary(record);
            }
        });
    }

    /**
     * Returns the mailbox's whole records that have an entry in {@link HistoryTable#listLayoutEntries}. Returns null unless replay
     * segments have them all, and they are small.
     */
    public static @Nullable List<HistoryRecord> findLayoutRecords(StoredMailbox mailbox, long position) {
        long lastPosition = mailbox.head.lastLayoutPosition;
        if (lastPosition <= position) {
            return List.of();
        }
        ViewSegments segments = mailbox.reader instanceof ShardView view ? view.segments : null;
        LayoutRecordCollector collector = new LayoutRecordCollector(position, lastPosition);
        return segments != null && segments.tryVisitRequiredRows(mailbox.id, position, lastPosition, collector)
                ? collector.records
                : null;
    }

    private SegmentEntry getEntry() {
        return Objects.requireNonNull(entry);
    }

    /** Returns the current record's row. If its segment lacks it or is unreadable, the database still has it. */
    private ByteRange loadRow() {
        if (row == null) {
            row = getEntry().findRow();
        }
        if (row == null) {
            byte[] value = mailbox.rows.get(
                    Family.HISTORY, Keys.ofPosition(mailbox.id, getEntry().getPosition()));
            row = new ByteRange(
                    Objects.requireNonNull(value, "a replay segment has a verb that the history lacks"),
                    0,
                    value.length);
        }
        return row;
    }

    private void visitRow(ByteRange next, RecordVisitor visitor) {
        byte[] bytes = next.getArray();
        int start = next.getStart();
        int end = next.getEnd();
        row = next;
        header = null;
        Decoder in = new Decoder(bytes, start);
        if (HistoryTable.readPreamble(in) == 0) {
            visitor.visitRecord(bytes, in.getOffset(), end);
            return;
        }
        byte[] value = Arrays.copyOfRange(bytes, start, end);
        HistoryRecord outline = HistoryTable.decodeOutline(value);
        if (outline.getVerb().hasCopy()) {
            mailbox.history.visitSlices(
                    outline, slice -> visitor.visitRecord(slice.toByteArray(), 0, slice.getSerializedSize()));
        } else {
            try (MemoryBudget.Reservation memory = HistoryTable.openReservation()) {
                byte[] completed = mailbox.history.decodeRecord(value, memory).toByteArray();
                visitor.visitRecord(completed, 0, completed.length);
            }
        }
    }

    /** Returns whether the current record comes from a replay segment. */
    public boolean isReadingSegment() {
        return entry != null;
    }

    /** Returns the keys of emails that the visited records have created. They outlive this reader. */
    public ContentKeys getContentKeys() {
        return contentKeys;
    }

    /** Returns the Message-ID hash of an email whose kept message the current record deletes, or zero if that would take a read. */
    public long findMessageIdHash(EmailId id) {
        for (int index = 0;
                entry != null && index < Math.min(entry.getImageCount(), SegmentWriter.MAX_HASHED_IMAGE_COUNT);
                index++) {
            if (entry.getEmailId(index) == id.value()) {
                return entry.getMessageIdHash(index);
            }
        }
        return 0;
    }

    /** Returns the UID of the only message that the current record, a delivery, has created. */
    public long getDeliveredUid() {
        if (entry != null && entry.getDeliveredUid() != 0) {
            return entry.getDeliveredUid();
        }
        return HistoryTable.readFirstUid(
                new Decoder(loadRow().getArray(), loadRow().getStart()));
    }

    /** See {@link SegmentEntry#findDeliveredEmail}, for the current record. */
    public @Nullable StoredEmail findDeliveredEmail() {
        return entry == null ? null : entry.findDeliveredEmail(StoredEmail::createInline);
    }

    /** Returns the stored results of the header tests for the current record, a delivery, or null. */
    public @Nullable TestResults findTestResults() {
        return entry == null ? null : entry.getTestResults();
    }

    /**
     * Returns the header block of the current record's email, valid until the next record.
     *
     * @param isRepeat whether an earlier record created the email
     */
    public ByteBuffer readHeader(EmailId id, boolean isRepeat) {
        if (header == null) {
            header = isRepeat
                    ? ByteBuffer.wrap(mailbox.emails.readHeader(id))
                    : history.readHeader(id, Verification.SKIPPED);
        }
        return header;
    }

    /** Like {@link #readHeader}, but the block may lack all but {@code fields}, and is valid until the next call. */
    public ByteBuffer readHeaderFields(EmailId id, boolean isRepeat, FieldSet fields) {
        ByteBuffer selected = entry == null ? null : entry.findHeaderFields(fields);
        return selected != null ? selected : readHeader(id, isRepeat);
    }

    /** Returns whether all that was read of the current record's header came from a segment, whose builder has verified it. */
    public boolean isHeaderVerified() {
        return header == null && entry != null && entry.getHeaderSizeBytes() > 0;
    }

    /** Returns the size of the current record's {@link #readHeader}, or zero if that would take a read. */
    public int getHeaderSizeBytes() {
        return header != null ? header.remaining() : entry != null ? entry.getHeaderSizeBytes() : 0;
    }

    /** Like {@link #openEmail} for the current record's email, but it consults the text index, and reads the header on demand. */
    public EmailSource openIndexedEmail(EmailId id, boolean isRepeat) {
        return new EmailSource() {
            @Override
            public TextQuery.Answer answerQuery(TextQuery query) {
                return segments == null
                        ? TextQuery.Answer.UNKNOWN
                        : segments.files.getTextIndex().answerQuery(id.value(), query);
            }

            @Override
            public ByteBuffer readWhole() {
                return openEmail(id, readHeader(id, isRepeat)).readWhole();
            }

            @Override
            public AbridgedEmail readAbridged(Function<ByteBuffer, MimePart> parser) {
                return openEmail(id, readHeader(id, isRepeat)).readAbridged(parser);
            }
        };
    }

    /** See {@link EmailReader#openEmail}. */
    public EmailSource openEmail(EmailId id, ByteBuffer wholeHeader) {
        if (bodies == null) {
            bodies = mailbox.emails.createReader();
        }
        return bodies.openEmail(id, wholeHeader);
    }

    @Override
    public void close() {
        history.close();
    }
}
