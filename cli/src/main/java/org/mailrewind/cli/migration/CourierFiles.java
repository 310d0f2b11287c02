package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The control files that Courier IMAP keeps in a Maildir. */
final class CourierFiles {
    /** Has the format of version 1 of Dovecot's UID list. */
    static final String UID_LIST_FILE = "courierimapuiddb";

    static final String SUBSCRIPTIONS_FILE = "courierimapsubscribed";

    private static final String KEYWORDS_DIRECTORY = "courierimapkeywords";
    private static final String KEYWORD_LIST_FILE = ":list";
    private static final Pattern UPDATE_FILE = Pattern.compile("(?:\\.(\\d{1,18})\\.)?([^.:].*)");

    private CourierFiles() {}

    /** Courier names every other folder as a child of INBOX. */
    static Set<String> readSubscriptions(Path file) throws IOException {
        return MaildirFormat.readControlFile(file).stream()
                .map(line -> MaildirFormat.decodeFolderName(line.replaceFirst("^INBOX\\.", ""), "\\."))
                .collect(Collectors.toSet());
    }

    /**
     * Returns a folder's keywords by the base name of their message. An update file replaces its message's entry in the
     * list: {@code NAME} is the newest, followed by {@code .N.NAME} with the highest N.
     */
    static Map<String, List<String>> readKeywords(Path folderDirectory) throws IOException {
        Path directory = folderDirectory.resolve(KEYWORDS_DIRECTORY);
        if (!Files.isDirectory(directory)) {
            return Map.of();
        }
        Map<String, List<String>> keywords = readKeywordList(directory.resolve(KEYWORD_LIST_FILE));
        Map<String, Long> versions = new HashMap<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Matcher name = UPDATE_FILE.matcher(file.getFileName().toString());
                if (name.matches()) {
                    long version = name.group(1) == null ? Long.MAX_VALUE : Long.parseLong(name.group(1));
                    if (versions.merge(name.group(2), version, Math::max) == version) {
                        keywords.put(name.group(2), MaildirFormat.readControlFile(file));
                    }
                }
            }
        }
        return keywords;
    }

    /** The file has one keyword per line, an empty line, and then lines of {@code NAME:INDEX INDEX...}. */
    private static Map<String, List<String>> readKeywordList(Path file) throws IOException {
        List<String> lines = MaildirFormat.readLines(file);
        List<String> names = lines.stream().takeWhile(line -> !line.isEmpty()).toList();
        Map<String, List<String>> keywords = new HashMap<>();
        for (int lineIndex = names.size(); lineIndex < lines.size(); lineIndex++) {
            String[] fields = lines.get(lineIndex).split(":", 2);
            if (fields.length < 2 || fields[1].isBlank()) {
                continue;
            }
            for (String index : fields[1].strip().split(" +", -1)) {
                if (!index.matches("\\d{1,9}") || Integer.parseInt(index) >= names.size()) {
                    throw new IOException(file + ": line " + (lineIndex + 1)
                            + " is not valid; repair the file, or delete it to import without its keywords");
                }
                keywords.computeIfAbsent(fields[0], _ -> new ArrayList<>()).add(names.get(Integer.parseInt(index)));
            }
        }
        return keywords;
    }
}
