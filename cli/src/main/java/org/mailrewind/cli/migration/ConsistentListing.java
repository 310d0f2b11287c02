package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.ApiException;
import org.mailrewind.cli.api.Resource;

/**
 * Lists a mailbox's messages as of one instant, although users and undos move them meanwhile.
 *
 * <p>The list of folders is such an instant. Below its UIDNEXT a folder only loses messages, so a listing of those UIDs
 * is that instant's exactly if it has the folder's message count. Otherwise the folders that have changed are listed
 * again, as of a later instant. Deliveries alone never cause a repetition. Flags are that instant's if no listed message has a later MODSEQ.
 */
record ConsistentListing(AdminClient client, String address) {
    private static final int MAX_PASS_COUNT = 30;

    /** Reads one folder, and replaces the result of any earlier call for its name. */
    interface FolderVisitor {
        /** Returns false if a message of {@code folder} has left it. A missing folder or email counts the same. */
        boolean visitFolder(JsonNode folder) throws IOException, InterruptedException;
    }

    /**
     * @param mailbox the description of the mailbox at the last instant
     * @param changingFolders the folders that had changed again before they were listed
     */
    record Result(JsonNode mailbox, List<String> changingFolders) {}

    private record FolderVersion(long uidValidity, long uidNext, long messageCount, long highestModseq) {}

    /** Refuses an alias and a deleted mailbox, whose descriptions have no folders. */
    JsonNode fetchMailbox() throws IOException, InterruptedException {
        JsonNode mailbox = client.get(Resource.of("mailboxes", address));
        if (mailbox.hasNonNull("alias_of")) {
            throw new IOException(address + " is an alias; name its mailbox, "
                    + mailbox.path("alias_of").asText());
        }
        if (mailbox.path("deleted").asBoolean()) {
            throw new IOException("the mailbox " + address + " is deleted; an undo can cancel its deletion");
        }
        return mailbox;
    }

    /** Starts with the instant of {@code initialMailbox}, a result of {@link #fetchMailbox}. */
    Result visitFolders(JsonNode initialMailbox, FolderVisitor visitor) throws IOException, InterruptedException {
        Map<String, FolderVersion> listedVersions = new HashMap<>();
        JsonNode mailbox = initialMailbox;
        for (int passCount = 1; ; passCount++) {
            List<String> changingFolders = new ArrayList<>();
            for (JsonNode folder : mailbox.path("folders")) {
                String name = folder.path("name").asText();
                FolderVersion version = new FolderVersion(
                        folder.path("uid_validity").asLong(),
                        folder.path("uid_next").asLong(),
                        folder.path("message_count").asLong(),
                        folder.path("highest_modseq").asLong());
                if (!version.equals(listedVersions.put(name, version)) && !tryVisitFolder(visitor, folder)) {
                    listedVersions.remove(name);
                    changingFolders.add(name);
                }
            }
            if (changingFolders.isEmpty() || passCount == MAX_PASS_COUNT) {
                return new Result(mailbox, changingFolders);
            }
            mailbox = fetchMailbox();
        }
    }

    private static boolean tryVisitFolder(FolderVisitor visitor, JsonNode folder)
            throws IOException, InterruptedException {
        try {
            return visitor.visitFolder(folder);
        } catch (ApiException e) {
            if (e.getBody().path("code").asText().equals("not_found")) {
                return false;
            }
            throw e;
        }
    }

    /** Returns whether a listed {@code message} has other flags than when {@code folder} was described. Release 0.4.0 does not tell. */
    static boolean hasLaterFlags(JsonNode message, JsonNode folder) {
        return message.path("modseq").asLong() > folder.path("highest_modseq").asLong(Long.MAX_VALUE);
    }

    /**
     * Passes on the messages that {@code folder} held when it was described, and returns whether it still held all.
     *
     * @param route {@code messages} or {@code inventory}
     */
    boolean readMessages(String route, JsonNode folder, AdminClient.PageConsumer consumer)
            throws IOException, InterruptedException {
        long messageCount = folder.path("message_count").asLong();
        long uidNext = folder.path("uid_next").asLong();
        LongAdder listedCount = new LongAdder();
        Resource resource = Resource.of("mailboxes", address, route)
                .with("folder", folder.path("name").asText())
                .with("uid_validity", folder.path("uid_validity").asLong());
        client.readPages(resource, "messages", page -> {
            ArrayNode messages = page.arrayNode();
            page.valueStream()
                    .filter(message -> message.path("uid").asLong() < uidNext)
                    .forEach(messages::add);
            listedCount.add(messages.size());
            consumer.accept(messages);
        });
        return listedCount.sum() == messageCount;
    }
}
