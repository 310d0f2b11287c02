package org.mailrewind.store.database;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.zip.CRC32C;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageException;
import org.rocksdb.CompressionType;

/** Verifies a blob file of RocksDB, for which the Java binding has no reader (db/blob/blob_log_format.h). */
final class BlobFile {
    private static final int MAGIC_NUMBER = 2395959;
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 30;
    private static final Set<Byte> COMPRESSION_TYPES =
            Set.of(CompressionType.NO_COMPRESSION.getValue(), CompressionType.LZ4_COMPRESSION.getValue());

    /** The sizes of the key and the value, an expiry time, the checksum of those three, and that of key and value. */
    private static final int RECORD_HEADER_BYTES = 32;

    /** It ends with the checksum of its other bytes. */
    private static final int FOOTER_BYTES = 32;

    private static final int CHECKSUM_MASK = 0xA282EAD8;
    private static final int BUFFER_BYTES = 64 << 10;

    private BlobFile() {}

    /** @throws StorageException if a checksum does not match */
    static void verifyRecords(Path file) {
        try (DataInputStream in =
                new DataInputStream(new BufferedInputStream(new FileInputStream(file.toFile()), BUFFER_BYTES))) {
            ByteBuffer header = readFields(in, HEADER_BYTES);
            checkIntact(file, isValidHeader(header));
            byte[] buffer = new byte[BUFFER_BYTES];
            for (long remainingBytes = Files.size(file) - HEADER_BYTES; remainingBytes > FOOTER_BYTES; ) {
                ByteBuffer record = readFields(in, RECORD_HEADER_BYTES);
                checkIntact(file, hasChecksumAt(record, 3 * Long.BYTES));
                long contentBytes = record.getLong() + record.getLong();
                CRC32C checksum = new CRC32C();
                for (long offset = 0; offset < contentBytes; offset += BUFFER_BYTES) {
                    int byteCount = Math.clamp(contentBytes - offset, 0, BUFFER_BYTES);
                    in.readFully(buffer, 0, byteCount);
                    checksum.update(buffer, 0, byteCount);
                }
                checkIntact(
                        file,
                        maskChecksum((int) checksum.getValue()) == record.getInt(RECORD_HEADER_BYTES - Integer.BYTES));
                remainingBytes -= RECORD_HEADER_BYTES + contentBytes;
            }
            checkIntact(file, hasChecksumAt(readFields(in, FOOTER_BYTES), FOOTER_BYTES - Integer.BYTES));
        } catch (EOFException e) {
            throw new StorageException(StorageException.Kind.CORRUPT, file + " is truncated", e);
        } catch (IOException e) {
            throw StorageException.of(file, e);
        }
    }

    /** The header has no checksum. After the version come the family, an expiry flag, the compression and an expiry range. */
    private static boolean isValidHeader(ByteBuffer header) {
        return header.getInt() == MAGIC_NUMBER
                && header.getInt() == VERSION
                && Integer.compareUnsigned(header.getInt(), Family.values().length) < 0
                && header.get() == 0
                && COMPRESSION_TYPES.contains(header.get())
                && header.getLong() == 0
                && header.getLong() == 0;
    }

    private static ByteBuffer readFields(DataInputStream in, int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        in.readFully(bytes);
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns whether the bytes before {@code offset} are followed by their checksum. */
    private static boolean hasChecksumAt(ByteBuffer fields, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(fields.slice(0, offset));
        return maskChecksum((int) checksum.getValue()) == fields.getInt(offset);
    }

    /** Returns the form in which RocksDB stores a CRC-32C. */
    static int maskChecksum(int checksum) {
        return Integer.rotateRight(checksum, 15) + CHECKSUM_MASK;
    }

    static void checkIntact(Path file, boolean intact) {
        if (!intact) {
            throw new StorageException(StorageException.Kind.CORRUPT, file + " fails its checksum", null);
        }
    }
}
