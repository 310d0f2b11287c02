package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.migration.SourceFolder.Kind;
import org.mailrewind.cli.migration.SourceFolder.Origin;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;

/** Reads a Maildir with the UIDs, keywords and subscriptions of Dovecot or, where it has none, of Courier. */
public final class MaildirReader {
    private static final Pattern UID_LIST_HEADER =
            Pattern.compile("3(?=.* V(\\d{1,10}))(?=.* N(\\d{1,10})).*|1 (\\d{1,10}) (\\d{1,10})");
    private static final Pattern CLOCK_OFFSET_FIELD = Pattern.compile(" O(\\d{1,10})");
    private static final Pattern UID_LIST_ENTRY = Pattern.compile("(\\d{1,10}) (?:(?:[^: ]\\S* )*:)?(.+)");

    /** What Java makes of a byte of a file name that the locale's encoding cannot decode. */
    private static final String REPLACEMENT_CHARACTER = "\uFFFD";

    private static final int MAX_LISTING_COUNT = 10;

    interface Listing {
        List<SourceFolder> listFolders() throws IOException;
    }

    record UidList(long uidValidity, long uidNext, long clockOffsetSeconds, Map<String, Long> uidsByBaseName) {
        static final UidList EMPTY = new UidList(0, 0, 0, Map.of());
    }

    private MaildirReader() {}

    /**
     * Lists every folder and message. Emails are read on demand. One listing can miss a file that moves meanwhile, so it is
     * repeated until two agree.
     */
    public static List<SourceFolder> readFolders(Path start) throws IOException {
        MaildirTree.find(start).checkRootIsUnambiguous();
        return readUntilStable(() -> listFolders(start));
    }

    /** Like {@link #readFolders(Path)}, but names the top folder {@code destination} and nests the others in it. */
    public static List<SourceFolder> readFolders(Path start, String destination) throws IOException {
        MaildirTree tree = MaildirTree.find(start);
        String topName = tree.getFolderName(tree.top());
        String newTopName = FolderNames.validate(destination);
        List<SourceFolder> folders = readUntilStable(() -> listFolders(start));
        if (newTopName.equals(topName)) {
            return folders;
        }
        return folders.stream()
                .map(folder -> folder.withName(
                        folder.name().equals(topName)
                                        || (!tree.isWholeMailbox()
                                                && folder.name().startsWith(topName))
                                ? newTopName + folder.name().substring(topName.length())
                                : newTopName + "/" + folder.name()))
                .toList();
    }

    static List<SourceFolder> readUntilStable(Listing listing) throws IOException {
        Set<String> previousFiles = collectFiles(listing.listFolders());
        for (int count = 2; ; count++) {
            List<SourceFolder> folders = new ArrayList<>(listing.listFolders());
            Set<String> files = collectFiles(folders);
            if (files.equals(previousFiles)) {
                return folders;
            }
            if (count == MAX_LISTING_COUNT) {
                folders.add(createEmptyFolder(
                        FolderNames.INBOX,
                        Kind.UNREADABLE,
                        List.of("the Maildir changed during each of " + count + " listings, so mail of any folder may"
                                + " be missing; stop its clients and deliveries, and import again")));
                return folders;
            }
            previousFiles = files;
        }
    }

    private static Set<String> collectFiles(List<SourceFolder> folders) {
        return folders.stream()
                .flatMap(folder -> folder.messages().stream())
                .map(SourceFolder.Message::location)
                .collect(Collectors.toSet());
    }

    private static List<SourceFolder> listFolders(Path start) throws IOException {
        MaildirTree tree = MaildirTree.find(start);
        Set<String> subscriptions = findSubscriptions(tree.root());
        List<SourceFolder> folders = new ArrayList<>();
        for (Path directory : tree.directories()) {
            String name = tree.getFolderName(directory);
            // Without a subscription file every folder is subscribed, because many clients show no others.
            boolean subscribed = subscriptions == null || subscriptions.contains(name);
            folders.add(
                    tree.root().relativize(directory).toString().contains(REPLACEMENT_CHARACTER)
                            ? createEmptyFolder(
                                    name,
                                    Kind.UNREADABLE,
                                    List.of("the name of " + directory + " is not valid "
                                            + System.getProperty("native.encoding") + "; rename the directory"))
                            : readFolder(directory, name, subscribed));
        }
        for (Path link : tree.brokenLinks()) {
            folders.add(createEmptyFolder(
                    tree.getFolderName(link),
                    Kind.UNREADABLE,
                    List.of("the target of the symbolic link " + link + " is unavailable")));
        }
        for (String name : MaildirFormat.readControlFile(tree.root().resolve(MaildirFormat.FOLDER_LIST_FILE))) {
            Path directory = tree.root().resolve(name);
            if (directory.startsWith(tree.top()) && Collections.binarySearch(tree.directories(), directory) < 0) {
                folders.add(createEmptyFolder(
                        tree.getFolderName(directory),
                        Kind.UNREADABLE,
                        List.of("the content of " + directory + " is missing, although "
                                + MaildirFormat.FOLDER_LIST_FILE + " names it; the backup is incomplete")));
            }
        }
        boolean hasSourceFile = Files.exists(tree.root().resolve(MaildirFormat.SOURCE_FILE));
        boolean isExport = hasSourceFile || folders.stream().anyMatch(MaildirReader::hasExportedFile);
        // Every release writes the subscriptions last. A copy writes the files in any order.
        boolean lacksRootFile = subscriptions == null
                || Files.notExists(tree.root().resolve(MaildirFormat.UID_LIST_FILE))
                || (hasSourceFile && Files.notExists(tree.root().resolve(MaildirFormat.FOLDER_LIST_FILE)));
        if (isExport
                && Files.notExists(tree.root().resolve(MaildirFormat.KEPT_MARKER_FILE))
                && ((lacksRootFile && (hasSourceFile || tree.isWholeMailbox()))
                        || folders.stream()
                                .anyMatch(folder -> folder.kind() == Kind.PRESENT
                                        && folder.uidValidity() == 0
                                        && hasExportedFile(folder)))) {
            folders.add(createEmptyFolder(
                    tree.getFolderName(tree.top()),
                    Kind.UNREADABLE,
                    List.of("the export or copy into " + tree.root()
                            + " has not finished, so mail of any folder may be missing: it lacks a control file")));
        }
        if (subscriptions != null && tree.isWholeMailbox()) {
            Set<String> names = new TreeSet<>(subscriptions);
            folders.stream()
                    .filter(folder -> folder.kind() == Kind.PRESENT)
                    .forEach(folder -> names.remove(folder.name()));
            names.forEach(name -> folders.add(createEmptyFolder(name, Kind.SUBSCRIPTION, List.of())));
        }
        // An earlier release's export of an empty mailbox differs from Dovecot's Maildir only in Dovecot's own files.
        boolean mayBeEmptyExport =
                folders.stream().allMatch(folder -> folder.messages().isEmpty())
                        && tree.directories().size() >= FolderNames.PERMANENT.size()
                        && Files.exists(tree.root().resolve(MaildirFormat.SUBSCRIPTIONS_FILE))
                        && Files.notExists(tree.root().resolve(MaildirFormat.UID_VALIDITY_FILE));
        if (isExport || mayBeEmptyExport) {
            folders.replaceAll(SourceFolder::markAsExport);
        }
        if (!tree.isWholeMailbox() && subscriptions != null && folders.stream().anyMatch(MovedMessages::hasStaleFile)) {
            List<SourceFolder> allFolders = listFolders(tree.root());
            folders.replaceAll(folder -> MovedMessages.omitSupersededFiles(folder, allFolders));
        }
        return folders;
    }

    private static boolean hasExportedFile(SourceFolder folder) {
        return folder.messages().stream().anyMatch(message -> message.exportedEmailId() != null);
    }

    private static SourceFolder createEmptyFolder(String name, Kind kind, List<String> warnings) {
        return new SourceFolder(name, kind, 0, 0, true, List.of(), warnings);
    }

    private static SourceFolder readFolder(Path directory, String name, boolean subscribed) throws IOException {
        Path dovecotUidList = directory.resolve(MaildirFormat.UID_LIST_FILE);
        boolean removed = Files.exists(directory.resolve(MaildirFormat.REMOVED_MARKER_FILE));
        UidList uidList = readUidList(
                Files.exists(dovecotUidList) ? dovecotUidList : directory.resolve(CourierFiles.UID_LIST_FILE));
        Set<String> deletedBaseNames =
                Set.copyOf(MaildirFormat.readControlFile(directory.resolve(MaildirFormat.DELETED_LIST_FILE)));
        Map<Character, String> flagsByLetter = MaildirFormat.readFlagLetters(directory);
        Map<String, List<String>> keywordsByBaseName = Files.exists(directory.resolve(MaildirFormat.KEYWORDS_FILE))
                ? MaildirFormat.readExtraKeywords(directory)
                : CourierFiles.readKeywords(directory);
        Set<String> warnings = new TreeSet<>();
        List<SourceFolder.Message> messages = new ArrayList<>();
        Map<String, Long> missingUids = new HashMap<>(removed ? Map.of() : uidList.uidsByBaseName());
        deletedBaseNames.forEach(baseName -> missingUids.putIfAbsent(baseName, 0L));
        List<Path> files = MaildirFormat.listMessageFiles(directory);
        MaildirDates dates = new MaildirDates(files);
        Map<String, Instant> sortTimesBySourceId = new HashMap<>();
        for (Path file : files) {
            String fileName = file.getFileName().toString();
            String baseName = MaildirFormat.getBaseName(fileName);
            missingUids.remove(baseName);
            Set<String> losses = new TreeSet<>();
            List<String> flags = new ArrayList<>(keywordsByBaseName.getOrDefault(baseName, List.of()));
            MaildirFormat.getFlagLetters(fileName).chars().forEach(letter -> {
                String flag = flagsByLetter.get((char) letter);
                if (flag != null) {
                    flags.add(flag);
                } else if (letter == 'P') {
                    flags.add("$Forwarded");
                } else {
                    losses.add("the flag letter " + (char) letter + " is omitted, because "
                            + MaildirFormat.KEYWORDS_FILE + " does not define it");
                }
            });
            MaildirFormat.ExportedName exported = MaildirFormat.findExportedName(baseName);
            if (exported == null) {
                // On another server, any client can set the mark of a notice.
                flags.removeIf(Flags.UNDO_NOTICE_KEYWORD::equalsIgnoreCase);
            }
            List<String> validFlags = selectValidFlags(flags, losses);
            warnings.addAll(losses);
            long uid = removed ? 0 : uidList.uidsByBaseName().getOrDefault(baseName, 0L);
            Origin origin = Origin.MAILDIR;
            if (exported != null && uid == 0 && uidList.uidValidity() != 0) {
                origin = deletedBaseNames.contains(baseName) ? Origin.DELETED_EXPORT : Origin.STALE_EXPORT;
            }
            SourceFolder.ContentReader content = () -> MaildirFiles.readEmail(file);
            Instant date = Instant.EPOCH;
            try {
                // A file's time has a limited range, and a copy of the file may have another.
                date = exported != null ? exported.date() : dates.readDate(file);
            } catch (IOException e) {
                content = () -> {
                    throw e;
                };
            }
            String sourceId = "maildir:" + baseName;
            sortTimesBySourceId.put(sourceId, MaildirDates.getSortTime(file, date));
            messages.add(new SourceFolder.Message(
                    origin,
                    sourceId,
                    sourceId,
                    file.toString(),
                    uid,
                    exported == null ? null : exported.emailId(),
                    validFlags,
                    date,
                    exported == null ? 0 : exported.zoneMinutes(),
                    List.copyOf(losses),
                    content));
        }
        messages.addAll(listMissingFiles(directory, missingUids));
        messages.sort(Comparator.comparingLong(
                        (SourceFolder.Message message) -> message.uid() == 0 ? Long.MAX_VALUE : message.uid())
                .thenComparing(message -> sortTimesBySourceId.getOrDefault(message.sourceId(), message.internalDate()))
                .thenComparing(SourceFolder.Message::sourceId));
        // A removed folder may have used further UIDs since its last export.
        return removed
                ? new SourceFolder(name, Kind.REMOVED, 0, 0, true, messages, List.copyOf(warnings))
                : new SourceFolder(
                        name,
                        Kind.PRESENT,
                        uidList.uidValidity(),
                        uidList.uidNext(),
                        subscribed,
                        messages,
                        List.copyOf(warnings),
                        uidList.clockOffsetSeconds(),
                        false);
    }

    /**
     * Returns an unreadable message for each exported base name in {@code missingUids}.
     *
     * @param missingUids the UID of each missing file, or 0 for a file of the deleted list
     */
    private static List<SourceFolder.Message> listMissingFiles(Path directory, Map<String, Long> missingUids) {
        List<SourceFolder.Message> missing = new ArrayList<>();
        missingUids.forEach((baseName, uid) -> {
            MaildirFormat.ExportedName exported = MaildirFormat.findExportedName(baseName);
            if (exported != null) {
                missing.add(new SourceFolder.Message(
                        Origin.MAILDIR,
                        baseName,
                        baseName,
                        directory.resolve("cur").resolve(baseName).toString(),
                        uid,
                        exported.emailId(),
                        List.of(),
                        exported.date(),
                        0,
                        List.of(),
                        () -> {
                            throw new IOException(
                                    "the file is missing, although "
                                            + (uid == 0 ? MaildirFormat.DELETED_LIST_FILE : MaildirFormat.UID_LIST_FILE)
                                            + " names it; the backup is incomplete, or a server has expunged the message from it");
                        }));
            }
        });
        return missing;
    }

    /** Adds the reason for each other flag to {@code losses}. */
    static List<String> selectValidFlags(List<String> flags, Collection<String> losses) {
        List<String> valid = new ArrayList<>();
        for (String flag : flags) {
            if (Flags.SYSTEM_NAMES.contains(flag) || Flags.isValidKeyword(flag)) {
                valid.add(flag);
            } else {
                losses.add("the keyword " + flag + " is omitted, because IMAP does not allow it");
            }
        }
        return valid;
    }

    static UidList readUidList(Path file) throws IOException {
        List<String> lines = MaildirFormat.readControlFile(file);
        if (lines.isEmpty()) {
            return UidList.EMPTY;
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
        Matcher offset = CLOCK_OFFSET_FIELD.matcher(lines.getFirst());
        long uidValidity = Long.parseLong(header.group(firstGroup));
        // Release 0.3.0 recorded no offset, but wrote the file at the time of the export.
        long clockOffsetSeconds = offset.find()
                ? Long.parseLong(offset.group(1))
                : UidValidityClock.computeOffsetSeconds(
                        uidValidity, Files.getLastModifiedTime(file).toInstant());
        return new UidList(uidValidity, uidNext, clockOffsetSeconds, uids);
    }

    private static Matcher matchLine(Pattern pattern, Path file, List<String> lines, int index) throws IOException {
        Matcher matcher = pattern.matcher(lines.get(index));
        if (!matcher.matches()) {
            throw new IOException(file + ": line " + (index + 1)
                    + " is not valid; repair the file, or delete it to import with new UIDs");
        }
        return matcher;
    }

    /** Returns null if there is no subscription file. */
    private static @Nullable Set<String> findSubscriptions(Path root) throws IOException {
        Path file = root.resolve(MaildirFormat.SUBSCRIPTIONS_FILE);
        if (!Files.isRegularFile(file)) {
            Path courierFile = root.resolve(CourierFiles.SUBSCRIPTIONS_FILE);
            return Files.exists(courierFile) ? CourierFiles.readSubscriptions(courierFile) : null;
        }
        List<String> lines = MaildirFormat.readLines(file).stream()
                // A line of spaces is a name only if that folder exists.
                .filter(line -> !line.isBlank()
                        || (!line.isEmpty() && Files.isDirectory(root.resolve("." + line.replace('\t', '.')))))
                .toList();
        boolean hasHeader = lines.indexOf(MaildirFormat.SUBSCRIPTIONS_HEADER) == 0;
        String separatorPattern = hasHeader ? "\t" : "\\.";
        return lines.stream()
                .skip(hasHeader ? 1 : 0)
                .map(line -> FolderNames.normalize(MaildirFormat.decodeFolderName(line, separatorPattern)))
                .collect(Collectors.toSet());
    }
}
