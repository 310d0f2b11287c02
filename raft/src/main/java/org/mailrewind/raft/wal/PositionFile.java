package org.mailrewind.raft.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A checksummed file of one sector and a fixed size that is overwritten often and synced seldom. It suits a lower bound:
 * an outdated or unreadable version only proves less, so failures are logged instead of thrown. Thread-safe.
 */
public final class PositionFile implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(PositionFile.class);

    private final Path file;
    private final AtomicBoolean unsynced = new AtomicBoolean();
    private volatile boolean directorySynced;
    private @Nullable FileChannel channel;
    private boolean writeFailing;

    public PositionFile(Path file) {
        this.file = file;
    }

    /** Returns nothing if the file is missing or damaged. */
    public Optional<ByteBuffer> readContent() {
        try {
            return Files.exists(file) ? ChecksummedFiles.readContent(file) : Optional.empty();
        } catch (IOException e) {
            LOG.warn("Ignoring {}, which is unreadable", file, e);
            return Optional.empty();
        }
    }

    /** The content then survives the end of the process, and after {@link #syncContent} a power loss. */
    public synchronized void writeContent(byte[] content) {
        try {
            writeToChannel(content);
            unsynced.set(true);
            writeFailing = false;
        } catch (IOException e) {
            if (!writeFailing) {
                LOG.warn("Failed to write {}", file, e);
            }
            writeFailing = true;
        }
    }

    /** Writes and syncs the content. Unlike the other methods, it throws on a failure. */
    synchronized void storeContent(byte[] content) throws IOException {
        writeToChannel(content).force(false);
        if (!directorySynced) {
            DurableFiles.sync(file.resolveSibling("."));
            directorySynced = true;
        }
    }

    private FileChannel writeToChannel(byte[] content) throws IOException {
        if (channel == null || !channel.isOpen()) {
            channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        }
        channel.write(ChecksummedFiles.prependChecksum(content), 0);
        return channel;
    }

    /** Does nothing if there was no write since the previous call. Does not delay concurrent writes. */
    public void syncContent() {
        if (!unsynced.getAndSet(false)) {
            return;
        }
        try (FileChannel syncChannel = FileChannel.open(file)) {
            syncChannel.force(false);
            if (!directorySynced) {
                DurableFiles.sync(file.resolveSibling("."));
                directorySynced = true;
            }
        } catch (IOException e) {
            LOG.debug("Failed to sync {}, which may have been deleted", file, e);
        }
    }

    /** Deletes the file durably. The next write creates it again. */
    public synchronized void deleteFile() throws IOException {
        close();
        Files.deleteIfExists(file);
        DurableFiles.sync(file.resolveSibling("."));
        directorySynced = false;
    }

    /** The next write opens the file again. */
    @Override
    public synchronized void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
