package org.mailrewind.cli.migration;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.FolderNames;

/**
 * The folder directories of one user's mail, in the Maildir++ layout or nested.
 *
 * @param directories in ascending order
 * @param brokenLinks the symbolic links in the tree whose targets are unavailable and may be directories with mail
 */
record MaildirTree(Path root, List<Path> directories, List<Path> brokenLinks) {
    private static final int MAX_REPORTED_ROOT_COUNT = 5;
    private static final Set<String> MESSAGE_DIRECTORIES = Set.of("cur", "new", "tmp");

    /** Finds the tree at {@code start}, or the only one below it, as in a home directory. */
    static MaildirTree find(Path start) throws IOException {
        List<Path> entries;
        // The walk reports a symbolic link as such only if it cannot follow it.
        try (Stream<Path> paths = Files.find(
                start,
                FolderNames.MAX_DEPTH,
                (path, attributes) -> attributes.isDirectory()
                        ? isFolderDirectory(path)
                        : attributes.isSymbolicLink() && mayHoldMail(path),
                FileVisitOption.FOLLOW_LINKS)) {
            entries = paths.sorted().toList();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot read all of " + start + ": " + e.getCause(), e);
        }
        List<Path> directories = entries.stream().filter(Files::isDirectory).toList();
        if (directories.isEmpty()) {
            throw new IOException(start + " is not a Maildir: it has no cur or new directory");
        }
        Path root = findRoot(start, directories);
        for (Path directory : directories) {
            if (!directory.equals(root) && Files.exists(directory.resolve(MaildirFormat.SOURCE_FILE))) {
                throw new IOException(
                        root + " holds another export, " + directory + "; move it elsewhere, and import again");
            }
        }
        return new MaildirTree(
                root,
                directories,
                entries.stream()
                        .filter(entry -> entry.startsWith(root) && !Files.isDirectory(entry))
                        .toList());
    }

    /**
     * A copy of an export may lack {@code cur} and {@code new}. Any other directory with only a UID list is one of
     * Dovecot's separate control directories.
     */
    private static boolean isFolderDirectory(Path directory) {
        if (Files.isDirectory(directory.resolve("cur"))
                || Files.isDirectory(directory.resolve("new"))
                || Files.exists(directory.resolve(MaildirFormat.DELETED_LIST_FILE))) {
            return true;
        }
        try {
            return Files.isRegularFile(directory.resolve(MaildirFormat.UID_LIST_FILE))
                    && (Files.exists(directory.resolve(MaildirFormat.FOLDER_LIST_FILE))
                            || Files.exists(directory.resolveSibling(MaildirFormat.FOLDER_LIST_FILE))
                            || MaildirExporter.readListedBaseNames(directory).stream()
                                    .anyMatch(baseName -> MaildirFormat.findExportedName(baseName) != null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Excludes messages, which are checked one by one, and the link to the active Sieve script. */
    private static boolean mayHoldMail(Path link) {
        Path parent = link.getParent();
        return !link.toString().endsWith(".sieve")
                && (parent == null || !MESSAGE_DIRECTORIES.contains(Objects.toString(parent.getFileName(), "")));
    }

    private static Path findRoot(Path start, List<Path> directories) throws IOException {
        List<Path> roots =
                directories.stream().flatMap(MaildirTree::inferRoot).distinct().toList();
        if (directories.contains(start) || directories.contains(start.resolve(FolderNames.INBOX))) {
            return start;
        }
        if (roots.isEmpty()) {
            Path first = directories.getFirst();
            return directories.stream().allMatch(directory -> directory.startsWith(first)) ? first : start;
        }
        if (!directories.stream().allMatch(directory -> directory.startsWith(roots.getFirst()))) {
            throw new IOException(start + " holds more than one Maildir; name one of them, such as "
                    + roots.stream()
                            .limit(MAX_REPORTED_ROOT_COUNT)
                            .map(Path::toString)
                            .collect(Collectors.joining(" or ")));
        }
        return roots.getFirst();
    }

    String getFolderName(Path directory) {
        if (directory.equals(root)) {
            return FolderNames.INBOX;
        }
        StringJoiner name = new StringJoiner("/");
        for (Path component : root.relativize(directory)) {
            String text = component.toString();
            name.add(
                    text.startsWith(".")
                            ? MaildirFormat.decodeFolderName(text.substring(1), "\\.")
                            : MaildirFormat.decodeFolderName(text, "/"));
        }
        return FolderNames.normalize(name.toString());
    }

    /** Returns the root that a folder directory's name or control files imply, if any. */
    private static Stream<Path> inferRoot(Path directory) {
        String name = Objects.toString(directory.getFileName(), "");
        if (name.matches("(?i)\\.?maildir")
                || Stream.of(MaildirFormat.SUBSCRIPTIONS_FILE, CourierFiles.SUBSCRIPTIONS_FILE, "dovecot-uidvalidity")
                        .anyMatch(file -> Files.isRegularFile(directory.resolve(file)))) {
            return Stream.of(directory);
        }
        return name.startsWith(".") || name.equals(FolderNames.INBOX)
                ? Stream.ofNullable(directory.getParent())
                : Stream.empty();
    }
}
