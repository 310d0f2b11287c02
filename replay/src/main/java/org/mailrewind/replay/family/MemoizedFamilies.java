package org.mailrewind.replay.family;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.FragmentedRecord;
import org.mailrewind.replay.FragmentedRecord.Operand;
import org.mailrewind.replay.LiveImages;
import org.mailrewind.replay.RecordFragment;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.replay.family.FamilyStep.CutoverStep;
import org.mailrewind.replay.family.FamilyStep.DeliveryStep;
import org.mailrewind.replay.family.FamilyStep.VerbStep;
import org.mailrewind.replay.family.FamilyTrie.Node;
import org.mailrewind.replay.family.FamilyTrie.Result;
import org.mailrewind.replay.plan.FolderHistory;
import org.mailrewind.replay.plan.Planner.PlannedDelivery;

/**
 * The families of one mailbox whose state is only a node of a {@link FamilyTrie}: each has one email, delivered in the window to
 * at most one folder, and has had only uncancelled verbs and cutovers on that message. For anything else the {@link FamilyTable}
 * <em>expands</em> the family to a {@link FamilyReplay}, by running the rules on the node's steps.
 *
 * <p>The plan has each folder that those steps mention, because a verb that removes a folder expands the families that do.
 */
public final class MemoizedFamilies {
    private static final DeliveredMessage UNFETCHED_MESSAGE =
            new DeliveredMessage(1, ShownLevel.SHOWN_LEVEL_NONE, 0, 0, 0);

    private static final CutoverStep NO_CHANGE = new CutoverStep(null, false);

    private static final class Entry {
        final long emailId;

        /** As of the delivery. */
        final @Nullable DeliveredMessage delivered;

        Node node;
        long lastPosition;

        Entry(long emailId, @Nullable DeliveredMessage delivered, Node node) {
            this.emailId = emailId;
            this.delivered = delivered;
            this.node = node;
        }

        Result getResult() {
            return Objects.requireNonNull(node.result);
        }
    }

    private final ReplayContext context;
    private final EditionIndex editions;
    private final Long2ObjectMap<Entry> entriesByEmail = new Long2ObjectOpenHashMap<>(8, Hash.FAST_LOAD_FACTOR);
    private long addedNodeCount;

    MemoizedFamilies(ReplayContext context, EditionIndex editions) {
        this.context = context;
        this.editions = editions;
    }

    /** Estimates the heap that does not follow from {@link ReplayContext#messageCount}. */
    long estimateSizeBytes() {
        return FamilyTrie.NODE_SIZE_BYTES * addedNodeCount;
    }

    boolean isEmpty() {
        return entriesByEmail.isEmpty();
    }

    boolean hasEmail(long emailId) {
        return entriesByEmail.containsKey(emailId);
    }

    long[] listEmailIds() {
        return entriesByEmail.keySet().toLongArray();
    }

    long[] listFolderUsers(String folder) {
        return entriesByEmail.values().stream()
                .filter(entry -> entry.node.mentionsFolder(folder))
                .mapToLong(entry -> entry.emailId)
                .toArray();
    }

    /** Returns whether the email's family is here, and has had the record at {@code position}. */
    boolean hasReplayed(long emailId, long position) {
        Entry entry = entriesByEmail.get(emailId);
        return entry != null && entry.lastPosition == position;
    }

    /** Adds the family of the planned current record, and replays that record. Returns false if it cannot be memoized. */
    boolean tryAddFamily(RecordOutline outline, PlannedDelivery planned, @Nullable DeliveredMessage delivered) {
        FamilyTrie trie = context.trie;
        DeliveryOutline delivery = outline.readDelivery();
        long emailId = delivery.getPosition();
        if (trie == null
                || delivery.getFolderCount() > 1
                || delivery.followsRefusal()
                || !context.plan.getOpenRepair().refiltersDeliveries()
                || emailId <= context.plan.getReasonStartPosition()
                || context.planner.getSpans().hasSpanOfOlderRules()) {
            return false;
        }
        List<Placement> placements = context.planner.findPlacements(delivery);
        FragmentedRecord record = findFragments(outline);
        if (record == null || record.operands().size() != delivery.getFolderCount()) {
            return false;
        }
        RecordFragment images = record.operands().isEmpty()
                ? null
                : record.operands().getFirst().images();
        FamilyStep step = new DeliveryStep(record.action(), images, planned, placements);
        Entry entry = new Entry(emailId, delivered, trie.root);
        if (!tryAdvance(entry, step, emailId)) {
            return false;
        }
        entriesByEmail.put(emailId, entry);
        return true;
    }

    /** Replays the record for as many families as possible. Returns true only if it concerns no other family here. */
    boolean tryReplayRecord(RecordOutline outline) {
        Verb.ActionCase action = outline.getAction();
        if (action != Verb.ActionCase.FETCH
                && action != Verb.ActionCase.SET_FLAGS
                && action != Verb.ActionCase.MOVE
                && action != Verb.ActionCase.EXPUNGE) {
            return action == Verb.ActionCase.DELIVER && outline.isSummarized();
        }
        for (int index = 0; index < outline.getImageCount(); index++) {
            if (entriesByEmail.containsKey(outline.getEmailId(index))) {
                return tryReplayOperands(outline);
            }
        }
        return true;
    }

    private boolean tryReplayOperands(RecordOutline outline) {
        FragmentedRecord record = findFragments(outline);
        if (record == null) {
            return false;
        }
        boolean namesSeveral = outline.getAction() == Verb.ActionCase.SET_FLAGS && record.countNamedMessages() > 1;
        boolean isComplete = true;
        for (int index = 0; index < record.operands().size(); index++) {
            Operand operand = record.operands().get(index);
            Entry entry = entriesByEmail.get(operand.emailId());
            if (entry != null) {
                RecordFragment named = operand.namedMessage();
                isComplete &= named != null
                        && operand.messageId() == MessageId.of(entry.emailId, 0).value()
                        && tryAdvance(
                                entry,
                                new VerbStep(record.action(), named, operand.images(), namesSeveral),
                                outline.getPosition());
            }
        }
        return isComplete;
    }

    /** Replays an earlier Cutover for as many families as possible, and returns the emails of the others. */
    LongList replayCutover(HistoryRecord record) {
        MailboxDiff diff = record.getVerb().getCutover().getDiff();
        if (diff.getDeleted() || record.getLayoutEventsCount() > 0) {
            return new LongArrayList(entriesByEmail.keySet());
        }
        Long2ObjectMap<CutoverStep> stepsByEmail = new Long2ObjectOpenHashMap<>();
        LongSet unsuitableIds = new LongOpenHashSet(0);
        for (boolean isHidden : new boolean[] {false, true}) {
            for (ChangeRecord change : isHidden ? diff.getHiddenChangesList() : diff.getChangesList()) {
                long emailId = change.getEmailId();
                if (hasEmail(emailId)
                        && change.getMessageId() == MessageId.of(emailId, 0).value()) {
                    stepsByEmail.put(
                            emailId,
                            new CutoverStep(
                                    change.toBuilder()
                                            .clearMessageId()
                                            .clearEmailId()
                                            .build(),
                                    isHidden));
                } else if (hasEmail(emailId)) {
                    unsuitableIds.add(emailId);
                }
            }
        }
        for (Entry entry : entriesByEmail.values()) {
            if (!unsuitableIds.contains(entry.emailId)
                    && !tryAdvance(entry, stepsByEmail.getOrDefault(entry.emailId, NO_CHANGE), record.getPosition())) {
                unsuitableIds.add(entry.emailId);
            }
        }
        return new LongArrayList(unsuitableIds);
    }

    private @Nullable FragmentedRecord findFragments(RecordOutline outline) {
        return context.planner.findCancellingUndo(outline) == 0 ? outline.findFragments() : null;
    }

    private boolean tryAdvance(Entry entry, FamilyStep step, long position) {
        Node next = entry.node.findChild(step);
        if (next == null) {
            next = tryAddNode(entry, step);
        }
        if (next == null || next.result == null || !hasFolders(next.newFolders)) {
            return false;
        }
        Result previous = entry.node.result;
        if (next.result.isIndexed() && (previous == null || !previous.isIndexed())) {
            editions.addEmail(entry.emailId);
        }
        context.messageCount += next.result.messageCount() - (previous == null ? 0 : previous.messageCount());
        entry.node = next;
        entry.lastPosition = position;
        return true;
    }

    private boolean hasFolders(List<String> names) {
        FolderHistory folders = context.planner.getNewPlan().getFolders();
        for (int index = 0; index < names.size(); index++) {
            if (!folders.hasFolder(names.get(index))) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Node tryAddNode(Entry entry, FamilyStep step) {
        FamilyTrie trie = Objects.requireNonNull(context.trie);
        Node parent = entry.node;
        List<String> mentioned = trie.canAddChild(parent) ? step.findFolders() : null;
        if (mentioned == null) {
            return null;
        }
        Set<String> distinct = new HashSet<>(mentioned);
        distinct.removeIf(parent::mentionsFolder);
        List<String> folders = List.copyOf(distinct);
        if (!hasFolders(folders)) {
            return null;
        }
        List<FamilyStep> steps =
                Stream.concat(parent.steps.stream(), Stream.of(step)).toList();
        boolean wasIndexed = parent.result != null && parent.result.isIndexed();
        Node child = new Node(parent, steps, folders, computeResult(entry.emailId, steps, wasIndexed));
        trie.addChild(parent, child);
        addedNodeCount++;
        return child;
    }

    /** Returns null for several repaired messages, whose guard has the email's id. */
    private @Nullable Result computeResult(long emailId, List<FamilyStep> steps, boolean wasIndexed) {
        ReplayContext scratch = new ReplayContext(context.plan, context.planner, null);
        FamilyReplay family = replaySteps(emailId, steps, UNFETCHED_MESSAGE, scratch);
        FamilyResult result = family.computeResult(scratch);
        if (result.repaired().getMessageCount() > 1) {
            return null;
        }
        ChangeRecordBuilder records = new ChangeRecordBuilder(scratch.reasons, false, false);
        MailboxDiff.Builder diff = MailboxDiff.newBuilder();
        result.visitMessages(message -> records.addRecord(result, message.id(), diff));
        UnchangedEmail unchanged = null;
        for (ChangedVerdicts.Entry verdict : scratch.changedVerdicts.getEntries()) {
            unchanged = records.describeIfUnchanged(verdict, result);
        }
        return new Result(
                diff.build(),
                unchanged,
                family.delivered == null ? null : family.delivered.shown(),
                wasIndexed || family.findUnprotectedMessage() != null,
                !result.live().isEmpty(),
                family.getMessageCount());
    }

    private static FamilyReplay replaySteps(
            long emailId, List<FamilyStep> steps, @Nullable DeliveredMessage delivered, ReplayContext target) {
        DeliveryStep delivery = (DeliveryStep) steps.getFirst();
        FamilyReplay family = FamilyReplay.startAtDelivery(emailId, delivery.planned(), delivered, target);
        target.assumesFoldersExist = true;
        for (FamilyStep step : steps) {
            HistoryRecord record = step.buildRecord(emailId);
            FamilyRecord part = new FamilyRecord(family);
            List<MessageImages> images = LiveImages.list(record);
            if (!images.isEmpty()) {
                part.images.add(images.getFirst());
            }
            switch (step) {
                case DeliveryStep _ -> {
                    part.createsEmail = true;
                    part.placements = delivery.placements();
                }
                case VerbStep _ -> part.ordinals.add(0);
                case CutoverStep _ ->
                    target.changedVerdicts.observeCutover(
                            record.getVerb().getCutover().getDiff());
            }
            if (!family.tryReplayLocally(record, part, 0, target)) {
                family.replayRecord(record, part, 0, target);
            }
        }
        target.assumesFoldersExist = false;
        return family;
    }

    /** Removes the email's family and returns its expansion, or null if it is not here. */
    @Nullable
    FamilyReplay takeFamily(long emailId) {
        Entry entry = entriesByEmail.remove(emailId);
        if (entry == null) {
            return null;
        }
        context.messageCount -= entry.getResult().messageCount();
        FamilyReplay family = replaySteps(emailId, entry.node.steps, entry.delivered, context);
        family.editionIndex = entry.getResult().isIndexed() ? editions : null;
        return family;
    }

    /** Returns {@link FamilyReplay#delivered}, or null if the email's family is not here. */
    @Nullable
    DeliveredMessage findDeliveredMessage(long emailId) {
        Entry entry = entriesByEmail.get(emailId);
        ShownLevel shown = entry == null ? null : entry.getResult().shown();
        return entry == null || entry.delivered == null || shown == null ? null : entry.delivered.withShown(shown);
    }

    /** Precondition: the email's family is here. */
    List<MessageId> listLiveMessageIds(long emailId) {
        return entriesByEmail.get(emailId).getResult().hasLiveMessage() ? List.of(MessageId.of(emailId, 0)) : List.of();
    }

    /** Adds the ids of the messages that have a change record, reported or hidden, in any order. */
    public void addChangedIds(LongList messageIds) {
        for (Entry entry : entriesByEmail.values()) {
            MailboxDiff diff = entry.getResult().diff();
            for (int index = 0; index < diff.getChangesCount(); index++) {
                messageIds.add(translateMessageId(diff.getChanges(index), entry.emailId));
            }
            for (int index = 0; index < diff.getHiddenChangesCount(); index++) {
                messageIds.add(translateMessageId(diff.getHiddenChanges(index), entry.emailId));
            }
        }
    }

    /** Adds the message's change record to {@code output}, if it has one. Returns false if its family is not here. */
    public boolean tryAddRecord(MessageId id, MailboxDiff.Builder output) {
        Entry entry = entriesByEmail.get(id.getPosition());
        if (entry == null) {
            return false;
        }
        MailboxDiff diff = entry.getResult().diff();
        for (int index = 0; index < diff.getChangesCount(); index++) {
            if (translateMessageId(diff.getChanges(index), entry.emailId) == id.value()) {
                output.addChanges(translateRecord(diff.getChanges(index), id));
            }
        }
        for (int index = 0; index < diff.getHiddenChangesCount(); index++) {
            if (translateMessageId(diff.getHiddenChanges(index), entry.emailId) == id.value()) {
                output.addHiddenChanges(translateRecord(diff.getHiddenChanges(index), id));
            }
        }
        return true;
    }

    public void addUnchangedEmails(List<UnchangedEmail> emails) {
        for (Entry entry : entriesByEmail.values()) {
            UnchangedEmail email = entry.getResult().unchangedEmail();
            if (email != null) {
                emails.add(new UnchangedEmail(
                        new EmailId(entry.emailId),
                        email.oldFolder(),
                        email.newFolder(),
                        email.reason(),
                        email.folders()));
            }
        }
    }

    private static long translateMessageId(ChangeRecord change, long emailId) {
        return MessageId.of(emailId, new MessageId(change.getMessageId()).getOrdinal())
                .value();
    }

    private static ChangeRecord translateRecord(ChangeRecord change, MessageId id) {
        return change.toBuilder()
                .setMessageId(id.value())
                .setEmailId(id.getPosition())
                .build();
    }
}
