package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.imap.syntax.ModifiedUtf7;

/** The file names and control files of Maildir++, as Dovecot writes them. */
final class MaildirFormat {
    static final String UID_LIST_FILE = "dovecot-uidlist";
    static final String KEYWORDS_FILE = "dovecot-keywords";
    static final String SUBSCRIPTIONS_FILE = "subscriptions";
    static final String SUBSCRIPTIONS_HEADER = "V\t2";
    static final String FLAGS_SEPARATOR = ":2,";

    private static final Map<Character, String> SYSTEM_FLAGS =
            Map.of('D', "\\Draft", 'F', "\\Flagged", 'R', "\\Answered", 'S', "\\Seen", 'T', "\\Deleted");
    /** A dot separates the levels of a Maildir++ name, so a dot within a level is written in base64. */
    private static final String ENCODED_DOT = "&AC4-";

    private MaildirFormat() {}

    /** Encodes a folder name with {@code separator} between its levels. The result contains no slash. */
    static String encodeFolderName(String name, String separator) {
        return splitText(name, "/")
                .map(level ->
                        splitText(level, "\\.").map(ModifiedUtf7::encode).collect(Collectors.joining(ENCODED_DOT)))
                .collect(Collectors.joining(separator));
    }

    /** Decodes a name whose levels are separated by matches of {@code separatorPattern}. Other encodings are kept. */
    static String decodeFolderName(String encoded, String separatorPattern) {
        return splitText(encoded, separatorPattern)
                .map(level -> splitText(level, ENCODED_DOT)
                        .map(part -> Objects.requireNonNullElse(ModifiedUtf7.decode(part), part))
                        .collect(Collectors.joining(".")))
                .collect(Collectors.joining("/"));
    }

    /** Returns the part of a file name that stays the same when the flags change. */
    static String getBaseName(String fileName) {
        int separator = fileName.indexOf(':');
        return separator < 0 ? fileName : fileName.substring(0, separator);
    }

    /** Returns the flag of each letter in a folder: the system flags and the keywords of its control file. */
    static SortedMap<Character, String> readFlagLetters(Path directory) throws IOException {
        SortedMap<Character, String> flags = new TreeMap<>(SYSTEM_FLAGS);
        for (String line : readControlFile(directory.resolve(KEYWORDS_FILE))) {
            String[] fields = line.split(" ", 2);
            if (fields.length == 2 && fields[0].matches("1?\\d|2[0-5]")) {
                flags.put((char) ('a' + Integer.parseInt(fields[0])), fields[1].strip());
            }
        }
        return flags;
    }

    static List<String> parseFlags(String fileName, Map<Character, String> flagsByLetter) {
        int separator = fileName.indexOf(FLAGS_SEPARATOR);
        List<String> flags = new ArrayList<>();
        for (int index = separator + FLAGS_SEPARATOR.length();
                separator >= 0 && index < fileName.length() && fileName.charAt(index) != ',';
                index++) {
            String flag = flagsByLetter.get(fileName.charAt(index));
            if (flag != null) {
                flags.add(flag);
            }
        }
        return flags;
    }

    /** Returns the non-blank lines, or none if the file does not exist. */
    static List<String> readControlFile(Path file) throws IOException {
        return Files.exists(file)
                ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> !line.isBlank())
                        .toList()
                : List.of();
    }

    /** Lists the mail files in {@code cur} and {@code new}. */
    static List<Path> listMessageFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String subdirectory : List.of("new", "cur")) {
            if (Files.isDirectory(directory.resolve(subdirectory))) {
                try (Stream<Path> entries = Files.list(directory.resolve(subdirectory))) {
                    entries.filter(file -> !file.getFileName().toString().startsWith(".") && Files.isRegularFile(file))
                            .forEach(files::add);
                }
            }
        }
        return files;
    }

    private static Stream<String> splitText(String text, String pattern) {
        return Arrays.stream(text.split(pattern, -1));
    }
}
