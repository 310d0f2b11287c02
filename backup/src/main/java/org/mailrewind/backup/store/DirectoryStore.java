package org.mailrewind.backup.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.mailrewind.raft.wal.DurableFiles;

/** One file per object, in a directory that all storage nodes share. A call can hang, so use a {@link TimeoutStore}. */
public record DirectoryStore(Path root) implements ObjectStore {
    /** Two leaders can write one block at once, so each uses its own temporary file. */
    private static final String TEMPORARY_PREFIX = ".unfinished-";

    private static final int MARKER_NAME_COUNT = 3;

    @Override
    public void createRootDirectory(String name) {
        try {
            DurableFiles.createDirectories(root.resolve(name));
        } catch (IOException e) {
            throw new BackupException("cannot create " + root.resolve(name) + ": " + e, e);
        }
    }

    /** After an unmount in the middle of a task, a write would go to the node's own disk, and a listing would be empty. */
    private void checkMounted(String name) {
        Path directory = root.resolve(Path.of(name).getName(0));
        if (!Files.isDirectory(directory)) {
            throw new BackupException.TransientException(
                    directory + " is missing; check that backup.url is mounted", null);
        }
    }

    @Override
    public void putObject(String name, byte[] content) {
        checkMounted(name);
        Path file = root.resolve(name);
        Path temporary = file.resolveSibling(TEMPORARY_PREFIX + UUID.randomUUID());
        try {
            DurableFiles.createDirectories(file.resolveSibling(""));
            try {
                Files.write(temporary, content);
                DurableFiles.sync(temporary);
                Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporary);
            }
            DurableFiles.sync(file.resolveSibling(""));
        } catch (IOException e) {
            throw new BackupException("cannot write " + file + ": " + e, e);
        }
    }

    @Override
    public Optional<byte[]> findObject(String name) {
        try {
            return readFile(name);
        } catch (IOException _) {
            // NFS fails the read of a file that another node replaces, and a failure of the whole store fails this
            // listing.
            listChildren(root.resolve(name).resolveSibling(""), _ -> false).close();
        }
        try {
            return readFile(name);
        } catch (AccessDeniedException e) {
            throw new BackupException("cannot read " + root.resolve(name) + ": " + e, e);
        } catch (IOException e) {
            throw new BackupException.DamagedException(name + " is unreadable: " + e);
        }
    }

    private Optional<byte[]> readFile(String name) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(root.resolve(name)));
        } catch (NoSuchFileException _) {
            // Only the objects outside the groups' directories are read to find out whether the store exists.
            if (Path.of(name).getNameCount() > MARKER_NAME_COUNT) {
                checkMounted(name);
            }
            return Optional.empty();
        }
    }

    @Override
    public void deleteObject(String name) {
        try {
            Files.deleteIfExists(root.resolve(name));
        } catch (IOException e) {
            throw new BackupException("cannot delete " + root.resolve(name) + ": " + e, e);
        }
    }

    @Override
    public Stream<String> listObjects(String directory, String startAfter) {
        checkMounted(directory);
        return listChildren(root.resolve(directory), _ -> true).filter(name -> name.compareTo(startAfter) > 0);
    }

    @Override
    public Stream<String> listDirectories(String directory) {
        return listChildren(root.resolve(directory), Files::isDirectory);
    }

    private static Stream<String> listChildren(Path directory, Predicate<Path> isSelected) {
        try (Stream<Path> children = Files.list(directory)) {
            return children
                    .filter(child -> !isTemporary(child) && isSelected.test(child))
                    .map(child -> child.getFileName().toString())
                    .toList()
                    .stream();
        } catch (NoSuchFileException _) {
            return Stream.empty();
        } catch (AccessDeniedException e) {
            throw new BackupException("cannot list " + directory + ": " + e, e);
        } catch (IOException | UncheckedIOException e) {
            throw new BackupException.TransientException("cannot list " + directory + ": " + e, e);
        }
    }

    /** It also deletes a temporary file that a killed process has left, since no retention would. */
    private static boolean isTemporary(Path file) {
        boolean isTemporary = file.getFileName().toString().startsWith(TEMPORARY_PREFIX);
        if (isTemporary
                && file.toFile().lastModified()
                        < System.currentTimeMillis() - Duration.ofDays(1).toMillis()) {
            FileUtils.deleteQuietly(file.toFile());
        }
        return isTemporary;
    }
}
