package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Resource;

/** Reads which messages the destination of an import holds, without downloading them. */
record MailboxInventory(AdminClient client, String address) {
    private static final int BATCH_MESSAGE_COUNT = 256;

    record Item(String folder, long uid, String emailId, long sizeBytes) {}

    /** Returns the names of the folders that have messages. */
    List<String> listUsedFolders() throws IOException, InterruptedException {
        return client.get(Resource.of("mailboxes", address))
                .path("folders")
                .valueStream()
                .filter(folder -> folder.path("message_count").asLong() > 0)
                .map(folder -> folder.path("name").asText())
                .toList();
    }

    List<Item> listItems(String folder) throws IOException, InterruptedException {
        List<Item> items = new ArrayList<>();
        client.readPages(
                getResource(folder),
                "messages",
                page -> page.forEach(message -> items.add(parseItem(folder, message))));
        return items;
    }

    /** Returns the SHA-256 of each item's email, in hexadecimal. An item that has left its folder has none. */
    Map<Item, String> fetchDigests(List<Item> items) throws IOException, InterruptedException {
        Map<Item, String> digests = new HashMap<>();
        for (List<Item> folderItems :
                items.stream().collect(Collectors.groupingBy(Item::folder)).values()) {
            String folder = folderItems.getFirst().folder();
            for (List<Item> batch : folderItems.stream()
                    .gather(Gatherers.windowFixed(BATCH_MESSAGE_COUNT))
                    .toList()) {
                String uids =
                        batch.stream().map(item -> Long.toString(item.uid())).collect(Collectors.joining(","));
                for (JsonNode message :
                        client.get(getResource(folder).with("uids", uids)).path("messages")) {
                    digests.put(
                            parseItem(folder, message), message.path("sha256").asText());
                }
            }
        }
        return digests;
    }

    private Resource getResource(String folder) {
        return Resource.of("mailboxes", address, "inventory").with("folder", folder);
    }

    private static Item parseItem(String folder, JsonNode message) {
        return new Item(
                folder,
                message.path("uid").asLong(),
                message.path("email_id").asText(),
                message.path("size_bytes").asLong());
    }
}
