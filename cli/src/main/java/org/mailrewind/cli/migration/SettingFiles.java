package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.mailrewind.model.FolderNames;

/** Finds the filter scripts and access control lists of a Maildir's owner, which an import does not copy. */
public final class SettingFiles {
    private static final String SCRIPT_EFFECT =
            "a filter script is not imported, so its rules, forwards and vacation replies stop";
    private static final String ACL_EFFECT = "an ACL is not imported, so only the owner has access to its folder";
    private static final Map<String, String> EFFECTS_BY_FILE_NAME = Map.of(
            ".dovecot.sieve", SCRIPT_EFFECT,
            ".mailfilter", SCRIPT_EFFECT,
            ".procmailrc", SCRIPT_EFFECT,
            ".forward", SCRIPT_EFFECT,
            "dovecot-acl", ACL_EFFECT,
            "courierimapacl", ACL_EFFECT);

    /** Courier writes these entries for a folder that is not shared. */
    private static final String DEFAULT_ACL_ENTRY_PATTERN = "(owner|administrators)\\s.*";

    private SettingFiles() {}

    /**
     * Returns the effect of omitting each such file, by its real path. The search covers the tree at {@code start} and, if
     * that is the Maildir of a home directory, the files in that home directory.
     */
    public static SortedMap<Path, String> describeFiles(Path start) throws IOException {
        SortedMap<Path, String> effects = new TreeMap<>();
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
                        addEffect(effects, file);
                        return FileVisitResult.CONTINUE;
                    }
                });
        Path directory = start.toAbsolutePath().normalize();
        if (MaildirTree.hasConventionalName(directory)) {
            for (String name : EFFECTS_BY_FILE_NAME.keySet()) {
                addEffect(effects, directory.resolveSibling(name));
            }
        }
        return effects;
    }

    private static void addEffect(Map<Path, String> effects, Path file) throws IOException {
        String name = file.getFileName().toString();
        String effect = name.endsWith(".sieve") ? SCRIPT_EFFECT : EFFECTS_BY_FILE_NAME.get(name);
        if (effect != null && Files.isRegularFile(file) && (!Files.isReadable(file) || hasSettings(file))) {
            effects.put(file.toRealPath(), effect);
        }
    }

    private static boolean hasSettings(Path file) throws IOException {
        return MaildirFormat.readControlFile(file).stream()
                .anyMatch(line -> !line.startsWith("#") && !line.matches(DEFAULT_ACL_ENTRY_PATTERN));
    }
}
