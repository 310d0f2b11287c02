package org.mailrewind.raft.checkpoint;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.mailrewind.raft.proto.CheckpointManifest;

/** The size and CRC-32C of a range of a file. */
record FileChecksum(long sizeBytes, int crc) {
    static final FileChecksum EMPTY = new FileChecksum(0, 0);

    private static final int READ_BUFFER_BYTES = 256 << 10;

    /** Castagnoli's polynomial, with the coefficient of x^0 in the highest bit. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int X_POWER_8 = Integer.MIN_VALUE >>> Byte.SIZE;

    static FileChecksum of(CheckpointManifest.File file) {
        return new FileChecksum(file.getSize(), file.getCrc32C());
    }

    /** The inverse of {@link #toLibraryFile}. The manifest, which is listed without a checksum, gives {@link #EMPTY}. */
    static FileChecksum of(LocalFileMeta file) {
        if (!file.hasChecksum()) {
            return EMPTY;
        }
        String[] fields = file.getChecksum().split(":", 2);
        return new FileChecksum(Long.parseLong(fields[0]), Integer.parseUnsignedInt(fields[1], 16));
    }

    LocalFileMeta toLibraryFile() {
        return LocalFileMeta.newBuilder()
                .setChecksum(sizeBytes + ":" + Integer.toHexString(crc))
                .build();
    }

    /** Reads from {@code start} to {@code end} exclusive, or to the end of the file if that comes first. */
    static FileChecksum compute(Path path, long start, long end) throws IOException {
        CRC32C checksum = new CRC32C();
        long offset = start;
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(end - start, 0, READ_BUFFER_BYTES));
            while (offset < end
                    && channel.read(buffer.clear().limit(Math.clamp(end - offset, 0, buffer.capacity())), offset) > 0) {
                offset += buffer.position();
                checksum.update(buffer.flip());
            }
        }
        return new FileChecksum(offset - start, (int) checksum.getValue());
    }

    /** Returns the checksum of this range followed by {@code suffix}: this CRC times x^(8 * its size), plus its CRC. */
    FileChecksum append(FileChecksum suffix) {
        int shifted = crc;
        int power = X_POWER_8;
        for (long exponent = suffix.sizeBytes; exponent != 0; exponent >>>= 1) {
            if ((exponent & 1) != 0) {
                shifted = multiplyPolynomials(shifted, power);
            }
            power = multiplyPolynomials(power, power);
        }
        return new FileChecksum(sizeBytes + suffix.sizeBytes, shifted ^ suffix.crc);
    }

    private static int multiplyPolynomials(int first, int second) {
        int product = 0;
        int term = second;
        for (int bit = Integer.MIN_VALUE; bit != 0; bit >>>= 1) {
            if ((first & bit) != 0) {
                product ^= term;
            }
            term = (term >>> 1) ^ ((term & 1) != 0 ? POLYNOMIAL : 0);
        }
        return product;
    }
}
