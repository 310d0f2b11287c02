package org.mailrewind.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.NoChangeReason;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.MailboxContents.Placement;
import org.mailrewind.replay.mailbox.MailboxReplay;

/** Plays one seeded history with several undos, and checks at each that replaying the affected families equals replaying everything. CutoverOracle and UndoPropertyTest check the rules themselves. */
final class RandomHistory {
    private final SplittableRandom random;
    private final TestMailbox mailbox = new TestMailbox();
    private final RandomTraffic traffic;
    private final Map<Long, MailboxContents> snapshots = new HashMap<>();

    RandomHistory(long seed) {
        random = new SplittableRandom(seed);
        traffic = new RandomTraffic(mailbox, random);
    }

    void checkUndoCyclesWithoutTrie() {
        mailbox.trie = null;
        checkUndoCycles();
    }

    void checkUndoCyclesWithConfirmSeen() {
        traffic.logsConfirmSeen = true;
        checkUndoCycles();
    }

    void checkUndoCycles() {
        for (int remainingUndos = random.nextInt(1, 6); remainingUndos > 0; remainingUndos--) {
            traffic.logVerbs(random.nextInt(20));
            snapshots.put(mailbox.position, MailboxContents.of(mailbox.state));
            checkEmptyRepairChangesNothing();
            Repair repair = traffic.createRepair();
            if (random.nextInt(12) == 0) {
                // The mailbox is outside this undo's scope.
                mailbox.finishUndo(repair);
                continue;
            }
            checkIncrementalEqualsOnePass(repair);
            checkRewindPointIsIrrelevant(repair);
            checkChangedVerdictsAreAccountedFor(repair);
            checkCutover(repair);
            checkRepeatChangesNothing(repair);
        }
        checkEmptyRepairChangesNothing();
        snapshots.forEach((position, expected) -> assertEquals(
                expected,
                MailboxContents.of(MailboxTimelines.rewind(mailbox, mailbox.listHistory(position))),
                "snapshot " + position));
        snapshots.keySet().forEach(this::checkSampleKeepsFolderSizes);
    }

    private void checkSampleKeepsFolderSizes(long position) {
        List<HistoryRecord> records = mailbox.listHistory(position);
        SampledMailbox sample = new SampledMailbox(mailbox, records, MailboxDiff.getDefaultInstance(), 1);
        InMemoryMailbox complete = MailboxTimelines.rewind(mailbox, records);
        InMemoryMailbox sampled = MailboxTimelines.rewind(sample, records);
        for (String folder : complete.getFolderNames()) {
            List<Message> messages = sampled.listMessages().stream()
                    .filter(message -> message.folder().equals(folder))
                    .toList();
            assertEquals(
                    complete.listMessageIds(folder).size(), sample.countMessages(messages), folder + " at " + position);
        }
    }

    /** Messages are compared without their ids, because ordinals follow the live verdict. */
    void checkDeliveriesMatchCorrectFilter() {
        traffic.logVerbs(random.nextInt(8));
        if (mailbox.isDeleted()) {
            return;
        }
        long rewindPosition = mailbox.position;
        for (int remaining = random.nextInt(12); remaining > 0; remaining--) {
            traffic.logDelivery();
        }
        Repair repair = mailbox.createFilterRepair(rewindPosition);
        Function<EmailId, Verdict> filter = traffic.createFilter();
        mailbox.filters.put(repair.undo(), filter);

        TestMailbox expected = new TestMailbox();
        for (HistoryRecord record : mailbox.history) {
            expected.position = record.getPosition() - 1;
            Verb verb = record.getVerb();
            if (verb.hasDeliver()) {
                Verdict verdict = record.getPosition() > rewindPosition
                        ? filter.apply(Verbs.getEmailId(record.getPosition(), verb.getDeliver()))
                        : verb.getDeliver().getVerdict();
                expected.deliver(verdict, verb.getDeliver().getRepeatOf());
            } else {
                expected.log(verb.toBuilder());
            }
        }
        mailbox.runUndo(repair);
        assertEquals(listPlacements(expected), listPlacements(mailbox), "messages");
        assertEquals(expected.getFolderNames(), mailbox.getFolderNames(), "folders");
    }

    private static List<String> listPlacements(TestMailbox mailbox) {
        return mailbox.state.listMessages().stream()
                .filter(message -> !Flags.hasKeyword(message.flags(), Flags.UNDO_NOTICE_KEYWORD))
                .map(message -> Placement.of(message.emailId(), message.folder(), message.flags())
                        .toString())
                .sorted()
                .toList();
    }

    private void checkEmptyRepairChangesNothing() {
        Repair empty = Repair.createEmpty(mailbox.getNextUndo(), random.nextLong(mailbox.position + 1));
        assertEquals(createEmptyDiff(), mailbox.computeDiff(empty), "an empty repair");
        assertEquals(createEmptyDiff(), mailbox.verify(empty.rewindPosition()), "verification");
    }

    private void checkRepeatChangesNothing(Repair repair) {
        mailbox.filters.put(mailbox.getNextUndo(), mailbox.filters.get(repair.undo()));
        assertEquals(
                createEmptyDiff(),
                mailbox.computeDiff(copyRepair(repair, mailbox.getNextUndo(), repair.rewindPosition())),
                "a repeated repair");
    }

    private void checkRewindPointIsIrrelevant(Repair repair) {
        Repair earlier = copyRepair(repair, repair.undo(), random.nextLong(repair.rewindPosition() + 1));
        assertEquals(mailbox.computeDiff(repair), mailbox.computeDiff(earlier), "an earlier rewind point");
    }

    private void checkIncrementalEqualsOnePass(Repair repair) {
        MailboxReplay replay = mailbox.replay(repair);
        Map<Long, ChangeRecord> changes = new TreeMap<>();
        replay.takeTouchedIds();
        replay.computeDiff(mailbox).getChangesList().forEach(change -> changes.put(change.getMessageId(), change));
        for (int remainingRounds = random.nextInt(4); remainingRounds > 0; remainingRounds--) {
            traffic.logVerbs(random.nextInt(4));
            mailbox.catchUp(replay);
            long[] ids = replay.takeTouchedIds();
            if (ids == null) {
                changes.clear();
                ids = replay.listChangedIds();
            }
            Arrays.stream(ids).forEach(changes::remove);
            replay.computeChanges(ids).getChangesList().forEach(change -> changes.put(change.getMessageId(), change));
            MailboxDiff merged = replay.computeDiff(mailbox).toBuilder()
                    .clearChanges()
                    .addAllChanges(changes.values())
                    .build();
            assertEquals(mailbox.computeDiff(repair), merged, "incremental diff");
        }
    }

    /** Each first delivery that the repair files elsewhere has either a change record or an explanation. */
    private void checkChangedVerdictsAreAccountedFor(Repair repair) {
        MailboxReplay replay = mailbox.replay(repair);
        Set<Long> accountedIds = new HashSet<>();
        replay.computeDiff(mailbox).getChangesList().forEach(change -> accountedIds.add(change.getEmailId()));
        for (UnchangedEmail email : replay.listUnchangedEmails()) {
            assertTrue(
                    accountedIds.add(email.emailId().value()) || email.reason() == NoChangeReason.FLAGGED,
                    email + " has a change record");
            assertEquals(
                    MailboxContents.of(mailbox.state).messages().values().stream()
                            .filter(placement -> placement.emailId().equals(email.emailId()))
                            .map(Placement::folder)
                            .distinct()
                            .sorted()
                            .toList(),
                    email.folders(),
                    "the folders of " + email);
        }
        for (HistoryRecord record : mailbox.history) {
            Deliver deliver = record.getVerb().getDeliver();
            if (record.getVerb().hasDeliver()
                    && deliver.getRepeatOf() == 0
                    && repair.filtersDelivery(record.getPosition())
                    && !accountedIds.contains(record.getPosition())) {
                Verdict verdict = mailbox.filters.get(repair.undo()).apply(new EmailId(record.getPosition()));
                // A missing target stands for INBOX.
                List<String> possibleFolders = verdict.getTargetsCount() == 0
                        ? List.of("")
                        : List.of("INBOX", verdict.getTargets(0).getFolder());
                assertTrue(
                        possibleFolders.contains(deliver.getFoldersCount() == 0 ? "" : deliver.getFolders(0)),
                        "the unaccounted verdict of " + record.getPosition());
            }
        }
    }

    private void checkCutover(Repair repair) {
        MailboxContents before = MailboxContents.of(mailbox.state);
        MailboxContents stored = MailboxContents.ofStored(mailbox.state);
        boolean wasDeleted = mailbox.isDeleted();

        MailboxDiff diff = mailbox.runUndo(repair);
        traffic.onCutover(diff);

        CutoverOracle oracle = new CutoverOracle(mailbox);
        oracle.checkReasons(diff);
        MailboxContents after = MailboxContents.of(mailbox.state);
        MessageId noticeId = MessageId.of(mailbox.position, 0);
        if (!mailbox.isDeleted()) {
            boolean hasNotice = after.messages().remove(noticeId) != null;
            assertEquals(!before.equals(after), hasNotice, "a notice exactly if something changed");
            oracle.checkDiscardedEmails();
            oracle.checkShownMessagesSurvive();
            checkMessageCounts();
        }
        boolean reportsStored = wasDeleted && !mailbox.isDeleted();
        checkDiffListsEveryDifference(reportsStored ? stored.subtract(after) : before, after, diff);
        assertEquals(createEmptyDiff(), mailbox.verify(0), "a replay of everything");
    }

    /** An email has at most one message for each target of its largest verdict, and for each copy. */
    private void checkMessageCounts() {
        Map<EmailId, Integer> largestVerdicts = new HashMap<>();
        Map<EmailId, Integer> uncopiedCounts = new HashMap<>();
        mailbox.state.listMessages().forEach(message -> uncopiedCounts.merge(message.emailId(), 1, Integer::sum));
        for (HistoryRecord record : mailbox.history) {
            Verb verb = record.getVerb();
            if (verb.hasDeliver()) {
                EmailId emailId = Verbs.getEmailId(record.getPosition(), verb.getDeliver());
                largestVerdicts.merge(emailId, verb.getDeliver().getVerdict().getTargetsCount(), Math::max);
                for (Repair repair : mailbox.committedRepairs) {
                    if (repair.filtersDelivery(record.getPosition())) {
                        largestVerdicts.merge(
                                emailId,
                                mailbox.filters
                                        .get(repair.undo())
                                        .apply(emailId)
                                        .getTargetsCount(),
                                Math::max);
                    }
                }
            } else if (verb.hasCopy()) {
                verb.getMessagesList()
                        .forEach(named -> uncopiedCounts.merge(new EmailId(named.getEmailId()), -1, Integer::sum));
            }
        }
        uncopiedCounts.forEach((emailId, count) ->
                assertTrue(count <= largestVerdicts.getOrDefault(emailId, 1), "the message count of " + emailId));
    }

    /** The diff lists every difference, and nothing else. */
    private static void checkDiffListsEveryDifference(MailboxContents before, MailboxContents after, MailboxDiff diff) {
        Set<MessageId> ids = new TreeSet<>(before.messages().keySet());
        ids.addAll(after.messages().keySet());
        List<String> expectedChanges = new ArrayList<>();
        for (MessageId id : ids) {
            Placement from = before.messages().get(id);
            Placement to = after.messages().get(id);
            if (!Objects.equals(from, to)) {
                String kind = from == null
                        ? "restored"
                        : to == null ? "removed" : from.folder().equals(to.folder()) ? "flags" : "moved";
                expectedChanges.add(id + " " + kind + " " + from + " " + to);
            }
        }
        assertEquals(
                expectedChanges,
                diff.getChangesList().stream()
                        .map(RandomHistory::describeChange)
                        .toList(),
                "messages");

        Set<String> expectedFolders = new HashSet<>();
        addMissing(after.folders(), before.folders(), " created", expectedFolders);
        addMissing(before.folders(), after.folders(), " removed", expectedFolders);
        addMissing(after.subscriptions(), before.subscriptions(), " subscribed", expectedFolders);
        addMissing(before.subscriptions(), after.subscriptions(), " unsubscribed", expectedFolders);
        List<String> folders = diff.getFoldersList().stream()
                .map(folder -> folder.getName() + " " + Diffs.getName(folder.getKind()))
                .sorted()
                .toList();
        assertEquals(expectedFolders.stream().sorted().toList(), folders, "folders");
    }

    private static String describeChange(ChangeRecord change) {
        EmailId emailId = new EmailId(change.getEmailId());
        Placement from = change.getKind() == ChangeKind.CHANGE_KIND_RESTORED
                ? null
                : Placement.of(
                        emailId,
                        change.getBefore().getFolder(),
                        change.getBefore().getFlags());
        Placement to = change.hasAfter()
                ? Placement.of(
                        emailId,
                        change.getAfter().getFolder(),
                        change.getAfter().getFlags())
                : null;
        return new MessageId(change.getMessageId()) + " " + Diffs.getName(change.getKind()) + " " + from + " " + to;
    }

    private static void addMissing(Set<String> names, Set<String> excludedNames, String suffix, Set<String> output) {
        names.stream().filter(name -> !excludedNames.contains(name)).forEach(name -> output.add(name + suffix));
    }

    private MailboxDiff createEmptyDiff() {
        return MailboxDiff.newBuilder()
                .setDeleted(mailbox.isDeleted())
                .setRulesVersion(RulesVersion.LATEST.getStoredNumber())
                .build();
    }

    private static Repair copyRepair(Repair repair, long undo, long rewindPosition) {
        return new Repair(
                undo,
                rewindPosition,
                Repair.OPEN,
                repair.filterRange(),
                repair.cancelledOperations(),
                repair.cancelledClients(),
                repair.clientRange(),
                repair.revertedUndos());
    }

    /** Returns one line for each committed repair and each record. */
    String describeHistory() {
        return Stream.concat(mailbox.committedRepairs.stream(), mailbox.history.stream())
                .map(entry -> entry.toString().replaceAll("\\s+", " "))
                .collect(Collectors.joining("\n"));
    }
}
