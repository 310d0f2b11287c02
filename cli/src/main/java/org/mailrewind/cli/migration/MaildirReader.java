package org.mailrewind.cli.migration;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.mailrewind.model.FolderNames;

/** Reads a Maildir in the Maildir++ layout or with nested directories, with Dovecot's UIDs, keywords and subscriptions. */
public final class MaildirReader {
    private static final Pattern UID_LIST_HEADER =
            Pattern.compile("3(?=.* V(\\d{1,10}))(?=.* N(\\d{1,10})).*|1 (\\d{1,10}) (\\d{1,10})");
    private static final Pattern UID_LIST_ENTRY = Pattern.compile("(\\d{1,10}) (?:(?:[^: ]\\S* )*:)?(.+)");
    private static final Pattern OTHER_COMPRESSION = Pattern.compile("425a683.|28b52ffd|fd377a58");

    private record UidList(long uidValidity, long uidNext, Map<String, Long> uidsByBaseName) {}

    private MaildirReader() {}

    /** Lists every folder and message. Emails are read on demand. */
    public static List<SourceFolder> readFolders(Path root) throws IOException {
        List<Path> directories;
        try (Stream<Path> paths = Files.find(
                root,
                FolderNames.MAX_DEPTH,
                (path, attributes) -> attributes.isDirectory()
                        && (Files.isDirectory(path.resolve("cur")) || Files.isDirectory(path.resolve("new"))),
                FileVisitOption.FOLLOW_LINKS)) {
            directories = paths.sorted().toList();
        }
        if (directories.isEmpty()) {
            throw new IOException(root + " is not a Maildir: it has no cur or new directory");
        }
        Set<String> subscriptions = readSubscriptions(root);
        List<SourceFolder> folders = new ArrayList<>();
        for (Path directory : directories) {
            String relative = root.relativize(directory).toString();
            String name = relative.isEmpty()
                    ? FolderNames.INBOX
                    : relative.startsWith(".")
                            ? MaildirFormat.decodeFolderName(relative.substring(1), "\\.")
                            : MaildirFormat.decodeFolderName(relative, "/");
            folders.add(readFolder(directory, name, subscriptions.contains(name)));
        }
        return folders;
    }

    private static SourceFolder readFolder(Path directory, String name, boolean subscribed) throws IOException {
        UidList uidList = readUidList(directory.resolve(MaildirFormat.UID_LIST_FILE));
        Map<Character, String> flagsByLetter = MaildirFormat.readFlagLetters(directory);
        List<SourceFolder.Message> messages = new ArrayList<>();
        for (Path file : MaildirFormat.listMessageFiles(directory)) {
            String fileName = file.getFileName().toString();
            String baseName = MaildirFormat.getBaseName(fileName);
            messages.add(new SourceFolder.Message(
                    "maildir:" + baseName,
                    file.toString(),
                    uidList.uidsByBaseName().getOrDefault(baseName, 0L),
                    MaildirFormat.parseFlags(fileName, flagsByLetter),
                    Files.getLastModifiedTime(file).toInstant(),
                    () -> readEmail(file)));
        }
        messages.sort(Comparator.comparingLong(
                        (SourceFolder.Message message) -> message.uid() == 0 ? Long.MAX_VALUE : message.uid())
                .thenComparing(SourceFolder.Message::internalDate)
                .thenComparing(SourceFolder.Message::sourceId));
        return new SourceFolder(name, uidList.uidValidity(), uidList.uidNext(), subscribed, messages);
    }

    /** Dovecot's compression plugin keeps the file's name, so only the first bytes reveal it. */
    private static byte[] readEmail(Path file) throws IOException {
        byte[] stored = Files.readAllBytes(file);
        String magic = HexFormat.of().formatHex(stored, 0, Math.min(4, stored.length));
        if (magic.startsWith("1f8b")) {
            try (GZIPInputStream input = new GZIPInputStream(new ByteArrayInputStream(stored))) {
                stored = input.readAllBytes();
            }
        } else if (OTHER_COMPRESSION.matcher(magic).matches()) {
            throw new IOException(
                    "the file is compressed with bzip2, zstd or xz; decompress it, keeping its name and date");
        }
        return LineEndings.convertToCrlf(stored);
    }

    private static UidList readUidList(Path file) throws IOException {
        List<String> lines = MaildirFormat.readControlFile(file);
        if (lines.isEmpty()) {
            return new UidList(0, 0, Map.of());
        }
        Matcher header = matchLine(UID_LIST_HEADER, file, lines, 0);
        int firstGroup = header.group(1) == null ? 3 : 1;
        // Dovecot appends entries without rewriting the header, so its next UID can be out of date.
        long uidNext = Long.parseLong(header.group(firstGroup + 1));
        Map<String, Long> uids = new HashMap<>();
        for (int index = 1; index < lines.size(); index++) {
            Matcher entry = matchLine(UID_LIST_ENTRY, file, lines, index);
            long uid = Long.parseLong(entry.group(1));
            uids.put(MaildirFormat.getBaseName(entry.group(2)), uid);
            uidNext = Math.max(uidNext, uid + 1);
        }
        return new UidList(Long.parseLong(header.group(firstGroup)), uidNext, uids);
    }

    private static Matcher matchLine(Pattern pattern, Path file, List<String> lines, int index) throws IOException {
        Matcher matcher = pattern.matcher(lines.get(index));
        if (!matcher.matches()) {
            throw new IOException(file + ": line " + (index + 1)
                    + " is not valid; repair the file, or delete it to import with new UIDs");
        }
        return matcher;
    }

    private static Set<String> readSubscriptions(Path root) throws IOException {
        List<String> lines = MaildirFormat.readControlFile(root.resolve(MaildirFormat.SUBSCRIPTIONS_FILE));
        String separatorPattern = lines.contains(MaildirFormat.SUBSCRIPTIONS_HEADER) ? "\t" : "\\.";
        Set<String> names = new HashSet<>();
        lines.forEach(line -> names.add(MaildirFormat.decodeFolderName(line, separatorPattern)));
        return names;
    }
}
