package org.mailrewind.store.benchmark;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.StorageEngine;

/**
 * The alternative to BlobDB: bodies are appended to segment files in delivery order, and RocksDB holds only their
 * locations. A checkpoint rewrites each segment that is more than half garbage.
 *
 * <p>This prototype writes, reads, verifies and reclaims. It lacks what a replica would also need: rollback of a refused
 * command, truncation after a crash, snapshots that outlive a rewrite, and transfer of segments with a checkpoint.
 */
final class SegmentBodyStore implements BodyStore {
    private static final long SEGMENT_SIZE_BYTES = 64 << 20;

    /** A record is a CRC-32C of the rest, the record's size, the body's size, the key's size, the key and LZ4 data. */
    private static final int HEADER_SIZE_BYTES = 4 * Integer.BYTES;

    private static final LZ4Compressor COMPRESSOR = LZ4Factory.nativeInstance().fastCompressor();
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.nativeInstance().safeDecompressor();

    private record Location(long segment, long offset, int sizeBytes) {
        static Location decode(byte[] value) {
            Decoder in = new Decoder(value);
            return new Location(in.readVarint(), in.readVarint(), in.readInt());
        }

        byte[] encode() {
            return new Encoder()
                    .putVarint(segment)
                    .putVarint(offset)
                    .putVarint(sizeBytes)
                    .build();
        }
    }

    private final Path directory;
    private final BlobBodyStore index;
    private final NavigableMap<Long, FileChannel> segments = new TreeMap<>();
    private long tailSizeBytes;

    SegmentBodyStore(StorageEngine engine, Path shardDirectory) throws IOException {
        directory = Files.createDirectories(shardDirectory.resolve("segments"));
        index = new BlobBodyStore(engine, shardDirectory);
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                openSegment(Long.parseLong(file.getFileName().toString()));
            }
        }
        openSegment(segments.isEmpty() ? 0 : segments.lastKey() + 1);
    }

    @Override
    public void put(byte[] key, byte[] body) throws IOException {
        int dataOffset = HEADER_SIZE_BYTES + key.length;
        byte[] record = new byte[dataOffset + COMPRESSOR.maxCompressedLength(body.length)];
        int sizeBytes = dataOffset + COMPRESSOR.compress(body, 0, body.length, record, dataOffset);
        ByteBuffer buffer = ByteBuffer.wrap(record, 0, sizeBytes);
        buffer.putInt(0)
                .putInt(sizeBytes)
                .putInt(body.length)
                .putInt(key.length)
                .put(key);
        append(key, buffer.putInt(0, computeChecksum(record, sizeBytes)).rewind());
    }

    @Override
    public byte[] get(byte[] key) throws IOException {
        Location location = Location.decode(index.get(key));
        byte[] bytes = read(location);
        ByteBuffer record = ByteBuffer.wrap(bytes);
        if (record.getInt() != computeChecksum(bytes, record.getInt())) {
            throw new IOException("the record at " + location + " is corrupt");
        }
        byte[] body = new byte[record.getInt()];
        int dataOffset = HEADER_SIZE_BYTES + record.getInt();
        DECOMPRESSOR.decompress(bytes, dataOffset, location.sizeBytes() - dataOffset, body, 0);
        return body;
    }

    @Override
    public void delete(byte[] key) {
        Location location = Location.decode(index.get(key));
        long garbageBytes = getGarbageBytes(location.segment()) + location.sizeBytes();
        index.rows.put(
                Family.META,
                getGarbageKey(location.segment()),
                new Encoder().putVarint(garbageBytes).build());
        index.delete(key);
    }

    @Override
    public void checkpoint() throws IOException {
        NavigableMap<Long, FileChannel> rewritten = new TreeMap<>();
        for (long segment : List.copyOf(segments.headMap(segments.lastKey()).keySet())) {
            if (2 * getGarbageBytes(segment) >= getSegment(segment).size()) {
                copyLiveRecords(segment);
                rewritten.put(segment, segments.remove(segment));
                index.rows.delete(Family.META, getGarbageKey(segment));
            }
        }
        index.rows.commit();
        segments.lastEntry().getValue().force(false);
        index.checkpoint();
        for (var entry : rewritten.entrySet()) {
            entry.getValue().close();
            Files.delete(directory.resolve(entry.getKey().toString()));
        }
    }

    @Override
    public void close() throws IOException {
        for (FileChannel segment : segments.values()) {
            segment.close();
        }
        index.close();
    }

    private void copyLiveRecords(long segment) throws IOException {
        byte[] bytes = read(
                new Location(segment, 0, Math.toIntExact(getSegment(segment).size())));
        ByteBuffer records = ByteBuffer.wrap(bytes);
        for (int offset = 0; offset < records.limit(); ) {
            int sizeBytes = records.getInt(offset + Integer.BYTES);
            int keyOffset = offset + HEADER_SIZE_BYTES;
            byte[] key = Arrays.copyOfRange(bytes, keyOffset, keyOffset + records.getInt(keyOffset - Integer.BYTES));
            if (Arrays.equals(index.rows.get(Family.BODIES, key), new Location(segment, offset, sizeBytes).encode())) {
                append(key, records.slice(offset, sizeBytes));
            }
            offset += sizeBytes;
        }
    }

    private void append(byte[] key, ByteBuffer record) throws IOException {
        if (tailSizeBytes >= SEGMENT_SIZE_BYTES) {
            segments.lastEntry().getValue().force(false);
            openSegment(segments.lastKey() + 1);
            tailSizeBytes = 0;
        }
        Location location = new Location(segments.lastKey(), tailSizeBytes, record.remaining());
        while (record.hasRemaining()) {
            tailSizeBytes += getSegment(location.segment()).write(record, tailSizeBytes);
        }
        index.put(key, location.encode());
    }

    private byte[] read(Location location) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(location.sizeBytes());
        while (buffer.hasRemaining()) {
            if (getSegment(location.segment()).read(buffer, location.offset() + buffer.position()) < 0) {
                throw new EOFException("the segment ends within " + location);
            }
        }
        return buffer.array();
    }

    private long getGarbageBytes(long segment) {
        byte[] value = index.rows.get(Family.META, getGarbageKey(segment));
        return value == null ? 0 : new Decoder(value).readVarint();
    }

    private FileChannel getSegment(long segment) {
        return Objects.requireNonNull(segments.get(segment));
    }

    private void openSegment(long segment) throws IOException {
        segments.put(segment, FileChannel.open(directory.resolve(Long.toString(segment)), CREATE, READ, WRITE));
    }

    private static byte[] getGarbageKey(long segment) {
        return new Encoder().putOrdered(segment).build();
    }

    private static int computeChecksum(byte[] record, int sizeBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(record, Integer.BYTES, sizeBytes - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
