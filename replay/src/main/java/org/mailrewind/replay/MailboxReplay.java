package org.mailrewind.replay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.HistoryRecorder;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.PendingReturns;
import org.mailrewind.model.ReplayMarks;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.UndoRules;
import org.mailrewind.model.VerbApplier;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.Target;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;

/**
 * Replays one mailbox's history in a single streaming pass.
 *
 * <p>It keeps only the messages on which the repaired timeline differs from the live one, so memory follows the diff
 * and time follows the history, whatever the mailbox's size. After a diff it accepts newer records and reports what
 * they changed, which lets a cutover catch up with a mailbox under constant writes.
 *
 * <p>One thread uses an instance at a time. Discard it after an exception.
 */
public final class MailboxReplay {
    private record RescannedVerdict(long undo, Verdict verdict) {}

    private final Repair open;
    private final ActiveRepairs repairs;
    private final RepairFilter filter;
    private final Layout layout;
    private final Divergence divergence;
    private final VerbApplier applier;
    private final FastPath fastPath;
    private final DiffBuilder diffBuilder;
    private final Predicate<String> folderExists;
    private final Predicate<String> liveFolderExists;
    private final boolean tracksChangedVerdicts;
    private RescanFilter rescanFilter = RescanFilter.NONE;
    private long reasonStartPosition;
    private long lastPosition;
    private boolean hasReplayedCutover;

    /** The messages touched since the last {@link #takeTouchedIds}, or null if any tracked message may have another record now. */
    private @Nullable LongSet dirtyIds;

    /**
     * @param layoutIndex the mailbox's entries from {@link HistoryRecorder#toLayoutIndexEntry}
     *     after the plan's start position, in order, from the same view as {@code live}
     */
    public MailboxReplay(ReplayPlan plan, RepairFilter filter, LiveMailboxView live, List<HistoryRecord> layoutIndex) {
        this.open = plan.getOpenRepair();
        this.repairs = new ActiveRepairs(plan, layoutIndex);
        this.filter = filter;
        this.layout = new Layout(live, layoutIndex);
        this.divergence = new Divergence(layout);
        this.applier = new VerbApplier(plan.getRules(), divergence, divergence, repairs::isReverted);
        this.diffBuilder = new DiffBuilder(divergence, plan, applier.getMarks());
        this.fastPath = new FastPath(divergence, applier.getMarks());
        this.tracksChangedVerdicts = plan.getRulesVersion() != RulesVersion.V1;
        this.folderExists = name -> layout.repairedFolders.containsKey(FolderNames.normalize(name));
        this.liveFolderExists = name -> layout.liveFolders.containsKey(FolderNames.normalize(name));
        this.reasonStartPosition = plan.getReasonStartPosition();
        this.lastPosition = plan.getStartPosition();
    }

    /** Sets the filter for the records that follow. It is needed if any repair of the plan has a rescan. */
    public void setRescanFilter(RescanFilter rescanFilter) {
        this.rescanFilter = rescanFilter;
    }

    /** Returns the position of the last accepted record, or the plan's start position. */
    public long getLastPosition() {
        return lastPosition;
    }

    /** Returns the number of messages held in memory, for bounding a cache of replays. */
    public int getTrackedMessageCount() {
        return divergence.getTrackedMessages().size();
    }

    public int getUntrackedMarkCount() {
        return applier.getMarks().getUntrackedMarkCount();
    }

    /** See {@link ReplayMarks#computePendingReturns}. */
    public PendingReturns computePendingReturns() {
        return applier.getMarks().computePendingReturns(divergence);
    }

    /** Returns an upper bound of the heap that the keywords of the tracked messages take. */
    public long getKeywordBytes() {
        return divergence.getKeywordBytes();
    }

    /** Replays the mailbox's next record. Pass every record after the plan's start position, in order. */
    public void accept(RecordOutline outline) {
        long position = outline.getPosition();
        // The slices of a staged Copy share its position.
        if (position < lastPosition || (position == lastPosition && outline.getAction() != Verb.ActionCase.COPY)) {
            throw new IllegalArgumentException("record " + position + " does not follow position " + lastPosition);
        }
        lastPosition = position;
        if (position >= repairs.getEndPosition()) {
            return;
        }
        if (outline.getAction() == Verb.ActionCase.DELIVER) {
            replayDelivery(outline);
        } else if (repairs.mayCancel(outline) || !fastPath.matchesLiveOutcome(outline, null)) {
            replayVerb(outline.parseRecord());
        }
    }

    /** Like {@link #accept(RecordOutline)}, for a record that is not in its serialized form. */
    public void accept(HistoryRecord record) {
        byte[] bytes = record.toByteArray();
        accept(new RecordOutline().read(bytes, 0, bytes.length));
    }

    /**
     * Loads the messages of each folder that differs as a whole, which the next diff would otherwise do.
     *
     * @param live the state just after the last accepted record
     */
    public void trackDivergentFolders(LiveMailboxView live) {
        if (lastPosition < repairs.getEndPosition() && diffBuilder.trackDivergentFolders(live)) {
            dirtyIds = null;
        }
    }

    /**
     * Returns the whole difference between the timelines.
     *
     * @param live the state just after the last accepted record
     */
    public MailboxDiff computeDiff(LiveMailboxView live) {
        return computeChanges(listChangedIds(live)).toBuilder()
                .mergeFrom(computeLayoutDiff(live))
                .build();
    }

    /**
     * Returns the ids of the messages that have a change record, in ascending order. With {@link #computeChanges} and
     * {@link #computeLayoutDiff}, this gives the diff in pages.
     *
     * @param live the state just after the last accepted record
     */
    public long[] listChangedIds(LiveMailboxView live) {
        trackDivergentFolders(live);
        return diffBuilder.listChangedIds();
    }

    /**
     * Returns the messages that records have named or changed since the last call. The result is null for the first call,
     * and whenever any other message may have another change record too.
     *
     * @param live the state just after the last accepted record
     */
    public long @Nullable [] takeTouchedIds(LiveMailboxView live) {
        boolean hasNewFolders = diffBuilder.trackDivergentFolders(live);
        long[] ids = dirtyIds == null || hasNewFolders ? null : dirtyIds.toLongArray();
        dirtyIds = new LongOpenHashSet();
        return ids;
    }

    /** Returns a diff with only {@code deleted} and the change records, reported or hidden, of {@code messageIds}. */
    public MailboxDiff computeChanges(long[] messageIds) {
        return diffBuilder.buildChanges(messageIds);
    }

    /** Returns the diff without its change records. */
    public MailboxDiff computeLayoutDiff(LiveMailboxView live) {
        return diffBuilder.buildLayoutDiff(live);
    }

    /**
     * Returns the deliveries whose verdict the open repair changes although no message of their email has a change
     * record, or one stays in its folder by rule 3, in ascending order of email id.
     *
     * <p>An undo under rules version 1 has none. If the mailbox is already cut
     * over, replay stops at that Cutover, and only this method has a meaningful result.
     */
    public List<UnchangedEmail> listUnchangedEmails() {
        return divergence.changedVerdicts.listUnchanged(divergence, diffBuilder);
    }

    /** Returns the live row of a tracked message, if the replayed history tells it. */
    public @Nullable DeliveredMessage findDeliveredMessage(long messageId) {
        TrackedMessage message = divergence.findTracked(messageId);
        return message == null || message.liveFolder == null || message.liveFolder.wasRenamed
                ? null
                : message.delivered;
    }

    private void replayDelivery(RecordOutline outline) {
        DeliveryOutline delivery = outline.readDelivery();
        EmailId emailId = delivery.getEmailId();
        DiscardTracker discards = divergence.discards;
        boolean isRepeat = delivery.isRepeat();
        if (isRepeat && !delivery.isDuplicate()) {
            discards.loadDiscarded(emailId.value());
        }

        Verdict verdict = delivery.getVerdict();
        long position = outline.getPosition();
        Repair filtering = repairs.findFiltering(position);
        boolean isVersion3 = repairs.getRulesVersion(position).isAtLeast(RulesVersion.V3);
        boolean isFilteredNow = false;
        boolean isUnfilterableNow = false;
        if (!isRepeat || discards.isRepairedDiscarded(emailId.value())) {
            long filterUndo = filtering == null ? 0 : filtering.undo();
            RescannedVerdict rescanned = null;
            try {
                rescanned = findRescannedVerdict(delivery, filterUndo, Long.MAX_VALUE);
                if (rescanned != null) {
                    verdict = rescanned.verdict();
                } else if (filtering != null) {
                    verdict = filter.evaluate(filterUndo, delivery, folderExists);
                } else if (repairs.hasVersion3(repairs.findRescanning(position, Long.MAX_VALUE))) {
                    verdict = filter.evaluateRecorded(delivery, folderExists);
                } else if (isVersion3 && (hasReplayedCutover || !layout.isAligned() || filter.hasDiscardedOriginal())) {
                    verdict = filter.evaluateIfInputsDiffer(
                            delivery, folderExists, liveFolderExists, repairs::isReverted);
                }
            } catch (UnfilterableEmailException _) {
                verdict = findEarlierVerdict(delivery, Long.MAX_VALUE);
                isUnfilterableNow = filterUndo == open.undo()
                        || getUndo(repairs.findRescanning(position, Long.MAX_VALUE)) == open.undo();
            }
            long decidingUndo = Math.max(filterUndo, rescanned == null ? 0 : rescanned.undo());
            if (layout.repairedFolders.size() >= FolderNames.FILTER_FOLDER_LIMIT
                    && (decidingUndo == 0 || repairs.hasVersion3(decidingUndo))
                    && !verdict.equals(delivery.getVerdict())) {
                verdict = UndoRules.limitFolderCreation(verdict, layout.repairedFolders.size(), folderExists);
            }
            if (!isVersion3
                    && ((repairs.hasVersion3(decidingUndo) && replacesEarlierVerdict(delivery, verdict))
                            || repairs.hasToggledFiltering(position))) {
                applier.getMarks().upgradeEmail(emailId);
            }
            if (verdict.getTargetsCount() == 0 && repairs.precedesVersion3Cutover(position)) {
                filter.recordDiscard(delivery);
            }
            isFilteredNow = filterUndo == open.undo() || (rescanned != null && rescanned.undo() == open.undo());
        } else if (!delivery.isDuplicate() && (isVersion3 || repairs.hasVersion3(filtering))) {
            filter.ignoreRepeat(delivery);
        }
        if (isUnfilterableNow
                || !verdict.equals(delivery.getVerdict())
                || !fastPath.matchesLiveOutcome(outline, delivery)) {
            HistoryRecord record = outline.parseRecord();
            applyDelivery(record, emailId, verdict, isFilteredNow, isUnfilterableNow);
            if (!isRepeat && record.getVerb().getDeliver().getFoldersCount() == 1) {
                TrackedMessage message =
                        divergence.findTracked(MessageId.of(emailId.value(), 0).value());
                if (message != null) {
                    message.delivered = filter.describeMessage(delivery);
                }
            }
        }
    }

    /** Rule 12: returns whether {@code verdict} has other folders than without the repairs of version 3. */
    private boolean replacesEarlierVerdict(DeliveryOutline delivery, Verdict verdict) {
        Repair replaced = repairs.findVersion2Filtering(delivery.getPosition());
        Verdict earlier = replaced == null
                ? delivery.getVerdict()
                : filter.evaluateReplaced(replaced.undo(), delivery, folderExists, verdict.getTargetsCount() == 0);
        return !resolveFolders(verdict).equals(resolveFolders(earlier));
    }

    private Set<String> resolveFolders(Verdict verdict) {
        return verdict.getTargetsList().stream()
                .map(target -> UndoRules.resolveFolder(target, verdict, folderExists))
                .collect(Collectors.toSet());
    }

    /**
     * Returns the verdict without the latest repair before {@code endUndo} that covers the delivery. A discard becomes INBOX,
     * because that repair may have been meant to restore the email.
     */
    private Verdict findEarlierVerdict(DeliveryOutline delivery, long endUndo) {
        long position = delivery.getPosition();
        long omittedUndo = Math.max(
                getUndo(repairs.findFiltering(position, endUndo - 1)),
                getUndo(repairs.findRescanning(position, endUndo)));
        if (omittedUndo == 0) {
            return delivery.getVerdict();
        }
        long filterUndo = getUndo(repairs.findFiltering(position, omittedUndo - 1));
        Verdict verdict;
        try {
            RescannedVerdict rescanned = findRescannedVerdict(delivery, filterUndo, omittedUndo);
            verdict = rescanned != null
                    ? rescanned.verdict()
                    : filterUndo != 0 ? filter.evaluate(filterUndo, delivery, folderExists) : delivery.getVerdict();
        } catch (UnfilterableEmailException _) {
            verdict = findEarlierVerdict(delivery, omittedUndo);
        }
        return verdict.getTargetsCount() > 0
                ? verdict
                : Verdict.newBuilder()
                        .addTargets(Target.newBuilder().setFolder(FolderNames.INBOX))
                        .build();
    }

    private static long getUndo(@Nullable Repair repair) {
        return repair == null ? 0 : repair.undo();
    }

    private @Nullable RescannedVerdict findRescannedVerdict(DeliveryOutline delivery, long filterUndo, long endUndo) {
        Repair rescanning = repairs.findRescanning(delivery.getPosition(), endUndo);
        while (rescanning != null) {
            Verdict verdict = rescanFilter.evaluate(rescanning.undo(), filterUndo, delivery, folderExists);
            if (verdict != null) {
                return new RescannedVerdict(rescanning.undo(), verdict);
            }
            rescanning = repairs.findRescanning(delivery.getPosition(), rescanning.undo());
        }
        return null;
    }

    private void applyDelivery(
            HistoryRecord record, EmailId emailId, Verdict verdict, boolean isFilteredNow, boolean isUnfilterableNow) {
        Deliver deliver = record.getVerb().getDeliver();
        List<MessageImages> images = loadBeforeImages(record);
        applier.applyDelivery(record, verdict, repairs.getRulesVersion(record.getPosition()));
        divergence.discards.setLiveDiscarded(
                emailId.value(), !deliver.getDuplicate() && deliver.getFoldersCount() == 0);
        advanceLiveTimeline(record, images);
        if ((isFilteredNow || isUnfilterableNow) && tracksChangedVerdicts) {
            divergence.changedVerdicts.addDelivery(emailId, deliver, verdict, isUnfilterableNow, divergence);
        } else if (deliver.getRepeatOf() != 0) {
            divergence.getTouchedMessages().forEach(divergence.changedVerdicts::linkMessage);
        }
        divergence.endRecord(applier.getMarks());
    }

    private void replayVerb(HistoryRecord record) {
        Repair cancelling = repairs.findCancelling(record);
        Verb verb = record.getVerb();
        boolean isCancelledNow = cancelling != null && cancelling.undo() == open.undo();
        if (isCancelledNow) {
            reasonStartPosition = Math.min(reasonStartPosition, record.getPosition() - 1);
        }
        List<MessageImages> images = loadBeforeImages(record);
        RulesVersion version = repairs.getRulesVersion(record.getPosition());
        if (!version.isAtLeast(RulesVersion.V3) && repairs.isCancellationChangedByVersion3(record)) {
            images.forEach(image -> applier.getMarks().upgradeEmail(new EmailId(image.getEmailId())));
        }
        if (cancelling == null) {
            applier.apply(
                    CoveredMessages.addTo(record, divergence, applier.getMarks()),
                    chooseRulesVersion(record, version),
                    chooseRulesVersion(record, RulesVersion.LATEST));
        } else {
            applier.skipCancelled(record, version, cancelling.undo());
        }
        if (isCancelledNow) {
            divergence.getTouchedMessages().forEach(message -> message.hasCancelledVerb = true);
        }
        divergence.changedVerdicts.observeVerb(record, divergence.getTouchedMessages(), images.size());
        if (verb.hasRenameFolder() || verb.hasDeleteFolder() || verb.hasDeleteMailbox() || verb.hasCutover()) {
            dirtyIds = null;
        }
        advanceLiveTimeline(record, images);
        if (verb.hasCutover()) {
            divergence.changedVerdicts.observeCutover(verb.getCutover().getDiff());
            divergence.discards.applyLiveDiff(verb.getCutover().getDiff());
            hasReplayedCutover = true;
            if (repairs.hasVersion3(open)) {
                applier.markFallbacks(verb.getCutover());
            }
        }
        divergence.endRecord(applier.getMarks());
        if (verb.hasCutover()) {
            applier.getMarks().recordLiveMessages(id -> divergence.getTracked(id).liveFolder != null);
            for (TrackedMessage message : divergence.getTrackedMessages()) {
                message.adoptLiveSpelling();
                message.delivered = null;
            }
        }
    }

    /** Rule 12. The record's before-images must be loaded. No verb is forwarded before the mailbox's first cutover. */
    private RulesVersion chooseRulesVersion(HistoryRecord record, RulesVersion version) {
        return record.getLastUndo() == 0
                ? version
                : version.resolveForVerb(
                        record.getVerb(),
                        id -> Objects.requireNonNull(divergence.getTracked(new MessageId(id)).liveFolder).name);
    }

    private List<MessageImages> loadBeforeImages(HistoryRecord record) {
        divergence.beginRecord(record, record.getPosition() > reasonStartPosition);
        List<MessageImages> images = LiveImages.list(record);
        images.forEach(divergence::loadBeforeImage);
        return images;
    }

    /** Applies what the record did live. */
    private void advanceLiveTimeline(HistoryRecord record, List<MessageImages> images) {
        record.getLayoutEventsList().forEach(layout::applyLiveEvent);
        List<TrackedMessage> touchedMessages = divergence.getTouchedMessages();
        for (int index = 0; index < images.size(); index++) {
            MessageImages image = images.get(index);
            TrackedMessage message = touchedMessages.get(index);
            message.observeLiveVerb(record.getVerb(), image);
            if (image.hasAfter()) {
                divergence.setLiveImage(message, image.getAfter());
            } else if (!image.getUnchanged()) {
                message.liveFolder = null;
                message.isClientObserved |= Verbs.isClientVerb(record.getVerb());
            }
        }
        if (dirtyIds != null) {
            for (TrackedMessage message : touchedMessages) {
                dirtyIds.add(message.id);
            }
        }
    }
}
