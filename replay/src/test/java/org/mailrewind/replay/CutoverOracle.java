package org.mailrewind.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/** Checks a mailbox right after a cutover against its history and repairs, without the product's plans or rules. */
final class CutoverOracle {
    private final TestMailbox mailbox;
    private final Repair newRepair;

    /** The repairs in force, latest first. */
    private final Map<Repair, Long> cutoverPositionsByRepair = new LinkedHashMap<>();

    CutoverOracle(TestMailbox mailbox) {
        this.mailbox = mailbox;
        newRepair = mailbox.committedRepairs.getLast();
        for (HistoryRecord record : mailbox.history.reversed()) {
            long undo = record.getVerb().getCutover().getUndo();
            if (undo != 0
                    && cutoverPositionsByRepair.keySet().stream()
                            .noneMatch(later -> later.revertedUndos().contains(undo))) {
                cutoverPositionsByRepair.put(mailbox.committedRepairs.get((int) undo - 1), record.getPosition());
            }
        }
    }

    /**
     * A shown message keeps its ids until a verb in force removes it. Another message with its bytes may replace it only
     * if it was removed before or some timeline does not create it (rules 5 and 6), or a cutover lacks its folder (rule 11).
     */
    void checkShownMessagesSurvive() {
        Map<MessageId, EmailId> emailIdsByShownId = new HashMap<>();
        Set<MessageId> replaceableIds = findIdsWithoutFolderAtCutover();
        Set<Long> replaceablePositions = new HashSet<>();
        Map<EmailId, Long> removalPositionsByOriginal = new HashMap<>();
        Map<MessageId, Long> fetchPositionsById = new HashMap<>();
        for (HistoryRecord record : mailbox.history) {
            Verb verb = record.getVerb();
            if (isCancelled(record)) {
                replaceablePositions.add(record.getPosition());
            } else if (verb.hasDeliver() && mayHaveSeveralTargets(record)) {
                replaceablePositions.add(getEmailId(record).value());
            } else if (verb.getFollowUp().getReplacedMessageId() != 0) {
                emailIdsByShownId.remove(new MessageId(verb.getFollowUp().getReplacedMessageId()));
            }
            verb.getCutover().getDiff().getChangesList().stream()
                    .filter(change -> !change.hasAfter())
                    .filter(change -> record.getPosition() != mailbox.position)
                    .forEach(change -> replaceableIds.add(new MessageId(change.getMessageId())));
            for (NamedMessage named : verb.getMessagesList()) {
                MessageId id = new MessageId(named.getMessageId());
                EmailId emailId = new EmailId(named.getEmailId());
                if (verb.hasFetch()) {
                    emailIdsByShownId.put(id, emailId);
                    fetchPositionsById.put(id, record.getPosition());
                } else if (Verbs.isRemoval(verb)) {
                    replaceableIds.add(id);
                    if (!isCancelled(record)) {
                        emailIdsByShownId.remove(id);
                        removalPositionsByOriginal.put(mailbox.findOriginal(emailId), record.getPosition());
                    }
                }
            }
        }
        emailIdsByShownId.forEach((id, emailId) -> {
            Message message = mailbox.state.getMessage(id);
            if (message != null) {
                assertEquals(emailId, message.emailId(), "the email of the shown message " + id);
                return;
            }
            assertTrue(
                    replaceableIds.contains(id) || replaceablePositions.contains(id.getPosition()),
                    "the shown message " + id + " is missing");
            EmailId original = mailbox.findOriginal(emailId);
            assertTrue(
                    removalPositionsByOriginal.getOrDefault(original, 0L) > fetchPositionsById.get(id)
                            || mailbox.state.listMessages().stream()
                                    .anyMatch(other -> mailbox.findOriginal(other.emailId())
                                            .equals(original)),
                    "no message has the bytes of the shown message " + id);
        });
    }

    /** Decides between {@code filter} and {@code verb-cancelled}, where UndoPropertyTest can accept either. */
    void checkReasons(MailboxDiff diff) {
        List<HistoryRecord> cancelledRecords = mailbox.history.stream()
                .filter(record -> cancelsVerb(newRepair, record))
                .toList();
        for (ChangeRecord change : diff.getChangesList()) {
            MessageId id = new MessageId(change.getMessageId());
            if (change.getReason() == ChangeReason.CHANGE_REASON_FILTER) {
                // A verb that an earlier repair also cancels can precede the family's start.
                boolean hasNewlyCancelledVerb = cancelledRecords.stream()
                        .filter(record -> namesOrCreatesMessage(record, id))
                        .anyMatch(record -> mailbox.committedRepairs.stream()
                                        .filter(repair -> cancelsVerb(repair, record))
                                        .count()
                                == 1);
                assertTrue(newRepair.filterRange() != null && !hasNewlyCancelledVerb, "reason=filter for " + id);
            } else if (change.getReason() == ChangeReason.CHANGE_REASON_VERB_CANCELLED) {
                assertTrue(
                        newRepair.filterRange() == null
                                || cancelledRecords.stream().anyMatch(record -> mayChangeMessage(record, id)),
                        "reason=verb-cancelled for " + id);
            }
        }
    }

    /** An email is marked as discarded exactly if the verdicts in force discard its delivery and every repeat. */
    void checkDiscardedEmails() {
        Set<EmailId> expectedIds = new HashSet<>();
        for (HistoryRecord record : mailbox.history) {
            if (record.getVerb().hasDeliver()) {
                EmailId emailId = getEmailId(record);
                if (getVerdictInForce(record).getTargetsCount() > 0) {
                    expectedIds.remove(emailId);
                } else if (emailId.value() == record.getPosition()) {
                    expectedIds.add(emailId);
                }
            }
        }
        assertEquals(expectedIds, Set.copyOf(mailbox.state.getDiscardedEmails()), "discarded emails");
    }

    /** Returns the messages whose live folder the repaired timeline lacks at some cutover, be it an earlier one. */
    private Set<MessageId> findIdsWithoutFolderAtCutover() {
        Set<MessageId> ids = new HashSet<>();
        Set<String> repairedFolders = new HashSet<>(new TestMailbox().getFolderNames());
        Map<MessageId, String> liveFoldersById = new HashMap<>();
        for (HistoryRecord record : mailbox.history) {
            Verb verb = record.getVerb();
            if (verb.hasCutover()) {
                liveFoldersById.keySet().stream()
                        .filter(id -> !repairedFolders.contains(liveFoldersById.get(id)))
                        .forEach(ids::add);
            } else if (verb.hasRenameFolder()) {
                var rename = verb.getRenameFolder();
                liveFoldersById.replaceAll(
                        (_, folder) -> folder.equals(rename.getSource()) ? rename.getDestination() : folder);
            }
            for (MessageImages images : LiveImages.list(record)) {
                MessageId id = new MessageId(images.getMessageId());
                if (images.hasAfter()) {
                    liveFoldersById.put(id, images.getAfter().getFolder());
                } else if (!images.getUnchanged()) {
                    liveFoldersById.remove(id);
                }
            }
            if (!isCancelled(record)) {
                updateFolders(repairedFolders, record);
            }
        }
        return ids;
    }

    /** Applies rule 1 to {@code folders}. */
    private void updateFolders(Set<String> folders, HistoryRecord record) {
        Verb verb = record.getVerb();
        if (verb.hasDeliver()) {
            getVerdictInForce(record).getTargetsList().stream()
                    .filter(target -> target.getCreate())
                    .forEach(target -> folders.add(target.getFolder()));
        } else if (verb.hasCreateFolder()) {
            folders.add(verb.getCreateFolder().getName());
        } else if (verb.hasAppend()) {
            folders.add(verb.getAppend().getFolder());
        } else if (verb.hasCopy()) {
            folders.add(verb.getCopy().getDestination());
        } else if (verb.hasMove()) {
            folders.add(verb.getMove().getDestination());
        } else if (verb.hasRenameFolder()) {
            folders.remove(verb.getRenameFolder().getSource());
            folders.add(verb.getRenameFolder().getDestination());
        } else if (verb.hasDeleteFolder() && !verb.getDeleteFolder().getPartial()) {
            folders.remove(verb.getDeleteFolder().getName());
        }
    }

    private Verdict getVerdictInForce(HistoryRecord delivery) {
        return evaluateFilters(streamRepairsInForce(delivery), delivery)
                .findFirst()
                .orElse(delivery.getVerb().getDeliver().getVerdict());
    }

    private boolean mayHaveSeveralTargets(HistoryRecord delivery) {
        return delivery.getVerb().getDeliver().getVerdict().getTargetsCount() > 1
                || evaluateFilters(mailbox.committedRepairs.stream(), delivery)
                        .anyMatch(verdict -> verdict.getTargetsCount() > 1);
    }

    private Stream<Verdict> evaluateFilters(Stream<Repair> repairs, HistoryRecord delivery) {
        return repairs.filter(repair -> repair.filtersDelivery(delivery.getPosition()))
                .map(repair -> mailbox.filters.get(repair.undo()).apply(getEmailId(delivery)));
    }

    private Stream<Repair> streamRepairsInForce(HistoryRecord record) {
        return cutoverPositionsByRepair.keySet().stream()
                .filter(repair -> record.getPosition() < cutoverPositionsByRepair.get(repair));
    }

    private boolean isCancelled(HistoryRecord record) {
        return streamRepairsInForce(record).anyMatch(repair -> cancelsVerb(repair, record));
    }

    private static boolean cancelsVerb(Repair repair, HistoryRecord record) {
        return Verbs.isCancellable(record.getVerb())
                && (repair.cancelledOperations().contains(record.getOperationId())
                        || (repair.cancelledClients().contains(record.getClientAddress())
                                && repair.clientRange().contains(record.getPosition())));
    }

    private static boolean mayChangeMessage(HistoryRecord record, MessageId id) {
        return namesOrCreatesMessage(record, id)
                || LiveImages.list(record).stream().anyMatch(images -> images.getMessageId() == id.value());
    }

    private static boolean namesOrCreatesMessage(HistoryRecord record, MessageId id) {
        return record.getPosition() == id.getPosition()
                || record.getVerb().getMessagesList().stream().anyMatch(named -> named.getMessageId() == id.value());
    }

    private static EmailId getEmailId(HistoryRecord delivery) {
        return Verbs.getEmailId(delivery.getPosition(), delivery.getVerb().getDeliver());
    }
}
