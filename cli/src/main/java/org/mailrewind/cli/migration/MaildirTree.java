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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FolderNames;

/**
 * The folder directories of one user's mail, in the Maildir++ layout or nested.
 *
 * @param top the directory to import: {@code root}, or one of its folders
 * @param directories in ascending order
 * @param brokenLinks the symbolic links in the tree whose targets are unavailable and may be directories with mail
 */
record MaildirTree(Path root, Path top, List<Path> directories, List<Path> brokenLinks) {
    private static final int MAX_REPORTED_ROOT_COUNT = 5;
    private static final Set<String> MESSAGE_DIRECTORIES = Set.of("cur", "new", "tmp");

    private static final List<String> ROOT_FILES = List.of(
            MaildirFormat.SUBSCRIPTIONS_FILE,
            MaildirFormat.SOURCE_FILE,
            MaildirFormat.KEPT_MARKER_FILE,
            CourierFiles.SUBSCRIPTIONS_FILE,
            MaildirFormat.UID_VALIDITY_FILE);

    /** Finds the tree at {@code start}, the only one below it, as in a home directory, or the one whose folder it is. */
    static MaildirTree find(Path start) throws IOException {
        MaildirTree tree = findBelow(start);
        Path directory = start.toAbsolutePath().normalize();
        Path root = tree.root().equals(start)
                ? findEnclosingRoot(directory, tree.directories().size())
                : null;
        if (root == null) {
            return tree;
        }
        UnaryOperator<List<Path>> toAbsolute = paths ->
                paths.stream().map(path -> path.toAbsolutePath().normalize()).toList();
        return new MaildirTree(
                root, directory, toAbsolute.apply(tree.directories()), toAbsolute.apply(tree.brokenLinks()));
    }

    /** Also true of a tree that has no folder but INBOX. */
    boolean hasMaildirPlusPlusLayout() {
        return directories.stream()
                .allMatch(directory ->
                        directory.equals(root) || getFileName(directory).startsWith("."));
    }

    boolean isWholeMailbox() {
        return top.equals(root);
    }

    /** Refuses a root that no control file marks and that lies inside another Maildir, whose folder it may be. */
    void checkRootIsUnambiguous() throws IOException {
        if (hasRootFile(root)) {
            return;
        }
        Path directory = root.toAbsolutePath().normalize();
        for (Path ancestor = directory.getParent(); ancestor != null; ancestor = ancestor.getParent()) {
            if (Files.isDirectory(ancestor.resolve("cur"))
                    || Files.isDirectory(ancestor.resolve(FolderNames.INBOX + "/cur"))) {
                throw new IOException(root + " may be a whole Maildir or a folder of " + ancestor
                        + "; add --folder INBOX if it is a Maildir, or --folder and its name");
            }
        }
    }

    /** Returns the root of the Maildir of which {@code directory} is a folder, or null if it is a root itself. */
    private static @Nullable Path findEnclosingRoot(Path directory, int folderCount) {
        // Unlike the other conventional names, Mail is also a common name for a nested folder.
        if (hasRootFile(directory)
                || (hasConventionalName(directory) && !getFileName(directory).equalsIgnoreCase("mail"))) {
            return null;
        }
        // A Maildir++ folder has its whole name in its directory's, and no folder inside.
        if (getFileName(directory).startsWith(".")) {
            return folderCount == 1 && isFolderDirectory(directory) ? directory.getParent() : null;
        }
        List<Path> ancestors =
                Stream.iterate(directory, Objects::nonNull, Path::getParent).toList();
        // A subfolder can be named INBOX too, so control files decide first.
        return ancestors.stream()
                .filter(ancestor -> Files.isRegularFile(ancestor.resolve(MaildirFormat.UID_VALIDITY_FILE))
                        || (hasRootFile(ancestor) && isFolderDirectory(ancestor)))
                .findFirst()
                .or(() -> ancestors.stream()
                        .filter(ancestor -> Files.isDirectory(ancestor.resolve(FolderNames.INBOX + "/cur")))
                        .findFirst())
                .orElse(null);
    }

    private static MaildirTree findBelow(Path start) throws IOException {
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
        return !link.toString().endsWith(".sieve") && (parent == null || !isMessageDirectory(parent));
    }

    static boolean isMessageDirectory(Path directory) {
        return MESSAGE_DIRECTORIES.contains(getFileName(directory));
    }

    /** Returns whether {@code directory} is named like a home directory's Maildir, and nothing marks it as a folder. */
    static boolean hasConventionalName(Path directory) {
        Path parent = directory.toAbsolutePath().getParent();
        String name = getFileName(directory);
        // Dovecot writes maildirfolder into a root too, so it decides only between the root .mail and the folder Mail.
        boolean isMarkedFolder = name.equalsIgnoreCase(".mail")
                && Files.exists(directory.resolve("maildirfolder"))
                && !hasRootFile(directory);
        return name.matches("(?i)\\.?mail(dir)?")
                && !isMarkedFolder
                && !(parent != null && hasRootFile(parent) && isFolderDirectory(parent));
    }

    private static boolean hasRootFile(Path directory) {
        return ROOT_FILES.stream().anyMatch(file -> Files.isRegularFile(directory.resolve(file)));
    }

    private static String getFileName(Path path) {
        return Objects.toString(path.getFileName(), "");
    }

    private static Path findRoot(Path start, List<Path> directories) throws IOException {
        List<Path> roots =
                directories.stream().flatMap(MaildirTree::inferRoot).distinct().toList();
        if (directories.contains(start) || directories.contains(start.resolve(FolderNames.INBOX))) {
            return start;
        }
        if (roots.isEmpty()) {
            // In the nested layout, a directory with any other name is a folder, even the only one.
            return hasRootFile(start)
                    ? start
                    : Stream.iterate(
                                    directories.getFirst(),
                                    path -> path != null && !path.equals(start),
                                    Path::getParent)
                            .filter(path -> hasRootFile(path) || hasConventionalName(path))
                            .filter(path -> directories.stream().allMatch(directory -> directory.startsWith(path)))
                            .findFirst()
                            .orElse(start);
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
        String name = getFileName(directory);
        if (name.matches("(?i)\\.?maildir") || hasRootFile(directory)) {
            return Stream.of(directory);
        }
        return name.startsWith(".") || name.equals(FolderNames.INBOX)
                ? Stream.ofNullable(directory.getParent())
                : Stream.empty();
    }
}
