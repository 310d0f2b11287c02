package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.migration.MaildirFormat.ExportedName;
import org.mailrewind.cli.migration.MaildirReader.UidList;
import org.mailrewind.model.FolderNames;

/**
 * Decides by content whether a backup that does not name its installation comes from a mailbox. Neither a UIDVALIDITY nor
 * an email id proves that: mailboxes that were created in the same second share the first, and each counts the second from 1.
 */
final class BackupComparison {
    private static final int MAX_COMPARED_EMAIL_COUNT = 16;

    private record EmailKey(String emailId, long sizeBytes) {}

    private final ConsistentListing listing;
    private final Path root;
    private final Map<EmailKey, Path> completeFiles = new HashMap<>();
    private int comparedEmailCount;
    private boolean sharesInboxUidValidity;
    private boolean hasMismatch;

    private BackupComparison(ConsistentListing listing, Path root) {
        this.listing = listing;
        this.root = root;
    }

    /** Returns true if {@code directories} hold no exported mail, or it matches the mailbox of {@code listing}. */
    static boolean matchesMailbox(ConsistentListing listing, Path root, List<Path> directories)
            throws IOException, InterruptedException {
        BackupComparison comparison = new BackupComparison(listing, root);
        for (Path directory : directories) {
            comparison.addCompleteFiles(directory);
        }
        if (comparison.completeFiles.isEmpty()) {
            return true;
        }
        listing.visitFolders(listing.fetchMailbox(), comparison::compareFolder);
        return !comparison.hasMismatch && (comparison.comparedEmailCount > 0 || comparison.sharesInboxUidValidity);
    }

    private void addCompleteFiles(Path directory) throws IOException {
        for (Path file : MaildirFormat.listMessageFiles(directory)) {
            ExportedName name = MaildirFormat.findExportedName(
                    MaildirFormat.getBaseName(file.getFileName().toString()));
            if (name != null && Files.exists(file) && Files.size(file) == name.sizeBytes()) {
                completeFiles.put(new EmailKey(name.emailId(), name.sizeBytes()), file);
            }
        }
    }

    /** Below an earlier UIDNEXT a folder only loses messages, so the backup's UID list must name each remaining one. */
    private boolean compareFolder(JsonNode folder) throws IOException, InterruptedException {
        String folderName = folder.path("name").asText();
        UidList uidList = readUidList(folderName);
        boolean sharesUidValidity =
                uidList.uidValidity() == folder.path("uid_validity").asLong();
        hasMismatch |= folderName.equals(FolderNames.INBOX) && uidList.uidValidity() != 0 && !sharesUidValidity;
        if (sharesUidValidity) {
            sharesInboxUidValidity |= folderName.equals(FolderNames.INBOX);
            hasMismatch |= uidList.uidNext() > folder.path("uid_next").asLong();
        }
        Map<Long, EmailKey> listedEmails = new HashMap<>();
        uidList.uidsByBaseName().forEach((baseName, uid) -> {
            ExportedName name = MaildirFormat.findExportedName(baseName);
            if (name != null) {
                listedEmails.put(uid, new EmailKey(name.emailId(), name.sizeBytes()));
            }
        });
        // An interrupted first export leaves a list without entries.
        long listedUidNext = sharesUidValidity && !listedEmails.isEmpty() ? uidList.uidNext() : 0;
        return listing.readMessages("messages", folder, page -> {
            for (JsonNode message : page) {
                long uid = message.path("uid").asLong();
                EmailKey email = new EmailKey(
                        message.path("email_id").asText(),
                        message.path("size_bytes").asLong());
                // An earlier release restores a deleted folder with its UIDs, but with new email ids.
                EmailKey exported = uid < listedUidNext ? listedEmails.get(uid) : email;
                if (exported == null || exported.sizeBytes() != email.sizeBytes()) {
                    hasMismatch = true;
                } else {
                    compareEmail(email, exported);
                }
            }
        });
    }

    private UidList readUidList(String folderName) {
        Path directory = MaildirExporter.findDirectory(root, folderName);
        try {
            return directory == null
                    ? UidList.EMPTY
                    : MaildirReader.readUidList(directory.resolve(MaildirFormat.UID_LIST_FILE));
        } catch (IOException _) {
            // The export replaces a damaged list.
            return UidList.EMPTY;
        }
    }

    private void compareEmail(EmailKey email, EmailKey exported) throws IOException, InterruptedException {
        Path file = completeFiles.get(exported);
        if (file != null && comparedEmailCount < MAX_COMPARED_EMAIL_COUNT) {
            byte[] stored =
                    listing.client().download(Resource.of("mailboxes", listing.address(), "emails", email.emailId()));
            hasMismatch |= !Arrays.equals(stored, Files.readAllBytes(file));
            comparedEmailCount++;
        }
    }
}
