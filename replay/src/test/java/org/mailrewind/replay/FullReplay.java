package org.mailrewind.replay;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.MailboxState;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RuleListener;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.UndoRules;
import org.mailrewind.model.VerbApplier;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/**
 * The oracle for streaming replay: applies a mailbox's whole history to an empty mailbox. It shares the applier with
 * the product, but has no rewind point or fast path, and reads images only where a rule refers to the live mailbox.
 */
final class FullReplay implements RuleListener {
    final InMemoryMailbox state = new InMemoryMailbox();
    final Set<MessageId> seenIds = new HashSet<>();
    final Set<Long> repeatedEmails = new HashSet<>();

    final List<HistoryRecord> appliedRecords = new ArrayList<>();

    private final Repair open;
    private final Map<MessageId, ChangeReason> ruleReasons = new HashMap<>();
    private final Set<MessageId> idsOfCancelledVerbs = new HashSet<>();
    private final InputRecorder inputs = new InputRecorder();
    private boolean countsReasons;

    FullReplay(TestMailbox mailbox, Repair open) {
        this.open = open;
        long lastOldUndo = mailbox.history.stream()
                .filter(record -> findCutoverVersion(record) != RulesVersion.V3)
                .mapToLong(record -> record.getVerb().getCutover().getUndo())
                .reduce(mailbox.rulesVersion == RulesVersion.V3 ? 0 : open.undo(), Math::max);
        Map<Repair, Long> repairEnds = findRepairEnds(mailbox, open.undo());
        Map<Repair, Long> earlierRepairEnds = findRepairEnds(mailbox, lastOldUndo);
        long revertedStart = findRevertedStart(mailbox, open);
        VerbApplier applier = new VerbApplier(
                new UndoRules(),
                observeState(),
                this,
                undo -> repairEnds.keySet().stream().noneMatch(repair -> repair.undo() == undo));
        Map<Long, String> liveFolders = new HashMap<>();
        for (HistoryRecord record : mailbox.history) {
            long position = record.getPosition();
            Verb verb = record.getVerb();
            List<MessageImages> images = LiveImages.list(record);
            images.forEach(image ->
                    liveFolders.put(image.getMessageId(), image.getBefore().getFolder()));
            RulesVersion version = findRulesVersion(mailbox, position).resolveForVerb(verb, liveFolders::get);
            RulesVersion upgradedVersion = RulesVersion.V3.resolveForVerb(verb, liveFolders::get);
            images.stream()
                    .filter(image -> !image.hasAfter() && !image.getUnchanged())
                    .forEach(image -> liveFolders.remove(image.getMessageId()));
            List<Repair> repairs = repairEnds.keySet().stream()
                    .filter(repair -> position > repair.rewindPosition() && position < repairEnds.get(repair))
                    .toList();
            boolean isCancelledNow = repairs.contains(open) && isCancelled(open, record);
            countsReasons |= isCancelledNow
                    || position > revertedStart
                    || (repairs.contains(open)
                            && open.filterRange() != null
                            && position > open.filterRange().after());
            if (Verbs.isClientVerb(verb)) {
                seenIds.addAll(listNamedAndCreated(record));
            }
            if (isCancelledNow) {
                idsOfCancelledVerbs.addAll(listNamedAndCreated(record));
            }
            List<Repair> earlierRepairs = earlierRepairEnds.keySet().stream()
                    .filter(repair -> position > repair.rewindPosition() && position < earlierRepairEnds.get(repair))
                    .toList();
            List<Repair> oldRepairs = repairs.stream()
                    .filter(repair -> repair.undo() <= lastOldUndo)
                    .toList();
            List<Repair> toggledRepairs = Stream.concat(earlierRepairs.stream(), oldRepairs.stream())
                    .filter(repair -> earlierRepairs.contains(repair) != oldRepairs.contains(repair))
                    .toList();
            boolean mayUpgrade = findRulesVersion(mailbox, position) != RulesVersion.V3;
            if (mayUpgrade
                    && (isCancelled(repairs, record) != isCancelled(oldRepairs, record)
                            || isCancelled(toggledRepairs, record))) {
                images.forEach(image -> applier.getMarks().upgradeEmail(new EmailId(image.getEmailId())));
            }
            List<MessageId> sourceIds = verb.getMessagesList().stream()
                    .flatMap(named -> applier.getMarks().listCopyGroupIds(new MessageId(named.getMessageId())).stream())
                    .toList();
            if (isCancelled(repairs, record)) {
                long cancellingUndo = repairs.stream()
                        .filter(repair -> isCancelled(List.of(repair), record))
                        .mapToLong(Repair::undo)
                        .max()
                        .orElseThrow();
                applier.skipCancelled(record, findRulesVersion(mailbox, position), cancellingUndo);
                inputs.skipCancelled(record);
                continue;
            }
            appliedRecords.add(record);
            if (verb.hasDeliver()) {
                repeatedEmails.add(verb.getDeliver().getRepeatOf());
                EmailId emailId = Verbs.getEmailId(position, verb.getDeliver());
                Verdict verdict = findVerdict(mailbox, repairs, record)
                        .orElse(verb.getDeliver().getVerdict());
                Verdict oldVerdict = findVerdict(mailbox, oldRepairs, record)
                        .orElse(verb.getDeliver().getVerdict());
                if (mayUpgrade
                        && (emailId.value() == position || state.isDiscarded(emailId))
                        && (!resolveFolders(verdict).equals(resolveFolders(oldVerdict))
                                || findVerdict(mailbox, toggledRepairs, record).isPresent())) {
                    applier.getMarks().upgradeEmail(emailId);
                }
                applier.applyDelivery(record, verdict, version);
            } else if (verb.hasConfirmSeen()) {
                applier.apply(convertToSetFlags(mailbox, record), version, upgradedVersion);
            } else {
                applier.apply(record, version, upgradedVersion);
            }
            if (verb.hasCutover() && mailbox.rulesVersion.isAtLeast(RulesVersion.V3)) {
                applier.markFallbacks(verb.getCutover());
            }
            inputs.checkDeclared(record, state, sourceIds);
            if (verb.hasCutover()) {
                applier.getMarks().recordLiveMessages(id -> liveFolders.containsKey(id.value()));
            }
        }
    }

    /** Returns the end of each repair that is in force after {@code lastUndo}, latest first. */
    private Map<Repair, Long> findRepairEnds(TestMailbox mailbox, long lastUndo) {
        Map<Repair, Long> repairEnds =
                new LinkedHashMap<>(lastUndo == open.undo() ? Map.of(open, Long.MAX_VALUE) : Map.of());
        for (HistoryRecord record : mailbox.history.reversed()) {
            long undo = record.getVerb().getCutover().getUndo();
            if (undo != 0
                    && undo <= lastUndo
                    && repairEnds.keySet().stream()
                            .noneMatch(later -> later.revertedUndos().contains(undo))) {
                repairEnds.put(mailbox.committedRepairs.get((int) undo - 1), record.getPosition());
            }
        }
        return repairEnds;
    }

    private static Optional<Verdict> findVerdict(TestMailbox mailbox, List<Repair> repairs, HistoryRecord record) {
        EmailId emailId =
                Verbs.getEmailId(record.getPosition(), record.getVerb().getDeliver());
        return repairs.stream()
                .filter(repair ->
                        repair.filterRange() != null && repair.filterRange().contains(record.getPosition()))
                .findFirst()
                .map(repair -> mailbox.filters.get(repair.undo()).apply(emailId));
    }

    private Set<String> resolveFolders(Verdict verdict) {
        return verdict.getTargetsList().stream()
                .map(target -> UndoRules.resolveFolder(target, verdict, state::hasFolder))
                .collect(Collectors.toSet());
    }

    private static RulesVersion findCutoverVersion(HistoryRecord record) {
        return RulesVersion.fromStoredNumber(
                record.getVerb().getCutover().getDiff().getRulesVersion());
    }

    private static boolean isCancelled(List<Repair> repairs, HistoryRecord record) {
        return repairs.stream().anyMatch(repair -> isCancelled(repair, record));
    }

    /** Returns the SetFlags that names every message that a ConfirmSeen covered live. */
    private static HistoryRecord convertToSetFlags(TestMailbox mailbox, HistoryRecord record) {
        Verb.Builder verb =
                TestVerbs.addFlags("\\Seen").addAllMessages(mailbox.coveredMessages.get(record.getPosition()));
        verb.getSetFlagsBuilder().setSplit(true);
        return record.toBuilder().setVerb(verb).build();
    }

    /** Returns a view of {@link #state} that reports reads to {@link #inputs}, and rule 8's moves as reasons. */
    private MailboxState observeState() {
        return (MailboxState) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {MailboxState.class}, (_, method, arguments) -> {
                    inputs.recordCall(method.getName(), arguments);
                    if (method.getName().equals("mergeFolder")
                            && appliedRecords.getLast().getVerb().hasDeleteFolder()) {
                        state.listMessageIds((String) arguments[0])
                                .forEach(id -> setReason(id, ChangeReason.CHANGE_REASON_FOLDER_DELETED));
                    }
                    return method.invoke(state, arguments);
                });
    }

    /** Rule 12: returns the lowest version of the open undo and of the Cutovers from {@code position} on. */
    private static RulesVersion findRulesVersion(TestMailbox mailbox, long position) {
        return mailbox.history.stream()
                .filter(record ->
                        record.getPosition() >= position && record.getVerb().hasCutover())
                .map(FullReplay::findCutoverVersion)
                .reduce(mailbox.rulesVersion, (first, second) -> first.isAtLeast(second) ? second : first);
    }

    ChangeReason getReason(MessageId id, ChangeKind kind) {
        if (ruleReasons.containsKey(id) && kind != ChangeKind.CHANGE_KIND_REMOVED) {
            return ruleReasons.get(id);
        }
        return open.filterRange() == null || idsOfCancelledVerbs.contains(id)
                ? ChangeReason.CHANGE_REASON_VERB_CANCELLED
                : ChangeReason.CHANGE_REASON_FILTER;
    }

    @Override
    public void onReinstated(MessageId id) {
        setReason(id, ChangeReason.CHANGE_REASON_KEPT_SEEN);
    }

    @Override
    public void onProtected(MessageId id) {
        setReason(id, ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN);
    }

    @Override
    public void onRemovalRefused(MessageId id) {
        setReason(id, ChangeReason.CHANGE_REASON_DELETE_OVERRIDDEN);
    }

    private void setReason(MessageId id, ChangeReason reason) {
        if (countsReasons) {
            ruleReasons.put(id, reason);
        }
    }

    private static long findRevertedStart(TestMailbox mailbox, Repair repair) {
        return repair.revertedUndos().stream()
                .map(undo -> mailbox.committedRepairs.get(undo.intValue() - 1))
                .mapToLong(reverted -> Math.min(reverted.rewindPosition(), findRevertedStart(mailbox, reverted)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static boolean isCancelled(Repair repair, HistoryRecord record) {
        return Verbs.isCancellable(record.getVerb())
                && (repair.cancelledOperations().contains(record.getOperationId())
                        || (repair.cancelledClients().contains(record.getClientAddress())
                                && repair.clientRange().contains(record.getPosition())));
    }

    private static List<MessageId> listNamedAndCreated(HistoryRecord record) {
        Verb verb = record.getVerb();
        List<MessageId> ids = new ArrayList<>();
        verb.getMessagesList().forEach(named -> ids.add(new MessageId(named.getMessageId())));
        int createdCount = verb.hasAppend() ? 1 : verb.hasCopy() ? verb.getMessagesCount() : 0;
        for (int ordinal = 0; ordinal < createdCount; ordinal++) {
            ids.add(MessageId.of(record.getPosition(), ordinal));
        }
        return ids;
    }
}
