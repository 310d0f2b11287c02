package org.mailrewind.replay.family;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.Family;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.replay.ReplaySource;
import org.mailrewind.replay.family.FamilyLoader.Request;
import org.mailrewind.replay.plan.Differences;
import org.mailrewind.replay.plan.Planner;
import org.mailrewind.replay.plan.Planner.PlannedDelivery;

/**
 * The families of one mailbox that a replay follows. One whose first delivery differs is replayed while the records are
 * planned. Any other needs another read of the history, which {@link #finishPass} makes for all of them together.
 */
public final class Families {
    /** A verification replays families with about this many messages at a time, and keeps only those that differ. */
    private static final int VERIFIED_BATCH_MESSAGE_COUNT = 32_768;

    /** A cutover asks once for each changed message, so an unbounded family would take quadratic time. */
    private static final int MAX_LISTED_FAMILY_SIZE = 8;

    private static final int REQUEST_SIZE_BYTES = 160;

    private final ReplayPlan plan;
    private final Planner planner;
    private final RepairFilter filter;
    private final ReplayContext context;
    private final FamilyTable table;
    private final FolderUsers folderUsers;
    private final FolderUsers coveredFolderUsers;
    private final List<Request> requests = new ArrayList<>(0);

    /** Whether every live message is in a family, as the diff needs when the mailbox is deleted on one timeline only. */
    private boolean followsEveryEmail;

    public Families(ReplayPlan plan, Planner planner, RepairFilter filter, @Nullable FamilyTrie trie) {
        this.plan = plan;
        this.planner = planner;
        this.filter = filter;
        this.context = new ReplayContext(plan, planner, trie);
        this.table = new FamilyTable(context);
        this.folderUsers = new FolderUsers(context, true);
        this.coveredFolderUsers = new FolderUsers(context, false);
    }

    /** Plans the mailbox's next record, and replays it for the families that are known so far. */
    public void acceptRecord(RecordOutline outline, ReplaySource source) {
        if (outline.getAction() == Verb.ActionCase.DELIVER) {
            DeliveryOutline delivery = outline.readDelivery();
            PlannedDelivery planned = planner.planDelivery(outline, delivery);
            if (planned != null) {
                followDelivery(outline, delivery, planned);
            }
            if (planner.getSpans().precedesCutover(outline.getPosition()) && delivery.getFolderCount() == 0) {
                context.links.addDiscardedEmail(delivery.getEmailId().value());
            }
        } else if (outline.isSummarized() && planner.ignoresSummarizedVerbs()) {
            context.links.observeRecord(outline);
        } else {
            planner.planVerb(outline);
            observeVerb(outline, source);
        }
        long createdId = followsEveryEmail ? FamilyTable.findCreatedEmailId(outline.parseRecord()) : 0;
        if (createdId != 0 && table.findFamily(createdId) == null) {
            addFamily(createdId, outline.getPosition(), new Family());
        }
        table.replayRecord(outline, source);
        if (context.keywordSets.needsCollection(context.messageCount)) {
            context.keywordSets.collectGarbage(table.listFamilies().stream());
        }
    }

    /** Returns false if {@link #acceptRecord} would do nothing for a summarized verb on only this email, other than a delivery or a deletion. */
    public boolean needsEmail(long emailId) {
        return table.hasEmail(emailId) || !planner.ignoresSummarizedVerbs();
    }

    /** Replays the families that the records after {@code previousPosition} have affected or enlarged. */
    public void finishPass(long previousPosition, long lastPosition, ReplaySource source) {
        if (planner.getNewPlan().getFolders().hasChangedAfter(previousPosition)) {
            table.discardCachedResults();
        }
        Differences differences = planner.getDifferences();
        folderUsers.addAffectedEmails(differences.computeFolderStarts(), previousPosition, source);
        coveredFolderUsers.addAffectedEmails(differences.computeCoveredFolderStarts(), previousPosition, source);
        ReliedEditions.addAffectedEmails(differences, source);
        boolean startsFollowing = !followsEveryEmail
                && planner.getLiveLayout().isDeleted() != planner.getNewPlan().isDeleted();
        if (plan.isVerification() || (startsFollowing && restoresOutdatedMailbox())) {
            addEveryEmail(source);
        }
        replayAffectedFamilies(differences.takeEmailStarts(), source);
        if (startsFollowing && lastPosition < planner.getSpans().getEndPosition()) {
            followRemainingEmails(lastPosition + 1, source);
        }
    }

    /** Returns whether the mailbox returns with stored contents that may lack repairs of the old plan. */
    public boolean restoresOutdatedMailbox() {
        return planner.hasCutoverWhileDeleted()
                && planner.getLiveLayout().isDeleted()
                && !planner.getNewPlan().isDeleted();
    }

    public void visitResults(Consumer<FamilyResult> visitor) {
        table.expandFamilies();
        visitExpandedResults(visitor);
    }

    /** These have only results for a mailbox that exists on both timelines. */
    public MemoizedFamilies getMemoized() {
        return table.memoized;
    }

    /** Like {@link #visitResults}, without the families of {@link #getMemoized}. */
    public void visitExpandedResults(Consumer<FamilyResult> visitor) {
        table.listFamilies().forEach(family -> visitor.accept(family.computeResult(context)));
    }

    /** Returns null if the replay does not follow the email. */
    public @Nullable FamilyResult findResult(long emailId) {
        FamilyReplay family = table.findFamily(emailId);
        return family == null ? null : family.computeResult(context);
    }

    /** Returns the email's live messages, or null if the replay does not follow its family or that is large. */
    public @Nullable List<MessageId> findLiveMessageIds(long emailId) {
        if (table.memoized.hasEmail(emailId)) {
            return table.memoized.listLiveMessageIds(emailId);
        }
        FamilyReplay family = table.findFamily(emailId);
        return family == null || family.getMessageCount() > MAX_LISTED_FAMILY_SIZE
                ? null
                : family.listLiveMessages().stream()
                        .filter(message -> message.emailId().value() == emailId)
                        .map(Message::id)
                        .toList();
    }

    public @Nullable DeliveredMessage findDeliveredMessage(MessageId id) {
        if (table.memoized.hasEmail(id.getPosition())) {
            return id.getOrdinal() == 0 ? table.memoized.findDeliveredMessage(id.getPosition()) : null;
        }
        FamilyReplay family = table.findFamily(id.getPosition());
        return family != null && id.getOrdinal() == 0 && family.firstEmailId == id.getPosition()
                ? family.delivered
                : null;
    }

    /** Returns the email id of each message of the families that have changed since the last call, or null for the first call. */
    public @Nullable Long2LongMap takeTouchedMessages() {
        TouchedMessages messages = table.touchedMessages;
        table.touchedMessages = new TouchedMessages();
        return messages == null ? null : messages.computeEmailIds(context);
    }

    public ChangeReasons getReasons() {
        return context.reasons;
    }

    public ChangedVerdicts getChangedVerdicts() {
        return context.changedVerdicts;
    }

    public long getMessageCount() {
        return context.messageCount;
    }

    /** Estimates the heap that does not follow from {@link #getMessageCount}. */
    public long estimateOtherBytes() {
        return context.keywordSets.getSizeBytes()
                + table.memoized.estimateSizeBytes()
                + context.links.estimateSizeBytes()
                + context.reasons.estimateSizeBytes()
                + (long) REQUEST_SIZE_BYTES * requests.size();
    }

    private void followDelivery(RecordOutline outline, DeliveryOutline delivery, PlannedDelivery planned) {
        long emailId = delivery.getEmailId().value();
        if (!delivery.isRepeat()) {
            DeliveredMessage delivered = delivery.getFolderCount() == 1 ? filter.describeMessage(delivery) : null;
            if (!canMemoize() || !table.memoized.tryAddFamily(outline, planned, delivered)) {
                table.addEmail(emailId, FamilyReplay.startAtDelivery(emailId, planned, delivered, context));
            }
            return;
        }
        // The lookup expands the family, whose first delivery must precede this one in changedVerdicts.
        if (table.findFamily(emailId) == null || planned.isAffected()) {
            planner.getDifferences().addEmail(emailId, delivery.getPosition());
        }
        if (planned.change() != null) {
            context.changedVerdicts.addDelivery(delivery.getEmailId(), planned.change());
        }
    }

    private boolean canMemoize() {
        return !followsEveryEmail && table.touchedMessages == null && !isDeleted();
    }

    private boolean isDeleted() {
        return planner.getLiveLayout().isDeleted() || planner.getNewPlan().isDeleted();
    }

    private void observeVerb(RecordOutline outline, ReplaySource source) {
        if (!canMemoize() && (outline.getAction() == Verb.ActionCase.CUTOVER || isDeleted())) {
            table.expandFamilies();
        } else if (outline.getAction() == Verb.ActionCase.CUTOVER) {
            table.memoized.replayCutover(outline.parseRecord()).forEach(table::findFamily);
        }
        context.links.observeRecord(outline);
        if (plan.getOpenRepair().cancelsVerb(outline)) {
            context.reasons.recordCancellation(outline.getPosition());
        }
        if (outline.getAction() == Verb.ActionCase.CUTOVER) {
            context.changedVerdicts.observeCutover(
                    outline.parseRecord().getVerb().getCutover().getDiff());
        } else if (outline.getAction() == Verb.ActionCase.APPEND) {
            FamilyReplay family = table.findFamily(EmailLinks.findOriginalEmailId(outline));
            if (family != null) {
                context.links.indexEmail(family.firstEmailId, source);
                context.links.indexEmail(outline.getPosition(), source);
                family.emailCount++;
                table.addEmail(outline.getPosition(), family);
            }
        }
    }

    private FamilyReplay addFamily(long emailId, long startPosition, Family live) {
        FamilyReplay family = new FamilyReplay(emailId, 1, startPosition, live, context);
        table.addEmail(emailId, family);
        return family;
    }

    private void addEveryEmail(ReplaySource source) {
        LongConsumer addEmail = emailId -> planner.getDifferences().addEmail(emailId, plan.getStartPosition() + 1);
        source.visitRecords(plan.getStartPosition(), outline -> outline.visitEmailIds(addEmail));
        if (!plan.isVerification()) {
            source.getFolderNames()
                    .forEach(folder -> source.forEachMessage(
                            folder, message -> addEmail.accept(message.emailId().value())));
        }
    }

    private void followRemainingEmails(long startPosition, ReplaySource source) {
        Long2ObjectMap<List<Message>> messagesByEmail = new Long2ObjectOpenHashMap<>();
        for (String folder : source.getFolderNames()) {
            source.forEachMessage(folder, message -> {
                if (table.findFamily(message.emailId().value()) == null) {
                    messagesByEmail
                            .computeIfAbsent(message.emailId().value(), _ -> new ArrayList<>(1))
                            .add(context.internMessage(message, null));
                    context.messageCount++;
                }
            });
        }
        for (Long2ObjectMap.Entry<List<Message>> entry : messagesByEmail.long2ObjectEntrySet()) {
            context.messageCount -= entry.getValue().size();
            addFamily(entry.getLongKey(), startPosition, new Family(entry.setValue(List.of())));
        }
        followsEveryEmail = true;
    }

    private void replayAffectedFamilies(Long2LongMap startsByEmail, ReplaySource source) {
        LongList emailIds = new LongArrayList(startsByEmail.keySet());
        if (context.links.takeNewCandidates()) {
            for (FamilyReplay family : table.listFamilies()) {
                if (mayHaveRelatives(family.firstEmailId, family.delivered, source)) {
                    emailIds.add(family.firstEmailId);
                }
            }
            for (long emailId : table.memoized.listEmailIds()) {
                if (mayHaveRelatives(emailId, table.memoized.findDeliveredMessage(emailId), source)) {
                    emailIds.add(emailId);
                }
            }
        }
        if (emailIds.isEmpty()) {
            return;
        }
        emailIds.sort(null);
        // Looking up one email can link it to another, so no family is final before all are looked up.
        emailIds.forEach(emailId -> context.links.lookUpFamily(emailId, source));
        context.links.takeNewCandidates();
        LongSet visitedIds = new LongOpenHashSet();
        Long2IntMap removalCounts = plan.isVerification() ? countRemovals(source) : Long2IntMaps.EMPTY_MAP;
        long batchMessageCount = 0;
        for (long emailId : emailIds) {
            if (visitedIds.add(emailId)) {
                LongList familyIds = context.links.listLinkedEmails(emailId);
                visitedIds.addAll(familyIds.subList(1, familyIds.size()));
                requestReplay(familyIds, startsByEmail);
                batchMessageCount += plan.isVerification() ? estimateMessageCount(familyIds, removalCounts, source) : 0;
            }
            if (batchMessageCount >= VERIFIED_BATCH_MESSAGE_COUNT) {
                replayRequests(source);
                batchMessageCount = 0;
            }
        }
        replayRequests(source);
    }

    /** Returns the number of messages that the window's verbs have removed, by email id. */
    private Long2IntMap countRemovals(ReplaySource source) {
        Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
        source.visitRecords(plan.getStartPosition(), outline -> {
            switch (outline.getAction()) {
                case EXPUNGE, PURGE, DELETE_FOLDER -> outline.visitEmailIds(emailId -> counts.addTo(emailId, 1));
                default -> {}
            }
        });
        return counts;
    }

    /** Estimates the most messages that the family with {@code emailIds} has had in the window. */
    private static long estimateMessageCount(LongList emailIds, Long2IntMap removalCounts, ReplaySource source) {
        return emailIds.longStream()
                .map(emailId ->
                        Math.max(1, source.countLiveMessages(new EmailId(emailId)) + removalCounts.get(emailId)))
                .sum();
    }

    private boolean mayHaveRelatives(long emailId, @Nullable DeliveredMessage delivered, ReplaySource source) {
        return delivered == null || context.links.mayHaveRelatives(emailId, delivered, source);
    }

    /** Requests a replay of the family with {@code emailIds}, unless the present one has all of them and starts early enough. */
    private void requestReplay(LongList emailIds, Long2LongMap startsByEmail) {
        if (emailIds.size() == 1
                && table.memoized.hasEmail(emailIds.getLong(0))
                && !startsByEmail.containsKey(emailIds.getLong(0))) {
            return;
        }
        long firstEmailId = Long.MAX_VALUE;
        long start = Long.MAX_VALUE;
        boolean isAffected = false;
        for (long emailId : emailIds) {
            FamilyReplay family = table.findFamily(emailId);
            firstEmailId = Math.min(firstEmailId, emailId);
            start = Math.min(
                    start,
                    Math.min(
                            startsByEmail.getOrDefault(emailId, start), family == null ? start : family.startPosition));
            isAffected |= startsByEmail.containsKey(emailId) || (family != null && family.isAffected);
        }
        start = Math.max(start, firstEmailId);
        FamilyReplay present = table.findFamily(firstEmailId);
        if (present == null
                || present.emailCount != emailIds.size()
                || present.startPosition != start
                || present.isAffected != isAffected) {
            emailIds.forEach(table::removeEmail);
            requests.add(new Request(emailIds, firstEmailId, start, isAffected, new ArrayList<>(0)));
        }
    }

    private void replayRequests(ReplaySource source) {
        if (requests.isEmpty()) {
            return;
        }
        long firstPosition =
                requests.stream().mapToLong(Request::startPosition).min().orElseThrow();
        FamilyTable loaded = FamilyLoader.loadFamilies(requests, context, source);
        requests.clear();
        source.visitRecords(firstPosition - 1, outline -> {
            if (outline.getPosition() < planner.getSpans().getEndPosition()) {
                loaded.replayRecord(outline, source);
            }
            if (context.keywordSets.needsCollection(context.messageCount)) {
                context.keywordSets.collectGarbage(
                        Stream.concat(table.listFamilies().stream(), loaded.listFamilies().stream()));
            }
        });
        for (long emailId : loaded.getEmailIds().toLongArray()) {
            FamilyReplay family = Objects.requireNonNull(loaded.findFamily(emailId));
            if (!plan.isVerification()
                    || (family.isVerifiable() && !family.computeResult(context).isUnchanged())) {
                table.addEmail(emailId, family);
            } else {
                loaded.removeEmail(emailId);
            }
        }
    }
}
