package org.mailrewind.replay.plan;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.RenameFolder;
import org.mailrewind.model.proto.Subscribe;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.UserFilterPlan;

/** Rule 1: what one set of repairs makes of a mailbox's folders, subscriptions, existence and deliveries. */
public final class Plan {
    final ActiveRepairs repairs;
    final VerdictSelector verdicts;
    private final RepairFilter filter;
    private final Spans spans;
    private final long startPosition;
    private final FolderHistory folders;
    private Map<String, Boolean> subscriptions = Map.of();

    /** The emails that have had a repeat, or a discard live or in this plan. */
    private LongSet discardCandidateIds = LongSets.EMPTY_SET;

    private LongSet discardedEmailIds = LongSets.EMPTY_SET;
    private boolean isDeleted;
    private boolean hasHadOtherFolders;

    Plan(
            ActiveRepairs repairs,
            RepairFilter filter,
            LiveLayout live,
            Spans spans,
            long startPosition,
            Consumer<String> folderListener) {
        this.repairs = repairs;
        this.filter = filter;
        this.spans = spans;
        this.startPosition = startPosition;
        this.folders = new FolderHistory(live.shareFolders(), folderListener);
        this.verdicts = new VerdictSelector(repairs, filter, folders, live);
        this.isDeleted = live.isDeleted();
    }

    public FolderHistory getFolders() {
        return folders;
    }

    /** Returns the state of each name that an uncancelled Subscribe has set. */
    public Map<String, Boolean> getSubscriptions() {
        return subscriptions;
    }

    public boolean isDeleted() {
        return isDeleted;
    }

    /** Returns the emails for which {@link #isDiscarded} is known, and can differ from another timeline. */
    public LongSet getDiscardCandidateIds() {
        return discardCandidateIds;
    }

    /** Returns whether all of the email's verdicts so far were discard. */
    public boolean isDiscarded(long emailId) {
        return discardedEmailIds.contains(emailId);
    }

    /** Returns the delivery's verdict, or null for a repeat that is no delivery in this plan. */
    @Nullable
    Verdict planDelivery(DeliveryOutline delivery) {
        long position = delivery.getPosition();
        if (delivery.hasUnsentMail()) {
            Verdict fallback = verdicts.selectFallback(delivery);
            if (fallback != null) {
                setDiscarded(delivery.getEmailId().value(), false);
            }
            return fallback;
        }
        if (delivery.isRepeat() && !isRepeatDelivered(delivery)) {
            if (!delivery.isDuplicate()) {
                filter.ignoreRepeat(delivery);
            }
            return null;
        }
        Verdict verdict = verdicts.selectVerdict(delivery, hasHadOtherFolders || spans.followsCutover(position));
        boolean isDiscard = verdict.getTargetsCount() == 0;
        if (isDiscard || delivery.isRepeat() || delivery.getVerdict().getTargetsCount() == 0) {
            setDiscarded(delivery.getEmailId().value(), isDiscard);
        }
        if (isDiscard && spans.precedesCutover(position)) {
            filter.recordDiscard(delivery);
        }
        for (int index = 0; index < verdict.getTargetsCount(); index++) {
            if (verdict.getTargets(index).getCreate()) {
                folders.setExistence(
                        FolderNames.normalize(verdict.getTargets(index).getFolder()), true, position);
            }
        }
        return verdict;
    }

    /** Plans a verb other than Deliver, and returns whether this plan cancels it. */
    boolean planVerb(RecordOutline outline) {
        boolean isCancelled = repairs.findCancellingUndo(outline) != 0;
        UserFilterPlan userFilter = filter.getUserFilter();
        if (userFilter != null) {
            userFilter.planVerb(outline, isCancelled, repairs::isReverted);
        }
        if (isCancelled) {
            return true;
        }
        long position = outline.getPosition();
        switch (outline.getAction()) {
            case APPEND, COPY, MOVE, RESTORE, CREATE_FOLDER ->
                folders.setExistence(outline.readActionFolder(), true, position);
            case RENAME_FOLDER -> {
                RenameFolder rename = outline.parseRecord().getVerb().getRenameFolder();
                folders.setExistence(rename.getSource(), rename.getSource().equals(rename.getDestination()), position);
                folders.setExistence(rename.getDestination(), true, position);
            }
            case DELETE_FOLDER -> {
                if (!outline.parseRecord().getVerb().getDeleteFolder().getPartial()) {
                    folders.setExistence(outline.readActionFolder(), false, position);
                }
            }
            case SUBSCRIBE -> {
                Subscribe subscribe = outline.parseRecord().getVerb().getSubscribe();
                subscriptions = makeMutable(subscriptions);
                subscriptions.put(subscribe.getName(), subscribe.getSubscribed());
            }
            case DELETE_MAILBOX -> isDeleted = true;
            default -> {}
        }
        return false;
    }

    /** Must follow each record that changes the folder, live or in this plan. */
    void compareFolder(String name, boolean existsLive) {
        hasHadOtherFolders |= folders.hasFolder(name) != existsLive;
    }

    /** Announces planned emails that a Cutover has marked as discarded live. */
    void addDiscardCandidates(List<Long> emailIds) {
        discardCandidateIds = makeMutable(discardCandidateIds);
        discardCandidateIds.addAll(emailIds);
    }

    boolean hasHadOtherFolders() {
        return hasHadOtherFolders;
    }

    private boolean isRepeatDelivered(DeliveryOutline repeat) {
        long emailId = repeat.getEmailId().value();
        boolean isPlanned = emailId > startPosition || discardCandidateIds.contains(emailId);
        return isPlanned ? isDiscarded(emailId) : !repeat.isDuplicate();
    }

    private void setDiscarded(long emailId, boolean isDiscarded) {
        discardCandidateIds = makeMutable(discardCandidateIds);
        discardCandidateIds.add(emailId);
        if (isDiscarded) {
            discardedEmailIds = makeMutable(discardedEmailIds);
            discardedEmailIds.add(emailId);
        } else if (!discardedEmailIds.isEmpty()) {
            discardedEmailIds.remove(emailId);
        }
    }
}
