package org.mailrewind.store.segment;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;

/** The stored form of a block: a checksum of the rest, the original size, and the compressed entries. */
final class BlockCodec {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int LEVEL = -1;

    // Idle contexts, at most one per thread that has used them at once.
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    private BlockCodec() {}

    static ByteBuffer encodeBlock(byte[] entries) {
        byte[] stored = new byte[HEADER_BYTES + (int) Zstd.compressBound(entries.length)];
        ZstdCompressCtx context =
                requireNonNullElseGet(COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
        int storedBytes = HEADER_BYTES
                + context.compressByteArray(
                        stored, HEADER_BYTES, stored.length - HEADER_BYTES, entries, 0, entries.length);
        COMPRESSORS.add(context);
        ByteBuffer block = ByteBuffer.wrap(stored, 0, storedBytes).putInt(Integer.BYTES, entries.length);
        return block.putInt(0, computeChecksum(stored, storedBytes));
    }

    /** Verifies the block at the start of {@code stored}, and returns the size of its entries. */
    static int verifyBlock(byte[] stored, int storedBytes) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(stored);
        if (header.getInt(0) != computeChecksum(stored, storedBytes)) {
            throw new IOException("a block has a wrong checksum");
        }
        return header.getInt(Integer.BYTES);
    }

    /** Writes the entries of a verified block to the start of {@code target}. */
    static void decodeBlock(byte[] stored, int storedBytes, byte[] target) {
        ZstdDecompressCtx context = requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        context.decompressByteArray(target, 0, target.length, stored, HEADER_BYTES, storedBytes - HEADER_BYTES);
        DECOMPRESSORS.add(context);
    }

    private static int computeChecksum(byte[] stored, int storedBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(stored, Integer.BYTES, storedBytes - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
