package org.mailrewind.raft.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.Set;
import org.mailrewind.model.ResourceErrors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The inode number and birth time of the log's {@link SyncedPosition} file. The log overwrites that file at each sync and
 * never replaces it, so other values show a copy, even by a tool that skips unchanged files. The log must be idle.
 */
public record InodeRecord(Path logDirectory) {
    private static final Logger LOG = LoggerFactory.getLogger(InodeRecord.class);

    /** On other file systems, such as FUSE or overlayfs, a reboot can change either value. */
    private static final Set<String> STABLE_FILE_SYSTEMS = Set.of("ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs");

    /** {@code birthTimeMs} is zero if it is unknown. */
    private record Inode(long number, long birthTimeMs) {
        boolean differsFrom(Inode other) {
            return number != other.number
                    || (birthTimeMs != 0 && other.birthTimeMs != 0 && birthTimeMs != other.birthTimeMs);
        }
    }

    /** Returns whether the log is known to have been copied since {@link #recordInode}. */
    public boolean isCopy() throws IOException {
        Optional<Inode> recorded = readRecordedInode();
        return recorded.isPresent()
                && readActualInode().filter(recorded.get()::differsFrom).isPresent();
    }

    /** Accepts the present files as the original, durably. */
    public void recordInode() throws IOException {
        Optional<Inode> actual = readActualInode();
        if (actual.isPresent() && !actual.equals(readRecordedInode())) {
            ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES);
            content.putLong(actual.get().number()).putLong(actual.get().birthTimeMs());
            try {
                ChecksummedFiles.writeContent(getFile(), content.array());
            } catch (IOException e) {
                if (!ResourceErrors.isDiskFull(e)) {
                    throw e;
                }
                LOG.warn(
                        "No space for {}; a copy that is made before the next start will not be recognized", getFile());
                deleteFile();
            }
        }
    }

    /** Makes the next start accept the files that it finds. */
    public void deleteFile() throws IOException {
        if (Files.deleteIfExists(getFile())) {
            DurableFiles.sync(logDirectory);
        }
    }

    private Path getFile() {
        return logDirectory.resolve("inode");
    }

    private Optional<Inode> readRecordedInode() throws IOException {
        return Files.exists(getFile())
                ? ChecksummedFiles.readContent(getFile())
                        .map(content -> new Inode(content.getLong(), content.getLong()))
                : Optional.empty();
    }

    private Optional<Inode> readActualInode() throws IOException {
        Path file = logDirectory.resolve(SyncedPosition.FILE_NAME);
        if (!Files.exists(file)
                || !STABLE_FILE_SYSTEMS.contains(Files.getFileStore(file).type())) {
            return Optional.empty();
        }
        return Optional.of(new Inode((long) Files.getAttribute(file, "unix:ino"), readBirthTimeMs(file)));
    }

    /** The JDK substitutes the modification time for an unknown birth time, so the two are first made to differ. */
    private static long readBirthTimeMs(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        if (attributes.creationTime().equals(attributes.lastModifiedTime())) {
            Files.setLastModifiedTime(
                    file, FileTime.fromMillis(attributes.creationTime().toMillis() + 1));
            attributes = Files.readAttributes(file, BasicFileAttributes.class);
        }
        return attributes.creationTime().equals(attributes.lastModifiedTime())
                ? 0
                : attributes.creationTime().toMillis();
    }
}
