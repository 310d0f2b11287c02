package org.mailrewind.cli.migration;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;

/** Reads which messages the destination of an import holds, without downloading them. */
record MailboxInventory(AdminClient client, String address) {
    private static final int BATCH_MESSAGE_COUNT = 256;

    /**
     * @param dateSeconds the INTERNALDATE, since 1970
     * @param isMarked whether it has {@code \Deleted}
     */
    record Item(String folder, long uid, String emailId, long sizeBytes, long dateSeconds, boolean isMarked) {}

    /** See {@link ConsistentListing#fetchMailbox}. */
    JsonNode fetchMailbox() throws IOException, InterruptedException {
        return new ConsistentListing(client, address).fetchMailbox();
    }

    /** Returns the SHA-256, in hexadecimal, of the selected messages that the mailbox held at one instant. */
    Map<Item, String> fetchDigests(Predicate<String> isFolderSelected, Predicate<Item> isItemSelected)
            throws IOException, InterruptedException {
        ConsistentListing listing = new ConsistentListing(client, address);
        Map<String, List<Item>> itemsByFolder = new HashMap<>();
        Map<String, String> digestsByEmailId = new HashMap<>();
        ConsistentListing.Result result = listing.visitFolders(listing.fetchMailbox(), folder -> {
            String name = folder.path("name").asText();
            List<Item> items = new ArrayList<>();
            itemsByFolder.put(name, items);
            if (!isFolderSelected.test(name) || folder.path("message_count").asLong() == 0) {
                return true;
            }
            boolean complete = listing.readMessages(
                    "inventory",
                    folder,
                    page -> page.valueStream()
                            .map(message -> parseItem(name, message))
                            .filter(isItemSelected)
                            .forEach(items::add));
            addDigests(name, items, digestsByEmailId);
            return complete && items.stream().allMatch(item -> digestsByEmailId.containsKey(item.emailId()));
        });
        if (!result.changingFolders().isEmpty()) {
            throw new IOException("messages keep leaving " + String.join(", ", result.changingFolders()) + " of "
                    + address + ", so the import could duplicate them; nothing was imported");
        }
        Map<Item, String> digests = new HashMap<>();
        for (JsonNode folder : result.mailbox().path("folders")) {
            for (Item item : itemsByFolder.getOrDefault(folder.path("name").asText(), List.of())) {
                digests.put(item, requireNonNull(digestsByEmailId.get(item.emailId())));
            }
        }
        return digests;
    }

    /** Fetches the digests that {@code digestsByEmailId} lacks. An item that has left {@code folder} gets none. */
    private void addDigests(String folder, List<Item> items, Map<String, String> digestsByEmailId)
            throws IOException, InterruptedException {
        for (List<Item> batch : items.stream()
                .filter(item -> !digestsByEmailId.containsKey(item.emailId()))
                .gather(Gatherers.windowFixed(BATCH_MESSAGE_COUNT))
                .toList()) {
            String uids = batch.stream().map(item -> Long.toString(item.uid())).collect(Collectors.joining(","));
            Resource resource = Resource.of("mailboxes", address, "inventory")
                    .with("folder", folder)
                    .with("uids", uids);
            for (JsonNode message : client.get(resource).path("messages")) {
                digestsByEmailId.put(
                        message.path("email_id").asText(),
                        message.path("sha256").asText());
            }
        }
    }

    private static Item parseItem(String folder, JsonNode message) {
        return new Item(
                folder,
                message.path("uid").asLong(),
                message.path("email_id").asText(),
                message.path("size_bytes").asLong(),
                Instant.parse(message.path("internal_date").asText()).getEpochSecond(),
                Json.listStrings(message.path("flags")).contains("\\Deleted"));
    }
}
