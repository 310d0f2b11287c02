package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FolderNames;

/** The filter scripts and access control lists of a Maildir's owner. */
public final class SettingFiles {
    static final String ACTIVE_SCRIPT_FILE = ".dovecot.sieve";
    private static final Set<String> ACTIVE_SCRIPT_FILES = Set.of(ACTIVE_SCRIPT_FILE, ".sieve");
    static final String SCRIPT_EFFECT =
            "a filter script is not imported, so its rules, forwards and vacation replies stop";
    private static final String ACL_EFFECT = "an ACL is not imported, so only the owner has access to its folder";
    private static final Map<String, String> EFFECTS_BY_FILE_NAME = Map.of(
            ".mailfilter", SCRIPT_EFFECT,
            ".procmailrc", SCRIPT_EFFECT,
            ".forward", SCRIPT_EFFECT,
            "dovecot-acl", ACL_EFFECT,
            "courierimapacl", ACL_EFFECT);

    /** Courier writes these entries for a folder that is not shared. */
    private static final String DEFAULT_ACL_ENTRY_PATTERN = "(owner|administrators)\\s.*";

    /** {@link Files#newDirectoryStream(Path, String)}. Tests replace it, since permissions do not restrict root. */
    interface DirectoryOpener {
        DirectoryStream<Path> openDirectory(Path directory, String glob) throws IOException;
    }

    private final NavigableMap<Path, Boolean> scripts = new TreeMap<>();
    private final NavigableMap<Path, String> omittedFiles = new TreeMap<>();

    private boolean hasBrokenLink;
    private @Nullable Path start;

    /** Returns the directory that was searched, or null. */
    @Nullable
    Path getStart() {
        return start;
    }

    /** If true, the source's active script may be unknown. */
    boolean hasBrokenLink() {
        return hasBrokenLink;
    }

    /** Returns whether each Sieve script is the active one, by its real path. */
    NavigableMap<Path, Boolean> getScripts() {
        return scripts;
    }

    /** Returns the effect of omitting each file that no import can copy. */
    NavigableMap<Path, String> getOmittedFiles() {
        return omittedFiles;
    }

    /** Searches the tree at {@code start} and, if that is the Maildir of a home directory, the usual files beside it. */
    @SuppressWarnings("StreamResourceLeak") // listScriptPaths closes the stream.
    public void addFiles(Path start) throws IOException {
        addFiles(start, Files::newDirectoryStream);
    }

    void addFiles(Path start, DirectoryOpener opener) throws IOException {
        this.start = start;
        addTree(start);
        Path directory = start.toAbsolutePath().normalize();
        if (MaildirTree.hasConventionalName(directory)) {
            for (String name : EFFECTS_BY_FILE_NAME.keySet()) {
                addFile(directory.resolveSibling(name));
            }
            for (Path sibling : listScriptPaths(directory.resolveSibling("."), opener)) {
                if (Files.isDirectory(sibling)) {
                    addTree(sibling.normalize());
                } else {
                    addFile(sibling.normalize());
                }
            }
        }
    }

    /** Returns the conventional paths, which need not exist, if {@code homeDirectory} has no read permission. */
    private static List<Path> listScriptPaths(Path homeDirectory, DirectoryOpener opener) throws IOException {
        try (DirectoryStream<Path> entries = opener.openDirectory(homeDirectory, "{sieve,*.sieve}")) {
            List<Path> paths = new ArrayList<>();
            entries.forEach(paths::add);
            return paths;
        } catch (AccessDeniedException _) {
            return Stream.concat(Stream.of("sieve"), ACTIVE_SCRIPT_FILES.stream())
                    .map(homeDirectory::resolve)
                    .toList();
        }
    }

    private void addTree(Path start) throws IOException {
        Files.walkFileTree(
                start, Set.of(FileVisitOption.FOLLOW_LINKS), FolderNames.MAX_DEPTH, new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                        return !directory.equals(start) && MaildirTree.isMessageDirectory(directory)
                                ? FileVisitResult.SKIP_SUBTREE
                                : FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                        addFile(file);
                        return FileVisitResult.CONTINUE;
                    }
                });
    }

    /** A link from the script directory to a file outside it is a stored script, such as a shared template. */
    private static boolean isActiveLink(Path file) throws IOException {
        Path directory = file.resolveSibling(".").toRealPath();
        return Files.isSymbolicLink(file)
                && (!directory.endsWith("sieve") || file.toRealPath().startsWith(directory));
    }

    private void addFile(Path file) throws IOException {
        String name = file.getFileName().toString();
        String effect = EFFECTS_BY_FILE_NAME.get(name);
        if (name.endsWith(".sieve")) {
            // Dovecot marks the active script with a link, whose name is configurable.
            if (Files.isRegularFile(file)) {
                scripts.merge(
                        file.toRealPath(),
                        ACTIVE_SCRIPT_FILES.contains(name) || isActiveLink(file),
                        Boolean::logicalOr);
            } else if (Files.isSymbolicLink(file)) {
                hasBrokenLink = true;
                omittedFiles.put(
                        file, "the link to the active script is broken, so none was activated; use `sieve activate`");
            }
        } else if (effect != null && Files.isRegularFile(file) && (!Files.isReadable(file) || hasSettings(file))) {
            omittedFiles.put(file.toRealPath(), effect);
        }
    }

    private static boolean hasSettings(Path file) throws IOException {
        return MaildirFormat.readControlFile(file).stream()
                .anyMatch(line -> !line.startsWith("#") && !line.matches(DEFAULT_ACL_ENTRY_PATTERN));
    }
}
