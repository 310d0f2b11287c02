package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.MESSAGE_COUNT_IS_BOUNDED;
import static org.mailrewind.systemtests.property.Checker.NOTICE_LISTS_EVERY_DIFFERENCE;
import static org.mailrewind.systemtests.property.Checker.NO_EMAIL_IS_LOST;
import static org.mailrewind.systemtests.property.Checker.TIMELINE_NEVER_REGRESSES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.client.proto.Poll;
import org.mailrewind.systemtests.property.Forwards.Forward;
import org.mailrewind.systemtests.reference.Change;
import org.mailrewind.systemtests.reference.Contents;
import org.mailrewind.systemtests.reference.Entry;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Outcome;
import org.mailrewind.systemtests.reference.Placement;
import org.mailrewind.systemtests.reference.ReferenceMailbox;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.reference.Verb;

/** The checks on one mailbox right after the store has cut it over. */
final class CutoverChecks {
    private CutoverChecks() {}

    /** Cuts the model over too, and returns the notice's records. */
    static NoticeRecords checkCutover(MailboxUnderTest mailbox, Repair repair) {
        Observation before = mailbox.getObservation();
        Observation knownToClients = mailbox.uidChecker.getLastUndeleted();
        boolean wasDeleted = mailbox.model.isDeleted();
        List<Outcome> outcomes = new ArrayList<>();
        mailbox.compareAfter(() -> outcomes.add(mailbox.model.cutOver(repair)));
        Outcome outcome = outcomes.getFirst();
        Observation after = mailbox.getObservation();

        long cutoverPosition = mailbox.model.getHistory().getLast().position();
        NoticeRecords notice = outcome.needsNotice()
                ? mailbox.readNotice(cutoverPosition)
                : NoticeRecords.of(repair.undo(), List.of(), List.of());
        // What a deleted mailbox had is lost if it does not return with the mailbox.
        boolean isRestored = wasDeleted && !mailbox.model.isDeleted();
        Contents expectedBefore = isRestored ? knownToClients.contents().subtract(after.contents()) : before.contents();
        checkNoticeListsEveryDifference(notice, expectedBefore, after.contents(), cutoverPosition);
        notice.checkEqualsModel(repair.undo(), outcome, "the notice");
        UidChecker.checkCutover(before, after);
        if (!mailbox.model.isDeleted()) {
            checkEmailsSurvive(mailbox, after.contents());
            checkMessageCounts(mailbox, after.contents());
            checkSessionsReachNewTimeline(mailbox, before, after);
        }
        knownToClients.contents().messages().forEach((key, from) -> {
            Placement to = after.contents().messages().get(key);
            if (to != null && !to.folder().equals(from.folder())) {
                mailbox.forwards.add(knownToClients.uids().get(key), new Forward(key, from.folder(), repair.undo()));
                if (from.hasFlag(Placement.DELETED) && to.hasFlag(Placement.DELETED)) {
                    mailbox.forwards.markDeleted(knownToClients.uids().get(key));
                }
            } else if (to == null
                    && !mailbox.model.isDeleted()
                    && knownToClients.seenMessages().contains(key)) {
                mailbox.forwards.addRemoved(knownToClients.uids().get(key));
            }
        });
        mailbox.forwards.recordCutover(repair.undo());
        return notice;
    }

    private static void checkNoticeListsEveryDifference(
            NoticeRecords notice, Contents before, Contents after, long cutoverPosition) {
        List<Change> differences = before.listChangedMessages(after).stream()
                .filter(key -> key.position() != cutoverPosition)
                .map(key ->
                        new Change(before.messages().get(key), after.messages().get(key), "", false))
                .toList();
        NOTICE_LISTS_EVERY_DIFFERENCE.checkEqual(
                notice.withoutReasons(),
                NoticeRecords.of(notice.undo(), differences, before.listFolderChanges(after)),
                "the notice");
    }

    /** Each filed or shown email has a message with its bytes, unless a later verb in force removed such a message. */
    private static void checkEmailsSurvive(MailboxUnderTest mailbox, Contents contents) {
        ReferenceMailbox model = mailbox.model;
        Set<Long> missingContentIds = new HashSet<>();
        for (Entry entry : model.listEffectiveVerbs()) {
            if (entry.verb() instanceof Verb.Deliver && !model.isDiscarded(entry.position())) {
                missingContentIds.add(entry.position());
            } else if (entry.verb() instanceof Verb.Fetch) {
                entry.messages().forEach(named -> missingContentIds.add(model.getContentId(named.emailId())));
            } else if (entry.verb() instanceof Verb.FollowUp(MessageKey previous) && previous != null) {
                missingContentIds.remove(previous.position());
            } else if (entry.verb().isRemoval()) {
                entry.messages().forEach(named -> missingContentIds.remove(model.getContentId(named.emailId())));
            }
        }
        contents.messages()
                .values()
                .forEach(message -> missingContentIds.remove(model.getContentId(message.emailId())));
        NO_EMAIL_IS_LOST.checkEqual(missingContentIds, Set.of(), "lost emails");
    }

    private static void checkMessageCounts(MailboxUnderTest mailbox, Contents contents) {
        Map<Long, Integer> countsWithoutCopies = new HashMap<>();
        contents.messages().values().forEach(message -> countsWithoutCopies.merge(message.emailId(), 1, Integer::sum));
        mailbox.model.getHistory().stream()
                .filter(entry -> entry.verb() instanceof Verb.Copy)
                .flatMap(entry -> entry.messages().stream())
                .forEach(source -> countsWithoutCopies.merge(source.emailId(), -1, Integer::sum));
        countsWithoutCopies.forEach((emailId, count) -> MESSAGE_COUNT_IS_BOUNDED.check(
                count <= mailbox.model.getMaxTargetCount(emailId),
                () -> "email " + emailId + " has " + count + " messages besides its copies"));
    }

    /** A session that applies a folder's changes to its view of the old timeline has exactly the new one. */
    private static void checkSessionsReachNewTimeline(MailboxUnderTest mailbox, Observation before, Observation after) {
        before.folders().forEach((name, folder) -> {
            if (!after.folders().containsKey(name)) {
                return;
            }
            Map<Long, Set<String>> view = listFlags(before, name);
            Map<Long, Set<String>> expected = listFlags(after, name);
            if (view.equals(expected) && folder.equals(after.folders().get(name))) {
                return;
            }
            FolderChanges changes = mailbox.call(MailboxRequest.newBuilder()
                            .setPoll(Poll.getDefaultInstance())
                            .setSync(FolderSync.newBuilder()
                                    .setFolderId(folder.id())
                                    .setModseq(folder.highestModseq())))
                    .getChanges();
            view.keySet().removeIf(UidSet.fromProto(changes.getVanished())::contains);
            if (changes.hasExisting()) {
                view.keySet()
                        .removeIf(
                                uid -> !UidSet.fromProto(changes.getExisting()).contains(uid));
            }
            Stream.concat(changes.getMessagesList().stream(), fetchAdded(mailbox, folder.id(), changes, view).stream())
                    .forEach(info -> view.put(
                            Integer.toUnsignedLong(info.getUid()),
                            Observation.toPlacement(0, name, info.getFlags()).flags()));
            TIMELINE_NEVER_REGRESSES.checkEqual(view, expected, "a session's view of " + name);
            TIMELINE_NEVER_REGRESSES.checkEqual(
                    List.of(
                            changes.getStatus().getMessageCount(),
                            changes.getStatus().getUnseenCount(),
                            changes.getStatus().getDeletedCount()),
                    List.of(
                            view.size(),
                            view.size() - countMessagesWithFlag(view, Placement.SEEN),
                            countMessagesWithFlag(view, Placement.DELETED)),
                    "the counts of all, unseen and deleted messages in " + name);
        });
    }

    /** A session learns only the UIDs of the messages that a stage adds. Each must exist, and be new to it. */
    private static List<MessageInfo> fetchAdded(
            MailboxUnderTest mailbox, long folderId, FolderChanges changes, Map<Long, Set<String>> view) {
        UidSet added = UidSet.fromProto(changes.getAdded());
        if (added.isEmpty()) {
            return List.of();
        }
        List<MessageInfo> messages = mailbox.call(MailboxRequest.newBuilder()
                        .setFetchMessages(
                                FetchMessages.newBuilder().setFolderId(folderId).setUids(changes.getAdded())))
                .getMessages()
                .getMessagesList();
        TIMELINE_NEVER_REGRESSES.check(
                messages.size() == added.size() && added.stream().noneMatch(view::containsKey),
                () -> "the added UIDs " + added + " include an absent or known one");
        return messages;
    }

    private static int countMessagesWithFlag(Map<Long, Set<String>> flagsByUid, String flag) {
        return (int) flagsByUid.values().stream()
                .filter(flags -> flags.contains(flag))
                .count();
    }

    private static Map<Long, Set<String>> listFlags(Observation observation, String folder) {
        Map<Long, Set<String>> flagsByUid = new TreeMap<>();
        observation
                .listFolder(observation.folders().get(folder).id())
                .forEach((uid, key) -> flagsByUid.put(
                        uid, observation.contents().messages().get(key).flags()));
        return flagsByUid;
    }
}
