package org.mailrewind.store.body;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A row of the BODIES family: the size of the body or chunk, its {@linkplain Base64Run base64 runs}, and its text, which
 * may be {@linkplain BodyCompression compressed}. The text is every byte outside the runs.
 */
public final class BodyRow {
    private static final int MAX_INT_VARINT_BYTES = 5;

    private final byte[] row;
    private final int textStart;
    private final int rowEnd;
    private final int sizeBytes;
    private final List<Base64Run> runs = new ArrayList<>();

    /** Decodes the first {@code rowEnd} bytes of {@code row}, which must not change while this object is in use. */
    public BodyRow(byte[] row, int rowEnd) {
        this.row = row;
        this.rowEnd = rowEnd;
        Decoder in = new Decoder(row);
        sizeBytes = in.readInt();
        for (int runCount = in.readInt(); runs.size() < runCount; ) {
            runs.add(new Base64Run(in.readInt(), in.readInt(), in.readInt(), in.readInt()));
        }
        textStart = in.getOffset();
    }

    static ByteString encode(int sizeBytes, List<Base64Run> runs, ByteString storedText) {
        Encoder out = new Encoder().putVarint(sizeBytes).putVarint(runs.size());
        for (Base64Run run : runs) {
            out.putVarint(run.offset())
                    .putVarint(run.lineCount())
                    .putVarint(run.digitCount())
                    .putVarint(run.lineBytes());
        }
        return UnsafeByteOperations.unsafeWrap(out.build()).concat(storedText);
    }

    static int readSizeBytes(ByteString row) {
        return new Decoder(row.substring(0, Math.min(row.size(), MAX_INT_VARINT_BYTES))
                        .toByteArray())
                .readInt();
    }

    /** Returns the size of the text and the runs together. */
    public int getSizeBytes() {
        return sizeBytes;
    }

    public int getTextSizeBytes() {
        return sizeBytes - Base64Run.sumSizeBytes(runs);
    }

    public List<Base64Run> getRuns() {
        return runs;
    }

    /** Writes {@link #getTextSizeBytes} bytes to {@code target} at {@code offset}. */
    public void unpackText(byte[] target, int offset) {
        BodyCompression.decompress(row, textStart, rowEnd, target, offset, getTextSizeBytes());
    }

    /** Returns at least the first {@code length} bytes. It calls {@code attachmentRow} only if they include a run. */
    ByteString unpackPrefix(int length, Supplier<ByteBuffer> attachmentRow) {
        if (runs.isEmpty() || length > runs.getFirst().offset()) {
            byte[] bytes = new byte[sizeBytes];
            unpack(attachmentRow, bytes, 0);
            return UnsafeByteOperations.unsafeWrap(bytes);
        }
        byte[] text = new byte[getTextSizeBytes()];
        unpackText(text, 0);
        return UnsafeByteOperations.unsafeWrap(text, 0, length);
    }

    /** Writes {@link #getSizeBytes} bytes to {@code target} at {@code offset}. */
    public void unpack(Supplier<ByteBuffer> attachmentRow, byte[] target, int offset) {
        // The text starts at the end of the range, so no run overwrites text that has yet to move forward.
        int textIndex = offset + Base64Run.sumSizeBytes(runs);
        unpackText(target, textIndex);
        if (runs.isEmpty()) {
            return;
        }
        ByteBuffer decoded = BodyCompression.decompress(attachmentRow.get(), Base64Run.countDigits(runs) / 4 * 3);
        int index = offset;
        for (Base64Run run : runs) {
            int textBytes = offset + run.offset() - index;
            System.arraycopy(target, textIndex, target, index, textBytes);
            textIndex += textBytes;
            index += textBytes;
            run.encodeLines(decoded, target, index);
            index += run.getSizeBytes();
        }
    }
}
