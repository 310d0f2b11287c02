package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.ApiException;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.output.ProgressBar;

/**
 * Copies folders into a mailbox. The cluster ignores a source id that it has seen, so a repeated run stores only what is
 * missing. A folder or message that cannot be read or is refused is reported, and the rest continues.
 */
public final class Importer {
    private static final Set<String> SOURCE_ERROR_CODES = Set.of("invalid_argument", "too_large");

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
        for (SourceFolder folder : folders) {
            importFolder(folder);
        }
        ObjectNode result = Json.createObject()
                .put("folders", folders.size())
                .put("imported", importedCount)
                .put("existing", existingCount);
        result.set("warnings", warnings);
        result.set("failures", failures);
        return result;
    }

    private void importFolder(SourceFolder folder) throws IOException, InterruptedException {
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
        long displacedCount = 0;
        // UIDs only ascend, so UIDNEXT is raised after the messages that have a UID and before those that need one.
        for (SourceFolder.Message message : folder.messages()) {
            if (message.uid() != 0 && !importMessage(folder, message, keepsUids ? message.uid() : 0)) {
                displacedCount++;
            }
        }
        if (keepsUids) {
            createFolder(folder, folder.uidNext());
        }
        for (SourceFolder.Message message : folder.messages()) {
            if (message.uid() == 0) {
                importMessage(folder, message, 0);
            }
        }
        if (displacedCount > 0) {
            warnings.add(
                    folder.name() + ": " + displacedCount
                            + " messages got a new UID because other mail took theirs; reset the caches of this mailbox's clients");
        }
    }

    /** Returns false if the message was stored under another UID than a nonzero {@code uid}. */
    private boolean importMessage(SourceFolder folder, SourceFolder.Message message, long uid)
            throws IOException, InterruptedException {
        progress.updateCount("importing", importedCount + existingCount + failures.size(), totalCount);
        byte[] email;
        try {
            email = message.content().readEmail();
        } catch (IOException e) {
            failures.addObject().put("source", message.location()).put("error", e.toString());
            return true;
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
                existingCount++;
                return true;
            }
            importedCount++;
            return uid == 0 || storedUid.asLong() == uid;
        } catch (ApiException e) {
            recordFailure(message.location(), e);
            return true;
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
