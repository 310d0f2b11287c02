package org.mailrewind.cli.migration;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.MailboxScripts;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.model.FolderNames;

/**
 * Writes a mailbox as a Maildir++ that Dovecot can serve with the same UIDs. A file's name follows from its message, and
 * it appears only once complete, so a repeated run downloads only what is missing and updates the flags of the rest.
 *
 * <p>No file is deleted. The UID lists name the messages of {@linkplain ConsistentListing one instant}, which tells them
 * from the files of messages that have moved or been deleted.
 */
public final class MaildirExporter {
    private static final int MAX_FILE_NAME_BYTES = 255;
    private static final int MAX_FLAG_RETRY_COUNT = 3;
    private static final int PROGRESS_INTERVAL_MESSAGES = 32;

    // Any file system can store the times in between.
    private static final Instant MIN_PORTABLE_DATE = Instant.parse("1981-01-01T00:00:00Z");
    private static final Instant MAX_PORTABLE_DATE = Instant.parse("2038-01-01T00:00:00Z");

    /** @param uidsByBaseName in the order of the UIDs */
    private record ExportedFolder(String uidListHeader, Map<String, Long> uidsByBaseName, List<String> errors) {}

    private final AdminClient client;
    private final String address;
    private final ProgressBar progress;
    private final ConsistentListing listing;
    private final Map<String, ExportedFolder> exportedFolders = new HashMap<>();
    private final Map<String, Integer> flagRetryCounts = new HashMap<>();
    private final ArrayNode warnings = Json.createArray(List.of());
    private final ArrayNode failures = Json.createArray(List.of());
    private final LongAdder exportedCount = new LongAdder();
    private long totalCount;
    private long visitedCount;

    public MaildirExporter(AdminClient client, String address, ProgressBar progress) {
        this.client = client;
        this.address = address;
        this.progress = progress;
        listing = new ConsistentListing(client, address);
    }

    /** Returns the counts {@code folders}, {@code exported}, {@code existing} and {@code scripts}, with {@code warnings} and {@code failures}. */
    public ObjectNode exportMailbox(Path root) throws IOException, InterruptedException {
        return exportMailbox(root, "");
    }

    /** {@link #readUnfinishedLabel} returns {@code label} until this export has succeeded, or another one has begun. */
    public ObjectNode exportMailbox(Path root, String label) throws IOException, InterruptedException {
        JsonNode initialMailbox = listing.fetchMailbox();
        createPrivateDirectory(root);
        // Concurrent exports would share temporary files, and mix their keyword letters and UID lists.
        try (FileChannel lockFile = FileChannel.open(root.resolve(MaildirFormat.LOCK_FILE), CREATE, WRITE)) {
            if (lockFile.tryLock() == null) {
                throw new IOException("another export is writing to " + root + "; wait until it has ended");
            }
            lockFile.truncate(0).write(StandardCharsets.UTF_8.encode(label));
            lockFile.force(false);
            ObjectNode result = writeMailbox(root, initialMailbox);
            if (failures.isEmpty()) {
                lockFile.truncate(0);
            }
            return result;
        }
    }

    /** Returns the label of the latest export to {@code root} unless it has succeeded, or else the empty string. */
    public static String readUnfinishedLabel(Path root) throws IOException {
        Path lockFile = root.resolve(MaildirFormat.LOCK_FILE);
        return Files.isRegularFile(lockFile) ? Files.readString(lockFile) : "";
    }

    private ObjectNode writeMailbox(Path root, JsonNode initialMailbox) throws IOException, InterruptedException {
        totalCount = initialMailbox.path("message_count").asLong();
        claimDirectory(root, initialMailbox);
        renameEarlierDirectories(root);
        ConsistentListing.Result result = listing.visitFolders(initialMailbox, folder -> {
            Path directory = findDirectory(root, folder.path("name").asText());
            return directory == null || exportFolder(folder, directory);
        });
        Map<Path, ExportedFolder> foldersByDirectory = new HashMap<>();
        for (JsonNode folder : result.mailbox().path("folders")) {
            String name = folder.path("name").asText();
            Path directory = findDirectory(root, name);
            ExportedFolder exported = exportedFolders.get(name);
            if (directory == null) {
                addFailure(
                        name, "its directory name would exceed " + MAX_FILE_NAME_BYTES + " bytes; rename the folder");
            } else if (exported != null) {
                foldersByDirectory.put(directory, exported);
                exported.errors().forEach(error -> addFailure(name, error));
                if (!directory.equals(root)
                        && directory.getFileName().toString().contains("\\")) {
                    warnings.add(name + ": Dovecot names this folder "
                            + directory.getFileName().toString().substring(1)
                            + " unless it runs with the listescape plugin and the separator /");
                }
            }
        }
        result.changingFolders()
                .forEach(name -> addFailure(name, "messages kept leaving it during the export, which may lack them"));
        writeUidLists(root, foldersByDirectory);
        String subscriptions = Json.listStrings(result.mailbox().path("subscriptions")).stream()
                .map(name -> MaildirFormat.encodeFolderName(name, "\t") + "\n")
                .collect(Collectors.joining("", MaildirFormat.SUBSCRIPTIONS_HEADER + "\n\n", ""));
        try (MaildirWriter writer = new MaildirWriter(root, 0)) {
            writer.writeControlFile(MaildirFormat.SUBSCRIPTIONS_FILE, subscriptions);
        }
        int scriptCount = ScriptExporter.exportScripts(new MailboxScripts(client, address), root);
        long messageCount = foldersByDirectory.values().stream()
                .mapToLong(folder -> folder.uidsByBaseName().size())
                .sum();
        return Json.createObject()
                .put("folders", result.mailbox().path("folders").size())
                .put("exported", exportedCount.sum())
                .put("existing", Math.max(0, messageCount - exportedCount.sum()))
                .put("scripts", scriptCount)
                .<ObjectNode>set("warnings", warnings)
                .set("failures", failures);
    }

    /** An export keeps a file whose name fits its message. Another mailbox or installation can give other mail that name. */
    private void claimDirectory(Path root, JsonNode description) throws IOException, InterruptedException {
        String mailbox = description.path("address").asText();
        // A mailbox that replaces a deleted one has its address, but new folder ids.
        long inboxId = description
                .path("folders")
                .valueStream()
                .filter(folder -> folder.path("name").asText().equals(FolderNames.INBOX))
                .mapToLong(folder -> folder.path("id").asLong())
                .findFirst()
                .orElse(0);
        JsonNode installationId = client.get(Resource.of("cluster")).path("installation_id");
        String source = installationId.isTextual()
                ? mailbox + " (INBOX id " + inboxId + ") of the installation " + installationId.asText()
                : mailbox;
        Path file = root.resolve(MaildirFormat.SOURCE_FILE);
        if (Files.notExists(file)) {
            checkHoldsOnlyExportedMail(root);
        }
        // Release 0.2.0 wrote no such file, and a cluster has no installation id until all its nodes are upgraded.
        String previousSource =
                Files.isRegularFile(file) ? Files.readString(file).strip() : mailbox;
        if (previousSource.equals(mailbox)) {
            List<Path> directories = new ArrayList<>(listExportedDirectories(root));
            directories.add(root);
            if (!BackupComparison.matchesMailbox(listing, root, directories)) {
                throw new IOException(root + " holds an export whose mail does not match " + source
                        + "; export into a new directory");
            }
        } else if (!previousSource.equals(source)) {
            throw new IOException(root + " holds an export of " + previousSource + ", not of " + source
                    + "; export into a new directory");
        }
        // An import would take a refused directory with these for a Maildir.
        createSubdirectories(root);
        try (MaildirWriter writer = new MaildirWriter(root, 0)) {
            writer.writeControlFile(MaildirFormat.SOURCE_FILE, source + "\n");
        }
    }

    /** An export would replace another server's UID lists, and add a second file for each of its messages. */
    private static void checkHoldsOnlyExportedMail(Path root) throws IOException {
        for (Path directory : listReadableDirectories(root)) {
            if (!directory.equals(root)
                    && (Files.exists(directory.resolve(MaildirFormat.SOURCE_FILE))
                            || Files.isRegularFile(directory.resolve(MaildirFormat.SUBSCRIPTIONS_FILE)))) {
                throw new IOException(root + " holds another Maildir, " + directory + "; export into a new directory");
            }
            for (Path file : MaildirFormat.listMessageFiles(directory)) {
                if (MaildirFormat.findExportedName(
                                MaildirFormat.getBaseName(file.getFileName().toString()))
                        == null) {
                    throw new IOException(root + " holds mail that no export wrote, such as " + file
                            + "; export into a new directory");
                }
            }
        }
    }

    /** Omits a directory such as {@code lost+found}, which the top of a file system has. */
    private static List<Path> listReadableDirectories(Path root) throws IOException {
        List<Path> directories = new ArrayList<>(List.of(root));
        for (int index = 0; index < directories.size(); index++) {
            try (DirectoryStream<Path> entries = Files.newDirectoryStream(
                    directories.get(index),
                    entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS) && Files.isReadable(entry))) {
                entries.forEach(directories::add);
            }
        }
        return directories;
    }

    private void addFailure(String folderName, String error) {
        failures.addObject().put("folder", folderName).put("error", error);
    }

    /** Returns null if the name is too long. */
    static @Nullable Path findDirectory(Path root, String folderName) {
        if (folderName.equals(FolderNames.INBOX)) {
            return root;
        }
        String directoryName = "." + MaildirFormat.encodeFolderName(folderName, ".");
        return directoryName.length() > MAX_FILE_NAME_BYTES ? null : root.resolve(directoryName);
    }

    /** Returns the subdirectories whose UID lists name only exported files. */
    private static List<Path> listExportedDirectories(Path root) throws IOException {
        List<Path> directories = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(root, ".*")) {
            for (Path entry : entries) {
                if (Files.isRegularFile(entry.resolve(MaildirFormat.UID_LIST_FILE))
                        && readListedBaseNames(entry).stream()
                                .allMatch(baseName -> MaildirFormat.findExportedName(baseName) != null)) {
                    directories.add(entry);
                }
            }
        }
        return directories;
    }

    /** Unlike an import, an export accepts a damaged UID list, which it replaces. */
    static List<String> readListedBaseNames(Path directory) throws IOException {
        return MaildirFormat.readControlFile(directory.resolve(MaildirFormat.UID_LIST_FILE)).stream()
                .skip(1)
                .map(line -> MaildirFormat.getBaseName(line.substring(line.indexOf(':') + 1)))
                .toList();
    }

    /** Resumes an export of release 0.1.0, which encoded a dot differently, and a tilde or backslash not at all. */
    private static void renameEarlierDirectories(Path root) throws IOException {
        try (DirectoryStream<Path> directories =
                Files.newDirectoryStream(root, ".*{" + MaildirFormat.BASE64_DOT + ",~,\\\\}*")) {
            for (Path directory : directories) {
                Path target = findDirectory(
                        root,
                        MaildirFormat.decodeFolderName(
                                directory.getFileName().toString().substring(1), "\\."));
                if (target != null && Files.notExists(target)) {
                    Files.move(directory, target);
                }
            }
        }
    }

    /** Returns false if a message has left the folder since {@code folder} was read. */
    private boolean exportFolder(JsonNode folder, Path directory) throws IOException, InterruptedException {
        String name = folder.path("name").asText();
        createSubdirectories(directory);
        Map<String, Path> existingFiles = new HashMap<>();
        MaildirFormat.listMessageFiles(directory)
                .forEach(file -> existingFiles.put(
                        MaildirFormat.getBaseName(file.getFileName().toString()), file));

        long uidValidity = folder.path("uid_validity").asLong();
        long clockOffsetSeconds = UidValidityClock.computeOffsetSeconds(uidValidity, Instant.now());
        // Dovecot keeps header fields that it does not know.
        String uidListHeader =
                "3 V" + uidValidity + " N" + folder.path("uid_next").asLong() + " O" + clockOffsetSeconds;
        Map<String, Long> uidsByBaseName = new LinkedHashMap<>();
        Map<Path, Instant> unusualDates = new LinkedHashMap<>();
        long missingCount = folder.path("message_count").asLong() - existingFiles.size();
        try (MaildirWriter writer = new MaildirWriter(directory, missingCount);
                EmailDownloader downloader = new EmailDownloader(client, address, name, missingCount)) {
            if (Files.notExists(directory.resolve(MaildirFormat.UID_LIST_FILE))) {
                // Until this export ends, the new files may be second copies of messages that have moved.
                writer.writeControlFile(MaildirFormat.UID_LIST_FILE, uidListHeader + "\n");
            }
            MaildirKeywords keywords = new MaildirKeywords(directory, writer);
            Set<String> laterFlags = new HashSet<>();
            LongAdder laterCount = new LongAdder();
            boolean complete = listing.readMessages("messages", folder, page -> {
                keywords.assignLetters(page.valueStream()
                        .flatMap(message -> Json.listStrings(message.path("flags")).stream())
                        .distinct()
                        .toList());
                for (JsonNode message : page) {
                    long uid = message.path("uid").asLong();
                    Instant date = Instant.parse(message.path("internal_date").asText());
                    String baseName = MaildirFormat.formatExportedBaseName(
                            date,
                            message.path("zone_minutes").asInt(),
                            message.path("email_id").asText(),
                            uid,
                            message.path("size_bytes").asLong());
                    List<String> flags = Json.listStrings(message.path("flags"));
                    if (ConsistentListing.hasLaterFlags(message, folder)) {
                        laterCount.increment();
                        laterFlags.addAll(flags);
                    }
                    Path file = keywords.encodeFlags(baseName, flags);
                    exportMessage(message, date, existingFiles.get(baseName), file, downloader, writer);
                    uidsByBaseName.put(baseName, uid);
                    if (date.isBefore(MIN_PORTABLE_DATE) || date.isAfter(MAX_PORTABLE_DATE)) {
                        unusualDates.put(file, date);
                    }
                }
            });
            downloader.finishDownloads();
            writer.finishMessages();
            List<String> errors = checkFileTimes(unusualDates);
            for (String keyword : keywords.finishKeywords(uidsByBaseName.keySet())) {
                errors.add("Dovecot will omit the keyword " + keyword
                        + ", because a Maildir folder holds at most 26; `mailbox import` restores it");
            }
            exportedFolders.put(name, new ExportedFolder(uidListHeader, uidsByBaseName, errors));
            return complete && (laterCount.sum() == 0 || acceptsLaterFlags(name, laterFlags));
        }
    }

    /**
     * A user who keeps reading must not fail the export, so later flags are accepted in the end. A later {@code \Deleted} never is:
     * it can be the second half of a move, whose copy the export lacks.
     */
    private boolean acceptsLaterFlags(String folder, Set<String> flags) {
        return flagRetryCounts.merge(folder, 1, Integer::sum) > MAX_FLAG_RETRY_COUNT && !flags.contains("\\Deleted");
    }

    private static void createSubdirectories(Path directory) throws IOException {
        for (String subdirectory : List.of("cur", "new", "tmp")) {
            createPrivateDirectory(directory.resolve(subdirectory));
        }
    }

    private static void createPrivateDirectory(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Renames the message's {@code existing} file to {@code file}, and queues its download unless that is complete. */
    private void exportMessage(
            JsonNode message,
            Instant date,
            @Nullable Path existing,
            Path file,
            EmailDownloader downloader,
            MaildirWriter writer)
            throws IOException, InterruptedException {
        long sizeBytes = message.path("size_bytes").asLong();
        if (existing != null) {
            Files.move(existing, file);
        }
        if (existing == null || !Files.exists(file) || Files.size(file) != sizeBytes) {
            downloader.add(
                    message.path("uid").asLong(), message.path("email_id").asText(), sizeBytes, email -> {
                        writer.writeMessage(file, email, date);
                        exportedCount.increment();
                    });
        }
        if (++visitedCount % PROGRESS_INTERVAL_MESSAGES == 0) {
            progress.updateCount("exporting", Math.min(visitedCount, totalCount), totalCount);
        }
    }

    /** Returns an error for each file whose time is not its message's date. */
    private static List<String> checkFileTimes(Map<Path, Instant> datesByFile) throws IOException {
        List<String> errors = new ArrayList<>();
        for (Map.Entry<Path, Instant> entry : datesByFile.entrySet()) {
            Instant fileTime = Files.getLastModifiedTime(entry.getKey()).toInstant();
            if (fileTime.getEpochSecond() != entry.getValue().getEpochSecond()) {
                errors.add("Dovecot will date " + entry.getKey().getFileName() + " " + fileTime
                        + ", because its file cannot have the time " + entry.getValue()
                        + "; `mailbox import` restores the date");
            }
        }
        return errors;
    }

    /** Records which files are current. It runs last, so an interrupted export leaves the previous one's record. */
    private static void writeUidLists(Path root, Map<Path, ExportedFolder> foldersByDirectory) throws IOException {
        Map<Path, Set<String>> currentBaseNames = new HashMap<>();
        foldersByDirectory.forEach((directory, folder) ->
                currentBaseNames.put(directory, folder.uidsByBaseName().keySet()));
        Set<String> currentEmailIds = SupersededFiles.collectEmailIds(currentBaseNames);
        Set<Path> directories = new TreeSet<>(foldersByDirectory.keySet());
        directories.addAll(listExportedDirectories(root));
        Map<Path, Set<String>> deletedLists = new HashMap<>();
        for (Path directory : directories) {
            boolean isOutdated = !foldersByDirectory.containsKey(directory) && hasOutdatedUidList(root, directory);
            deletedLists.put(
                    directory, isOutdated ? new TreeSet<>() : listDeletedBaseNames(directory, currentEmailIds));
        }
        SupersededFiles.addLastUnlisted(deletedLists, currentBaseNames);
        SupersededFiles.removeSuperseded(deletedLists, currentBaseNames);
        for (Path directory : directories) {
            createSubdirectories(directory);
            ExportedFolder folder = foldersByDirectory.get(directory);
            Set<String> deletedBaseNames = requireNonNull(deletedLists.get(directory));
            try (MaildirWriter writer = new MaildirWriter(directory, 0)) {
                writer.deleteTemporaryMessages();
                writer.writeLinesIfAny(MaildirFormat.DELETED_LIST_FILE, List.copyOf(deletedBaseNames));
                writer.writeLinesIfAny(
                        MaildirFormat.REMOVED_MARKER_FILE,
                        folder == null ? List.of("This folder has been deleted or renamed.") : List.of());
                writer.writeControlFile(MaildirFormat.UID_LIST_FILE, formatUidList(directory, folder));
            }
        }
        try (MaildirWriter writer = new MaildirWriter(root, 0)) {
            writer.writeLinesIfAny(
                    MaildirFormat.FOLDER_LIST_FILE,
                    directories.stream()
                            .filter(directory -> !directory.equals(root))
                            .map(directory -> directory.getFileName().toString())
                            .toList());
        }
    }

    /** Release 0.2.0 kept the list of a removed folder, whose emails may have newer files. An export writes INBOX's first. */
    private static boolean hasOutdatedUidList(Path root, Path directory) throws IOException {
        Path list = directory.resolve(MaildirFormat.UID_LIST_FILE);
        Path inboxList = root.resolve(MaildirFormat.UID_LIST_FILE);
        return !Files.exists(directory.resolve(MaildirFormat.REMOVED_MARKER_FILE))
                && !Files.exists(directory.resolve(MaildirFormat.DELETED_LIST_FILE))
                && Files.exists(list)
                && Files.exists(inboxList)
                && Files.getLastModifiedTime(list).compareTo(Files.getLastModifiedTime(inboxList)) < 0;
    }

    private static Set<String> listDeletedBaseNames(Path directory, Set<String> currentEmailIds) throws IOException {
        Set<String> baseNames = new TreeSet<>(readListedBaseNames(directory));
        baseNames.addAll(MaildirFormat.readControlFile(directory.resolve(MaildirFormat.DELETED_LIST_FILE)));
        baseNames.removeIf(baseName -> {
            MaildirFormat.ExportedName name = MaildirFormat.findExportedName(baseName);
            return name == null || currentEmailIds.contains(name.emailId());
        });
        return baseNames;
    }

    /** A removed folder keeps only the header of its list. */
    private static String formatUidList(Path directory, @Nullable ExportedFolder folder) throws IOException {
        if (folder == null) {
            return MaildirFormat.readControlFile(directory.resolve(MaildirFormat.UID_LIST_FILE)).stream()
                    .limit(1)
                    .collect(Collectors.joining("", "", "\n"));
        }
        return folder.uidsByBaseName().entrySet().stream()
                .map(entry -> entry.getValue() + " :" + entry.getKey() + "\n")
                .collect(Collectors.joining("", folder.uidListHeader() + "\n", ""));
    }
}
