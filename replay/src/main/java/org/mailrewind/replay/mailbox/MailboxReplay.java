package org.mailrewind.replay.mailbox;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.replay.LiveMailboxView;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.replay.ReplaySource;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.replay.family.Families;
import org.mailrewind.replay.family.FamilyTrie;
import org.mailrewind.replay.plan.Planner;

/**
 * Computes what an undo changes in one mailbox.
 *
 * <p>It plans every record, and replays only the families that the open repair affects. So memory follows the diff and time
 * follows the history, whatever the mailbox's size. After a diff it accepts newer records and reports what they changed,
 * which lets a cutover catch up with a mailbox under constant writes.
 *
 * <p>One thread uses an instance at a time. Discard it after an exception. Each {@code live} argument is the view of the last
 * {@link #catchUp}, or an equal one.
 */
public final class MailboxReplay {
    private final ReplayPlan plan;
    private final Planner planner;
    private final Families families;
    private final DiffBuilder diffBuilder;
    private long lastPosition;

    /** Whether the mailbox was deleted since the last {@link #takeTouchedIds}, which changes every record. */
    private boolean hasChangedExistence;

    /**
     * @param oldFilter evaluates the plan without the open repair, and {@code newFilter} the one with it
     * @param layoutIndex the mailbox's entries from {@link HistoryRecords#toLayoutIndexEntry}
     *     after the plan's start position, in order, from the same view as {@code live}
     * @param trie null to run the rules for every family
     */
    public MailboxReplay(
            ReplayPlan plan,
            RepairFilter oldFilter,
            RepairFilter newFilter,
            LiveMailboxView live,
            List<HistoryRecord> layoutIndex,
            @Nullable FamilyTrie trie) {
        this.plan = plan;
        this.planner = new Planner(plan, oldFilter, newFilter, live, layoutIndex);
        this.families = new Families(plan, planner, newFilter, trie);
        this.diffBuilder = new DiffBuilder(planner, families);
        this.lastPosition = plan.getStartPosition();
    }

    /** Replays the records that {@code live} has after {@link #getLastPosition}. */
    public void catchUp(ReplaySource live) {
        long previousPosition = lastPosition;
        live.visitNeededRecords(previousPosition, families::needsEmail, outline -> {
            lastPosition = outline.getPosition();
            if (lastPosition < planner.getSpans().getEndPosition()) {
                families.acceptRecord(outline, live);
                hasChangedExistence |= outline.getAction() == Verb.ActionCase.DELETE_MAILBOX;
            }
        });
        families.finishPass(previousPosition, lastPosition, live);
    }

    /** Returns the position of the last replayed record, or the plan's start position. */
    public long getLastPosition() {
        return lastPosition;
    }

    /** Returns the number of messages held in memory, for bounding a cache of replays. */
    public long getTrackedMessageCount() {
        return families.getMessageCount();
    }

    /** Estimates the heap that does not follow from {@link #getTrackedMessageCount}. */
    public long estimateOtherBytes() {
        return families.estimateOtherBytes() + planner.estimateSizeBytes();
    }

    /** Returns the whole difference between the timelines. */
    public MailboxDiff computeDiff(ReplaySource live) {
        return computeChanges(listChangedIds()).toBuilder()
                .mergeFrom(computeLayoutDiff(live))
                .build();
    }

    /**
     * Returns the ids of the messages that have a change record, reported or hidden, in ascending order. With
     * {@link #computeChanges} and {@link #computeLayoutDiff}, this gives the diff in pages.
     */
    public long[] listChangedIds() {
        return diffBuilder.listChangedIds();
    }

    /**
     * Returns the messages whose change record may have changed since the last call. The result is null for the first call,
     * and whenever that can hold for any message.
     */
    public long @Nullable [] takeTouchedIds() {
        Long2LongMap emailIdsByMessage = families.takeTouchedMessages();
        boolean isComplete = !hasChangedExistence;
        hasChangedExistence = false;
        if (emailIdsByMessage == null || !isComplete) {
            return null;
        }
        emailIdsByMessage
                .long2LongEntrySet()
                .forEach(entry -> diffBuilder.addMessage(entry.getLongKey(), entry.getLongValue()));
        return emailIdsByMessage.keySet().toLongArray();
    }

    /** Returns a diff with only {@code deleted} and the change records of ids from {@link #listChangedIds} or {@link #takeTouchedIds}. */
    public MailboxDiff computeChanges(long[] messageIds) {
        return diffBuilder.buildChanges(messageIds);
    }

    /** Returns the diff without its change records. */
    public MailboxDiff computeLayoutDiff(ReplaySource live) {
        return new LayoutDiffBuilder(planner, families, live, plan.isVerification()).build();
    }

    /**
     * Returns the deliveries whose verdict the open repair changes although no message of their email has a change
     * record, or one stays in its folder because it was flagged, in ascending order of email id.
     *
     * <p>If the mailbox is already cut over, replay stops at that Cutover, and only this method has a meaningful result.
     */
    public List<UnchangedEmail> listUnchangedEmails() {
        return diffBuilder.listUnchangedEmails();
    }

    /** See {@link Families#findLiveMessageIds}. */
    public @Nullable List<MessageId> findLiveMessageIds(long emailId) {
        return families.findLiveMessageIds(emailId);
    }

    /** Returns whether every verdict of an email that the window has delivered was discard, without the open repair. */
    public boolean wasDiscarded(long emailId) {
        return planner.getOldPlan().isDiscarded(emailId);
    }

    /** Returns the live row of a message, if the replayed history tells it. */
    public @Nullable DeliveredMessage findDeliveredMessage(long messageId) {
        return families.findDeliveredMessage(new MessageId(messageId));
    }
}
