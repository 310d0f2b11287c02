package org.mailrewind.store;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.mailrewind.store.kv.StorageException;

/**
 * Compresses the body of an inline email once, before it is logged, so that every replica sends, logs and stores fewer
 * bytes. A body row that is shorter than its body is a Zstandard frame. Unlike the blob files' LZ4, Zstandard's entropy
 * coding also shrinks base64 (journal/serving-speed.md).
 */
public final class BodyCompression {
    private static final int MIN_BODY_BYTES = 4096;
    private static final int LEVEL = 1;

    // Idle contexts, at most one per thread that has used them at once. Creating one costs a fifth of a compression.
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    private BodyCompression() {}

    /** Returns {@code email} with its body compressed, or unchanged if that would save less than an eighth of the body. */
    public static ByteString compressBody(ByteString email, int headerSizeBytes) {
        int bodyBytes = email.size() - headerSizeBytes;
        if (bodyBytes < MIN_BODY_BYTES) {
            return email;
        }
        byte[] body = email.substring(headerSizeBytes).toByteArray();
        byte[] output = new byte[headerSizeBytes + (int) Zstd.compressBound(bodyBytes)];
        ZstdCompressCtx context =
                requireNonNullElseGet(COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
        int frameBytes =
                context.compressByteArray(output, headerSizeBytes, output.length - headerSizeBytes, body, 0, bodyBytes);
        COMPRESSORS.add(context);
        if (frameBytes > bodyBytes - bodyBytes / 8) {
            return email;
        }
        email.substring(0, headerSizeBytes).copyTo(output, 0);
        return UnsafeByteOperations.unsafeWrap(output, 0, headerSizeBytes + frameBytes);
    }

    /** Writes the {@code bodyBytes} bytes that the first {@code frameBytes} of {@code frame} hold to {@code target} at {@code offset}. */
    static void decompress(byte[] frame, int frameBytes, byte[] target, int offset, int bodyBytes) {
        ZstdDecompressCtx context = requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        int sizeBytes;
        try {
            sizeBytes = context.decompressByteArray(target, offset, bodyBytes, frame, 0, frameBytes);
        } catch (ZstdException e) {
            throw new StorageException(StorageException.Kind.CORRUPT, "a compressed body is unreadable", e);
        } finally {
            DECOMPRESSORS.add(context);
        }
        if (sizeBytes != bodyBytes) {
            throw new StorageException(
                    StorageException.Kind.CORRUPT,
                    "a compressed body holds " + sizeBytes + " bytes, expected " + bodyBytes,
                    null);
        }
    }
}
