package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.ApiException;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.cli.migration.MailboxInventory.Item;
import org.mailrewind.cli.migration.MessageMatcher.Matches;
import org.mailrewind.cli.output.ProgressBar;
import org.mailrewind.cli.output.Text;
import org.mailrewind.client.UidSet;
import org.mailrewind.model.FolderNames;

/**
 * Copies folders into a mailbox, storing only the messages that it lacks: {@link MessageMatcher} finds those with the
 * same bytes, and the cluster ignores the source id of an imported message that still exists in any folder. A folder
 * or message that cannot be read or is refused is reported, and the rest continues.
 */
public final class Importer {
    private static final String CONFLICT_CODE = "conflict";
    private static final Set<String> SOURCE_ERROR_CODES = Set.of("invalid_argument", "too_large", CONFLICT_CODE);

    /** More UIDs than a folder uses between its export and the loss of its cluster, with the skips of three recoveries. */
    private static final long SKIPPED_UID_COUNT = 1 << 23;

    /** Longer flags go into the body: percent-encoding can triple them, and a request line has at most 64 KiB. */
    private static final int MAX_QUERY_FLAGS_BYTES = 16 << 10;

    private static final int MAX_CONFIRMED_UID_COUNT = 256;

    /** What happens to the UIDs of an export. Those of another server are always kept where possible. */
    public enum ExportedUids {
        /** A new UIDVALIDITY, because an earlier restore of the export may have assigned any UID. */
        RENEW,
        /** The operator has declared that no restore has followed the export. */
        KEEP
    }

    private enum Outcome {
        IMPORTED,
        /** Imported under another UID than the requested one. */
        RENUMBERED,
        EXISTING,
        /** Exists in another folder, or with other status fields in its header. */
        MOVED,
        /** Refused for now, mostly for the quota. */
        DEFERRED,
        FAILED
    }

    private final AdminClient client;
    private final String address;
    private final @Nullable String operationId;
    private final ProgressBar progress;
    private final ExportedUids exportedUids;
    private final ArrayNode warnings = Json.createArray(List.of());
    private final ArrayNode failures = Json.createArray(List.of());
    private long totalCount;
    private long importedCount;
    private long existingCount;
    private int renewedFolderCount;

    /** @param operationId null if no undo needs to cancel the import */
    public Importer(
            AdminClient client,
            String address,
            @Nullable String operationId,
            ExportedUids exportedUids,
            ProgressBar progress) {
        this.exportedUids = exportedUids;
        this.client = client;
        this.address = address;
        this.operationId = operationId;
        this.progress = progress;
    }

    /** Returns the counts {@code folders}, {@code imported} and {@code existing}, with {@code warnings} and {@code failures}. */
    public ObjectNode importFolders(List<SourceFolder> folders) throws IOException, InterruptedException {
        totalCount =
                folders.stream().mapToLong(folder -> folder.messages().size()).sum();
        MailboxInventory inventory = new MailboxInventory(client, address);
        JsonNode mailbox = inventory.fetchMailbox();
        Set<String> usedFolders = mailbox.path("folders")
                .valueStream()
                .filter(folder -> folder.path("message_count").asLong() > 0)
                .map(folder -> folder.path("name").asText())
                .collect(Collectors.toSet());
        Matches matches = MessageMatcher.matchMessages(
                folders,
                usedFolders,
                inventory,
                items -> operationId == null ? Set.of() : confirmMatches(items, folders));
        Set<String> renamedFolders = findRenamedFolders(mailbox, folders);
        UidValidityClock clock = new UidValidityClock(mailbox);
        int folderCount = 0;
        for (SourceFolder folder : folders) {
            if (folder.kind() == SourceFolder.Kind.UNREADABLE) {
                folder.warnings().forEach(error -> addFailure("folder " + folder.name(), error));
                continue;
            }
            folder.warnings().forEach(warning -> warnings.add(folder.name() + ": " + warning));
            List<SourceFolder.Message> messages = folder.messages().stream()
                    .filter(message -> !matches.superseded().contains(message))
                    .toList();
            existingCount += folder.messages().size() - messages.size();
            if (folder.kind() == SourceFolder.Kind.SUBSCRIPTION) {
                importSubscription(folder.name());
            } else if (folder.kind() == SourceFolder.Kind.PRESENT || !messages.isEmpty()) {
                importFolder(folder, messages, selectUidValidity(folder, renamedFolders), matches, clock);
                folderCount++;
            }
        }
        if (renewedFolderCount > 0) {
            warnings.add("clients download " + Text.formatCount(renewedFolderCount, "restored folder")
                    + " again, because a restore without --keep-uids assigns a new UIDVALIDITY");
        }
        ObjectNode result = Json.createObject()
                .put("folders", folderCount)
                .put("imported", importedCount)
                .put("existing", existingCount);
        result.set("warnings", warnings);
        result.set("failures", failures);
        return result;
    }

    /**
     * Returns the names of the source's folders whose UIDVALIDITY the destination has under another name. Such a folder
     * has been renamed, and may have used further UIDs under its old name. If the source has the value under both names,
     * another server has given it to two folders, whereas an export may have kept the directory of the old name.
     */
    private static Set<String> findRenamedFolders(JsonNode mailbox, List<SourceFolder> folders) {
        boolean mayBeExport = mayBeExport(folders);
        Map<String, Long> sourceValues = new HashMap<>();
        folders.forEach(folder -> sourceValues.merge(folder.name(), folder.uidValidity(), Math::max));
        Set<Long> renamedValues = new HashSet<>();
        Set<String> names = new HashSet<>(sourceValues.keySet());
        for (JsonNode folder : mailbox.path("folders")) {
            String name = folder.path("name").asText();
            long uidValidity = folder.path("uid_validity").asLong();
            boolean isInSource = sourceValues.getOrDefault(name, 0L) == uidValidity;
            if (isInSource) {
                names.remove(name);
            }
            if (!FolderNames.isPermanent(name) && (mayBeExport || !isInSource)) {
                renamedValues.add(uidValidity);
            }
        }
        names.removeIf(name -> FolderNames.isPermanent(name) || !renamedValues.contains(sourceValues.get(name)));
        return names;
    }

    private static boolean mayBeExport(List<SourceFolder> folders) {
        List<SourceFolder.Message> messages =
                folders.stream().flatMap(folder -> folder.messages().stream()).toList();
        return messages.isEmpty() || messages.stream().anyMatch(message -> message.exportedEmailId() != null);
    }

    /** Returns the UIDVALIDITY to request, or 0 if the folder must not keep its UIDs. */
    private static long selectUidValidity(SourceFolder folder, Set<String> renamedFolders) {
        return renamedFolders.contains(folder.name()) || folder.uidNext() > FolderNames.MAX_IMPORTED_UID
                ? 0
                : folder.uidValidity();
    }

    /**
     * An earlier import may have stored {@code items} and created their folders, and its cancellation would otherwise remove them.
     *
     * @return the items that no longer exist
     */
    private Set<Item> confirmMatches(Set<Item> items, List<SourceFolder> folders)
            throws IOException, InterruptedException {
        Set<String> sourceNames = folders.stream().map(SourceFolder::name).collect(Collectors.toSet());
        Map<String, List<Item>> itemsByFolder =
                items.stream().sorted(Comparator.comparingLong(Item::uid)).collect(Collectors.groupingBy(Item::folder));
        Set<Item> missingItems = new HashSet<>();
        for (Map.Entry<String, List<Item>> entry : itemsByFolder.entrySet()) {
            if (sourceNames.contains(entry.getKey())) {
                client.post(getResource("folders"), Json.createObject().put("name", entry.getKey()));
            }
            for (List<Item> batch : entry.getValue().stream()
                    .gather(Gatherers.windowFixed(MAX_CONFIRMED_UID_COUNT))
                    .toList()) {
                String uids =
                        batch.stream().map(item -> Long.toString(item.uid())).collect(Collectors.joining(","));
                Set<Long> missingUids = client.post(
                                getResource("matches")
                                        .with("folder", entry.getKey())
                                        .with("uids", uids),
                                Json.createObject())
                        .path("missing_uids")
                        .valueStream()
                        .map(JsonNode::asLong)
                        .collect(Collectors.toSet());
                batch.stream().filter(item -> missingUids.contains(item.uid())).forEach(missingItems::add);
            }
        }
        return missingItems;
    }

    private void importSubscription(String name) throws IOException, InterruptedException {
        try {
            client.post(getResource("subscriptions"), Json.createObject().put("name", name));
        } catch (ApiException e) {
            rethrowUnlessSourceError(e);
            warnings.add(name + ": its subscription, which has no folder, is omitted: " + e.getMessage());
        }
    }

    private void importFolder(
            SourceFolder folder,
            List<SourceFolder.Message> messages,
            long uidValidity,
            Matches matches,
            UidValidityClock clock)
            throws IOException, InterruptedException {
        long reservedUidNext = folder.uidNext() + (folder.isExport() ? SKIPPED_UID_COUNT : 0);
        boolean renewsUids = folder.isExport() && exportedUids == ExportedUids.RENEW;
        boolean canReserveUids = uidValidity != 0 && !renewsUids && reservedUidNext <= FolderNames.MAX_IMPORTED_UID;
        JsonNode created;
        try {
            created = canReserveUids
                    ? createFolder(folder, uidValidity, 0, reservedUidNext)
                    : createRenumberedFolder(folder, clock);
            if (!canReserveUids && created.path("uid_validity").asLong() == uidValidity) {
                // The destination is the exported folder itself, or got the same value from the clock.
                created = createFolder(folder, uidValidity, 0, Math.min(reservedUidNext, FolderNames.MAX_IMPORTED_UID));
            }
        } catch (ApiException e) {
            recordFailure("folder " + folder.name(), e);
            return;
        }
        boolean keepsUids = uidValidity != 0 && created.path("uid_validity").asLong() == uidValidity;
        if (reservedUidNext > FolderNames.MAX_IMPORTED_UID && !keepsUids) {
            warnings.add(folder.name() + " needs UIDs above " + FolderNames.MAX_IMPORTED_UID
                    + ", which would leave too few for new mail, so it gets new UIDs and clients download it again");
        } else if (renewsUids) {
            renewedFolderCount += folder.uidValidity() != 0 && !keepsUids && !messages.isEmpty() ? 1 : 0;
        } else if (folder.uidValidity() != 0 && !keepsUids) {
            warnings.add(folder.name() + " has held mail already, or may replace a folder that has, so it keeps its own"
                    + " UIDVALIDITY and clients download it again");
        }
        // UIDs only ascend, so UIDNEXT is raised after the messages that can keep their UID and before the others.
        long uidNext = created.path("uid_next").asLong();
        Map<Boolean, List<SourceFolder.Message>> byUnusedUid =
                messages.stream().collect(Collectors.partitioningBy(message -> keepsUids && message.uid() >= uidNext));
        List<Outcome> outcomes = new ArrayList<>();
        for (SourceFolder.Message message : byUnusedUid.getOrDefault(true, List.of())) {
            outcomes.add(importMessage(folder, message, message.uid(), matches));
            if (outcomes.getLast() == Outcome.DEFERRED) {
                addFailure(
                        "folder " + folder.name(),
                        "its import stops at UID " + message.uid() + ", so that the next run can keep the UIDs");
                return;
            }
        }
        if (keepsUids) {
            createFolder(folder, uidValidity, folder.uidNext(), 0);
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

    /** Creates a folder with a new UIDVALIDITY. A used folder keeps its own. */
    private JsonNode createRenumberedFolder(SourceFolder folder, UidValidityClock clock)
            throws IOException, InterruptedException {
        JsonNode created = createFolder(folder, 0, 0, 0);
        long uidValidity = folder.isExport() && folder.uidValidity() != 0 ? clock.allocateValue(folder, created) : 0;
        return uidValidity != 0 && uidValidity <= UidSet.MAX_UID ? createFolder(folder, uidValidity, 0, 0) : created;
    }

    private void addWarning(SourceFolder folder, int messageCount, String text) {
        if (messageCount > 0) {
            warnings.add(folder.name() + ": " + Text.formatCount(messageCount, "message") + " " + text);
        }
    }

    private Outcome importMessage(SourceFolder folder, SourceFolder.Message message, long uid, Matches matches)
            throws IOException, InterruptedException {
        progress.updateCount("importing", importedCount + existingCount + failures.size(), totalCount);
        Item existing = matches.existing().get(message);
        if (existing != null) {
            if (operationId != null && matches.ambiguous().contains(message) && !confirmSourceId(folder, message)) {
                return Outcome.FAILED;
            }
            existingCount++;
            warnOfLosses(message);
            return existing.folder().equals(folder.name()) ? Outcome.EXISTING : Outcome.MOVED;
        }
        Outcome outcome = uploadMessage(folder, message, uid);
        Deque<SourceFolder.Message> copies = matches.pairedCopies().get(message);
        while (outcome == Outcome.MOVED && copies != null && !copies.isEmpty()) {
            outcome = uploadMessage(folder, copies.remove(), 0);
        }
        switch (outcome) {
            case IMPORTED, RENUMBERED -> {
                importedCount++;
                message.losses().forEach(loss -> addFailure(message.location(), "it is stored, but " + loss));
            }
            case EXISTING, MOVED -> {
                existingCount++;
                warnOfLosses(message);
            }
            case DEFERRED, FAILED -> {}
        }
        return outcome;
    }

    /** Confirms the email that an earlier import stored for {@code message}, if any. Returns false after a failure. */
    private boolean confirmSourceId(SourceFolder folder, SourceFolder.Message message)
            throws IOException, InterruptedException {
        byte[] email = readEmail(message);
        if (email == null) {
            return false;
        }
        Resource resource = getResource("messages")
                .with("folder", folder.name())
                .with("source_id", computeSourceId(message, email))
                .with("confirm_only", 1);
        try {
            client.uploadEmail(resource, new byte[0]);
            return true;
        } catch (ApiException e) {
            recordFailure(message.location(), e);
            return false;
        }
    }

    /** Returns null after recording a failure. */
    private byte @Nullable [] readEmail(SourceFolder.Message message) {
        try {
            return message.content().readEmail();
        } catch (IOException e) {
            addFailure(message.location(), e.getClass() == IOException.class ? e.getMessage() : e.toString());
            return null;
        }
    }

    /** A file name is not unique across Maildirs, and a file may have been incomplete at an earlier run. */
    private static String computeSourceId(SourceFolder.Message message, byte[] email) {
        return message.origin() == SourceFolder.Origin.MBOX
                ? message.sourceId()
                : message.sourceId() + ":" + DigestUtils.sha256Hex(email);
    }

    /** A {@code uid} of 0 requests the folder's next one. */
    private Outcome uploadMessage(SourceFolder folder, SourceFolder.Message message, long uid)
            throws IOException, InterruptedException {
        byte[] email = readEmail(message);
        if (email == null) {
            return Outcome.FAILED;
        }
        String sourceId = computeSourceId(message, email);
        String flags = String.join(" ", message.flags());
        byte[] flagBytes = flags.getBytes(StandardCharsets.UTF_8);
        boolean hasFlagsInBody = flagBytes.length > MAX_QUERY_FLAGS_BYTES;
        Resource resource = getResource("messages")
                .with("folder", folder.name())
                .with("source_id", sourceId)
                .with(
                        "previous_source_id",
                        sourceId.equals(message.previousSourceId()) ? null : message.previousSourceId())
                .with("flags", flags.isEmpty() || hasFlagsInBody ? null : flags)
                .with("flags_size_bytes", hasFlagsInBody ? flagBytes.length : null)
                .with("internal_date", message.internalDate().truncatedTo(ChronoUnit.SECONDS))
                .with("zone_minutes", message.zoneMinutes() == 0 ? null : message.zoneMinutes())
                .with("uid", uid == 0 ? null : uid);
        try {
            byte[] body = hasFlagsInBody
                    ? ByteBuffer.allocate(flagBytes.length + email.length)
                            .put(flagBytes)
                            .put(email)
                            .array()
                    : email;
            JsonNode storedUid = client.uploadEmail(resource, body).path("uid");
            if (!storedUid.isNumber()) {
                return Outcome.MOVED;
            }
            return uid == 0 || storedUid.asLong() == uid ? Outcome.IMPORTED : Outcome.RENUMBERED;
        } catch (ApiException e) {
            recordFailure(message.location(), e);
            return e.getBody().path("code").asText().equals(CONFLICT_CODE) ? Outcome.DEFERRED : Outcome.FAILED;
        }
    }

    /** The run that stored the message may have ended before it listed anything. */
    private void warnOfLosses(SourceFolder.Message message) {
        message.losses().forEach(loss -> warnings.add(message.location() + ": it was stored earlier, but " + loss));
    }

    private void recordFailure(String source, ApiException error) throws ApiException {
        rethrowUnlessSourceError(error);
        addFailure(source, error.getMessage());
    }

    private static void rethrowUnlessSourceError(ApiException error) throws ApiException {
        if (!SOURCE_ERROR_CODES.contains(error.getBody().path("code").asText())) {
            throw error;
        }
    }

    private void addFailure(String source, @Nullable String error) {
        failures.addObject().put("source", source).put("error", error);
    }

    private JsonNode createFolder(SourceFolder folder, long uidValidity, long uidNext, long reservedUidNext)
            throws IOException, InterruptedException {
        ObjectNode body = Json.createObject()
                .put("name", folder.name())
                .put("subscribed", folder.subscribed())
                .put("uid_validity", uidValidity == 0 ? null : uidValidity)
                .put("uid_next", uidNext == 0 ? null : uidNext)
                .put("reserved_uid_next", reservedUidNext == 0 ? null : reservedUidNext);
        return client.post(getResource("folders"), body);
    }

    private Resource getResource(String name) {
        return Resource.of("mailboxes", address, name).with("operation_id", operationId);
    }
}
