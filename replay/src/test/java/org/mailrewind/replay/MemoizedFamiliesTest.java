package org.mailrewind.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.replay.TestVerbs.addFlags;
import static org.mailrewind.replay.TestVerbs.copyTo;
import static org.mailrewind.replay.TestVerbs.moveTo;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Expunge;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.family.FamilyTrie;
import org.mailrewind.replay.mailbox.MailboxReplay;

/** Compares replays that share a trie with those that run the rules for every family. */
class MemoizedFamiliesTest {
    private static final List<String> FOLDERS = List.of("INBOX", "Junk", "Trash", "Work");
    private static final List<Verdict> VERDICTS = List.of(
            TestVerbs.parseVerdict(),
            TestVerbs.parseVerdict("INBOX"),
            TestVerbs.parseVerdict("Junk"),
            TestVerbs.parseVerdict("Work"),
            TestVerbs.parseVerdict("INBOX", "Archive"));

    private static final RepairFilter FILTER = new RepairFilter() {
        @Override
        public Verdict evaluate(long undo, DeliveryOutline delivery, Predicate<String> folderExists) {
            return selectVerdict(undo, delivery.getEmailId());
        }

        @Override
        public DeliveredMessage describeMessage(DeliveryOutline delivery) {
            return new DeliveredMessage(
                    delivery.getPosition(), ShownLevel.SHOWN_LEVEL_NONE, 2, 1, delivery.getTimeMs());
        }
    };

    @Test
    void sharedTrieGivesTheResultsOfTheRules() {
        FamilyTrie trie = new FamilyTrie();
        for (int seed = 0; seed < Integer.getInteger("histories", 1000); seed++) {
            trie = seed % 200 == 0 ? new FamilyTrie() : trie;
            Random random = new Random(seed);
            TestMailbox mailbox = new TestMailbox();
            MailboxReplay memoized = startReplay(mailbox, trie);
            MailboxReplay plain = startReplay(mailbox, null);
            for (int round = 0; round < 3; round++) {
                for (int count = 0; count < 12; count++) {
                    logRandomVerb(mailbox, random);
                }
                assertThat(catchUp(memoized, mailbox)).as("seed %d", seed).isEqualTo(catchUp(plain, mailbox));
            }
        }
    }

    @Test
    void sharedTrieGivesTheResultsOfTheRulesAfterCutovers() {
        FamilyTrie trie = new FamilyTrie();
        for (int seed = 0; seed < Integer.getInteger("histories", 400); seed++) {
            trie = seed % 100 == 0 ? new FamilyTrie() : trie;
            Random random = new Random(seed);
            TestMailbox mailbox = new TestMailbox();
            for (int round = 0; round < 3; round++) {
                for (int count = 0; count < 10; count++) {
                    logRandomVerb(mailbox, random);
                }
                assertThat(catchUp(startReplay(mailbox, trie), mailbox))
                        .as("seed %d", seed)
                        .isEqualTo(catchUp(startReplay(mailbox, null), mailbox));
                Repair repair = mailbox.createFilterRepair(0);
                mailbox.filters.put(repair.undo(), emailId -> selectVerdict(repair.undo(), emailId));
                mailbox.runUndo(repair);
            }
        }
    }

    @Test
    void equalSequencesShareTheirNodes() {
        FamilyTrie trie = new FamilyTrie();
        for (int emailCount : List.of(1, 3)) {
            TestMailbox mailbox = new TestMailbox();
            for (int index = 0; index < emailCount; index++) {
                MessageId id = mailbox.deliver("Junk");
                for (String flag : List.of("\\Seen", "\\Draft", "$Label", "\\Answered")) {
                    mailbox.log(addFlags(flag), id);
                }
            }
            MailboxReplay replay = startReplay(mailbox, trie);
            replay.catchUp(mailbox);

            assertThat(replay.computeDiff(mailbox).getChangesList()).hasSize(emailCount);
            assertThat(trie.getNodeCount()).isEqualTo(5);
        }
    }

    @Test
    void triesShareOneLimitAndAReplaySurvivesTheEviction() {
        TestMailbox mailbox = new TestMailbox();
        for (int email = 0; email < 50; email++) {
            MessageId id = mailbox.deliver("Trash");
            for (int index = 0; index < 10; index++) {
                mailbox.log(addFlags("k" + email + "x" + index), id);
            }
        }
        List<FamilyTrie> tries = new ArrayList<>();
        List<MailboxReplay> replays = new ArrayList<>();
        for (int addedCount = 0; addedCount <= 5 * FamilyTrie.MAX_TOTAL_NODE_COUNT / 4; ) {
            tries.add(new FamilyTrie());
            replays.add(startReplay(mailbox, tries.getLast()));
            replays.getLast().catchUp(mailbox);
            assertThat(tries.getLast().getNodeCount()).isGreaterThan(300);
            addedCount += tries.getLast().getNodeCount();
        }

        assertThat(tries.stream().mapToInt(FamilyTrie::getNodeCount).sum())
                .isLessThanOrEqualTo(FamilyTrie.MAX_TOTAL_NODE_COUNT);
        assertThat(tries.getFirst().getNodeCount()).isZero();
        assertThat(replays.getFirst().estimateOtherBytes()).isGreaterThan(300 * 2000);
        mailbox.log(moveTo("Archive"), MessageId.of(1, 0));
        assertThat(catchUp(replays.getFirst(), mailbox)).isEqualTo(catchUp(startReplay(mailbox, null), mailbox));
    }

    private static Verdict selectVerdict(long undo, EmailId emailId) {
        return VERDICTS.get((int) (undo * emailId.value() % VERDICTS.size()));
    }

    private static MailboxReplay startReplay(TestMailbox mailbox, @Nullable FamilyTrie trie) {
        ReplayPlan plan = mailbox.createPlan(mailbox.createFilterRepair(0));
        return new MailboxReplay(plan, FILTER, FILTER, mailbox, mailbox.listLayoutIndex(0), trie);
    }

    private static List<Object> catchUp(MailboxReplay replay, TestMailbox mailbox) {
        replay.catchUp(mailbox);
        return List.of(
                replay.listUnchangedEmails(),
                Arrays.stream(replay.listChangedIds())
                        .mapToObj(replay::findDeliveredMessage)
                        .toList(),
                replay.getTrackedMessageCount(),
                replay.computeDiff(mailbox));
    }

    private static void logRandomVerb(TestMailbox mailbox, Random random) {
        List<Message> messages = new ArrayList<>(mailbox.state.listMessages());
        if (messages.isEmpty() || random.nextInt(4) == 0) {
            mailbox.deliver(VERDICTS.get(random.nextInt(VERDICTS.size())), 0);
            return;
        }
        Collections.shuffle(messages, random);
        Message first = messages.getFirst();
        MessageId[] ids = messages.stream()
                .filter(message -> message.folder().equals(first.folder()))
                .limit(random.nextInt(1, 3))
                .map(Message::id)
                .toArray(MessageId[]::new);
        String folder = FOLDERS.get(random.nextInt(FOLDERS.size()));
        switch (random.nextInt(20)) {
            case 0 -> mailbox.log(copyTo(folder), ids);
            case 1 -> mailbox.deliver(VERDICTS.get(1), first.emailId().value());
            case 2 -> {
                if (mailbox.state.hasFolder("Work")) {
                    mailbox.log(
                            TestVerbs.deleteFolder("Work", false),
                            messages.stream()
                                    .filter(message -> message.folder().equals("Work"))
                                    .map(Message::id)
                                    .toArray(MessageId[]::new));
                }
            }
            case 3, 4, 5, 6 -> mailbox.log(moveTo(folder), ids);
            case 7, 8 -> mailbox.log(TestVerbs.fetchBody(), ids);
            case 9, 10, 11 -> {
                Verb.Builder opening = addFlags("\\Seen");
                opening.getSetFlagsBuilder().setBodyFetched(true);
                mailbox.log(opening, ids);
            }
            case 12, 13 -> mailbox.log(addFlags("\\Flagged"), ids);
            default -> {
                if (first.hasDeletedFlag()) {
                    mailbox.log(Verb.newBuilder().setExpunge(Expunge.getDefaultInstance()), first.id());
                } else {
                    mailbox.log(addFlags("\\Deleted"), ids);
                }
            }
        }
    }
}
