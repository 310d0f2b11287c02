package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mailrewind.model.Flags;

/** Reads a Maildir with the UIDs, keywords and subscriptions of Dovecot or, where it has none, of Courier. */
public final class MaildirReader {
    private static final Pattern UID_LIST_HEADER =
            Pattern.compile("3(?=.* V(\\d{1,10}))(?=.* N(\\d{1,10})).*|1 (\\d{1,10}) (\\d{1,10})");
    private static final Pattern UID_LIST_ENTRY = Pattern.compile("(\\d{1,10}) (?:(?:[^: ]\\S* )*:)?(.+)");

    private record UidList(long uidValidity, long uidNext, Map<String, Long> uidsByBaseName) {}

    private MaildirReader() {}

    /** Lists every folder and message. Emails are read on demand. */
    public static List<SourceFolder> readFolders(Path start) throws IOException {
        MaildirTree tree = MaildirTree.find(start);
        Predicate<String> isSubscribed = readSubscriptions(tree.root());
        List<SourceFolder> folders = new ArrayList<>();
        for (Path directory : tree.directories()) {
            String name = tree.getFolderName(directory);
            folders.add(readFolder(directory, name, isSubscribed.test(name)));
        }
        return folders;
    }

    private static SourceFolder readFolder(Path directory, String name, boolean subscribed) throws IOException {
        Path dovecotUidList = directory.resolve(MaildirFormat.UID_LIST_FILE);
        UidList uidList = readUidList(
                Files.exists(dovecotUidList) ? dovecotUidList : directory.resolve(CourierFiles.UID_LIST_FILE));
        Map<Character, String> flagsByLetter = MaildirFormat.readFlagLetters(directory);
        Map<String, List<String>> courierKeywords = Files.exists(directory.resolve(MaildirFormat.KEYWORDS_FILE))
                ? Map.of()
                : CourierFiles.readKeywords(directory);
        Set<String> warnings = new TreeSet<>();
        List<SourceFolder.Message> messages = new ArrayList<>();
        for (Path file : MaildirFormat.listMessageFiles(directory)) {
            String fileName = file.getFileName().toString();
            String baseName = MaildirFormat.getBaseName(fileName);
            List<String> flags = new ArrayList<>(courierKeywords.getOrDefault(baseName, List.of()));
            MaildirFormat.getFlagLetters(fileName).chars().forEach(letter -> {
                String flag = flagsByLetter.get((char) letter);
                if (flag != null) {
                    flags.add(flag);
                } else if (letter == 'P') {
                    flags.add("$Forwarded");
                } else {
                    warnings.add("the flag letter " + (char) letter + " is omitted, because "
                            + MaildirFormat.KEYWORDS_FILE + " does not define it");
                }
            });
            messages.add(new SourceFolder.Message(
                    "maildir:" + baseName,
                    file.toString(),
                    uidList.uidsByBaseName().getOrDefault(baseName, 0L),
                    MaildirFormat.findExportedEmailId(baseName),
                    selectValidFlags(flags, warnings),
                    Files.getLastModifiedTime(file).toInstant(),
                    () -> MaildirFiles.readEmail(file)));
        }
        messages.sort(Comparator.comparingLong(
                        (SourceFolder.Message message) -> message.uid() == 0 ? Long.MAX_VALUE : message.uid())
                .thenComparing(SourceFolder.Message::internalDate)
                .thenComparing(SourceFolder.Message::sourceId));
        return new SourceFolder(
                name, uidList.uidValidity(), uidList.uidNext(), subscribed, messages, List.copyOf(warnings));
    }

    private static List<String> selectValidFlags(List<String> flags, Set<String> warnings) {
        List<String> valid = new ArrayList<>();
        for (String flag : flags) {
            if (Flags.SYSTEM_NAMES.contains(flag) || Flags.isValidKeyword(flag)) {
                valid.add(flag);
            } else {
                warnings.add("the keyword " + flag + " is omitted, because IMAP does not allow it");
            }
        }
        return valid;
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

    /** Without a subscription file every folder is subscribed, because many clients show no others. */
    private static Predicate<String> readSubscriptions(Path root) throws IOException {
        Path file = root.resolve(MaildirFormat.SUBSCRIPTIONS_FILE);
        if (!Files.isRegularFile(file)) {
            Path courierFile = root.resolve(CourierFiles.SUBSCRIPTIONS_FILE);
            return Files.exists(courierFile) ? CourierFiles.readSubscriptions(courierFile)::contains : _ -> true;
        }
        List<String> lines = MaildirFormat.readControlFile(file);
        String separatorPattern = lines.contains(MaildirFormat.SUBSCRIPTIONS_HEADER) ? "\t" : "\\.";
        Set<String> names = new HashSet<>();
        lines.forEach(line -> names.add(MaildirFormat.decodeFolderName(line, separatorPattern)));
        return names::contains;
    }
}
