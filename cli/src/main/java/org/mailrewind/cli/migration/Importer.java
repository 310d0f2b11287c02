package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.ApiException;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.migration.MessageMatcher.Matches;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.cli.output.Text;

/**
 * Copies folders into a mailbox, storing only the messages that it lacks: {@link MessageMatcher} finds those with the
 * same bytes, and the cluster ignores the source id of an imported message that still exists in any folder. A folder
 * or message that cannot be read or is refused is reported, and the rest continues.
 */
public final class Importer {
    private static final Set<String> SOURCE_ERROR_CODES = Set.of("invalid_argument", "too_large");

    private enum Outcome {
        IMPORTED,
        /** Imported under another UID than the requested one. */
        RENUMBERED,
        EXISTING,
        /** Exists in another folder, or with other status fields in its header. */
        MOVED,
        FAILED
    }

    private final AdminClient client;
    private final String address;
    private final ProgressBar progress;
    private final ArrayNode warnings = Json.createArray(List.of());
    private final ArrayNode failures = Json.createArray(List.of());
    private long totalCount;
    private long importedCount;
    private long existingCount;

    public Importer(AdminClient client, String address, ProgressBar progress) {
        this.client = client;
        this.address = address;
        this.progress = progress;
    }

    /** Returns the counts {@code folders}, {@code imported} and {@code existing}, with {@code warnings} and {@code failures}. */
    public ObjectNode importFolders(List<SourceFolder> folders) throws IOException, InterruptedException {
        totalCount =
                folders.stream().mapToLong(folder -> folder.messages().size()).sum();
        Matches matches = MessageMatcher.matchMessages(folders, new MailboxInventory(client, address));
        for (SourceFolder folder : folders) {
            folder.warnings().forEach(warning -> warnings.add(folder.name() + ": " + warning));
            importFolder(folder, matches);
        }
        ObjectNode result = Json.createObject()
                .put("folders", folders.size())
                .put("imported", importedCount)
                .put("existing", existingCount);
        result.set("warnings", warnings);
        result.set("failures", failures);
        return result;
    }

    private void importFolder(SourceFolder folder, Matches matches) throws IOException, InterruptedException {
        JsonNode created;
        try {
            created = createFolder(folder, 0);
        } catch (ApiException e) {
            recordFailure("folder " + folder.name(), e);
            return;
        }
        boolean keepsUids =
                folder.uidValidity() != 0 && created.path("uid_validity").asLong() == folder.uidValidity();
        if (folder.uidValidity() != 0 && !keepsUids) {
            warnings.add(folder.name()
                    + " has held mail already, so it keeps its own UIDVALIDITY and clients download it again");
        }
        // UIDs only ascend, so UIDNEXT is raised after the messages that can keep their UID and before the others.
        long uidNext = created.path("uid_next").asLong();
        Map<Boolean, List<SourceFolder.Message>> byUnusedUid = folder.messages().stream()
                .collect(Collectors.partitioningBy(message -> keepsUids && message.uid() >= uidNext));
        List<Outcome> outcomes = new ArrayList<>();
        for (SourceFolder.Message message : byUnusedUid.getOrDefault(true, List.of())) {
            outcomes.add(importMessage(folder, message, message.uid(), matches));
        }
        if (keepsUids) {
            createFolder(folder, folder.uidNext());
        }
        for (SourceFolder.Message message : byUnusedUid.getOrDefault(false, List.of())) {
            outcomes.add(importMessage(folder, message, keepsUids ? message.uid() : 0, matches));
        }
        addWarning(
                folder,
                Collections.frequency(outcomes, Outcome.RENUMBERED),
                "got a new UID, because the folder had used the old one; if other mail took it, reset the caches of this mailbox's clients");
        addWarning(
                folder,
                Collections.frequency(outcomes, Outcome.MOVED),
                "already existed in another folder or with another status, and stayed there");
    }

    private void addWarning(SourceFolder folder, int messageCount, String text) {
        if (messageCount > 0) {
            warnings.add(folder.name() + ": " + Text.formatCount(messageCount, "message") + " " + text);
        }
    }

    private Outcome importMessage(SourceFolder folder, SourceFolder.Message message, long uid, Matches matches)
            throws IOException, InterruptedException {
        progress.updateCount("importing", importedCount + existingCount + failures.size(), totalCount);
        String existingFolder = matches.existing().get(message);
        if (existingFolder != null) {
            existingCount++;
            return existingFolder.equals(folder.name()) ? Outcome.EXISTING : Outcome.MOVED;
        }
        Outcome outcome = uploadMessage(folder, message, uid);
        Deque<SourceFolder.Message> copies = matches.pairedCopies().get(message);
        while (outcome == Outcome.MOVED && copies != null && !copies.isEmpty()) {
            outcome = uploadMessage(folder, copies.remove(), 0);
        }
        switch (outcome) {
            case IMPORTED, RENUMBERED -> importedCount++;
            case EXISTING, MOVED -> existingCount++;
            case FAILED -> {}
        }
        return outcome;
    }

    /** A {@code uid} of 0 requests the folder's next one. */
    private Outcome uploadMessage(SourceFolder folder, SourceFolder.Message message, long uid)
            throws IOException, InterruptedException {
        byte[] email;
        try {
            email = message.content().readEmail();
        } catch (IOException e) {
            failures.addObject()
                    .put("source", message.location())
                    .put("error", e.getClass() == IOException.class ? e.getMessage() : e.toString());
            return Outcome.FAILED;
        }
        Resource resource = Resource.of("mailboxes", address, "messages")
                .with("folder", folder.name())
                .with("source_id", message.sourceId())
                .with("flags", message.flags().isEmpty() ? null : String.join(" ", message.flags()))
                .with("internal_date", message.internalDate().truncatedTo(ChronoUnit.SECONDS))
                .with("uid", uid == 0 ? null : uid);
        try {
            JsonNode storedUid = client.uploadEmail(resource, email).path("uid");
            if (!storedUid.isNumber()) {
                return Outcome.MOVED;
            }
            return uid == 0 || storedUid.asLong() == uid ? Outcome.IMPORTED : Outcome.RENUMBERED;
        } catch (ApiException e) {
            recordFailure(message.location(), e);
            return Outcome.FAILED;
        }
    }

    /** Rethrows an error that is not specific to {@code source}. */
    private void recordFailure(String source, ApiException error) throws ApiException {
        if (!SOURCE_ERROR_CODES.contains(error.getBody().path("code").asText())) {
            throw error;
        }
        failures.addObject().put("source", source).put("error", error.getMessage());
    }

    private JsonNode createFolder(SourceFolder folder, long uidNext) throws IOException, InterruptedException {
        ObjectNode body = Json.createObject()
                .put("name", folder.name())
                .put("subscribed", folder.subscribed())
                .put("uid_validity", folder.uidValidity() == 0 ? null : folder.uidValidity())
                .put("uid_next", uidNext == 0 ? null : uidNext);
        return client.post(Resource.of("mailboxes", address, "folders"), body);
    }
}
