package org.mailrewind.store.body;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.List;

/**
 * The stored form of a small email's body, or of one chunk of a large email. The leader packs it once, before it is
 * logged, so that every replica sends, logs and stores fewer bytes (journal/design/body-storage.md).
 *
 * @param bodyRow a {@link BodyRow}: everything but the {@linkplain Base64Run base64 runs}
 * @param attachmentRow the decoded runs, {@linkplain BodyCompression compressed}; empty if there are none
 */
public record PackedBody(ByteString bodyRow, ByteString attachmentRow) {
    /** Packing fewer bytes costs more time than it saves. */
    public static final int MIN_PACKED_BYTES = 4096;

    /** Returns the rows that hold {@code bytes} as they are. It is cheap enough for the apply thread. */
    public static PackedBody wrap(ByteString bytes) {
        return new PackedBody(BodyRow.encode(bytes.size(), List.of(), bytes), ByteString.EMPTY);
    }

    /** Packs the bytes from {@code start} to the end of the array. */
    public static PackedBody pack(byte[] bytes, int start) {
        List<Base64Run> runs = Base64Run.findRuns(bytes, start);
        byte[] text = new byte[bytes.length - start - Base64Run.sumSizeBytes(runs)];
        byte[] digits = new byte[Base64Run.countDigits(runs)];
        int index = start;
        int textEnd = 0;
        int digitsEnd = 0;
        for (Base64Run run : runs) {
            int textBytes = start + run.offset() - index;
            System.arraycopy(bytes, index, text, textEnd, textBytes);
            textEnd += textBytes;
            index += textBytes;
            for (int line = 0; line < run.lineCount(); line++) {
                System.arraycopy(bytes, index, digits, digitsEnd, run.digitCount());
                digitsEnd += run.digitCount();
                index += run.lineBytes();
            }
        }
        System.arraycopy(bytes, index, text, textEnd, bytes.length - index);
        return new PackedBody(
                BodyRow.encode(bytes.length - start, runs, BodyCompression.compress(text)),
                BodyCompression.compress(Base64.getDecoder().decode(digits)));
    }

    /** Returns the size before packing. */
    public int getSizeBytes() {
        return BodyRow.readSizeBytes(bodyRow);
    }
}
