package org.mailrewind.shard.recovery;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.database.Database;
import org.mailrewind.store.kv.ValuePointer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps what a forced recovery or a resume drops from a node's replicas, until an operator deletes it. All methods block. */
public record KeptData(Path shardsDirectory) {
    private static final Logger LOG = LoggerFactory.getLogger(KeptData.class);
    private static final String LOST_EMAILS_FILE = "lost-emails.txt";
    private static final String LOST_VALUE_INFIX = "-lost-";

    /**
     * The history that replaces a replica's.
     *
     * @param isComplete whether it has every acknowledged entry of that replica
     */
    public record LeaderHistory(boolean isComplete, List<Gap> gaps) {
        public static final LeaderHistory UNKNOWN = new LeaderHistory(false, List.of());
    }

    private Path getRoot() {
        return shardsDirectory.resolve("kept");
    }

    public Optional<String> findWarning() {
        String[] names = getRoot().toFile().list();
        if (names == null || names.length == 0) {
            return Optional.empty();
        }
        return Stream.of(names).allMatch(name -> name.contains(LOST_VALUE_INFIX))
                ? Optional.of("disk damage has destroyed a part of the emails that the files " + LOST_EMAILS_FILE
                        + " in " + getRoot()
                        + " list, on every replica; restore them from a backup, then delete the directory")
                : Optional.of(
                        "it keeps data that a forced recovery or a resume has dropped in " + getRoot()
                                + "; restore each Maildir there with `mailbox import` and review any file of changes, then delete the directory");
    }

    /** Writes the mail of a replica that {@code leader} may lack. A repeat for the same state completes the same files. */
    public void keepMail(int shard, ShardReader state, LeaderHistory leader, long minFreeBytes) throws IOException {
        keepMailAfter(shard, state, findSharedPosition(state, leader), minFreeBytes);
    }

    /** Writes the mail that {@code state} has received after {@code position}, and its other changes. */
    public void keepMailAfter(int shard, ShardReader state, long position, long minFreeBytes) throws IOException {
        Path directory = getRoot().resolve(ShardAccess.getGroupId(shard) + "-mail-" + state.getTimeMs());
        long count = new MaildirDump(directory, minFreeBytes).writeEmailsAfter(state, position);
        ChangeDump.writeChangesAfter(
                state,
                position,
                getRoot().resolve(ShardAccess.getGroupId(shard) + "-changes-" + state.getTimeMs() + ".tsv"));
        if (count > 0) {
            LOG.warn("Shard {} keeps {} messages of its discarded history in {}", shard, count, directory);
        }
    }

    public static List<Gap> listGaps(ShardReader state) {
        return state.listGaps().stream().map(GapService::toProto).toList();
    }

    /** The histories part at the first gap that only one of them has. */
    private static long findSharedPosition(ShardReader state, LeaderHistory leader) {
        List<Gap> ownGaps = listGaps(state);
        return leader.gaps().isEmpty()
                ? 0
                : Stream.concat(ownGaps.stream(), leader.gaps().stream())
                        .filter(gap -> !ownGaps.contains(gap) || !leader.gaps().contains(gap))
                        .mapToLong(Gap::getSharedPosition)
                        .min()
                        .orElse(0);
    }

    /** Links the files of a damaged database, and returns a path beside them for the list of its lost emails. */
    public Path keepDamagedFiles(int shard, Path source, long timeMs) throws IOException {
        return linkFiles(shard, source, "-damaged-", timeMs).resolve(LOST_EMAILS_FILE);
    }

    /** Saves the remains of a value that is about to get a placeholder, and lists the {@code emails} that contain it. */
    void keepLostValue(int shard, ValuePointer pointer, Map<String, byte[]> remainsByName, List<String> emails)
            throws IOException {
        Path directory = getRoot()
                .resolve(ShardAccess.getGroupId(shard) + LOST_VALUE_INFIX + pointer.segmentNumber() + "-"
                        + pointer.offset());
        DurableFiles.createDirectories(directory);
        for (Map.Entry<String, byte[]> remains : remainsByName.entrySet()) {
            DurableFiles.sync(Files.write(directory.resolve(remains.getKey()), remains.getValue()));
        }
        DurableFiles.sync(Files.write(directory.resolve(LOST_EMAILS_FILE), emails));
        DurableFiles.sync(directory);
    }

    /** Links the files of a database that does not open. */
    public void keepUnopenedFiles(int shard, Path source, long timeMs) throws IOException {
        linkFiles(shard, source, "-unopened-", timeMs);
    }

    /** Returns the directory in which an earlier attempt has linked exactly the data files of {@code source}. */
    private Optional<Path> findLinkedDirectory(Path source, String namePrefix) throws IOException {
        Set<Object> fileKeys = readDataFileKeys(source);
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(getRoot(), namePrefix + "*")) {
            for (Path directory : directories) {
                if (Files.isDirectory(directory) && readDataFileKeys(directory).equals(fileKeys)) {
                    return Optional.of(directory);
                }
            }
        }
        return Optional.empty();
    }

    private static Set<Object> readDataFileKeys(Path directory) throws IOException {
        Set<Object> fileKeys = new HashSet<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, Database::isDataFile)) {
            for (Path file : files) {
                try {
                    fileKeys.add(Objects.requireNonNullElse(
                            Files.readAttributes(file, BasicFileAttributes.class)
                                    .fileKey(),
                            file));
                } catch (NoSuchFileException _) {
                    // A compaction has replaced it.
                }
            }
        }
        return fileKeys;
    }

    private Path linkFiles(int shard, Path source, String nameInfix, long timeMs) throws IOException {
        String namePrefix = ShardAccess.getGroupId(shard) + nameInfix;
        DurableFiles.createDirectories(getRoot());
        Path directory =
                findLinkedDirectory(source, namePrefix).orElse(getRoot().resolve(namePrefix + timeMs));
        DurableFiles.createDirectories(directory);
        try (Stream<Path> files = Files.list(source)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                try {
                    Files.createLink(directory.resolve(file.getFileName()), file);
                } catch (NoSuchFileException | FileAlreadyExistsException _) {
                    // A compaction has replaced it, or an earlier attempt has linked it.
                }
            }
        }
        DurableFiles.sync(directory);
        LOG.warn("Shard {} keeps its damaged files in {}", shard, directory);
        return directory;
    }
}
