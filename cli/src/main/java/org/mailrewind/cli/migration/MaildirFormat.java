package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.syntax.ModifiedUtf7;

/** The file names and control files of Maildir++, as Dovecot writes them. */
final class MaildirFormat {
    static final String UID_LIST_FILE = "dovecot-uidlist";
    static final String UID_VALIDITY_FILE = "dovecot-uidvalidity";
    static final String KEYWORDS_FILE = "dovecot-keywords";
    static final String SUBSCRIPTIONS_FILE = "subscriptions";
    static final String SUBSCRIPTIONS_HEADER = "V\t2";
    static final String FLAGS_SEPARATOR = ":2,";

    /** Has lines of an exported base name and its keywords that have no letter. */
    static final String EXTRA_KEYWORDS_FILE = "mailrewind-keywords";

    /** Lists the exported base names whose emails have left the mailbox, as opposed to only this folder. */
    static final String DELETED_LIST_FILE = "mailrewind-deleted";

    /** Marks an exported folder that has since been deleted or renamed. */
    static final String REMOVED_MARKER_FILE = "mailrewind-removed";

    /** Lists the subdirectories that hold exported folders, including removed ones. */
    static final String FOLDER_LIST_FILE = "mailrewind-folders";

    /** Marks the mail that a discarded replica has kept, which has exported names but no control files. */
    static final String KEPT_MARKER_FILE = "mailrewind-kept";

    /** Names the mailbox and the installation whose email ids the base names hold. */
    static final String SOURCE_FILE = "mailrewind-source";

    /** A running export locks it. It is empty, or has the label of an unfinished export. */
    static final String LOCK_FILE = "mailrewind-lock";

    /** What an export records in a file's base name. */
    record ExportedName(Instant date, int zoneMinutes, String emailId, long sizeBytes) {}

    private static final Map<Character, String> SYSTEM_FLAGS =
            Map.of('D', "\\Draft", 'F', "\\Flagged", 'R', "\\Answered", 'S', "\\Seen", 'T', "\\Deleted");
    /**
     * What Dovecot's listescape plugin writes as a backslash and two hexadecimal digits: the dot that would separate
     * levels, the backslash itself, and a leading tilde.
     */
    private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[.\\\\]|^~");

    /** Release 0.1.0 exported a dot as {@code &AC4-}. */
    static final String BASE64_DOT = "&AC4-";

    /** A Windows file name has no colon, so programs and file servers there write one of these before the flags. */
    private static final Pattern REPLACED_COLON = Pattern.compile("[;!\\x{F022}](?=2,[A-Za-z]*$)");

    private static final Pattern ESCAPE = Pattern.compile("(?i)\\\\(2e|5c|7e)");
    private static final Pattern EXPORTED_BASE_NAME =
            Pattern.compile("(-?\\d{1,15})\\.(\\w+)U\\d+\\.mailrewind,S=(\\d{1,15})(?:,Z=(-?\\d{1,4}))?");

    private MaildirFormat() {}

    /** Encodes a folder name with {@code separator} between its levels. The result contains no slash. */
    static String encodeFolderName(String name, String separator) {
        return splitText(name, "/")
                .map(level -> SPECIAL_CHARACTER
                        .matcher(ModifiedUtf7.encode(level))
                        .replaceAll(match ->
                                "\\\\" + Integer.toHexString(match.group().charAt(0))))
                .collect(Collectors.joining(separator));
    }

    /** Decodes a name whose levels are separated by matches of {@code separatorPattern}. Other encodings are kept. */
    static String decodeFolderName(String encoded, String separatorPattern) {
        return splitText(encoded.replace(BASE64_DOT, "\\2e"), separatorPattern)
                .map(level ->
                        ESCAPE.matcher(level).replaceAll(match -> "\\" + (char) Integer.parseInt(match.group(1), 16)))
                .map(level -> Objects.requireNonNullElse(ModifiedUtf7.decode(level), level))
                .collect(Collectors.joining("/"));
    }

    static String formatExportedBaseName(Instant date, int zoneMinutes, String emailId, long uid, long sizeBytes) {
        return date.getEpochSecond() + "." + emailId + "U" + uid + ".mailrewind,S=" + sizeBytes
                + (zoneMinutes == 0 ? "" : ",Z=" + zoneMinutes);
    }

    static @Nullable ExportedName findExportedName(String baseName) {
        Matcher matcher = EXPORTED_BASE_NAME.matcher(baseName);
        return matcher.matches()
                ? new ExportedName(
                        Instant.ofEpochSecond(Long.parseLong(matcher.group(1))),
                        matcher.group(4) == null ? 0 : Integer.parseInt(matcher.group(4)),
                        matcher.group(2),
                        Long.parseLong(matcher.group(3)))
                : null;
    }

    private static String restoreColon(String fileName) {
        return REPLACED_COLON.matcher(fileName).replaceFirst(":");
    }

    /** Returns the part of a file name that stays the same when the flags change. */
    static String getBaseName(String fileName) {
        int separator = restoreColon(fileName).indexOf(':');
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

    /** Returns the content of {@link #EXTRA_KEYWORDS_FILE}, by base name. */
    static Map<String, List<String>> readExtraKeywords(Path directory) throws IOException {
        Map<String, List<String>> keywords = new HashMap<>();
        for (String line : readControlFile(directory.resolve(EXTRA_KEYWORDS_FILE))) {
            List<String> words = splitText(line, " ").toList();
            keywords.put(words.getFirst(), words.subList(1, words.size()));
        }
        return keywords;
    }

    static String getFlagLetters(String fileName) {
        int separator = restoreColon(fileName).indexOf(FLAGS_SEPARATOR);
        return separator < 0
                ? ""
                : fileName.substring(separator + FLAGS_SEPARATOR.length()).split(",", 2)[0];
    }

    /** Returns the non-blank lines, or none if the file does not exist. */
    static List<String> readControlFile(Path file) throws IOException {
        return readLines(file).stream().filter(line -> !line.isBlank()).toList();
    }

    /** Returns no lines if the file does not exist. */
    static List<String> readLines(Path file) throws IOException {
        return Files.notExists(file, LinkOption.NOFOLLOW_LINKS)
                ? List.of()
                : new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                        .replaceFirst("^\uFEFF", "")
                        .lines()
                        .toList();
    }

    /** Lists the mail files in {@code cur} and {@code new}, including those whose attributes are unreadable. */
    static List<Path> listMessageFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String subdirectory : List.of("new", "cur")) {
            if (Files.isDirectory(directory.resolve(subdirectory))) {
                try (Stream<Path> entries = Files.list(directory.resolve(subdirectory))) {
                    entries.filter(file -> !file.getFileName().toString().startsWith(".")
                                    && (Files.isRegularFile(file) || !Files.exists(file)))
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
