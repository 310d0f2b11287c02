package org.mailrewind.store.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.mime.TextSignature;
import org.mailrewind.mime.TextSummary;

/**
 * The summaries of one range of positions, bit-sliced so that a query reads one row per gram or recorded key.
 *
 * <p>A file holds its header's size and checksum; the header, with each position's first column and the keys; the
 * signatures' rows; and a row per key, with a bit per position. Each row ends with a checksum that also covers its
 * index and the header's checksum.
 */
final class TextIndexFile implements AutoCloseable {
    private static final int SLOT_COUNT = TextIndex.POSITIONS_PER_FILE;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    /** The slots that match a query, and those that may. */
    record Answers(BitSet matches, BitSet candidates) {}

    private final RandomAccessFile file;
    private final int[] firstColumns = new int[SLOT_COUNT + 1];
    private final Map<TextQuery.Key, Integer> rowIndexesByKey = new HashMap<>();
    private final Map<Integer, BitSet> loadedRows = new HashMap<>();
    private int headerBytes;
    private int headerChecksum;

    private TextIndexFile(Path path) throws IOException {
        file = new RandomAccessFile(path.toFile(), "r");
    }

    /** Returns a file's content. {@code summaries} has an element for each position. */
    static byte[] encodeFile(long fileIndex, List<TextQuery.Key> keys, @Nullable TextSummary[] summaries) {
        int[] firstColumns = new int[SLOT_COUNT + 1];
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            TextSummary summary = summaries[slot];
            firstColumns[slot + 1] = firstColumns[slot]
                    + (summary == null ? 0 : summary.signature().getColumnCount());
        }
        int headerBytes = Integer.BYTES * firstColumns.length
                + keys.stream()
                        .mapToInt(key -> Integer.BYTES + key.text().getBytes(UTF_8).length + 1)
                        .sum();
        int rowCount = TextSignature.ROW_COUNT + keys.size();
        ByteBuffer output = ByteBuffer.allocate(PREFIX_BYTES + headerBytes + getRowOffset(rowCount, firstColumns));
        output.position(PREFIX_BYTES);
        Arrays.stream(firstColumns).forEach(output::putInt);
        for (TextQuery.Key key : keys) {
            byte[] text = key.text().getBytes(UTF_8);
            output.putInt(text.length).put(text).put((byte) (key.ignoresCase() ? 1 : 0));
        }
        int headerChecksum = computeChecksum(output, PREFIX_BYTES, headerBytes) + (int) fileIndex;
        output.putInt(0, headerBytes).putInt(Integer.BYTES, headerChecksum);
        int[] slots = IntStream.range(0, SLOT_COUNT)
                .filter(slot -> summaries[slot] != null)
                .toArray();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long[] row = new long[getRowWordCount(rowIndex, firstColumns)];
            for (int slot : slots) {
                TextSummary summary = Objects.requireNonNull(summaries[slot]);
                if (rowIndex < TextSignature.ROW_COUNT) {
                    for (int column = 0; column < summary.signature().getColumnCount(); column += Long.SIZE) {
                        setBits(
                                row,
                                firstColumns[slot] + column,
                                summary.signature().getBits(rowIndex, column));
                    }
                } else if (summary.matchedKeys().get(rowIndex - TextSignature.ROW_COUNT)) {
                    setBits(row, slot, 1);
                }
            }
            int start = output.position();
            output.asLongBuffer().put(row);
            output.position(start + row.length * Long.BYTES);
            output.putInt(computeChecksum(output, start, row.length * Long.BYTES) + headerChecksum + rowIndex);
        }
        return output.array();
    }

    private static void setBits(long[] row, int bitIndex, long bits) {
        row[bitIndex >>> 6] |= bits << bitIndex;
        long overflow = (bits >>> 1) >>> (63 - (bitIndex & 63));
        if (overflow != 0) {
            row[(bitIndex >>> 6) + 1] |= overflow;
        }
    }

    private static int getRowWordCount(int rowIndex, int[] firstColumns) {
        return Math.ceilDiv(rowIndex < TextSignature.ROW_COUNT ? firstColumns[SLOT_COUNT] : SLOT_COUNT, Long.SIZE);
    }

    private static int getRowOffset(int rowIndex, int[] firstColumns) {
        int signatureRowCount = Math.min(rowIndex, TextSignature.ROW_COUNT);
        return rowIndex * Integer.BYTES
                + signatureRowCount * getRowWordCount(0, firstColumns) * Long.BYTES
                + (rowIndex - signatureRowCount) * (SLOT_COUNT / Byte.SIZE);
    }

    private static int computeChecksum(ByteBuffer buffer, int offset, int sizeBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(offset, sizeBytes));
        return (int) checksum.getValue();
    }

    static Answers runQuery(Path path, long fileIndex, TextQuery query) throws IOException {
        try (TextIndexFile file = new TextIndexFile(path)) {
            file.readHeader(fileIndex);
            return file.computeAnswers(query);
        }
    }

    private void readHeader(long fileIndex) throws IOException {
        ByteBuffer prefix = readBytes(0, PREFIX_BYTES);
        headerBytes = prefix.getInt();
        headerChecksum = prefix.getInt();
        if (headerBytes < Integer.BYTES * firstColumns.length || headerBytes > file.length()) {
            throw new IOException("invalid header size " + headerBytes);
        }
        ByteBuffer header = readBytes(PREFIX_BYTES, headerBytes);
        if (computeChecksum(header, 0, headerBytes) + (int) fileIndex != headerChecksum) {
            throw new IOException("checksum mismatch in the header");
        }
        Arrays.setAll(firstColumns, _ -> header.getInt());
        for (int rowIndex = TextSignature.ROW_COUNT; header.hasRemaining(); rowIndex++) {
            byte[] text = new byte[header.getInt()];
            header.get(text);
            rowIndexesByKey.put(new TextQuery.Key(new String(text, UTF_8), header.get() != 0), rowIndex);
        }
    }

    private Answers computeAnswers(TextQuery query) throws IOException {
        BitSet summarized = new BitSet(SLOT_COUNT);
        Answers answers = new Answers(new BitSet(), new BitSet(SLOT_COUNT));
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            (firstColumns[slot + 1] > firstColumns[slot] ? summarized : answers.candidates).set(slot);
        }
        for (TextQuery.Term term : query.getTerms()) {
            Integer rowIndex = rowIndexesByKey.get(term.key());
            if (rowIndex != null) {
                answers.matches.or(readRow(rowIndex));
            } else {
                answers.candidates.or(findCandidates(term, summarized));
            }
        }
        return answers;
    }

    private BitSet findCandidates(TextQuery.Term term, BitSet summarized) throws IOException {
        BitSet slots = (BitSet) summarized.clone();
        for (int index = 0; index < term.gramHashes().size() && !slots.isEmpty(); index++) {
            int hash = term.gramHashes().get(index);
            BitSet row = readRow(TextSignature.getRowIndex(hash));
            for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
                int columnCount = firstColumns[slot + 1] - firstColumns[slot];
                slots.set(slot, row.get(firstColumns[slot] + TextSignature.getColumnIndex(hash, columnCount)));
            }
        }
        return slots;
    }

    private BitSet readRow(int rowIndex) throws IOException {
        BitSet row = loadedRows.get(rowIndex);
        if (row == null) {
            long[] words = new long[getRowWordCount(rowIndex, firstColumns)];
            int rowBytes = words.length * Long.BYTES;
            ByteBuffer bytes = readBytes(
                    PREFIX_BYTES + headerBytes + getRowOffset(rowIndex, firstColumns), rowBytes + Integer.BYTES);
            if (bytes.getInt(rowBytes) != computeChecksum(bytes, 0, rowBytes) + headerChecksum + rowIndex) {
                throw new IOException("checksum mismatch in row " + rowIndex);
            }
            bytes.asLongBuffer().get(words);
            row = BitSet.valueOf(words);
            loadedRows.put(rowIndex, row);
        }
        return row;
    }

    private ByteBuffer readBytes(int offset, int sizeBytes) throws IOException {
        byte[] bytes = new byte[sizeBytes];
        file.seek(offset);
        file.readFully(bytes);
        return ByteBuffer.wrap(bytes);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
