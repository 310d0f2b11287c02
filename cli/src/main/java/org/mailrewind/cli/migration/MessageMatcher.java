package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.cli.migration.MailboxInventory.Item;
import org.mailrewind.cli.migration.SourceFolder.Message;
import org.mailrewind.cli.migration.SourceFolder.Origin;

/**
 * Pairs source messages with stored messages that have the same bytes. Each stored message is used once, so identical
 * copies keep their number. The outdated files of a repeated export are missing only if their email is missing
 * altogether.
 */
final class MessageMatcher {
    /**
     * What two messages must share besides their bytes, strongest first. Only a file of the mailbox's own export has an
     * email id, which finds its message after a move to another folder. Its date does so after a move by APPEND.
     */
    private static final List<Function<Item, Object>> CRITERIA = List.of(
            item -> List.of(item.folder(), item.uid()),
            item -> List.of(item.folder(), item.dateSeconds()),
            Item::emailId,
            MessageMatcher::getMoveCriterion,
            Item::folder);

    /** A source message, described as the stored message that it would be. */
    private record Source(Message message, Item item, String digest, boolean releasedVariant) {}

    private record Key(Object criterion, String digest) {}

    /**
     * The outcome of pairing.
     *
     * @param existing the stored message of each paired source message
     * @param pairedCopies for an unpaired message, the paired ones of its folder with the same bytes, of which any may
     *     be the one that is really missing. Identical messages share one queue.
     * @param superseded the outdated files whose email another file or a stored message represents
     * @param ambiguous the paired messages whose bytes an unpaired email has too, which may be the one that an earlier
     *     import stored for them
     */
    record Matches(
            Map<Message, Item> existing,
            Map<Message, Deque<Message>> pairedCopies,
            Set<Message> superseded,
            Set<Message> ambiguous) {}

    private MessageMatcher() {}

    /** Tells the cluster on which stored messages an import relies. */
    interface Confirmer {
        /** Returns those of {@code items} that no longer exist. */
        Set<Item> confirmItems(Set<Item> items) throws IOException, InterruptedException;
    }

    /** @param usedFolders the names of the destination's folders that have messages */
    static Matches matchMessages(
            List<SourceFolder> folders, Set<String> usedFolders, MailboxInventory inventory, Confirmer confirmer)
            throws IOException, InterruptedException {
        List<Source> sources = readSources(folders, usedFolders);
        Set<Long> sizes = collectValues(sources, Item::sizeBytes);
        Map<Item, String> digests =
                inventory.fetchDigests(_ -> !sources.isEmpty(), item -> sizes.contains(item.sizeBytes()));
        Set<Key> outdatedEmails = sources.stream()
                .filter(source -> source.message().origin().isOutdated())
                .map(source -> new Key(source.item().dateSeconds(), source.digest()))
                .collect(Collectors.toSet());
        Set<Item> confirmedItems = new HashSet<>();
        while (true) {
            Matches matches = computeMatches(sources, digests);
            Set<Item> items = new HashSet<>(matches.existing().values());
            digests.forEach((item, digest) -> {
                if (!item.isMarked() && outdatedEmails.contains(new Key(item.dateSeconds(), digest))) {
                    items.add(item);
                }
            });
            items.removeAll(confirmedItems);
            if (!digests.keySet().removeAll(confirmer.confirmItems(items))) {
                return matches;
            }
            confirmedItems.addAll(items);
        }
    }

    private static Matches computeMatches(List<Source> sources, Map<Item, String> digests) {
        Map<Item, String> storedDigests = new LinkedHashMap<>(digests);
        // A client's next expunge removes a marked message, so it cannot stand for an unmarked one.
        Map<Item, String> markedDigests = new LinkedHashMap<>(storedDigests);
        markedDigests.keySet().removeIf(item -> !item.isMarked());
        storedDigests.keySet().removeIf(Item::isMarked);
        Set<Message> superseded = findSuperseded(sources, storedDigests);
        List<Source> current = sources.stream()
                .filter(source -> !source.message().origin().isOutdated())
                .sorted(Comparator.comparing(Source::releasedVariant))
                .toList();
        Map<Message, Item> existing = new HashMap<>();
        pairMessages(current.stream().filter(source -> source.item().isMarked()).toList(), markedDigests, existing);
        pairMessages(current, storedDigests, existing);
        List<Source> exact =
                current.stream().filter(source -> !source.releasedVariant()).toList();
        return new Matches(
                existing, findPairedCopies(exact, existing.keySet()), superseded, findAmbiguous(existing, digests));
    }

    private static Set<Message> findAmbiguous(Map<Message, Item> existing, Map<Item, String> digests) {
        Set<String> pairedEmailIds =
                existing.values().stream().map(Item::emailId).collect(Collectors.toSet());
        Set<String> unpairedDigests = digests.entrySet().stream()
                .filter(entry -> !pairedEmailIds.contains(entry.getKey().emailId()))
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet());
        return existing.keySet().stream()
                .filter(message -> unpairedDigests.contains(digests.get(existing.get(message))))
                .collect(Collectors.toSet());
    }

    /** Returns the outdated files whose email another file of {@code folders} represents. */
    static Set<Message> findSupersededInSource(List<SourceFolder> folders) {
        return findSuperseded(readSources(folders, Set.of()), Map.of());
    }

    private static Object getMoveCriterion(Item item) {
        return item.emailId().isEmpty() ? item.emailId() : item.dateSeconds();
    }

    /**
     * Here an email is its bytes and date, which a restoration keeps although it changes the id. One file represents it,
     * or all the copies that the mailbox held when it was deleted, whatever their ids.
     */
    private static Set<Message> findSuperseded(List<Source> sources, Map<Item, String> storedDigests) {
        Map<Key, List<String>> storedFoldersByEmail = new HashMap<>();
        storedDigests.forEach((item, digest) -> storedFoldersByEmail
                .computeIfAbsent(new Key(item.dateSeconds(), digest), _ -> new ArrayList<>(1))
                .add(item.folder()));
        Set<Message> superseded = sources.stream()
                .map(Source::message)
                .filter(message -> message.origin().isOutdated())
                .collect(Collectors.toCollection(HashSet::new));
        sources.stream()
                .sorted(Comparator.comparing(source -> source.message().origin()))
                .collect(Collectors.groupingBy(source -> new Key(source.item().dateSeconds(), source.digest())))
                .forEach((email, files) -> findMissingFiles(files, storedFoldersByEmail.getOrDefault(email, List.of()))
                        .forEach(file -> superseded.remove(file.message())));
        return superseded;
    }

    /**
     * Returns the outdated files of one email that the import must store.
     *
     * @param files ordered by origin
     * @param storedFolders the folder of each stored copy, which stands for one file: of its own folder if there is one
     */
    private static List<Source> findMissingFiles(List<Source> files, List<String> storedFolders) {
        List<Source> representatives = switch (files.getFirst().message().origin()) {
            case MBOX, MAILDIR -> List.of();
            case DELETED_EXPORT ->
                files.stream()
                        .filter(file -> file.message().origin() == Origin.DELETED_EXPORT)
                        .toList();
            case STALE_EXPORT -> List.of(Collections.max(files, Comparator.comparing(MessageMatcher::readChangeTime)));
        };
        List<String> unpairedFolders = new ArrayList<>(storedFolders);
        List<Source> unpairedFiles = new ArrayList<>();
        for (Source file : representatives) {
            if (!unpairedFolders.remove(file.item().folder())) {
                unpairedFiles.add(file);
            }
        }
        return unpairedFiles.stream().skip(unpairedFolders.size()).toList();
    }

    /** Release 0.2.0 did not record which file of a deleted email is its last. */
    private static FileTime readChangeTime(Source file) {
        return MaildirFiles.readChangeTime(Path.of(file.message().location()));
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

    /** Adds its pairs to {@code existing}, and removes their items from {@code storedDigests}. */
    private static void pairMessages(
            List<Source> sources, Map<Item, String> storedDigests, Map<Message, Item> existing) {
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
                    existing.put(source.message(), item);
                }
            }
        }
    }

    /** Reads only the messages that can have a match, so an import into an empty mailbox reads few or none. */
    private static List<Source> readSources(List<SourceFolder> folders, Set<String> usedFolders) {
        Set<Instant> outdatedDates = folders.stream()
                .flatMap(folder -> folder.messages().stream())
                .filter(message -> message.origin().isOutdated())
                .map(Message::internalDate)
                .collect(Collectors.toSet());
        List<Source> sources = new ArrayList<>();
        for (SourceFolder folder : folders) {
            String name = folder.name();
            for (Message message : folder.messages()) {
                if (usedFolders.contains(name)
                        || (message.exportedEmailId() != null && !usedFolders.isEmpty())
                        || outdatedDates.contains(message.internalDate())) {
                    try {
                        byte[] email = message.content().readEmail();
                        sources.add(describeSource(name, message, email, false));
                        message.content()
                                .findReleasedVariant(email)
                                .ifPresent(variant -> sources.add(describeSource(name, message, variant, true)));
                    } catch (IOException _) {
                        // The message counts as missing, so its import reports the error.
                    }
                }
            }
        }
        return sources;
    }

    private static Source describeSource(String folder, Message message, byte[] email, boolean releasedVariant) {
        Item item = new Item(
                folder,
                message.uid(),
                Objects.requireNonNullElse(message.exportedEmailId(), ""),
                email.length,
                message.internalDate().getEpochSecond(),
                message.flags().contains("\\Deleted"));
        return new Source(message, item, DigestUtils.sha256Hex(email), releasedVariant);
    }

    private static <T> Set<T> collectValues(List<Source> sources, Function<Item, T> getter) {
        return sources.stream().map(Source::item).map(getter).collect(Collectors.toSet());
    }
}
