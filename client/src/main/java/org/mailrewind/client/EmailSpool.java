package org.mailrewind.client;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;

/**
 * Holds one email that passes through a front-end: in the heap up to one upload chunk, and in an unlinked file beyond
 * that or if the memory budget is spent. The file is never synced, so its writes go to the page cache. Not thread-safe.
 * File errors, and a lack of {@link SpoolSpace}, are thrown as {@link UncheckedIOException}.
 */
public final class EmailSpool implements AutoCloseable {
    private final Path directory;
    private final SpoolSpace space;
    /** All spools have one owner, because slow clients decide how long they are held. */
    private final MemoryBudget.Reservation memory = MemoryBudget.PROCESS.openReservation(EmailSpool.class);

    /** Covers the bytes after a file error. Null if that error must be thrown. */
    private final MemoryBudget.@Nullable Reservation fallbackMemory;

    private boolean hasFileFailed;
    private byte[] heapBytes = new byte[0];
    private int sizeBytes;
    private @Nullable FileChannel file;
    private @Nullable Arena mappings;
    private @Nullable MemorySegment latestMapping;

    /** The file counts towards the share of {@code owner} in the disk's space. */
    public EmailSpool(Path directory, Object owner) {
        this(directory, owner, null);
    }

    private EmailSpool(Path directory, Object owner, MemoryBudget.@Nullable Reservation fallbackMemory) {
        this.directory = directory;
        this.space = new SpoolSpace(owner, () -> directory.toFile().getUsableSpace());
        this.fallbackMemory = fallbackMemory;
    }

    /**
     * Creates a spool for a read, which must work on a full disk. If the file fails, the bytes go to the heap, in the share
     * of {@code owner}; {@link OverloadedException} is thrown if the budget cannot cover them.
     */
    public static EmailSpool createForRead(Path directory, Object owner) {
        return new EmailSpool(directory, owner, MemoryBudget.PROCESS.openReservation(owner));
    }

    /** Describes the free space of {@code directory} for an operator if an email of {@code maxEmailBytes} does not fit. */
    public static Optional<String> findShortage(Path directory, long maxEmailBytes) {
        long freeBytes = directory.toFile().getUsableSpace();
        return SpoolSpace.hasSpaceFor(maxEmailBytes, freeBytes)
                ? Optional.empty()
                : Optional.of("only " + (freeBytes >> 20) + " MiB free for its spool " + directory);
    }

    /** Appends and consumes the remaining bytes of {@code data}. */
    public void append(ByteBuffer data) {
        if (tryAppendToHeap(data)) {
            return;
        }
        try {
            SpoolThreads.runOperation(() -> writeFully(openFile(), data.duplicate()));
            sizeBytes += data.remaining();
            data.position(data.limit());
        } catch (IOException e) {
            fallBackToHeap(e);
            append(data);
        }
    }

    /** Like {@link #append}, but returns false and consumes nothing if that would need the file. */
    public boolean tryAppendToHeap(ByteBuffer data) {
        int newSize = Math.addExact(sizeBytes, data.remaining());
        if (file != null || (newSize > heapBytes.length && !tryGrowHeapBytes(newSize))) {
            return false;
        }
        data.get(heapBytes, sizeBytes, data.remaining());
        sizeBytes = newSize;
        return true;
    }

    private void fallBackToHeap(IOException failure) {
        if (fallbackMemory == null) {
            throw new UncheckedIOException("cannot spool an email in " + directory, failure);
        }
        hasFileFailed = true;
        // The heap still has the bytes if they did not fit into the new file.
        if (heapBytes.length < sizeBytes) {
            tryGrowHeapBytes(sizeBytes);
            getBytes().get(heapBytes, 0, sizeBytes);
        }
        closeFile();
    }

    private boolean tryGrowHeapBytes(int minBytes) {
        if (hasFileFailed && fallbackMemory != null) {
            int grownBytes = Math.addExact(minBytes, minBytes / 2);
            fallbackMemory.grow(grownBytes - heapBytes.length);
            heapBytes = Arrays.copyOf(heapBytes, grownBytes);
            return true;
        }
        int capacityBytes = Math.min(Math.max(minBytes, 2 * heapBytes.length), EmailUploader.CHUNK_SIZE_BYTES);
        if (minBytes > capacityBytes || !memory.tryGrow(capacityBytes - heapBytes.length)) {
            return false;
        }
        heapBytes = Arrays.copyOf(heapBytes, capacityBytes);
        return true;
    }

    /** Frees the heap: the bytes so far and all later ones go to the file. */
    public void moveToFile() {
        try {
            SpoolThreads.runOperation(this::openFile);
        } catch (IOException e) {
            fallBackToHeap(e);
        }
    }

    /** Replaces appended bytes from {@code offset} on. Buffers from {@link #getBytes} show the change. */
    public void overwriteBytes(int offset, byte[] bytes) {
        FileChannel channel = file;
        if (channel == null) {
            System.arraycopy(bytes, 0, heapBytes, offset, bytes.length);
            return;
        }
        try {
            for (ByteBuffer data = ByteBuffer.wrap(bytes); data.hasRemaining(); ) {
                SpoolThreads.runOperation(() -> channel.write(data, (long) offset + data.position()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot change a spooled email in " + directory, e);
        }
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the bytes appended so far. The caller must not change them; access after {@link #close} throws. */
    @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
    public ByteBuffer getBytes() {
        if (file == null) {
            return ByteBuffer.wrap(heapBytes, 0, sizeBytes).slice();
        }
        if (mappings == null) {
            mappings = Arena.ofShared();
        }
        try {
            // A mapping lasts until close(), and a process may have only some 65,000.
            if (latestMapping == null || latestMapping.byteSize() != sizeBytes) {
                latestMapping = file.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, mappings);
            }
            return latestMapping.asByteBuffer();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot map a spooled email in " + directory, e);
        }
    }

    @Override
    public void close() {
        memory.close();
        if (fallbackMemory != null) {
            fallbackMemory.close();
        }
        if (mappings != null) {
            mappings.close();
            mappings = null;
            latestMapping = null;
        }
        closeFile();
    }

    private void closeFile() {
        if (file != null) {
            try {
                space.close();
                SpoolThreads.runOperation(file::close);
                file = null;
            } catch (IOException e) {
                throw new UncheckedIOException("cannot close a spooled email in " + directory, e);
            }
        }
    }

    private FileChannel openFile() throws IOException {
        if (file == null) {
            file = FileChannel.open(Files.createTempFile(directory, "spool", ".eml"), READ, WRITE, DELETE_ON_CLOSE);
            writeFully(file, ByteBuffer.wrap(heapBytes, 0, sizeBytes));
            heapBytes = new byte[0];
            memory.close();
        }
        return file;
    }

    private void writeFully(FileChannel channel, ByteBuffer data) throws IOException {
        space.grow(data.remaining());
        while (data.hasRemaining()) {
            channel.write(data);
        }
    }
}
