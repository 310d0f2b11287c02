package org.mailrewind.store.segment;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.segment.SegmentIndex.Run;

/** Writes one segment: blocks of entries by mailbox id and position, then the index. One thread uses an instance. */
public final class SegmentWriter implements AutoCloseable {
    static final int MAX_FILE_BYTES = 256 << 20;
    private static final int BLOCK_BYTES = 32 * 1024;

    /** Steady write-back keeps a large file from delaying the log's fsync. Durability is not needed. */
    private static final int SYNC_INTERVAL_BYTES = 4 << 20;

    /** The range holds more than {@link #MAX_FILE_BYTES}. */
    static final class TooLargeException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Path temporaryPath;
    private final FileChannel channel;
    private final List<Run> runs = new ArrayList<>();
    private final IntList blockOffsets = new IntArrayList();
    private final Encoder block = new Encoder(2 * BLOCK_BYTES);
    private int fileBytes;
    private int syncedBytes;

    // The current run. Its last position is zero while it is empty.
    private int runBlockIndex;
    private int runEntryOffset;
    private long lastPosition;

    SegmentWriter(Path directory) throws IOException {
        temporaryPath = directory.resolve("incomplete");
        channel = FileChannel.open(temporaryPath, CREATE, TRUNCATE_EXISTING, WRITE);
    }

    /** {@code header} is null unless the verb delivers a new email. */
    public void addRow(long position, byte[] row, byte @Nullable [] header, long messageIdHash) {
        SegmentEntry.encode(position, row, header, messageIdHash, block);
        endEntry(position);
    }

    public void addEntry(SegmentEntry entry) {
        entry.copyTo(block);
        endEntry(entry.getPosition());
    }

    /** Assigns the entries since the last call to a mailbox. */
    public void endMailbox(long mailboxId) {
        if (lastPosition != 0) {
            runs.add(new Run(mailboxId, lastPosition, runBlockIndex, runEntryOffset));
        }
        runBlockIndex = blockOffsets.size();
        runEntryOffset = block.getSizeBytes();
        lastPosition = 0;
    }

    ReplaySegment finishSegment(long startPosition, long endPosition) throws IOException {
        String fileName = ReplaySegment.formatFileName(startPosition, endPosition);
        writeBlock();
        blockOffsets.add(fileBytes);
        writeBytes(ByteBuffer.wrap(SegmentIndex.encode(fileName, runs, blockOffsets)));
        Path path = Files.move(temporaryPath, temporaryPath.resolveSibling(fileName), StandardCopyOption.ATOMIC_MOVE);
        return new ReplaySegment(path, startPosition, endPosition);
    }

    private void endEntry(long position) {
        lastPosition = position;
        if (block.getSizeBytes() >= BLOCK_BYTES) {
            try {
                writeBlock();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void writeBlock() throws IOException {
        blockOffsets.add(fileBytes);
        writeBytes(BlockCodec.encodeBlock(block.build()));
        block.clear();
        if (fileBytes > MAX_FILE_BYTES) {
            throw new TooLargeException();
        }
        if (fileBytes - syncedBytes > SYNC_INTERVAL_BYTES) {
            channel.force(false);
            syncedBytes = fileBytes;
        }
    }

    private void writeBytes(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            fileBytes += channel.write(bytes);
        }
    }

    /** Deletes the file unless it is finished. */
    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(temporaryPath);
    }
}
