package org.mailrewind.store.database;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.mailrewind.store.kv.StorageException;

/**
 * Verifies the MANIFEST of a checkpoint (RocksDB's db/log_format.h). RocksDB takes a damaged length or zeroed bytes for the
 * end of an interrupted write, and opens an earlier state. A checkpoint's copy always ends with a complete record.
 */
final class ManifestFile {
    static final String NAME_PREFIX = "MANIFEST-";
    private static final String POINTER_NAME = "CURRENT";

    private static final int BLOCK_BYTES = 32 << 10;

    /** The checksum of the type and the content, the content's length, and the type. */
    private static final int FRAGMENT_HEADER_BYTES = 7;

    private static final byte FULL_FRAGMENT = 1;
    private static final byte FIRST_FRAGMENT = 2;
    private static final byte LAST_FRAGMENT = 4;

    private ManifestFile() {}

    /** @throws StorageException unless the file CURRENT in {@code directory} names an intact MANIFEST */
    static void verifyCurrentFile(Path directory) {
        Path pointer = directory.resolve(POINTER_NAME);
        BlobFile.checkIntact(pointer, !Files.notExists(pointer));
        String name;
        try {
            name = Files.readString(pointer, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw StorageException.of(pointer, e);
        }
        BlobFile.checkIntact(pointer, name.matches(NAME_PREFIX + "\\d+\n"));
        Path file = directory.resolve(name.strip());
        BlobFile.checkIntact(file, !Files.notExists(file));
        verifyRecords(file);
    }

    /** Writes a MANIFEST of {@code records}, each shorter than a block, and the file CURRENT. It syncs neither. */
    static void writeCurrentFile(Path directory, List<byte[]> records) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (byte[] record : records) {
            int freeBytes = BLOCK_BYTES - content.size() % BLOCK_BYTES;
            if (freeBytes < FRAGMENT_HEADER_BYTES) {
                content.writeBytes(new byte[freeBytes]);
                freeBytes = BLOCK_BYTES;
            }
            int maxLength = freeBytes - FRAGMENT_HEADER_BYTES;
            if (record.length <= maxLength) {
                content.writeBytes(encodeFragment(FULL_FRAGMENT, record));
            } else {
                content.writeBytes(encodeFragment(FIRST_FRAGMENT, Arrays.copyOf(record, maxLength)));
                content.writeBytes(encodeFragment(LAST_FRAGMENT, Arrays.copyOfRange(record, maxLength, record.length)));
            }
        }
        String name = NAME_PREFIX + "000001";
        Files.write(directory.resolve(name), content.toByteArray());
        Files.writeString(directory.resolve(POINTER_NAME), name + "\n");
    }

    private static byte[] encodeFragment(byte type, byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(type);
        checksum.update(payload);
        return ByteBuffer.allocate(FRAGMENT_HEADER_BYTES + payload.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(BlobFile.maskChecksum((int) checksum.getValue()))
                .putShort((short) payload.length)
                .put(type)
                .put(payload)
                .array();
    }

    /** @throws StorageException unless the file consists of intact records */
    static void verifyRecords(Path file) {
        ByteBuffer content;
        try {
            content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        } catch (IOException e) {
            throw StorageException.of(file, e);
        }
        byte type = 0;
        for (int offset = 0; offset < content.limit(); ) {
            int blockEnd = offset - offset % BLOCK_BYTES + BLOCK_BYTES;
            if (blockEnd - offset < FRAGMENT_HEADER_BYTES) {
                offset = blockEnd;
                continue;
            }
            int typeOffset = offset + FRAGMENT_HEADER_BYTES - 1;
            BlobFile.checkIntact(file, typeOffset < content.limit());
            int end = typeOffset + 1 + Short.toUnsignedInt(content.getShort(offset + Integer.BYTES));
            BlobFile.checkIntact(file, end <= Math.min(blockEnd, content.limit()));
            CRC32C checksum = new CRC32C();
            checksum.update(content.slice(typeOffset, end - typeOffset));
            BlobFile.checkIntact(file, BlobFile.maskChecksum((int) checksum.getValue()) == content.getInt(offset));
            type = content.get(typeOffset);
            offset = end;
        }
        BlobFile.checkIntact(file, type == FULL_FRAGMENT || type == LAST_FRAGMENT);
    }
}
