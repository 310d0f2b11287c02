package org.mailrewind.store.body;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ContentDigest;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A row of the BODIES family: the size of the body or chunk, its {@linkplain Base64Run base64 runs}, and its text, which
 * may be {@linkplain BodyCompression compressed}. The text is every byte outside the runs.
 *
 * <p>From feature level 4, a zero byte and two {@linkplain ContentDigest digests} may precede them: of all bytes, and of the
 * text. The second verifies a read that skips the attachment row. The only other row that starts with zero has two bytes.
 */
public final class BodyRow {
    private static final int MAX_INT_VARINT_BYTES = 5;
    private static final int DIGEST_PREFIX_BYTES = 1 + 2 * Long.BYTES;

    /** Above the size of any chunk. It bounds the allocation for a row whose size is damaged. */
    private static final int MAX_DIGESTED_BYTES = 1 << 22;

    record Digests(long content, long text) {}

    private final byte[] row;
    private final int textStart;
    private final int rowEnd;
    private final int sizeBytes;
    private final @Nullable Digests digests;
    private final List<Base64Run> runs = new ArrayList<>();

    /** Decodes the first {@code rowEnd} bytes of {@code row}, which must not change while this object is in use. */
    public BodyRow(byte[] row, int rowEnd) {
        this.row = row;
        this.rowEnd = rowEnd;
        boolean hasDigests = startsWithDigests(row[0], rowEnd);
        Decoder in = new Decoder(row, hasDigests ? 1 : 0);
        digests = hasDigests ? new Digests(in.readFixed(), in.readFixed()) : null;
        sizeBytes = in.readInt();
        if (hasDigests && sizeBytes > MAX_DIGESTED_BYTES) {
            throw new DamagedContentException("a body of " + sizeBytes + " bytes");
        }
        for (int runCount = in.readInt(); runs.size() < runCount; ) {
            runs.add(new Base64Run(in.readInt(), in.readInt(), in.readInt(), in.readInt()));
        }
        textStart = in.getOffset();
    }

    private static boolean startsWithDigests(byte firstByte, int rowBytes) {
        return firstByte == 0 && rowBytes > DIGEST_PREFIX_BYTES;
    }

    static boolean hasDigests(byte[] row) {
        return row.length > 0 && startsWithDigests(row[0], row.length);
    }

    static ByteString encode(@Nullable Digests digests, int sizeBytes, List<Base64Run> runs, ByteString storedText) {
        Encoder out = new Encoder();
        if (digests != null) {
            out.putByte(0).putFixed(digests.content()).putFixed(digests.text());
        }
        out.putVarint(sizeBytes).putVarint(runs.size());
        for (Base64Run run : runs) {
            out.putVarint(run.offset())
                    .putVarint(run.lineCount())
                    .putVarint(run.digitCount())
                    .putVarint(run.lineBytes());
        }
        return UnsafeByteOperations.unsafeWrap(out.build()).concat(storedText);
    }

    static int readSizeBytes(ByteString row) {
        int start = startsWithDigests(row.byteAt(0), row.size()) ? DIGEST_PREFIX_BYTES : 0;
        return new Decoder(row.substring(start, Math.min(row.size(), start + MAX_INT_VARINT_BYTES))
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
        unpackOrClear(() -> decompressText(target, offset), target, offset, getTextSizeBytes());
    }

    private void decompressText(byte[] target, int offset) {
        BodyCompression.decompress(row, textStart, rowEnd, target, offset, getTextSizeBytes());
    }

    /**
     * An undecodable row with digests reads as zeros, which fail verification. Its checksums have matched, so every replica may
     * have it, and a {@code StorageException} would stop them all.
     */
    private void unpackOrClear(Runnable unpacker, byte[] target, int offset, int length) {
        try {
            unpacker.run();
        } catch (RuntimeException e) {
            if (digests == null) {
                throw e;
            }
            Arrays.fill(target, offset, offset + length, (byte) 0);
        }
    }

    private void verifyDigest(byte[] bytes, ToLongFunction<Digests> getExpected, Verification verification) {
        if (verification == Verification.REQUIRED
                && digests != null
                && ContentDigest.computeDigest(bytes) != getExpected.applyAsLong(digests)) {
            throw new DamagedContentException("a body of " + sizeBytes + " bytes");
        }
    }

    /** Returns at least the first {@code length} bytes. It calls {@code attachmentRow} only if they include a run. */
    ByteString unpackPrefix(int length, Supplier<ByteBuffer> attachmentRow, Verification verification) {
        if (runs.isEmpty() || length > runs.getFirst().offset()) {
            byte[] bytes = new byte[sizeBytes];
            unpack(attachmentRow, bytes, 0);
            verifyDigest(bytes, Digests::content, verification);
            return UnsafeByteOperations.unsafeWrap(bytes);
        }
        byte[] text = new byte[getTextSizeBytes()];
        unpackText(text, 0);
        verifyDigest(text, Digests::text, verification);
        return UnsafeByteOperations.unsafeWrap(text, 0, length);
    }

    /** Writes {@link #getSizeBytes} bytes to {@code target} at {@code offset}. */
    public void unpack(Supplier<ByteBuffer> attachmentRow, byte[] target, int offset) {
        ByteBuffer storedRuns = runs.isEmpty() ? null : attachmentRow.get();
        unpackOrClear(() -> decodeBody(storedRuns, target, offset), target, offset, sizeBytes);
    }

    private void decodeBody(@Nullable ByteBuffer storedRuns, byte[] target, int offset) {
        // The text starts at the end of the range, so no run overwrites text that has yet to move forward.
        int textIndex = offset + Base64Run.sumSizeBytes(runs);
        decompressText(target, textIndex);
        if (storedRuns == null) {
            return;
        }
        ByteBuffer decoded = BodyCompression.decompress(storedRuns, Base64Run.countDigits(runs) / 4 * 3);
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
