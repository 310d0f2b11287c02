package org.mailrewind.shard.undo.worker;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.userfilter.UserFilterReplay;
import org.mailrewind.store.DeliveredEmails;
import org.mailrewind.store.StoredEmail;

/** Evaluates the deliveries of one plan of one mailbox. Between catch-ups it keeps what the reports and the cutover need. */
final class PlanFilter implements RepairFilter {
    private static final int DESCRIPTION_OVERHEAD_BYTES = 192;

    /** The notice of a very large mailbox reads the further descriptions from the rows. */
    private static final long MAX_DESCRIPTION_BYTES = Runtime.getRuntime().maxMemory() / 128;

    final RepairedIds repairedIds;

    /** Of the deliveries that the open repair has evaluated. */
    final VerdictTally verdicts = new VerdictTally();

    private final ShardPlan plan;
    private final LongConsumer scriptSteps;

    /** Taken while the filter has the header in hand, which saves the notice a random read per change. */
    private Long2ObjectMap<EmailDescription> descriptions = Long2ObjectMaps.emptyMap();

    /** The rows of the described emails, without their usage, as far as the replay segments have them. */
    private final DeliveredEmails deliveredEmails = new DeliveredEmails();

    private long descriptionBytes;

    private @Nullable UserFilterReplay userFilter;

    // Set only during a catch-up.
    private @Nullable RepairEvaluator evaluator;
    private LongSet previouslyChangedEmailIds = LongSets.EMPTY_SET;

    PlanFilter(ShardPlan plan, ReplayPlan mailboxPlan, LongConsumer scriptSteps) {
        this.scriptSteps = scriptSteps;
        this.plan = plan;
        this.repairedIds = new RepairedIds(mailboxPlan);
        // A dormant mailbox has no catch-up, and its diff must still install the repair's script.
        this.userFilter = plan.hasUserFilter() ? new UserFilterReplay(plan, repairedIds, scriptSteps) : null;
    }

    /** @param changedEmailIds the emails that earlier cutovers changed, whose recorded verdicts no longer tell whether they will change again */
    void beginCatchUp(LiveMailboxAdapter live, LongSet changedEmailIds) {
        evaluator = new RepairEvaluator(plan, live, repairedIds);
        previouslyChangedEmailIds = changedEmailIds;
        if (userFilter == null && live.getMailbox().head.scriptPosition != 0) {
            userFilter = new UserFilterReplay(plan, repairedIds, scriptSteps);
        }
        if (userFilter != null) {
            userFilter.beginCatchUp(live.getMailbox(), live::getReader);
        }
    }

    void endCatchUp() {
        getEvaluator().close();
        evaluator = null;
        if (userFilter != null) {
            userFilter.endCatchUp();
        }
        previouslyChangedEmailIds = LongSets.EMPTY_SET;
    }

    /** See {@link RepairEvaluator#getSearchedBytes}. */
    long getSearchedBytes() {
        return getEvaluator().getSearchedBytes() + (userFilter == null ? 0 : userFilter.getSearchedBytes());
    }

    /** Returns null unless the open repair has changed the email's verdict. */
    @Nullable
    EmailDescription findDescription(EmailId emailId) {
        return descriptions.get(emailId.value());
    }

    /** Returns the row of a {@linkplain #findDescription described} email without its usage, or null. */
    @Nullable
    StoredEmail findDeliveredEmail(EmailId emailId) {
        return deliveredEmails.findEmail(emailId.value());
    }

    long estimateSizeBytes() {
        return descriptionBytes
                + repairedIds.estimateSizeBytes()
                + (userFilter == null ? 0 : userFilter.estimateSizeBytes());
    }

    @Override
    public @Nullable UserFilterReplay getUserFilter() {
        return userFilter;
    }

    @Override
    public Verdict evaluate(long undo, DeliveryOutline delivery, Predicate<String> folderExists) {
        if (plan.isSuperseded(undo, delivery)) {
            return evaluateRecorded(delivery, folderExists);
        }
        Verdict verdict = getEvaluator().evaluateFilter(undo, delivery, folderExists);
        if (undo == plan.getUndo()) {
            verdicts.add(delivery.getSiteVerdict(), verdict, folderExists);
            if (!delivery.isRepeat()
                    && (!verdict.equals(delivery.getSiteVerdict())
                            || previouslyChangedEmailIds.contains(delivery.getPosition()))) {
                keepDescription(delivery);
            }
        }
        return verdict;
    }

    @Override
    public @Nullable Verdict evaluateRescanned(
            long rescanUndo, long filterUndo, DeliveryOutline delivery, Predicate<String> folderExists) {
        Verdict verdict = getEvaluator().evaluateRescanned(rescanUndo, filterUndo, delivery, folderExists);
        if (verdict != null && (rescanUndo == plan.getUndo() || filterUndo == plan.getUndo())) {
            verdicts.add(delivery.getSiteVerdict(), verdict, folderExists);
        }
        return verdict;
    }

    @Override
    public Verdict evaluateRecorded(DeliveryOutline delivery, Predicate<String> folderExists) {
        return getEvaluator().evaluateRecorded(delivery, folderExists);
    }

    @Override
    public Verdict evaluateIfInputsDiffer(
            DeliveryOutline delivery,
            Predicate<String> folderExists,
            Predicate<String> liveFolderExists,
            LongPredicate isReverted) {
        return getEvaluator().evaluateIfInputsDiffer(delivery, folderExists, liveFolderExists, isReverted);
    }

    @Override
    public boolean hasDiscardedOriginal() {
        return repairedIds.hasDiscarded();
    }

    @Override
    public void recordDiscard(DeliveryOutline delivery) {
        repairedIds.markDiscarded(delivery);
    }

    @Override
    public void ignoreRepeat(DeliveryOutline delivery) {
        getEvaluator().removeLiveIds(delivery);
        if (delivery.getUserFilter() != null) {
            repairedIds.removeLiveIds(delivery);
        }
    }

    @Override
    public @Nullable DeliveredMessage describeMessage(DeliveryOutline delivery) {
        return getEvaluator().describeMessage(delivery);
    }

    private void keepDescription(DeliveryOutline delivery) {
        if (descriptionBytes > MAX_DESCRIPTION_BYTES) {
            return;
        }
        EmailDescription description = getEvaluator().describeEmail(delivery);
        descriptions = makeMutable(descriptions);
        descriptions.put(delivery.getPosition(), description);
        StoredEmail email = getEvaluator().findDeliveredEmail();
        if (email != null) {
            deliveredEmails.addEmail(delivery.getPosition(), email);
        }
        int characterCount =
                description.getSubject().length() + description.getSender().length();
        descriptionBytes += DESCRIPTION_OVERHEAD_BYTES + (long) Character.BYTES * characterCount;
    }

    private RepairEvaluator getEvaluator() {
        return Objects.requireNonNull(evaluator);
    }
}
