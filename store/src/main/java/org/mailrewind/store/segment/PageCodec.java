package org.mailrewind.store.segment;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.mailrewind.mime.ByteRange;

/** The stored form of a page: a checksum of the rest, the original size, and the compressed entries. */
final class PageCodec {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final LZ4Factory LZ4 = loadLibrary();

    private PageCodec() {}

    /** lz4-java deletes its extracted library only at a normal exit, so this deletes the copies of earlier processes. */
    private static LZ4Factory loadLibrary() {
        long loadedBeforeMs = System.currentTimeMillis() - Duration.ofMinutes(1).toMillis();
        File[] copies = new File(System.getProperty("java.io.tmpdir"))
                .listFiles(file -> file.getName().startsWith("liblz4-java-") && file.lastModified() < loadedBeforeMs);
        Stream.ofNullable(copies).flatMap(Arrays::stream).forEach(File::delete);
        return LZ4Factory.nativeInstance();
    }

    /** Encodes the first {@code sizeBytes} of {@code entries}. */
    static ByteRange encodePage(byte[] entries, int sizeBytes) {
        LZ4Compressor compressor = LZ4.fastCompressor();
        byte[] stored = new byte[HEADER_BYTES + compressor.maxCompressedLength(sizeBytes)];
        int storedBytes = HEADER_BYTES + compressor.compress(entries, 0, sizeBytes, stored, HEADER_BYTES);
        ByteBuffer page = ByteBuffer.wrap(stored, 0, storedBytes).putInt(Integer.BYTES, sizeBytes);
        page.putInt(0, computeChecksum(stored, storedBytes));
        return new ByteRange(stored, 0, storedBytes);
    }

    /** Verifies the page at the start of {@code stored}, and returns the size of its entries. */
    static int verifyPage(byte[] stored, int storedBytes) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(stored);
        if (header.getInt(0) != computeChecksum(stored, storedBytes)) {
            throw new IOException("a page has a wrong checksum");
        }
        return header.getInt(Integer.BYTES);
    }

    /** Writes the entries of a verified page to the start of {@code target}. */
    static void decodePage(byte[] stored, int storedBytes, byte[] target) {
        LZ4.safeDecompressor().decompress(stored, HEADER_BYTES, storedBytes - HEADER_BYTES, target, 0);
    }

    private static int computeChecksum(byte[] stored, int storedBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(stored, Integer.BYTES, storedBytes - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
