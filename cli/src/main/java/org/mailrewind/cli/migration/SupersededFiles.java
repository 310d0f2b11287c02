package org.mailrewind.cli.migration;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Finds the exported files of deleted emails that the mailbox holds under another id, as it does after a restoration. The
 * files that stay listed as deleted are thus the last copies of their email.
 */
final class SupersededFiles {
    /** What a base name shows of an email. Only the files that share it are read. */
    private record DateAndSize(Instant date, long sizeBytes) {}

    private record Identity(DateAndSize dateAndSize, String digest) {}

    private record UnlistedFile(Path directory, String baseName, Path path) {}

    private SupersededFiles() {}

    /**
     * Removes from {@code deletedBaseNames} each file whose bytes and date a file in {@code currentBaseNames} has. Both
     * hold exported base names, by directory.
     */
    static void removeSuperseded(Map<Path, Set<String>> deletedBaseNames, Map<Path, Set<String>> currentBaseNames)
            throws IOException {
        Set<DateAndSize> candidates = collectDatesAndSizes(deletedBaseNames);
        candidates.retainAll(collectDatesAndSizes(currentBaseNames));
        Set<Identity> currentIdentities = new HashSet<>();
        for (Map.Entry<Path, Set<String>> folder : currentBaseNames.entrySet()) {
            currentIdentities.addAll(readIdentities(folder.getKey(), folder.getValue()::contains, candidates)
                    .values());
        }
        for (Map.Entry<Path, Set<String>> folder : deletedBaseNames.entrySet()) {
            readIdentities(folder.getKey(), folder.getValue()::contains, candidates)
                    .forEach((baseName, identity) -> {
                        if (currentIdentities.contains(identity)) {
                            folder.getValue().remove(baseName);
                        }
                    });
        }
    }

    /**
     * Adds to {@code deletedBaseNames} the last file of each email that has several files, none of which either argument
     * lists. Release 0.2.0 left such files, and only their change times, which a copy lacks, give their order.
     */
    static void addLastUnlisted(Map<Path, Set<String>> deletedBaseNames, Map<Path, Set<String>> currentBaseNames)
            throws IOException {
        Map<DateAndSize, List<UnlistedFile>> candidates = listUnlistedFiles(deletedBaseNames, currentBaseNames);
        candidates.values().removeIf(files -> files.size() == 1);
        Map<Path, Map<String, Identity>> identitiesByDirectory = new HashMap<>();
        Set<Identity> listedIdentities = new HashSet<>();
        for (Map.Entry<Path, Set<String>> folder : deletedBaseNames.entrySet()) {
            Set<String> current = currentBaseNames.getOrDefault(folder.getKey(), Set.of());
            Map<String, Identity> identities = readIdentities(
                    folder.getKey(), baseName -> MaildirFormat.findExportedName(baseName) != null, candidates.keySet());
            identitiesByDirectory.put(folder.getKey(), identities);
            identities.forEach((baseName, identity) -> {
                if (current.contains(baseName) || folder.getValue().contains(baseName)) {
                    listedIdentities.add(identity);
                }
            });
        }
        for (List<UnlistedFile> files : candidates.values()) {
            files.sort(Comparator.comparing(file -> MaildirFiles.readChangeTime(file.path())));
            for (UnlistedFile file : files.reversed()) {
                Identity identity = requireNonNull(identitiesByDirectory.get(file.directory()))
                        .get(file.baseName());
                if (identity != null && listedIdentities.add(identity)) {
                    requireNonNull(deletedBaseNames.get(file.directory())).add(file.baseName());
                }
            }
        }
    }

    /** Returns the exported files whose email id is in neither argument. */
    private static Map<DateAndSize, List<UnlistedFile>> listUnlistedFiles(
            Map<Path, Set<String>> deletedBaseNames, Map<Path, Set<String>> currentBaseNames) throws IOException {
        Set<String> listedEmailIds = new HashSet<>(collectEmailIds(currentBaseNames));
        listedEmailIds.addAll(collectEmailIds(deletedBaseNames));
        Map<DateAndSize, List<UnlistedFile>> files = new HashMap<>();
        for (Path directory : deletedBaseNames.keySet()) {
            for (Path file : MaildirFormat.listMessageFiles(directory)) {
                String baseName = MaildirFormat.getBaseName(file.getFileName().toString());
                MaildirFormat.ExportedName name = MaildirFormat.findExportedName(baseName);
                if (name != null && !listedEmailIds.contains(name.emailId())) {
                    files.computeIfAbsent(parseDateAndSize(baseName), _ -> new ArrayList<>(1))
                            .add(new UnlistedFile(directory, baseName, file));
                }
            }
        }
        return files;
    }

    /** @param baseNames exported base names, by directory */
    static Set<String> collectEmailIds(Map<Path, Set<String>> baseNames) {
        return baseNames.values().stream()
                .flatMap(Set::stream)
                .map(baseName ->
                        requireNonNull(MaildirFormat.findExportedName(baseName)).emailId())
                .collect(Collectors.toSet());
    }

    private static Set<DateAndSize> collectDatesAndSizes(Map<Path, Set<String>> baseNames) {
        return baseNames.values().stream()
                .flatMap(Set::stream)
                .map(SupersededFiles::parseDateAndSize)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static DateAndSize parseDateAndSize(String baseName) {
        MaildirFormat.ExportedName name = requireNonNull(MaildirFormat.findExportedName(baseName));
        return new DateAndSize(name.date(), name.sizeBytes());
    }

    /** Returns the identities, by base name, of the selected exported files that match one of {@code candidates}. */
    private static Map<String, Identity> readIdentities(
            Path directory, Predicate<String> isSelected, Set<DateAndSize> candidates) throws IOException {
        Map<String, Identity> identities = new HashMap<>();
        if (candidates.isEmpty()) {
            return identities;
        }
        for (Path file : MaildirFormat.listMessageFiles(directory)) {
            String baseName = MaildirFormat.getBaseName(file.getFileName().toString());
            if (isSelected.test(baseName) && candidates.contains(parseDateAndSize(baseName))) {
                try (InputStream input = Files.newInputStream(file)) {
                    identities.put(baseName, new Identity(parseDateAndSize(baseName), DigestUtils.sha256Hex(input)));
                }
            }
        }
        return identities;
    }
}
