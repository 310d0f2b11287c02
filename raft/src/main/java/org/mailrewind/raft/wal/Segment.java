package org.mailrewind.raft.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One file of the log: {@code CRC-32C of the header's rest (4) | format (4) | salt (4) | sequence (8)}, then records. */
final class Segment implements Closeable {
    static final int HEADER_BYTES = 20;
    /** "MRW" and the format version. */
    private static final int FORMAT = 0x4D525701;

    private static final int STEP_BYTES = 64 << 10;
    private static final SecureRandom RANDOM = new SecureRandom();

    final long sequence;
    final int salt;
    /** When this process created or opened the segment. */
    final long openNanos = System.nanoTime();
    /** The total size of the records that some group's index points to. */
    final AtomicLong liveBytes = new AtomicLong();

    /** The number of entries ever added. Guarded by the log's lock. */
    int entryCount;
    /** The cost of all earlier segments since the log was opened; see {@link WriteAheadLog#getAgeBytes}. */
    volatile long startBytes;

    private final FileChannel channel;
    private volatile int unerasedOffset;

    private Segment(long sequence, int salt, FileChannel channel) {
        this.sequence = sequence;
        this.salt = salt;
        this.channel = channel;
    }

    /** Turns an allocated file into an empty segment, durably. */
    static Segment format(Path file, long sequence) throws IOException {
        Segment segment = new Segment(sequence, RANDOM.nextInt() | 1, openChannel(file));
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putInt(0).putInt(FORMAT).putInt(segment.salt).putLong(sequence).flip();
        try {
            segment.write(header.putInt(0, LogRecord.computeChecksum(header, 0, HEADER_BYTES)), 0);
            segment.sync();
        } catch (IOException e) {
            segment.close();
            throw e;
        }
        return segment;
    }

    /** Opens the segment whose bytes are {@code content}, or returns null if its header is damaged. */
    static @Nullable Segment open(Path file, long sequence, ByteBuffer content) throws IOException {
        if (!hasValidHeader(content)) {
            return null;
        }
        ByteBuffer header = content.slice(Integer.BYTES, HEADER_BYTES - Integer.BYTES);
        if (header.getInt() != FORMAT) {
            throw new IOException(file + " has a log format of a newer release; upgrade this node");
        }
        int salt = header.getInt();
        return header.getLong() == sequence ? new Segment(sequence, salt, openChannel(file)) : null;
    }

    private static boolean hasValidHeader(ByteBuffer content) {
        return content.limit() >= HEADER_BYTES
                && content.getInt(0) == LogRecord.computeChecksum(content, 0, HEADER_BYTES);
    }

    /** Returns the salt of a segment that has room for a record. Its first record repeats that of a damaged header. */
    static int readSalt(ByteBuffer content) {
        return hasValidHeader(content) ? content.getInt(2 * Integer.BYTES) : LogRecord.readSalt(content, HEADER_BYTES);
    }

    private static FileChannel openChannel(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    void write(ByteBuffer bytes, int offset) throws IOException {
        long position = offset;
        while (bytes.hasRemaining()) {
            position += channel.write(bytes, position);
        }
    }

    /**
     * Writes the bytes from {@code startOffset} to {@code endOffset} exclusive again, so that the next sync covers them.
     * Linux marks the pages of a failed write-back clean, and reports the failure to no later process.
     */
    void rewriteRange(int startOffset, int endOffset) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(STEP_BYTES);
        for (int offset = startOffset; offset < endOffset; offset += STEP_BYTES) {
            read(bytes.clear().limit(Math.min(STEP_BYTES, endOffset - offset)), offset);
            write(bytes.flip(), offset);
        }
    }

    /** Returns the entry at {@code offset}, which must be entry {@code index} of its group. */
    LogRecord readEntry(String groupId, long index, int offset, int size) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(size);
        try {
            read(bytes, offset);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw new DamagedLogException(groupId, index, this, e);
        }
        LogRecord record = LogRecord.readFrom(bytes.flip(), 0, salt);
        if (record == null || record.index() != index) {
            throw new DamagedLogException(groupId, index, this, null);
        }
        return record;
    }

    /** Fills {@code bytes}, or stops at the end of the file. */
    private void read(ByteBuffer bytes, int offset) throws IOException {
        for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
            count = channel.read(bytes, (long) offset + bytes.position());
        }
    }

    /** Notes that the segment's seal ends at {@code endOffset}. */
    void markSealed(int endOffset) {
        unerasedOffset = endOffset;
    }

    /** Overwrites what earlier uses of the file have left behind the seal. Does nothing before the seal, or twice. */
    void eraseUnusedSpace() throws IOException {
        if (unerasedOffset == 0) {
            return;
        }
        ByteBuffer bytes = ByteBuffer.allocate(STEP_BYTES);
        ByteBuffer zeros = ByteBuffer.allocate(STEP_BYTES);
        for (int offset = unerasedOffset; offset < channel.size(); offset += STEP_BYTES) {
            read(bytes.clear(), offset);
            if (!bytes.flip().equals(zeros.clear().limit(bytes.limit()))) {
                write(zeros, offset);
            }
        }
        unerasedOffset = 0;
    }

    void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
