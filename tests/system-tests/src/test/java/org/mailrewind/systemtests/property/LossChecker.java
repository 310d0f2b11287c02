package org.mailrewind.systemtests.property;

import static org.mailrewind.systemtests.property.Checker.NO_EMAIL_IS_LOST;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequestOrBuilder;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.systemtests.property.Observation.FolderUid;
import org.mailrewind.systemtests.reference.MessageKey;
import org.mailrewind.systemtests.reference.Placement;

/**
 * Checks, without the model of the rules, that an email loses its last message only if someone deleted each message that
 * it had left, or a notice lists it. It sees every step, so no email can end without a message in any other way.
 */
final class LossChecker {
    private final LongFunction<NoticeRecords> readNotice;
    private final Map<MessageKey, Set<FolderUid>> allUidsByMessage = new HashMap<>();
    private final Set<Long> followUpEmailIds = new HashSet<>();
    private Observation before = Observation.DELETED;
    private boolean wasDeleted;

    LossChecker(LongFunction<NoticeRecords> readNotice) {
        this.readNotice = readNotice;
    }

    /**
     * Checks the step that led to {@code after}.
     *
     * @param request the mailbox's last request, which belongs to this step if that has a client verb
     * @param isAtLevel3 earlier levels forward any deletion, and do not list what a restored mailbox loses
     */
    void checkStep(
            MailboxRequestOrBuilder request, List<HistoryRecord> records, Observation after, boolean isAtLevel3) {
        if (after.folders().isEmpty()) {
            wasDeleted = true;
            return;
        }
        Map<Long, List<MessageKey>> remaining = groupByEmail(after);
        groupByEmail(before).forEach((emailId, keys) -> {
            if (!remaining.containsKey(emailId) && (isAtLevel3 || !wasDeleted)) {
                NO_EMAIL_IS_LOST.check(
                        records.stream().anyMatch(record -> explainsRemoval(record, request, emailId, keys)),
                        () -> "email " + emailId + " has lost its last messages " + keys);
            }
        });
        for (HistoryRecord record : records) {
            if (record.getVerb().hasFollowUp()) {
                followUpEmailIds.add(record.getPosition());
            } else if (record.getVerb().hasAppend()) {
                checkHasMessage(after, record.getPosition());
            } else if (record.getVerb().hasSetFlags() && request.hasStoreFlags() && isAtLevel3) {
                checkForwardedMarks(request.getStoreFlags().getSelection(), after, remaining);
            }
        }
        after.uids()
                .forEach((key, uid) -> allUidsByMessage
                        .computeIfAbsent(key, _ -> new HashSet<>())
                        .add(uid));
        before = after;
        wasDeleted = false;
    }

    static void checkHasMessage(Observation observation, long emailId) {
        NO_EMAIL_IS_LOST.check(
                observation.contents().messages().values().stream().anyMatch(message -> message.emailId() == emailId),
                () -> "the accepted email " + emailId + " has no message");
    }

    private boolean explainsRemoval(
            HistoryRecord record, MailboxRequestOrBuilder request, long emailId, List<MessageKey> keys) {
        Verb verb = record.getVerb();
        return switch (verb.getActionCase()) {
            case EXPUNGE -> keys.stream().allMatch(key -> isExpunged(request, key));
            case DELETE_FOLDER ->
                keys.stream()
                        .allMatch(key -> getPlacement(key)
                                .folder()
                                .equals(request.getDeleteFolder().getName()));
            case PURGE ->
                keys.stream().map(key -> getPlacement(key).folder()).distinct().count() == 1;
            case FOLLOW_UP -> followUpEmailIds.contains(emailId);
            case CUTOVER ->
                verb.getCutover().getHasNotice()
                        && readNotice.apply(record.getPosition()).changes().stream()
                                .anyMatch(change -> change.getEmailId() == emailId && change.to() == null);
            default -> false;
        };
    }

    private boolean isExpunged(MailboxRequestOrBuilder request, MessageKey key) {
        Selection selection = request.getExpunge().getSelection();
        boolean isNamed = request.getExpunge().getFirstUid() != 0
                ? before.uids().get(key).folderId() == selection.getFolderId()
                : includesAny(selection, allUidsByMessage.get(key));
        return isNamed && getPlacement(key).flags().contains(Placement.DELETED);
    }

    /** Deleting a retired UID is no decision about an email's last message. */
    private void checkForwardedMarks(Selection selection, Observation after, Map<Long, List<MessageKey>> remaining) {
        after.contents().messages().forEach((key, placement) -> {
            boolean isMarkedNow = placement.flags().contains(Placement.DELETED)
                    && before.uids().containsKey(key)
                    && !getPlacement(key).flags().contains(Placement.DELETED);
            NO_EMAIL_IS_LOST.check(
                    !isMarkedNow
                            || includesAny(selection, List.of(before.uids().get(key)))
                            || remaining.get(placement.emailId()).size() > 1,
                    () -> "a retired UID marked " + key + ", the last message of its email");
        });
    }

    private static boolean includesAny(Selection selection, Collection<FolderUid> uids) {
        UidSet named = UidSet.fromProto(selection.getUids()).union(UidSet.fromProto(selection.getUnlistedRanges()));
        return uids.stream().anyMatch(uid -> uid.folderId() == selection.getFolderId() && named.contains(uid.uid()));
    }

    private Placement getPlacement(MessageKey key) {
        return before.contents().messages().get(key);
    }

    private static Map<Long, List<MessageKey>> groupByEmail(Observation observation) {
        Map<MessageKey, Placement> messages = observation.contents().messages();
        return messages.keySet().stream()
                .collect(Collectors.groupingBy(key -> messages.get(key).emailId()));
    }
}
