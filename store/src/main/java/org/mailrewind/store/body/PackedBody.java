package org.mailrewind.store.body;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ContentDigest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

    private static final Logger LOG = LoggerFactory.getLogger(PackedBody.class);

    /** Returns the rows that hold {@code bytes} as they are. It is cheap enough for the apply thread. */
    public static PackedBody wrap(ByteString bytes) {
        return new PackedBody(BodyRow.encode(null, bytes.size(), List.of(), bytes), ByteString.EMPTY);
    }

    /** Packs the bytes from {@code start} to the end of the array. {@code storesDigests} needs feature level 4. */
    public static PackedBody pack(byte[] bytes, int start, boolean storesDigests) {
        return pack(bytes, start, storesDigests, BodyCompression::compress);
    }

    /** A body that does not unpack to the same bytes is stored as it is, so that a defect in packing loses no mail. */
    static PackedBody pack(byte[] bytes, int start, boolean storesDigests, Function<byte[], ByteString> compressor) {
        ByteString source = UnsafeByteOperations.unsafeWrap(bytes, start, bytes.length - start);
        Long digest = storesDigests ? ContentDigest.computeDigest(bytes, start, source.size()) : null;
        if (source.size() >= MIN_PACKED_BYTES) {
            PackedBody packed = encodeRows(bytes, start, digest, compressor);
            if (packed.unpacksTo(source)) {
                return packed;
            }
            LOG.error(
                    "A packed body of {} bytes does not unpack to its source, and is stored unpacked; report this bug",
                    source.size());
        }
        BodyRow.Digests digests = digest == null ? null : new BodyRow.Digests(digest, digest);
        return new PackedBody(BodyRow.encode(digests, source.size(), List.of(), source), ByteString.EMPTY);
    }

    private boolean unpacksTo(ByteString expected) {
        try {
            return new BodyRow(bodyRow.toByteArray(), bodyRow.size())
                    .unpackPrefix(
                            Integer.MAX_VALUE, () -> ByteBuffer.wrap(attachmentRow.toByteArray()), Verification.SKIPPED)
                    .asReadOnlyByteBuffer()
                    .equals(expected.asReadOnlyByteBuffer());
        } catch (RuntimeException e) {
            LOG.error("Cannot unpack a body that was just packed", e);
            return false;
        }
    }

    private static PackedBody encodeRows(
            byte[] bytes, int start, @Nullable Long digest, Function<byte[], ByteString> compressor) {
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
        BodyRow.Digests digests = digest == null
                ? null
                : new BodyRow.Digests(digest, runs.isEmpty() ? digest : ContentDigest.computeDigest(text));
        return new PackedBody(
                BodyRow.encode(digests, bytes.length - start, runs, compressor.apply(text)),
                compressor.apply(Base64.getDecoder().decode(digits)));
    }

    /** Returns the size before packing. */
    public int getSizeBytes() {
        return BodyRow.readSizeBytes(bodyRow);
    }
}
