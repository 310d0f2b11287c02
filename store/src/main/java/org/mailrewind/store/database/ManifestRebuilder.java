package org.mailrewind.store.database;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageFiles;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Derives a MANIFEST (RocksDB's db/version_edit.h) from the files of a checkpoint, all of which are live. It lists every
 * table in level 0 without its key range, so only iterators, which merge by sequence number, read the result correctly.
 */
final class ManifestRebuilder {
    private static final int LOG_NUMBER_TAG = 2;
    private static final int NEXT_FILE_NUMBER_TAG = 3;
    private static final int LAST_SEQUENCE_TAG = 4;
    private static final int NEW_TABLE_TAG = 103;
    private static final int FAMILY_ID_TAG = 200;
    private static final int NEW_FAMILY_TAG = 201;
    private static final int NEW_BLOB_FILE_TAG = 400;

    private static final int TABLE_END_TAG = 1;
    private static final int TABLE_OLDEST_BLOB_FILE_TAG = 4;
    private static final int TABLE_EPOCH_TAG = 13;
    private static final int BLOB_FILE_END_TAG = 0;

    private static final long MAX_SEQUENCE_NUMBER = 1L << 55;

    /** A family's id is its index, because families are created in this order. */
    private static final List<Family> FAMILIES = List.of(Family.values());

    private ManifestRebuilder() {}

    /** Creates {@code target} with hard links to the data files of {@code checkpoint}, and a MANIFEST that lists them. */
    static void linkWithNewManifest(StorageEngine engine, Path checkpoint, Path target)
            throws IOException, RocksDBException {
        Files.createDirectory(target);
        for (Path file : StorageFiles.listDirectory(checkpoint)) {
            if (Database.isDataFile(file)) {
                Files.createLink(target.resolve(file.getFileName()), file);
            }
        }
        List<Path> tables = listFiles(target, ".sst");
        List<Path> blobFiles = listFiles(target, ".blob");
        List<byte[]> records = new ArrayList<>();
        for (Family family : FAMILIES) {
            int familyId = FAMILIES.indexOf(family);
            if (family != Family.META) {
                byte[] name = family.getRocksName().getBytes(StandardCharsets.UTF_8);
                records.add(new RecordEncoder()
                        .addNumbers(FAMILY_ID_TAG, familyId, NEW_FAMILY_TAG)
                        .addBytes(name)
                        .toBytes());
            }
            for (Path file : family.hasLargeValues() ? blobFiles : List.<Path>of()) {
                records.add(encodeBlobFile(familyId, file));
            }
        }
        for (Path table : tables) {
            int familyId = readFamilyId(engine, table);
            boolean mayReferToBlobs = FAMILIES.get(familyId).hasLargeValues() && !blobFiles.isEmpty();
            records.add(encodeTable(familyId, table, mayReferToBlobs ? parseFileNumber(blobFiles.getFirst()) : 0));
        }
        records.add(new RecordEncoder()
                .addNumbers(
                        LOG_NUMBER_TAG,
                        0,
                        NEXT_FILE_NUMBER_TAG,
                        MAX_SEQUENCE_NUMBER,
                        LAST_SEQUENCE_TAG,
                        MAX_SEQUENCE_NUMBER)
                .toBytes());
        ManifestFile.writeCurrentFile(target, records);
    }

    private static List<Path> listFiles(Path directory, String suffix) throws IOException {
        return StorageFiles.listDirectory(directory).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .sorted(Comparator.comparingLong(ManifestRebuilder::parseFileNumber))
                .toList();
    }

    private static long parseFileNumber(Path file) {
        String name = file.getFileName().toString();
        return Long.parseLong(name.substring(0, name.indexOf('.')));
    }

    private static int readFamilyId(StorageEngine engine, Path table) throws RocksDBException {
        try (Options options = engine.createTableReaderOptions();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(table.toString());
            return Math.toIntExact(reader.getTableProperties().getColumnFamilyId());
        }
    }

    /** The count of blobs is a placeholder, and the file has no checksum method or value. */
    private static byte[] encodeBlobFile(int familyId, Path file) throws IOException {
        return new RecordEncoder()
                .addNumbers(FAMILY_ID_TAG, familyId, NEW_BLOB_FILE_TAG, parseFileNumber(file), 1, Files.size(file))
                .addBytes(new byte[0])
                .addBytes(new byte[0])
                .addNumbers(BLOB_FILE_END_TAG)
                .toBytes();
    }

    private static byte[] encodeTable(int familyId, Path table, long oldestBlobFileNumber) throws IOException {
        long fileNumber = parseFileNumber(table);
        // An empty key, followed by the value type and the sequence number.
        byte[] boundaryKey = Arrays.copyOf(new byte[] {1}, Long.BYTES);
        return new RecordEncoder()
                .addNumbers(FAMILY_ID_TAG, familyId, NEW_TABLE_TAG, 0, fileNumber, Files.size(table))
                .addBytes(boundaryKey)
                .addBytes(boundaryKey)
                .addNumbers(0, MAX_SEQUENCE_NUMBER, TABLE_EPOCH_TAG)
                .addBytes(new RecordEncoder().addNumbers(fileNumber).toBytes())
                .addNumbers(TABLE_OLDEST_BLOB_FILE_TAG)
                .addBytes(new RecordEncoder().addNumbers(oldestBlobFileNumber).toBytes())
                .addNumbers(TABLE_END_TAG)
                .toBytes();
    }

    /** Concatenates varints and length-prefixed byte strings. */
    private static final class RecordEncoder {
        private final ByteArrayOutputStream content = new ByteArrayOutputStream();
        private final CodedOutputStream output = CodedOutputStream.newInstance(content);

        RecordEncoder addNumbers(long... numbers) throws IOException {
            for (long number : numbers) {
                output.writeUInt64NoTag(number);
            }
            return this;
        }

        RecordEncoder addBytes(byte[] bytes) throws IOException {
            output.writeByteArrayNoTag(bytes);
            return this;
        }

        byte[] toBytes() throws IOException {
            output.flush();
            return content.toByteArray();
        }
    }
}
