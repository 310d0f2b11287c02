package org.mailrewind.store.kv;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Verifies a blob file of RocksDB, for which the Java binding has no reader (db/blob/blob_log_format.h). */
final class BlobFile {
    private static final int MAGIC_NUMBER = 2395959;
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 30;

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
            checkIntact(file, header.getInt() == MAGIC_NUMBER && header.getInt() == VERSION);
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

    private static int maskChecksum(int checksum) {
        return Integer.rotateRight(checksum, 15) + CHECKSUM_MASK;
    }

    private static void checkIntact(Path file, boolean intact) {
        if (!intact) {
            throw new StorageException(StorageException.Kind.CORRUPT, file + " fails its checksum", null);
        }
    }
}
