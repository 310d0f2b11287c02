package org.mailrewind.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of one Maildir folder. A file leaves {@code tmp} only once it is durable, so no crash leaves an
 * incomplete one elsewhere. The messages of a large folder are synced in groups. Thread-safe.
 */
final class MaildirWriter implements Closeable {
    /** A group sync also waits for other programs' writes, which a small folder would not repay. */
    static final int MIN_GROUPED_MESSAGE_COUNT = 1000;

    static final int MAX_GROUP_FILE_COUNT = 16_384;
    private static final long MAX_GROUP_BYTES = 128 << 20;

    private final Path directory;
    private final @Nullable FileSystemSync groupSync;

    // The kernel serializes the changes of a directory, and the threads that wait there spin.
    private final Object createLock = new Object();
    private final Object renameLock = new Object();

    private final List<Path> group = new ArrayList<>();
    private long groupBytes;

    MaildirWriter(Path directory, long expectedMessageCount) throws IOException {
        this.directory = directory;
        Path temporaryDirectory = directory.resolve("tmp");
        groupSync = expectedMessageCount >= MIN_GROUPED_MESSAGE_COUNT && FileSystemSync.isSupported(temporaryDirectory)
                ? new FileSystemSync(temporaryDirectory)
                : null;
    }

    /** {@code file} appears by the return of {@link #finishMessages}. */
    void writeMessage(Path file, byte[] content, Instant modified) throws IOException {
        writeTemporaryFile(file, content, modified, groupSync == null);
        publishMessages(groupSync == null ? List.of(file) : addToGroup(file, content.length));
    }

    /** Makes every written message durable under its name in {@code cur}. */
    void finishMessages() throws IOException {
        publishMessages(takeGroup());
        syncDirectory(directory.resolve("cur"));
    }

    static void syncDirectory(Path path) throws IOException {
        try (FileChannel entries = FileChannel.open(path)) {
            entries.force(true);
        }
    }

    /** Deletes the messages that an interrupted export has left in {@code tmp}. No write may be in progress. */
    void deleteTemporaryMessages() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("tmp"))) {
            for (Path file : files) {
                if (MaildirFormat.findExportedName(
                                MaildirFormat.getBaseName(file.getFileName().toString()))
                        != null) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Like {@link #writeControlFile}, but leaves no file if there are no {@code lines}. */
    void writeLinesIfAny(String name, List<String> lines) throws IOException {
        if (!lines.isEmpty()) {
            writeControlFile(name, String.join("\n", lines) + "\n");
        } else if (Files.deleteIfExists(directory.resolve(name))) {
            syncDirectory(directory);
        }
    }

    /** The file is durable on return, so message files may rely on it. */
    void writeControlFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        writeTemporaryFile(file, content.getBytes(UTF_8), Instant.now(), true);
        renameTemporaryFiles(List.of(file));
        syncDirectory(directory);
    }

    @Override
    public void close() throws IOException {
        if (groupSync != null) {
            groupSync.close();
        }
    }

    private void writeTemporaryFile(Path file, byte[] content, Instant modified, boolean syncs) throws IOException {
        Path temporaryFile = getTemporaryFile(file);
        try (FileChannel channel = createFile(temporaryFile)) {
            Channels.newOutputStream(channel).write(content);
            Files.setLastModifiedTime(temporaryFile, FileTime.from(modified));
            if (syncs) {
                channel.force(true);
            }
        }
    }

    private FileChannel createFile(Path file) throws IOException {
        synchronized (createLock) {
            return FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE);
        }
    }

    /** Returns the group if {@code file} has filled it, and otherwise no files. */
    private synchronized List<Path> addToGroup(Path file, int sizeBytes) {
        group.add(file);
        groupBytes += sizeBytes;
        return group.size() == MAX_GROUP_FILE_COUNT || groupBytes >= MAX_GROUP_BYTES ? takeGroup() : List.of();
    }

    private synchronized List<Path> takeGroup() {
        List<Path> files = List.copyOf(group);
        group.clear();
        groupBytes = 0;
        return files;
    }

    private void publishMessages(List<Path> files) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        if (groupSync != null) {
            groupSync.syncFiles();
        }
        renameTemporaryFiles(files);
    }

    void renameTemporaryFiles(List<Path> files) throws IOException {
        for (Path file : files) {
            synchronized (renameLock) {
                Files.move(getTemporaryFile(file), file, StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private Path getTemporaryFile(Path file) {
        return directory.resolve("tmp").resolve(file.getFileName());
    }
}
