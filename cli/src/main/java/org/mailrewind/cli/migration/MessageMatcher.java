package org.mailrewind.cli.migration;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.cli.migration.MailboxInventory.Item;
import org.mailrewind.cli.migration.SourceFolder.Message;

/**
 * Pairs source messages with stored messages that have the same bytes. Each stored message is used once, so identical
 * copies keep their number.
 */
final class MessageMatcher {
    /**
     * What two messages must share besides their bytes, strongest first. Only a file of the mailbox's own export has an
     * email id, which finds its message after a move to another folder.
     */
    private static final List<Function<Item, Object>> CRITERIA =
            List.of(item -> List.of(item.folder(), item.uid()), Item::folder, Item::emailId);

    /** A source message, described as the stored message that it would be. */
    private record Source(Message message, Item item, String digest) {}

    private record Key(Object criterion, String digest) {}

    /**
     * The outcome of pairing.
     *
     * @param existing the folder that holds each paired source message
     * @param pairedCopies for an unpaired message, the paired ones of its folder with the same bytes, of which any may
     *     be the one that is really missing. Identical messages share one queue.
     */
    record Matches(Map<Message, String> existing, Map<Message, Deque<Message>> pairedCopies) {}

    private MessageMatcher() {}

    static Matches matchMessages(List<SourceFolder> folders, MailboxInventory inventory)
            throws IOException, InterruptedException {
        List<String> usedFolders = inventory.listUsedFolders();
        List<Source> sources = readSources(folders, Set.copyOf(usedFolders));
        Set<String> sourceFolders = collectValues(sources, Item::folder);
        Set<Long> sizes = collectValues(sources, Item::sizeBytes);
        boolean isExport = sources.stream().anyMatch(source -> source.message().exportedEmailId() != null);
        List<Item> candidates = new ArrayList<>();
        for (String folder : usedFolders) {
            if (isExport || sourceFolders.contains(folder)) {
                inventory.listItems(folder).stream()
                        .filter(item -> sizes.contains(item.sizeBytes()))
                        .forEach(candidates::add);
            }
        }
        Map<Message, String> existing = pairMessages(sources, inventory.fetchDigests(candidates));
        return new Matches(existing, findPairedCopies(sources, existing.keySet()));
    }

    private static Map<Message, Deque<Message>> findPairedCopies(List<Source> sources, Set<Message> paired) {
        Map<Key, Deque<Message>> groups = new HashMap<>();
        Map<Message, Deque<Message>> pairedCopies = new HashMap<>();
        for (Source source : sources) {
            Deque<Message> group =
                    groups.computeIfAbsent(new Key(source.item().folder(), source.digest()), _ -> new ArrayDeque<>(1));
            if (paired.contains(source.message())) {
                group.add(source.message());
            } else {
                pairedCopies.put(source.message(), group);
            }
        }
        return pairedCopies;
    }

    /** Removes the items that it pairs from {@code storedDigests}. */
    private static Map<Message, String> pairMessages(List<Source> sources, Map<Item, String> storedDigests) {
        Map<Message, String> existing = new HashMap<>();
        for (Function<Item, Object> criterion : CRITERIA) {
            Map<Key, Deque<Item>> unpaired = new HashMap<>();
            storedDigests.forEach((item, digest) -> unpaired.computeIfAbsent(
                            new Key(criterion.apply(item), digest), _ -> new ArrayDeque<>(1))
                    .add(item));
            for (Source source : sources) {
                Deque<Item> items = unpaired.get(new Key(criterion.apply(source.item()), source.digest()));
                if (items != null && !items.isEmpty() && !existing.containsKey(source.message())) {
                    Item item = items.remove();
                    storedDigests.remove(item);
                    existing.put(source.message(), item.folder());
                }
            }
        }
        return existing;
    }

    /** Reads only the messages that can have a match, so an import into an empty mailbox reads none. */
    private static List<Source> readSources(List<SourceFolder> folders, Set<String> usedFolders) {
        List<Source> sources = new ArrayList<>();
        for (SourceFolder folder : folders) {
            String name = folder.name();
            for (Message message : folder.messages()) {
                if (usedFolders.contains(name) || (message.exportedEmailId() != null && !usedFolders.isEmpty())) {
                    try {
                        byte[] email = message.content().readEmail();
                        Item item = new Item(
                                name,
                                message.uid(),
                                Objects.requireNonNullElse(message.exportedEmailId(), ""),
                                email.length);
                        sources.add(new Source(message, item, DigestUtils.sha256Hex(email)));
                    } catch (IOException _) {
                        // The message counts as missing, so its import reports the error.
                    }
                }
            }
        }
        return sources;
    }

    private static <T> Set<T> collectValues(List<Source> sources, Function<Item, T> getter) {
        return sources.stream().map(Source::item).map(getter).collect(Collectors.toSet());
    }
}
