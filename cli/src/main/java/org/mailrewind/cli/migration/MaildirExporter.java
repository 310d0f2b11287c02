package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.model.FolderNames;

/**
 * Writes a mailbox as a Maildir++ that Dovecot can serve with the same UIDs. A file's name follows from its message, and
 * it appears only once complete, so a repeated run downloads only what is missing and updates the flags of the rest.
 */
public final class MaildirExporter {
    private static final int MAX_FILE_NAME_BYTES = 255;
    private static final int PROGRESS_INTERVAL_MESSAGES = 32;

    private final AdminClient client;
    private final String address;
    private final ProgressBar progress;
    private final Set<String> warnings = new LinkedHashSet<>();
    private final ArrayNode failures = Json.createArray(List.of());
    private long totalCount;
    private long exportedCount;
    private long existingCount;

    public MaildirExporter(AdminClient client, String address, ProgressBar progress) {
        this.client = client;
        this.address = address;
        this.progress = progress;
    }

    /** Returns the counts {@code folders}, {@code exported} and {@code existing}, with {@code warnings} and {@code failures}. */
    public ObjectNode exportMailbox(Path root) throws IOException, InterruptedException {
        JsonNode mailbox = client.get(Resource.of("mailboxes", address));
        totalCount = mailbox.path("message_count").asLong();
        renameEarlierDirectories(root);
        for (JsonNode folder : mailbox.path("folders")) {
            String name = folder.path("name").asText();
            String directoryName = "." + MaildirFormat.encodeFolderName(name, ".");
            if (directoryName.length() > MAX_FILE_NAME_BYTES) {
                failures.addObject()
                        .put("folder", name)
                        .put(
                                "error",
                                "its directory name would exceed " + MAX_FILE_NAME_BYTES + " bytes; rename the folder");
            } else {
                if (directoryName.contains("\\")) {
                    warnings.add(name + ": Dovecot names this folder " + directoryName.substring(1)
                            + " unless it runs with the listescape plugin and the separator /");
                }
                exportFolder(folder, name.equals(FolderNames.INBOX) ? root : root.resolve(directoryName));
            }
        }
        String subscriptions = Json.listStrings(mailbox.path("subscriptions")).stream()
                .map(name -> MaildirFormat.encodeFolderName(name, "\t") + "\n")
                .collect(Collectors.joining("", MaildirFormat.SUBSCRIPTIONS_HEADER + "\n\n", ""));
        try (MaildirWriter writer = new MaildirWriter(root, 0)) {
            writer.writeControlFile(MaildirFormat.SUBSCRIPTIONS_FILE, subscriptions);
        }
        return Json.createObject()
                .put("folders", mailbox.path("folders").size())
                .put("exported", exportedCount)
                .put("existing", existingCount)
                .<ObjectNode>set("warnings", Json.createArray(List.copyOf(warnings)))
                .set("failures", failures);
    }

    /** Resumes an export of release 0.1.0, whose names for folders with a dot Dovecot cannot open. */
    private static void renameEarlierDirectories(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            return;
        }
        try (DirectoryStream<Path> directories =
                Files.newDirectoryStream(root, ".*" + MaildirFormat.BASE64_DOT + "*")) {
            for (Path directory : directories) {
                String name = MaildirFormat.decodeFolderName(
                        directory.getFileName().toString().substring(1), "\\.");
                Files.move(directory, root.resolve("." + MaildirFormat.encodeFolderName(name, ".")));
            }
        }
    }

    private void exportFolder(JsonNode folder, Path directory) throws IOException, InterruptedException {
        String name = folder.path("name").asText();
        for (String subdirectory : List.of("cur", "new", "tmp")) {
            Files.createDirectories(
                    directory.resolve(subdirectory),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        Map<String, Path> existingFiles = new HashMap<>();
        MaildirFormat.listMessageFiles(directory)
                .forEach(file -> existingFiles.put(
                        MaildirFormat.getBaseName(file.getFileName().toString()), file));

        StringBuilder uidEntries = new StringBuilder();
        LongAccumulator uidNext =
                new LongAccumulator(Math::max, folder.path("uid_next").asLong());
        long missingCount = folder.path("message_count").asLong() - existingFiles.size();
        SortedMap<Character, String> flagsByLetter = MaildirFormat.readFlagLetters(directory);
        try (MaildirWriter writer = new MaildirWriter(directory, missingCount);
                EmailDownloader downloader = new EmailDownloader(client, address, name, missingCount)) {
            client.readPages(Resource.of("mailboxes", address, "messages").with("folder", name), "messages", page -> {
                if (assignKeywordLetters(flagsByLetter, name, page)) {
                    writer.writeControlFile(MaildirFormat.KEYWORDS_FILE, formatKeywords(flagsByLetter));
                }
                for (JsonNode message : page) {
                    long uid = message.path("uid").asLong();
                    String baseName =
                            exportMessage(message, directory, flagsByLetter, existingFiles, downloader, writer);
                    uidEntries.append(uid).append(" :").append(baseName).append('\n');
                    uidNext.accumulate(uid + 1);
                }
            });
            downloader.finishDownloads();
            writer.finishMessages();
            writer.writeControlFile(
                    MaildirFormat.UID_LIST_FILE,
                    "3 V" + folder.path("uid_validity").asLong() + " N" + uidNext.get() + "\n" + uidEntries);
        }
    }

    /** Renames the message's existing file or queues its download, and returns the file's name without flags. */
    private String exportMessage(
            JsonNode message,
            Path directory,
            SortedMap<Character, String> flagsByLetter,
            Map<String, Path> existingFiles,
            EmailDownloader downloader,
            MaildirWriter writer)
            throws IOException, InterruptedException {
        long uid = message.path("uid").asLong();
        long sizeBytes = message.path("size_bytes").asLong();
        String emailId = message.path("email_id").asText();
        Instant date = Instant.parse(message.path("internal_date").asText());
        String baseName = MaildirFormat.formatExportedBaseName(date, emailId, uid, sizeBytes);
        Path file = directory.resolve(
                "cur", baseName + MaildirFormat.FLAGS_SEPARATOR + formatLetters(message, flagsByLetter));
        Path existing = existingFiles.get(baseName);
        if (existing == null) {
            downloader.add(uid, emailId, sizeBytes, email -> writer.writeMessage(file, email, date));
            exportedCount++;
        } else {
            Files.move(existing, file);
            existingCount++;
        }
        if ((exportedCount + existingCount) % PROGRESS_INTERVAL_MESSAGES == 0) {
            progress.updateCount("exporting", exportedCount + existingCount, totalCount);
        }
        return baseName;
    }

    /** Returns whether it added any. The letters of earlier pages and runs stay, because file names use them. */
    private boolean assignKeywordLetters(
            SortedMap<Character, String> flagsByLetter, String folderName, JsonNode messages) {
        int initialCount = flagsByLetter.size();
        char letter = 'a';
        for (String flag : messages.valueStream()
                .flatMap(message -> Json.listStrings(message.path("flags")).stream())
                .distinct()
                .toList()) {
            while (flagsByLetter.containsKey(letter)) {
                letter++;
            }
            if (flagsByLetter.containsValue(flag)) {
                continue;
            }
            if (letter <= 'z') {
                flagsByLetter.put(letter, flag);
            } else {
                warnings.add(folderName + ": the keyword " + flag
                        + " is omitted, because a Maildir folder holds at most 26");
            }
        }
        return flagsByLetter.size() > initialCount;
    }

    private static String formatKeywords(SortedMap<Character, String> flagsByLetter) {
        return flagsByLetter.tailMap('a').entrySet().stream()
                .map(entry -> (entry.getKey() - 'a') + " " + entry.getValue() + "\n")
                .collect(Collectors.joining());
    }

    private static String formatLetters(JsonNode message, SortedMap<Character, String> flagsByLetter) {
        List<String> flags = Json.listStrings(message.path("flags"));
        return flagsByLetter.entrySet().stream()
                .filter(entry -> flags.contains(entry.getValue()))
                .map(entry -> entry.getKey().toString())
                .collect(Collectors.joining());
    }
}
