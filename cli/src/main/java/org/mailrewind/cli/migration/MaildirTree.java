package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.FolderNames;

/** The folder directories of one user's mail, in the Maildir++ layout or nested. */
record MaildirTree(Path root, List<Path> directories) {
    private static final int MAX_REPORTED_ROOT_COUNT = 5;

    /** Finds the tree at {@code start}, or the only one below it, as in a home directory. */
    static MaildirTree find(Path start) throws IOException {
        List<Path> directories;
        try (Stream<Path> paths = Files.find(
                start,
                FolderNames.MAX_DEPTH,
                (path, attributes) -> attributes.isDirectory()
                        && (Files.isDirectory(path.resolve("cur")) || Files.isDirectory(path.resolve("new"))),
                FileVisitOption.FOLLOW_LINKS)) {
            directories = paths.sorted().toList();
        }
        if (directories.isEmpty()) {
            throw new IOException(start + " is not a Maildir: it has no cur or new directory");
        }
        List<Path> roots =
                directories.stream().flatMap(MaildirTree::inferRoot).distinct().toList();
        if (roots.isEmpty() || directories.contains(start) || directories.contains(start.resolve(FolderNames.INBOX))) {
            return new MaildirTree(start, directories);
        }
        if (!directories.stream().allMatch(directory -> directory.startsWith(roots.getFirst()))) {
            throw new IOException(start + " holds more than one Maildir; name one of them, such as "
                    + roots.stream()
                            .limit(MAX_REPORTED_ROOT_COUNT)
                            .map(Path::toString)
                            .collect(Collectors.joining(" or ")));
        }
        return new MaildirTree(roots.getFirst(), directories);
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
