package org.mailrewind.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The directory of segment files. A segment starts as a spare file that was written beforehand, with zeros or as an
 * earlier segment. Appends to that part cannot run out of space, and their sync needs no file system journal commit.
 */
final class SegmentFiles {
    private static final String SUFFIX = ".wal";
    private static final String QUARANTINE_SUFFIX = ".damaged";
    private static final int ZERO_FILL_BYTES = 256 << 10;
    private static final int FILL_STEP_BYTES = 2 << 20;
    private static final int AMPLE_SEGMENT_COUNT = 16;
    private static final int MAX_RECYCLED_COUNT = 8;

    private final Path directory;
    private final Path spare;
    private final int segmentBytes;
    private final List<Path> recycled = new ArrayList<>();

    SegmentFiles(Path directory, int segmentBytes) throws IOException {
        this.directory = directory;
        this.spare = directory.resolve("spare");
        this.segmentBytes = segmentBytes;
        DurableFiles.createDirectories(directory);
        while (Files.exists(getRecycledPath(recycled.size()))) {
            recycled.add(getRecycledPath(recycled.size()));
        }
    }

    private Path getRecycledPath(int number) {
        return directory.resolve("recycled-" + number);
    }

    Path getPath(long sequence) {
        return directory.resolve(String.format(Locale.ROOT, "%016d%s", sequence, SUFFIX));
    }

    List<Long> listSequences() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("[0-9]{16}\\" + SUFFIX))
                    .map(name -> Long.parseLong(name.substring(0, name.length() - SUFFIX.length())))
                    .sorted()
                    .toList();
        }
    }

    /** Brings the spare file to its full size. */
    synchronized void fillSpare() throws IOException {
        fillSpare(segmentBytes);
    }

    /** Grows the spare file by a bounded step, so that filling it never takes much bandwidth from the log. */
    synchronized void extendSpare() throws IOException {
        fillSpare(FILL_STEP_BYTES);
    }

    /** Ensures that the next segment will not run out of space. With ample free space, a short spare file will do. */
    synchronized void reserveSpace() throws IOException {
        fillSpare(directory.toFile().getUsableSpace() > (long) AMPLE_SEGMENT_COUNT * segmentBytes ? 0 : segmentBytes);
    }

    private void fillSpare(int maxBytes) throws IOException {
        long size = spare.toFile().length();
        if (size < segmentBytes && !recycled.isEmpty()) {
            Files.move(recycled.removeLast(), spare, StandardCopyOption.ATOMIC_MOVE);
            // Otherwise a power loss could leave the file's new header under its old segment's name.
            DurableFiles.sync(directory);
            size = Files.size(spare);
        }
        if (size >= segmentBytes) {
            return;
        }
        try (FileChannel channel = FileChannel.open(spare, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            ByteBuffer zeros = ByteBuffer.allocate(ZERO_FILL_BYTES);
            for (long missing = Math.min(maxBytes, segmentBytes - size); missing > 0; ) {
                missing -= channel.write(zeros.clear().limit((int) Math.min(missing, ZERO_FILL_BYTES)));
            }
            syncSpare(channel);
        }
    }

    private void syncSpare(FileChannel channel) throws IOException {
        try {
            channel.force(false);
        } catch (IOException e) {
            // The file's size would count blocks that the disk has not allocated.
            Files.delete(spare);
            throw e;
        }
    }

    /** Turns the spare file into the segment {@code sequence}, durably. */
    synchronized Segment activateSpare(long sequence) throws IOException {
        Segment segment = Segment.format(spare, sequence);
        try {
            Files.move(spare, getPath(sequence), StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(directory);
        } catch (IOException e) {
            segment.close();
            throw e;
        }
        return segment;
    }

    /** Removes a segment durably, so that removals reach the disk in order. */
    void recycle(Segment segment) throws IOException {
        segment.close();
        Path file = getPath(segment.sequence);
        synchronized (this) {
            if (recycled.size() < MAX_RECYCLED_COUNT) {
                recycled.add(Files.move(file, getRecycledPath(recycled.size()), StandardCopyOption.ATOMIC_MOVE));
            }
        }
        Files.deleteIfExists(file);
        DurableFiles.sync(directory);
    }

    /** Returns the name under which a segment is kept for diagnosis after damage. It is never read again. */
    Path getQuarantinePath(long sequence) {
        return Path.of(getPath(sequence) + QUARANTINE_SUFFIX);
    }

    void quarantine(long sequence) throws IOException {
        Files.move(getPath(sequence), getQuarantinePath(sequence), StandardCopyOption.REPLACE_EXISTING);
        DurableFiles.sync(directory);
    }

    void deleteQuarantined() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + QUARANTINE_SUFFIX)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    synchronized void deleteRecycled() throws IOException {
        while (!recycled.isEmpty()) {
            Files.deleteIfExists(recycled.removeLast());
        }
    }
}
