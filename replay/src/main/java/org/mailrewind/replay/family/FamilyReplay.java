package org.mailrewind.replay.family;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Guard;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.Family;
import org.mailrewind.model.rules.FamilyTimeline;
import org.mailrewind.model.rules.FamilyVerb;
import org.mailrewind.model.rules.RuleContext;
import org.mailrewind.replay.plan.Planner.PlannedDelivery;
import org.mailrewind.replay.plan.Spans;

/** One family on the live and on the repaired timeline. It needs the plan and its own records, and nothing of other families. */
final class FamilyReplay {
    /** The rules' view of the mailbox at the new cutover, which a later record can still change. */
    private record CutoverContext(ReplayContext replay, Set<MessageId> returnedIds) implements RuleContext {
        @Override
        public boolean hasFolder(String name) {
            return replay.planner.getNewPlan().getFolders().hasFolderAfter(name, Long.MAX_VALUE);
        }

        @Override
        public long getContentId(EmailId emailId) {
            return replay.getContentId(emailId);
        }

        @Override
        public void reportEvent(MessageId id, Event event) {
            returnedIds.add(id);
        }
    }

    final long firstEmailId;

    /** The first replayed position. */
    final long startPosition;

    int emailCount;

    /** If false, the family keeps its live state, and is followed only for a report. */
    boolean isAffected;

    /** The live row of the first email's only delivered message, while the history tells all of it. */
    @Nullable
    DeliveredMessage delivered;

    /** {@link FamilyTable}'s scratch space while it splits a record. */
    @Nullable
    FamilyRecord pendingRecord;

    /** The index that has this family, or null. */
    @Nullable
    EditionIndex editionIndex;

    private final FamilyTimeline timeline;
    private Family live;
    private boolean hasRecordInEarlierReleaseSpan;
    private boolean hasRecordInOlderRulesSpan;
    private boolean hasEarlierReleaseProtection;

    /** Kept only for several messages, whose change records are asked for one by one. */
    private @Nullable FamilyResult cachedResult;

    /** Whether a result was computed that the plan's folders can change. A local replay leaves most of it in use. */
    private boolean resultDependsOnFolders;

    /** @param live the live family before {@code startPosition} */
    FamilyReplay(long firstEmailId, int emailCount, long startPosition, Family live, ReplayContext context) {
        this.firstEmailId = firstEmailId;
        this.emailCount = emailCount;
        this.startPosition = startPosition;
        this.live = live;
        this.timeline = FamilyTimeline.startReplay(live, context);
        context.messageCount += getMessageCount();
    }

    /** Returns the family of an email before its first delivery, which is the next record that it must get. */
    static FamilyReplay startAtDelivery(
            long emailId, PlannedDelivery planned, @Nullable DeliveredMessage delivered, ReplayContext context) {
        FamilyReplay family = new FamilyReplay(emailId, 1, emailId, new Family(), context);
        family.isAffected = planned.isAffected();
        family.delivered = delivered;
        if (planned.change() != null) {
            context.changedVerdicts.addDelivery(new EmailId(emailId), planned.change());
        }
        return family;
    }

    /** Replays a record that changes only the flags of {@code part.images}, or else returns false. */
    boolean tryReplayLocally(HistoryRecord record, FamilyRecord part, long cancellingUndo, ReplayContext context) {
        if ((!record.getVerb().hasFetch() && !record.getVerb().hasSetFlags())
                || part.deletesEdition
                || part.images.size() != part.ordinals.size()) {
            return false;
        }
        for (int ordinal : part.ordinals) {
            if (record.getVerb().getMessages(ordinal).hasPendingReturn()) {
                return false;
            }
        }
        FamilyVerb verb = part.createVerb(record, live);
        if (!timeline.tryReplayLocally(
                verb, cancellingUndo != 0, live, context.selectRecord(record.getPosition(), timeline.getFamily()))) {
            return false;
        }
        LiveFamilies.applyImages(live, part.images, context);
        readEarlierReleaseState(verb, part, live, context);
        observeImages(record.getVerb(), part, cancellingUndo == context.openUndo, context);
        cachedResult = null;
        return true;
    }

    private void observeImages(Verb verb, FamilyRecord part, boolean isCancelledByOpenUndo, ReplayContext context) {
        for (MessageImages images : part.images) {
            context.reasons.recordImages(images, verb, isCancelledByOpenUndo);
            context.changedVerdicts.observeImages(images, verb);
            updateDelivered(verb, images);
        }
    }

    void replayRecord(HistoryRecord record, FamilyRecord part, long cancellingUndo, ReplayContext context) {
        RuleContext rules = context.selectRecord(record.getPosition(), timeline.getFamily());
        FamilyVerb verb = part.createVerb(record, live);
        Family after = LiveFamilies.applyRecord(live, record, part.images, context);
        readEarlierReleaseState(verb, part, after, context);
        observeImages(record.getVerb(), part, cancellingUndo == context.openUndo, context);
        if (record.getVerb().hasCutover() || record.getVerb().hasRenameFolder()) {
            delivered = null;
        }
        if (cancellingUndo != 0 && part.createsEmail && record.getOperationId() != 0) {
            revokeImport(new EmailId(record.getPosition()), cancellingUndo, context);
        } else if (part.createsEmail && record.getVerb().hasAppend() && record.getOperationId() == 0) {
            timeline.recordUpload(new EmailId(record.getPosition()));
        }
        context.messageCount -= getMessageCount();
        if (cancellingUndo == 0 && HistoryRecords.isImportConfirmation(record)) {
            verb.operands()
                    .forEach(operand -> timeline.confirmImport(
                            Objects.requireNonNull(live.findMessage(operand.id()))
                                    .emailId(),
                            rules));
        }
        timeline.replayRecord(verb, cancellingUndo != 0, part.deletesEdition, live, after, rules);
        live = after;
        context.messageCount += getMessageCount();
        cachedResult = null;
    }

    /** Rule 13. The owner may rely on the import of bytes that the live mailbox already had. */
    private void revokeImport(EmailId id, long cancellingUndo, ReplayContext context) {
        if (context.planner.getSpans().hasCutoverBefore(cancellingUndo, RulesVersion.V5)) {
            // Earlier versions also exempt an import into a family without a live message.
            if (id.value() == firstEmailId || timeline.isRevoked(new EmailId(firstEmailId))) {
                timeline.revokeEmail(id);
            }
        } else if (live.listMessages().stream()
                .map(Message::emailId)
                .noneMatch(other ->
                        !timeline.isRevoked(other) && context.getContentId(other) == context.getContentId(id))) {
            timeline.revokeEmail(id);
        }
    }

    FamilyResult computeResult(ReplayContext context) {
        if (!isAffected) {
            return new FamilyResult(live, live, null, Set.of(), false);
        }
        if (cachedResult != null) {
            return cachedResult;
        }
        CutoverContext cutover = new CutoverContext(context, new HashSet<>(0));
        Family repaired = timeline.computeCutoverResult(live, cutover);
        FamilyResult result =
                new FamilyResult(live, repaired, repaired.computeStoredGuard(), cutover.returnedIds(), true);
        cachedResult = getMessageCount() > 1 || timeline.hasSavedImages() ? result : null;
        resultDependsOnFolders = cachedResult != null;
        return result;
    }

    /** Returns a message that is kept live while the repaired family has neither a kept one nor a guard, or null. */
    @Nullable
    Message findUnprotectedMessage() {
        Family repaired = timeline.getFamily();
        return repaired.getGuard() != null || repaired.hasKeptMessage() || !live.hasKeptMessage()
                ? null
                : live.listMessages().stream()
                        .filter(Message::isKept)
                        .findFirst()
                        .orElseThrow();
    }

    /** Returns whether a result is in use that a change of the plan's folders can outdate. */
    boolean discardCachedResult() {
        boolean wasInUse = resultDependsOnFolders;
        cachedResult = null;
        resultDependsOnFolders = false;
        return wasInUse;
    }

    /** Returns false if the rules of an earlier release may have shaped the live family. */
    boolean isVerifiable() {
        return !hasRecordInOlderRulesSpan && !hasEarlierReleaseProtection;
    }

    List<Message> listLiveMessages() {
        return live.listMessages();
    }

    /** Returns the family's size for memory estimates, which is at least 1. */
    int getMessageCount() {
        return Math.max(1, Math.max(live.getMessageCount(), timeline.getFamily().getMessageCount()));
    }

    /** Visits every message that can have a change record, possibly several times. */
    void visitMessages(Consumer<Message> visitor) {
        live.listMessages().forEach(visitor);
        timeline.visitRetainedMessages(visitor);
    }

    /** Visits each folder on which a RenameFolder, DeleteFolder or ConfirmSeen can concern the family. */
    void visitFolders(Consumer<String> visitor) {
        live.visitFolders(visitor);
        timeline.visitFolders(visitor);
    }

    /** Takes over the protection that an earlier release gave, unless the present rules have replayed its cause. */
    private void readEarlierReleaseState(FamilyVerb verb, FamilyRecord part, Family after, ReplayContext context) {
        Spans spans = context.planner.getSpans();
        if (spans.isInSpanOfOlderRules(verb.position()) && !(verb.verb().hasCutover() && part.images.isEmpty())) {
            hasRecordInOlderRulesSpan = true;
            hasRecordInEarlierReleaseSpan |= spans.isInSpanOfEarlierRelease(verb.position(), _ -> true);
        }
        Guard adopted = verb.verb().hasAdoptGuards() ? after.getGuard() : null;
        for (int index = 0; index < part.ordinals.size() && live.getGuard() == null; index++) {
            adopted = LiveFamilies.convertPendingReturn(verb.verb().getMessages(part.ordinals.get(index)), context);
            live.setGuard(adopted);
        }
        hasEarlierReleaseProtection |= (adopted != null && !verb.verb().hasAdoptGuards())
                || (verb.isForwarded() && !spans.followsCurrentCutover(verb.position()));
        if (adopted != null && timeline.getFamily().getGuard() == null && !hasRecordInEarlierReleaseSpan) {
            timeline.getFamily().setGuard(adopted);
        }
    }

    private void updateDelivered(Verb verb, MessageImages images) {
        if (delivered == null
                || verb.hasDeliver()
                || images.getMessageId() != MessageId.of(firstEmailId, 0).value()) {
            return;
        }
        boolean keepsUid = !verb.hasMove()
                && !images.getReturned()
                && (images.getUnchanged()
                        || images.getAfter()
                                .getFolder()
                                .equals(images.getBefore().getFolder()));
        delivered = keepsUid ? delivered.withShown(verb.getFetch().getLevel()) : null;
    }
}
