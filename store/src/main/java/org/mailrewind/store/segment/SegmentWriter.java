package org.mailrewind.store.segment;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.RecordSummary;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.segment.SegmentIndex.Page;
import org.mailrewind.store.segment.SegmentIndex.Run;

/** Writes one segment: the columns of the verbs by mailbox id and position, then the index. One thread uses an instance. */
public final class SegmentWriter implements AutoCloseable {
    static final int MAX_FILE_BYTES = 256 << 20;

    private static final int PAGE_BYTES = 8 * 1024;

    /** The rows are the largest column, so larger pages save system calls without reading far beyond a task's mailboxes. */
    private static final int ROW_PAGE_BYTES = 24 * 1024;

    /** Below the size at which filters truncate a header. */
    private static final int MAX_HEADER_BYTES = 64 * 1024;

    /** Bounds the index. Once the shapes have this size, a verb with a new one gets {@link VerbShape#NONE}. */
    private static final int MAX_SHAPE_BYTES = 128 * 1024;

    /** Steady write-back keeps a large file from delaying the log's fsync. Durability is not needed. */
    private static final int SYNC_INTERVAL_BYTES = 4 << 20;

    /** Each hash costs the builder a read. */
    public static final int MAX_HASHED_IMAGE_COUNT = 16;

    /** The range holds more than {@link #MAX_FILE_BYTES}. */
    static final class TooLargeException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final long startPosition;
    private final Path temporaryPath;
    private final FileChannel channel;
    private final List<Run> runs = new ArrayList<>();
    private final ColumnWriter[] columns = new ColumnWriter[Columns.COUNT];
    private final Object2IntMap<VerbShape> indexesByShape = new Object2IntOpenHashMap<>();
    private final List<byte[]> shapes = new ArrayList<>();
    private final FragmentDictionary dictionary = new FragmentDictionary();
    private int shapeBytes;
    private int fileBytes;
    private int syncedBytes;
    private int ordinal;
    private int runOrdinal;
    private long lastPosition;

    // Scratch space for the current verb.
    private final VerbOutline outline = new VerbOutline();
    private final Encoder[] values = new Encoder[Columns.COUNT];
    private final @Nullable ColumnCursor[] copiedFields = new ColumnCursor[Columns.COUNT];

    SegmentWriter(Path directory, long startPosition) throws IOException {
        this.startPosition = startPosition;
        Arrays.setAll(
                columns,
                column -> new ColumnWriter(
                        column == Columns.SUMMARIZED_ROWS ? ROW_PAGE_BYTES : PAGE_BYTES, this::appendBytes));
        Arrays.setAll(values, _ -> new Encoder(0));
        addShape(VerbShape.NONE);
        temporaryPath = directory.resolve("incomplete");
        channel = FileChannel.open(temporaryPath, CREATE, TRUNCATE_EXISTING, WRITE);
    }

    /** Returns whether {@link #addDelivery} accepts the header. A field without its line end would join the next column's. */
    public static boolean canStoreHeader(byte[] header) {
        return header.length > 0 && header.length <= MAX_HEADER_BYTES && header[header.length - 1] == '\n';
    }

    /** Adds a verb that every replay reads in full. */
    public void addRow(long position, byte[] row) {
        outline.reset(position);
        addRecord(null, row);
    }

    /**
     * Adds a verb other than Deliver.
     *
     * @param findEmail returns the email with an id, or null
     */
    public void addVerb(RecordOutline record, byte[] row, LongFunction<@Nullable EmailMetadata> findEmail) {
        outline.reset(record.getPosition());
        RecordSummary summary = RecordSummary.summarizeRecord(record);
        if (summary != null) {
            outline.shape = new VerbShape(summary, null);
            for (int index = 0; index < record.getImageCount(); index++) {
                boolean deletesKeptMessage = summary.isDeletion() && record.wasKept(index);
                EmailMetadata email = deletesKeptMessage && index < MAX_HASHED_IMAGE_COUNT
                        ? findEmail.apply(record.getEmailId(index))
                        : null;
                outline.addImage(
                        record.getEmailId(index), deletesKeptMessage, email == null ? 0 : email.messageIdHash());
            }
        }
        EmailMetadata appended =
                record.getAction() == Verb.ActionCase.APPEND ? findEmail.apply(record.getPosition()) : null;
        if (appended != null) {
            outline.setEmail(appended.sizeBytes(), appended.headerSizeBytes(), appended.messageIdHash());
        }
        addRecord(record, row);
    }

    /** Adds the delivery of a new email, whose {@code header} is complete. {@code uid} is that of its only message, or zero. */
    public void addDelivery(
            RecordOutline record,
            byte[] row,
            byte[] header,
            EmailMetadata email,
            long uid,
            @Nullable TestResults results) {
        outline.reset(record.getPosition());
        outline.shape = new VerbShape(RecordSummary.summarizeRecord(record), results);
        outline.setEmail(record.readDelivery().getSizeBytes(), header.length, email.messageIdHash());
        outline.hasFields = true;
        outline.timeMs = record.readDelivery().getTimeMs();
        outline.deliveredUid = uid;
        outline.isInline = email.isInlineDeliveryAt(outline.timeMs);
        outline.hasAttachmentRow = email.hasAttachmentRow();
        for (HeaderCursor field = HeaderBlock.of(header).openCursor(); field.advance(); ) {
            int start = field.getStartOffset();
            int column = Columns.findFieldColumn(header, start, field.getNameLength());
            if (column != Columns.NONE) {
                values[column].putRaw(header, start, field.getEndOffset() - start);
            }
        }
        for (int column = Columns.FIRST_FIELDS; column < Columns.COUNT; column++) {
            flushValue(column);
        }
        addRecord(record, row);
    }

    /** Copies a verb from another segment. Returns false, and adds nothing, if a part of it is unreadable, or its row is needed and absent. */
    public boolean tryAddEntry(SegmentEntry entry) {
        int shapeIndex = findShapeIndex(entry.outline.shape);
        boolean hasFragments = encodeOutline(entry.outline, shapeIndex, entry.findFragments());
        boolean needsRow = !hasFragments || entry.outline.hasFields;
        ByteRange row = needsRow ? entry.findRow() : null;
        int endColumn = entry.getHeaderSizeBytes() == 0 ? Columns.FIRST_FIELDS : Columns.COUNT;
        for (int column = Columns.CLIENT_ADDRESSES; column < endColumn; column++) {
            copiedFields[column] = entry.getCursor().findValue(column);
        }
        if ((needsRow && row == null) || entry.getCursor().isUnreadable()) {
            return false;
        }
        for (int column = Columns.CLIENT_ADDRESSES; column < endColumn; column++) {
            ColumnCursor value = copiedFields[column];
            if (value != null) {
                columns[column].addValue(ordinal, value.page, value.valueStart, value.valueEnd);
            }
        }
        finishVerb(entry.outline, shapeIndex, row);
        return true;
    }

    /** Assigns the verbs since the last call to a mailbox. */
    public void endMailbox(long mailboxId) {
        if (ordinal > runOrdinal) {
            runs.add(new Run(mailboxId, lastPosition, runOrdinal));
        }
        runOrdinal = ordinal;
    }

    ReplaySegment finishSegment(long endPosition) throws IOException {
        String fileName = ReplaySegment.formatFileName(startPosition, endPosition);
        List<List<Page>> pages =
                Arrays.stream(columns).map(ColumnWriter::finishColumn).toList();
        appendBytes(ByteBuffer.wrap(SegmentIndex.encode(fileName, runs, pages, shapes, dictionary.listFragments())));
        Path path = Files.move(temporaryPath, temporaryPath.resolveSibling(fileName), StandardCopyOption.ATOMIC_MOVE);
        return new ReplaySegment(path, startPosition, endPosition);
    }

    /** Adds {@link #outline}. A delivery keeps its row beside its fragments, for its envelope. */
    private void addRecord(@Nullable RecordOutline record, byte[] row) {
        int shapeIndex = findShapeIndex(outline.shape);
        boolean hasFragments = encodeOutline(
                outline, shapeIndex, record == null || outline.shape.summary() == null ? null : record.findFragments());
        if (record != null && hasFragments) {
            byte[] address = record.getClientAddress().toByteArray();
            columns[Columns.CLIENT_ADDRESSES].addValue(ordinal, address, 0, address.length);
        }
        finishVerb(outline, shapeIndex, hasFragments && !outline.hasFields ? null : ByteRange.of(row));
    }

    private int findShapeIndex(VerbShape shape) {
        int shapeIndex = indexesByShape.getOrDefault(shape, -1);
        if (shapeIndex < 0) {
            shapeIndex = shapeBytes < MAX_SHAPE_BYTES ? addShape(shape) : 0;
        }
        return shapeIndex;
    }

    /** Sets the verb's value in {@link Columns#OUTLINES}, and returns whether that includes {@code fragments}. */
    private boolean encodeOutline(VerbOutline verb, int shapeIndex, @Nullable FragmentedRecord fragments) {
        Encoder out = values[Columns.OUTLINES];
        out.clear();
        verb.encode(shapeIndex, startPosition, out);
        if (fragments == null || shapeIndex == 0) {
            return false;
        }
        return dictionary.tryEncodeRecord(fragments, verb, out) || encodeOutline(verb, shapeIndex, null);
    }

    private void finishVerb(VerbOutline verb, int shapeIndex, @Nullable ByteRange row) {
        flushValue(Columns.OUTLINES);
        if (row != null) {
            columns[SegmentEntry.getRowColumn(shapeIndex == 0 ? VerbShape.NONE : verb.shape)].addValue(
                    ordinal, row.getArray(), row.getStart(), row.getEnd());
        }
        lastPosition = verb.position;
        ordinal++;
    }

    private int addShape(VerbShape shape) {
        indexesByShape.put(shape, shapes.size());
        shapes.add(shape.encode());
        shapeBytes += shapes.getLast().length;
        return shapes.size() - 1;
    }

    private void flushValue(int column) {
        Encoder value = values[column];
        if (value.getSizeBytes() > 0) {
            columns[column].addValue(ordinal, value.getArray(), 0, value.getSizeBytes());
            value.clear();
        }
    }

    /** Returns the file offset of {@code bytes}. */
    private int appendBytes(ByteBuffer bytes) {
        int offset = fileBytes;
        if (bytes.remaining() > MAX_FILE_BYTES - fileBytes) {
            throw new TooLargeException();
        }
        try {
            while (bytes.hasRemaining()) {
                fileBytes += channel.write(bytes);
            }
            if (fileBytes - syncedBytes > SYNC_INTERVAL_BYTES) {
                channel.force(false);
                syncedBytes = fileBytes;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return offset;
    }

    /** Deletes the file unless it is finished. */
    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(temporaryPath);
    }
}
