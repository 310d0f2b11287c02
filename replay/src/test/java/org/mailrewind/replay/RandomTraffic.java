package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.ClientNetworks;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.FlagOperation;
import org.mailrewind.model.proto.FollowUp;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/** Generates valid live verbs and arbitrary repairs. Few folders and messages make the rules interact often. */
final class RandomTraffic {
    private static final List<String> CUSTOM_FOLDERS = List.of("Work", "Old", "Held");
    private static final List<String> TARGETS = List.of(
            "INBOX",
            "INBOX",
            "inbox \\Seen",
            "Junk",
            "Junk",
            "Junk $Junk",
            "Trash",
            "Work",
            "Work :create",
            "Old",
            "Held :create",
            "INBOX \\Deleted");
    private static final List<String> FLAGS =
            List.of("\\Seen", "\\Seen", "\\Deleted", "\\Flagged", "\\Answered", "$Junk", "$junk");

    private final TestMailbox mailbox;
    private final RandomGenerator random;
    private final List<Long> deliveryPositions = new ArrayList<>();
    private final Map<MessageId, String> forwardedFolders = new TreeMap<>();
    private long followUpMessageId;

    /** Off by default, so that the seeds that once failed keep their histories. */
    boolean logsConfirmSeen;

    RandomTraffic(TestMailbox mailbox, RandomGenerator random) {
        this.mailbox = mailbox;
        this.random = random;
    }

    void logVerbs(int count) {
        for (int index = 0; index < count && !mailbox.isDeleted(); index++) {
            // Other mailboxes of the shard take positions too.
            mailbox.position += random.nextInt(2);
            mailbox.timeMs += 1000L * random.nextInt(3);
            mailbox.client = random.nextInt(4) == 0 ? TestMailbox.INTRUDER : TestMailbox.OWNER;
            int choice = random.nextInt(100);
            if (logsConfirmSeen && random.nextInt(6) == 0) {
                logConfirmSeen();
            } else if (choice < 22) {
                logDelivery();
            } else if (choice < 36) {
                logFolderVerb();
            } else if (choice < 48 && !forwardedFolders.isEmpty()) {
                logForwardedVerb();
            } else if (choice == 99 && random.nextBoolean()) {
                mailbox.log(TestVerbs.deleteMailbox());
            } else {
                logMessageVerb();
            }
        }
    }

    void logDelivery() {
        if (!deliveryPositions.isEmpty() && random.nextInt(5) == 0) {
            mailbox.deliver(createVerdict(random), pick(deliveryPositions));
        } else {
            deliveryPositions.add(mailbox.deliver(createVerdict(random), 0));
        }
    }

    /** Starts forwarding the old UIDs of the seen messages that a cutover moved. */
    void onCutover(MailboxDiff diff) {
        followUpMessageId = 0;
        for (ChangeRecord change : diff.getChangesList()) {
            if (change.getKind() == ChangeKind.CHANGE_KIND_MOVED && change.getCompensation()) {
                forwardedFolders.put(
                        new MessageId(change.getMessageId()), change.getBefore().getFolder());
            }
        }
    }

    Function<EmailId, Verdict> createFilter() {
        long seed = random.nextLong();
        return emailId -> createVerdict(new SplittableRandom(seed + emailId.value()));
    }

    /** Returns a repair whose own ranges start at its rewind position or later, so an earlier rewind is equivalent. */
    Repair createRepair() {
        long rewindPosition = random.nextInt(3) == 0 ? 0 : random.nextLong(mailbox.position + 1);
        PositionRange filterRange = random.nextInt(3) == 0 ? null : createRange(rewindPosition);
        mailbox.filters.put(mailbox.getNextUndo(), createFilter());
        Set<Long> operations = new HashSet<>();
        for (HistoryRecord record : mailbox.listHistory(rewindPosition)) {
            if (record.getOperationId() != 0 && random.nextBoolean()) {
                operations.add(record.getOperationId());
            }
        }
        Set<Long> revertedUndos = new HashSet<>();
        for (Repair earlier : mailbox.committedRepairs) {
            if (random.nextInt(5) == 0) {
                revertedUndos.add(earlier.undo());
            }
        }
        return new Repair(
                mailbox.getNextUndo(),
                rewindPosition,
                Repair.OPEN,
                filterRange,
                operations,
                random.nextInt(5) < 2
                        ? ClientNetworks.parse(
                                List.of(ClientAddresses.format(pick(List.of(TestMailbox.INTRUDER, TestMailbox.OWNER)))))
                        : ClientNetworks.NONE,
                createRange(rewindPosition),
                revertedUndos);
    }

    private PositionRange createRange(long rewindPosition) {
        long after = random.nextBoolean() ? rewindPosition : random.nextLong(rewindPosition, mailbox.position + 1);
        return new PositionRange(
                after, random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(after, mailbox.position + 1));
    }

    private static Verdict createVerdict(RandomGenerator random) {
        String[] targets = new String[List.of(0, 1, 1, 1, 1, 2, 3).get(random.nextInt(7))];
        for (int index = 0; index < targets.length; index++) {
            targets[index] = TARGETS.get(random.nextInt(TARGETS.size()));
        }
        return TestVerbs.parseVerdict(targets);
    }

    private void logConfirmSeen() {
        List<Message> messages = mailbox.state.listMessages();
        String folder = messages.isEmpty() ? "INBOX" : pick(messages).folder();
        mailbox.log(TestVerbs.confirmSeen(
                folder,
                mailbox.state.listMessageIds(folder).stream()
                        .filter(_ -> random.nextInt(4) == 0)
                        .toArray(MessageId[]::new)));
    }

    private void logFolderVerb() {
        String name = pick(CUSTOM_FOLDERS);
        String otherName = pick(CUSTOM_FOLDERS);
        if (random.nextInt(6) == 0) {
            mailbox.log(TestVerbs.subscribe(name, random.nextBoolean()));
        } else if (!mailbox.state.hasFolder(name)) {
            mailbox.log(TestVerbs.createFolder(name));
        } else if (!mailbox.state.hasFolder(otherName)) {
            mailbox.log(TestVerbs.renameFolder(name, otherName));
        } else {
            MessageId[] ids = mailbox.state.listMessageIds(name).toArray(MessageId[]::new);
            boolean isPartial = ids.length > 1 && random.nextInt(4) == 0;
            logAndEndForwarding(TestVerbs.deleteFolder(name, isPartial), isPartial ? new MessageId[] {ids[0]} : ids);
        }
    }

    private void logMessageVerb() {
        List<Message> messages = mailbox.state.listMessages();
        if (messages.isEmpty() || random.nextInt(25) == 0) {
            mailbox.log(TestVerbs.append(pickFolder(), pickFlags()));
            return;
        }
        Message first = pick(messages);
        boolean namesSeveral = random.nextInt(3) == 0;
        MessageId[] ids = messages.stream()
                .filter(message -> message.equals(first)
                        || (namesSeveral && message.folder().equals(first.folder()) && random.nextBoolean()))
                .map(Message::id)
                .toArray(MessageId[]::new);
        switch (random.nextInt(13)) {
            case 0 -> mailbox.log(TestVerbs.fetchMetadata(), ids);
            case 1 -> mailbox.log(TestVerbs.fetchBody(), ids);
            case 2, 3 -> {
                mailbox.log(TestVerbs.fetchBody(), first.id());
                mailbox.log(createSeenWrite(), first.id());
            }
            case 4, 5 -> mailbox.log(createSetFlags(), ids);
            case 6 -> mailbox.log(TestVerbs.copyTo(pickFolder()), ids);
            case 7 -> mailbox.log(TestVerbs.append(pickFolder(), pickFlags()), first.id());
            case 8, 9 -> logAndEndForwarding(TestVerbs.moveTo(pickFolder()), ids);
            case 10 -> logAndEndForwarding(TestVerbs.purge(), ids);
            default -> {
                if (!Flags.hasAny(first.flags(), Flags.DELETED)) {
                    mailbox.log(TestVerbs.addFlags("\\Deleted"), ids);
                }
                logAndEndForwarding(
                        TestVerbs.expunge(),
                        messages.stream()
                                .filter(message -> message.folder().equals(first.folder()))
                                .map(Message::id)
                                .filter(id -> Flags.hasAny(
                                        mailbox.state.getMessage(id).flags(), Flags.DELETED))
                                .toArray(MessageId[]::new));
            }
        }
    }

    private void logForwardedVerb() {
        MessageId id = pick(List.copyOf(forwardedFolders.keySet()));
        Message message = mailbox.state.getMessage(id);
        if (message == null) {
            forwardedFolders.remove(id);
            return;
        }
        Verb.Builder verb = switch (random.nextInt(6)) {
            case 0 -> TestVerbs.copyTo(pickFolder());
            case 1 -> TestVerbs.moveTo(pickFolder());
            case 2 -> createSeenWrite();
            case 3 ->
                Flags.hasAny(message.flags(), Flags.DELETED) ? TestVerbs.expunge() : TestVerbs.addFlags("\\Deleted");
            default -> createSetFlags();
        };
        HistoryRecord record = mailbox.logForwarded(verb, id, forwardedFolders.get(id));
        if (record.getVerb().getMessagesList().stream().anyMatch(NamedMessage::getSkipped)) {
            FollowUp.Builder followUp =
                    FollowUp.newBuilder().setUndo(mailbox.state.getLastUndo()).setReplacedMessageId(followUpMessageId);
            followUpMessageId = MessageId.of(
                            mailbox.log(Verb.newBuilder().setFollowUp(followUp)).getPosition(), 0)
                    .value();
        }
    }

    private void logAndEndForwarding(Verb.Builder verb, MessageId[] ids) {
        mailbox.log(verb, ids);
        List.of(ids).forEach(forwardedFolders::remove);
    }

    private Verb.Builder createSeenWrite() {
        return random.nextBoolean() ? TestVerbs.markRead() : TestVerbs.addFlags("\\Seen");
    }

    private Verb.Builder createSetFlags() {
        return TestVerbs.setFlags(FlagOperation.forNumber(random.nextInt(4) % 3), pickFlags());
    }

    private String[] pickFlags() {
        return random.ints(random.nextInt(3), 0, FLAGS.size())
                .mapToObj(FLAGS::get)
                .toArray(String[]::new);
    }

    private String pickFolder() {
        List<String> folders = new ArrayList<>(List.of(FolderNames.INBOX, FolderNames.JUNK, FolderNames.TRASH));
        CUSTOM_FOLDERS.stream().filter(mailbox.state::hasFolder).forEach(folders::add);
        return pick(folders);
    }

    private <T> T pick(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
