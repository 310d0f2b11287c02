package org.mailrewind.store.body;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Bytes at {@code offset} of a {@link PackedBody} that has lost one of its two rows. */
public record IntactRange(int offset, ByteString content) {
    /** Above the size of any chunk, and below that of a command. */
    private static final int MAX_BODY_BYTES = 1 << 22;

    /** Returns the text between the runs of a body whose attachment row is lost. */
    public static List<IntactRange> listTextRanges(byte[] bodyRow) {
        BodyRow body = new BodyRow(bodyRow, bodyRow.length);
        byte[] text = new byte[body.getTextSizeBytes()];
        body.unpackText(text, 0);
        List<IntactRange> ranges = new ArrayList<>();
        int offset = 0;
        int textIndex = 0;
        for (Base64Run run : body.getRuns()) {
            ranges.add(new IntactRange(offset, ByteString.copyFrom(text, textIndex, run.offset() - offset)));
            textIndex += run.offset() - offset;
            offset = run.offset() + run.getSizeBytes();
        }
        ranges.add(new IntactRange(offset, ByteString.copyFrom(text, textIndex, text.length - textIndex)));
        return ranges;
    }

    /** Returns the runs of a body whose body row is damaged, or nothing if that row's list of them does not fit {@code attachmentRow}. */
    public static List<IntactRange> listRunRanges(byte[] damagedBodyRow, byte[] attachmentRow) {
        try {
            BodyRow body = new BodyRow(damagedBodyRow, damagedBodyRow.length);
            if (!hasValidRuns(body)) {
                return List.of();
            }
            ByteBuffer decoded = BodyCompression.decompress(
                    ByteBuffer.wrap(attachmentRow), Base64Run.countDigits(body.getRuns()) / 4 * 3);
            List<IntactRange> ranges = new ArrayList<>();
            for (Base64Run run : body.getRuns()) {
                byte[] lines = new byte[run.getSizeBytes()];
                run.encodeLines(decoded, lines, 0);
                ranges.add(new IntactRange(run.offset(), UnsafeByteOperations.unsafeWrap(lines)));
            }
            return ranges;
        } catch (RuntimeException _) {
            return List.of(); // The damage includes the list.
        }
    }

    private static boolean hasValidRuns(BodyRow body) {
        long endOffset = 0;
        for (Base64Run run : body.getRuns()) {
            int lineEndBytes = run.lineBytes() - run.digitCount();
            if (run.offset() < endOffset
                    || run.lineCount() <= 0
                    || run.digitCount() <= 0
                    || lineEndBytes < 1
                    || lineEndBytes > 2) {
                return false;
            }
            endOffset = run.offset() + (long) run.lineCount() * run.lineBytes();
        }
        return endOffset <= Math.min(body.getSizeBytes(), MAX_BODY_BYTES);
    }
}
