package org.mailrewind.cli.migration;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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
            currentIdentities.addAll(readIdentities(folder.getKey(), folder.getValue(), candidates)
                    .values());
        }
        for (Map.Entry<Path, Set<String>> folder : deletedBaseNames.entrySet()) {
            readIdentities(folder.getKey(), folder.getValue(), candidates).forEach((baseName, identity) -> {
                if (currentIdentities.contains(identity)) {
                    folder.getValue().remove(baseName);
                }
            });
        }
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

    /** Returns the identities, by base name, of the files in {@code baseNames} that match one of {@code candidates}. */
    private static Map<String, Identity> readIdentities(
            Path directory, Set<String> baseNames, Set<DateAndSize> candidates) throws IOException {
        Map<String, Identity> identities = new HashMap<>();
        if (candidates.isEmpty()) {
            return identities;
        }
        for (Path file : MaildirFormat.listMessageFiles(directory)) {
            String baseName = MaildirFormat.getBaseName(file.getFileName().toString());
            if (baseNames.contains(baseName) && candidates.contains(parseDateAndSize(baseName))) {
                try (InputStream input = Files.newInputStream(file)) {
                    identities.put(baseName, new Identity(parseDateAndSize(baseName), DigestUtils.sha256Hex(input)));
                }
            }
        }
        return identities;
    }
}
