package org.mailrewind.store.body;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.store.kv.StorageException;

/** Compresses the parts of a {@link PackedBody}. Stored bytes that are fewer than the original's are a Zstandard frame. */
final class BodyCompression {
    private static final int MIN_INPUT_BYTES = 2048;
    private static final int LEVEL = 1;

    // Idle contexts, at most one per thread that has used them at once. Creating one costs a fifth of a compression.
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    private BodyCompression() {}

    /** Returns a frame, or {@code bytes} itself if a frame would save less than an eighth. */
    static ByteString compress(byte[] bytes) {
        if (bytes.length < MIN_INPUT_BYTES) {
            return UnsafeByteOperations.unsafeWrap(bytes);
        }
        byte[] frame = new byte[(int) Zstd.compressBound(bytes.length)];
        ZstdCompressCtx context =
                requireNonNullElseGet(COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
        int frameBytes = context.compress(frame, bytes);
        COMPRESSORS.add(context);
        return frameBytes > bytes.length - bytes.length / 8
                ? UnsafeByteOperations.unsafeWrap(bytes)
                : UnsafeByteOperations.unsafeWrap(frame, 0, frameBytes);
    }

    /** Returns the {@code sizeBytes} bytes that {@link #compress} turned into {@code stored}. */
    static ByteBuffer decompress(ByteBuffer stored, int sizeBytes) {
        if (stored.remaining() == sizeBytes) {
            return stored;
        }
        byte[] bytes = new byte[sizeBytes];
        ByteRange frame = ByteRange.of(stored);
        decompress(frame.getArray(), frame.getStart(), frame.getEnd(), bytes, 0, sizeBytes);
        return ByteBuffer.wrap(bytes);
    }

    /** Writes the {@code sizeBytes} bytes that {@code stored[start, end)} holds to {@code target} at {@code offset}. */
    static void decompress(byte[] stored, int start, int end, byte[] target, int offset, int sizeBytes) {
        if (end - start == sizeBytes) {
            System.arraycopy(stored, start, target, offset, sizeBytes);
            return;
        }
        ZstdDecompressCtx context = requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        int actualBytes;
        try {
            actualBytes = context.decompressByteArray(target, offset, sizeBytes, stored, start, end - start);
        } catch (ZstdException e) {
            throw new StorageException(StorageException.Kind.CORRUPT, "a compressed body is unreadable", e);
        } finally {
            DECOMPRESSORS.add(context);
        }
        if (actualBytes != sizeBytes) {
            throw new StorageException(
                    StorageException.Kind.CORRUPT,
                    "a compressed body holds " + actualBytes + " bytes, expected " + sizeBytes,
                    null);
        }
    }
}
