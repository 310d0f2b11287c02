package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.MailboxTotal;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.ClientNetwork;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.UserFilterDiff;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.replay.mailbox.MailboxReplay;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.userfilter.UserFilterDiffBuilder;
import org.mailrewind.shard.undo.userfilter.UserFilterReplay;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable.TrackedId;
import org.mailrewind.store.cutover.PartBuilder;

/**
 * Runs the {@link MailboxReplay} of one stored mailbox, and accounts for its work, its memory and its totals.
 *
 * <p>It holds no view between calls, so it can wait in the cache for the commit and then replay only the newer verbs.
 * One thread uses it at a time. Discard it after an exception.
 */
public final class MailboxReplayer {
    private static final int BASE_SIZE_BYTES = 2200;

    /** Includes the 130 bytes that a cutover needs per change. */
    private static final int TRACKED_MESSAGE_SIZE_BYTES = 450;

    private static final int FOLDER_OVERHEAD_BYTES = 400;
    private static final int MEMORY_PER_LAYOUT_BYTE = 8;
    private static final int CHANGES_PER_PAGE = 256;

    /** Counts the bytes of records, loaded messages and searched bodies: about a millisecond of work. */
    private static final int BYTES_PER_CANCELLATION_CHECK = 128 * 1024;

    /** A kept change record is about eight objects. */
    private static final int KEPT_CHANGE_SIZE_BYTES = 350;

    /** What a cutover of one page needs. Computing it again would read every family from cold memory. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
    private record SmallDiff(long[] changedIds, MailboxDiff changes, MailboxDiff layout) {}

    record VerbCounts(long total, long withoutSegment) {}

    private final ShardPlan plan;
    private final MailboxId id;
    private final Address address;
    private final MailboxReplay replay;
    private final PlanFilter oldFilter;
    private final PlanFilter newFilter;
    private final boolean hasCutoverInWindow;
    private final long initialCutover;

    private final ScriptWork scriptWork = new ScriptWork();
    private final Set<String> matchedClients = new TreeSet<>();

    /**
     * The emails that earlier cutovers in the window changed. Their recorded verdicts no longer tell whether they will
     * change again. Emptied by the first {@link #catchUp}.
     */
    private LongSet previouslyChangedEmailIds;

    private long variableSizeBytes;
    private long readBytes;
    private long checkedBytes;
    private long verbCount;
    private long takenVerbCount;
    private long verbCountWithoutSegment;
    private long countedPosition;
    private int maxChangeBytes;
    private long version;

    /** The last result of {@link #computeTotals}, until another verb is replayed. Serialized, it takes less memory. */
    private @Nullable ByteString serializedTotals;

    /** The diff of the last {@link #computeTotals}, if it is small, until another verb is replayed. */
    private @Nullable SmallDiff smallDiff;

    public MailboxReplayer(ShardPlan plan, Address address, StoredMailbox mailbox) {
        if (plan.getReplayPlan().getOpenRepair().rescanRange() != null) {
            RescanRows.checkComplete(mailbox.getShard(), plan.getUndo(), plan.getRescanId(plan.getUndo()));
        }
        this.plan = plan;
        this.id = mailbox.getId();
        this.address = address;
        this.initialCutover = mailbox.getLastCutover();
        ReplayPlan replayPlan =
                plan.getReplayPlan(address).limitToHorizon(mailbox.getHorizon().position());
        List<HistoryRecord> wholeRecords =
                plan.usesShortcuts() ? ReplayReader.findLayoutRecords(mailbox, replayPlan.getStartPosition()) : null;
        List<HistoryRecord> layoutEntries = wholeRecords == null
                ? mailbox.getHistory().listLayoutEntries(replayPlan.getStartPosition())
                : wholeRecords.stream()
                        .map(record -> Objects.requireNonNull(HistoryRecords.toLayoutIndexEntry(record)))
                        .toList();
        this.oldFilter = new PlanFilter(plan, replayPlan, scriptWork);
        this.newFilter = new PlanFilter(plan, replayPlan, scriptWork);
        this.hasCutoverInWindow =
                layoutEntries.stream().anyMatch(entry -> entry.getVerb().hasCutover());
        this.replay = new MailboxReplay(
                replayPlan, oldFilter, newFilter, new LiveMailboxAdapter(mailbox), layoutEntries, plan.getFamilyTrie());
        for (HistoryRecord entry : layoutEntries) {
            variableSizeBytes += (long) FOLDER_OVERHEAD_BYTES * entry.getLayoutEventsCount()
                    + (long) MEMORY_PER_LAYOUT_BYTE * entry.getSerializedSize();
        }
        this.previouslyChangedEmailIds =
                !hasCutoverInWindow || plan.getReplayPlan().getOpenRepair().filterRange() == null
                        ? LongSets.EMPTY_SET
                        : listChangedEmailIds(
                                mailbox, Objects.requireNonNullElse(wholeRecords, layoutEntries), wholeRecords != null);
    }

    /** {@code layoutRecords} has whole records if {@code isWhole}, and otherwise their entries in the layout index. */
    private static LongSet listChangedEmailIds(
            StoredMailbox mailbox, List<HistoryRecord> layoutRecords, boolean isWhole) {
        LongSet emailIds = new LongOpenHashSet();
        for (HistoryRecord record : layoutRecords) {
            HistoryRecord whole = isWhole || !record.getVerb().hasCutover()
                    ? record
                    : mailbox.getHistory().find(record.getPosition());
            if (whole != null) {
                whole.getVerb()
                        .getCutover()
                        .getDiff()
                        .getChangesList()
                        .forEach(change -> emailIds.add(change.getEmailId()));
            }
        }
        return emailIds;
    }

    /**
     * Replays the verbs that {@code mailbox} has beyond those replayed so far, and returns their number.
     *
     * @throws CancellationException once {@code isCancelled} returns true
     */
    public long catchUp(StoredMailbox mailbox, BooleanSupplier isCancelled) {
        version = mailbox.getVersion();
        if (mailbox.head.scriptPosition != 0 || plan.hasUserFilter()) {
            scriptWork.setCancellationCheck(isCancelled);
        }
        if (version <= replay.getLastPosition()) {
            return 0;
        }
        serializedTotals = null;
        smallDiff = null;
        long previousVerbCount = verbCount;
        LiveMailboxAdapter live = new LiveMailboxAdapter(
                mailbox, plan.usesShortcuts(), sizeBytes -> countWork(sizeBytes, isCancelled), this::countRecord);
        oldFilter.beginCatchUp(live, LongSets.EMPTY_SET);
        newFilter.beginCatchUp(live, previouslyChangedEmailIds);
        checkedBytes = readBytes;
        try {
            replay.catchUp(live);
            verbCount += live.getSkippedVerbCount();
        } finally {
            oldFilter.endCatchUp();
            newFilter.endCatchUp();
            previouslyChangedEmailIds = LongSets.EMPTY_SET;
        }
        return verbCount - previousVerbCount;
    }

    /** The replay can read a record several times. */
    private void countRecord(RecordOutline outline, ReplayReader reader) {
        if (outline.getPosition() <= countedPosition) {
            return;
        }
        countedPosition = outline.getPosition();
        verbCount++;
        verbCountWithoutSegment += reader.isReadingSegment() ? 0 : 1;
        List<ClientNetwork> networks = plan.getReplayPlan().getOpenRepair().listCancelledNetworks(outline);
        if (!networks.isEmpty() && plan.hasVersion3Totals()) {
            networks.forEach(network -> matchedClients.add(network.toString()));
        }
    }

    private void countWork(int sizeBytes, BooleanSupplier isCancelled) {
        readBytes += sizeBytes;
        long workBytes = readBytes + oldFilter.getSearchedBytes() + newFilter.getSearchedBytes();
        if (workBytes - checkedBytes > BYTES_PER_CANCELLATION_CHECK) {
            checkedBytes = workBytes;
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("the step has stopped");
            }
        }
    }

    /** Returns the whole diff. {@code mailbox} must be that of the last {@link #catchUp}. */
    public MailboxDiff computeDiff(StoredMailbox mailbox) {
        return addUserFilterDiff(replay.computeDiff(new LiveMailboxAdapter(mailbox)), mailbox);
    }

    /** Like {@link #computeDiff}, without the change records. */
    MailboxDiff computeLayoutDiff(StoredMailbox mailbox) {
        return addUserFilterDiff(
                smallDiff != null ? smallDiff.layout() : replay.computeLayoutDiff(new LiveMailboxAdapter(mailbox)),
                mailbox);
    }

    /** See {@link MailboxReplay#listChangedIds}. */
    long[] listChangedIds() {
        return smallDiff != null ? smallDiff.changedIds().clone() : replay.listChangedIds();
    }

    /** See {@link MailboxReplay#computeChanges}. */
    MailboxDiff computeChanges(long[] messageIds) {
        return smallDiff != null && Arrays.equals(messageIds, smallDiff.changedIds())
                ? smallDiff.changes()
                : replay.computeChanges(messageIds);
    }

    private MailboxDiff addUserFilterDiff(MailboxDiff diff, StoredMailbox mailbox) {
        UserFilterReplay oldPlan = oldFilter.getUserFilter();
        UserFilterReplay newPlan = newFilter.getUserFilter();
        UserFilterDiff userFilter = oldPlan == null || newPlan == null
                ? null
                : new UserFilterDiffBuilder(plan, address, mailbox, oldPlan, newPlan).build(diff.getDeleted());
        if (userFilter == null) {
            return diff;
        }
        // The outbox changes without a verb.
        serializedTotals = null;
        return diff.toBuilder().setUserFilter(userFilter).build();
    }

    /** See {@link RepairedIds#listCorrections}. An earlier cutover's corrections may belong to a reverted repair. */
    List<TrackedId> listTrackedIdCorrections(StoredMailbox mailbox) {
        return hasCutoverInWindow || !newFilter.repairedIds.isEmpty()
                ? newFilter.repairedIds.listCorrections(mailbox, plan.getUndo())
                : List.of();
    }

    /** Returns whether another undo has cut {@code mailbox} over since this replay began, so that it must begin again. */
    boolean isOutdated(StoredMailbox mailbox) {
        return mailbox.getLastCutover() != initialCutover && !mailbox.hasAppliedUndo(plan.getUndo());
    }

    MailboxReplay getReplay() {
        return replay;
    }

    /** Returns this mailbox's share of the report. {@code mailbox} must be that of the last {@link #catchUp}. */
    public UndoTotals computeTotals(StoredMailbox mailbox) {
        ChangeTally changes = new ChangeTally();
        long[] ids = listChangedIds();
        if (smallDiff == null && ids.length <= PartBuilder.MAX_PAGE_CHANGE_COUNT) {
            smallDiff = new SmallDiff(
                    ids, replay.computeChanges(ids), replay.computeLayoutDiff(new LiveMailboxAdapter(mailbox)));
        }
        maxChangeBytes = 0;
        for (int start = 0; start < ids.length; start += CHANGES_PER_PAGE) {
            long[] page = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + CHANGES_PER_PAGE));
            MailboxDiff diff = computeChanges(page);
            for (ChangeRecord change : diff.getChangesList()) {
                changes.add(change);
                maxChangeBytes = Math.max(maxChangeBytes, change.getSerializedSize());
            }
            for (ChangeRecord change : diff.getHiddenChangesList()) {
                maxChangeBytes = Math.max(maxChangeBytes, change.getSerializedSize());
            }
        }
        UndoTotals totals = UndoTotalsBuilder.limitRows(getTotals(changes, computeLayoutDiff(mailbox)));
        serializedTotals = totals.toByteString();
        return totals;
    }

    /** Returns the size of the largest change record at the last {@link #computeTotals}. */
    int getMaxChangeBytes() {
        return maxChangeBytes;
    }

    /** Like {@link #computeTotals}, but reuses its last result if the mailbox has had no verb since. */
    ByteString getSerializedTotals(StoredMailbox mailbox) {
        if (serializedTotals == null) {
            computeTotals(mailbox);
        }
        return Objects.requireNonNull(serializedTotals);
    }

    public List<UnchangedEmail> listUnchangedEmails() {
        return replay.listUnchangedEmails();
    }

    /** See {@link ScriptWork#isSlow}. */
    boolean hasSlowScript() {
        return scriptWork.isSlow();
    }

    public long getVerbCount() {
        return verbCount;
    }

    /** Returns the counts of the verbs that were replayed since the last call. */
    VerbCounts takeNewVerbCounts() {
        VerbCounts counts = new VerbCounts(verbCount - takenVerbCount, verbCountWithoutSegment);
        takenVerbCount = verbCount;
        verbCountWithoutSegment = 0;
        return counts;
    }

    public MailboxId getId() {
        return id;
    }

    public Address getAddress() {
        return address;
    }

    /** Returns the mailbox's version at the last {@link #catchUp}. */
    public long getVersion() {
        return version;
    }

    /** Returns null unless a repair has changed the email's verdict. */
    @Nullable
    EmailDescription findDescription(EmailId emailId) {
        return newFilter.findDescription(emailId);
    }

    /** See {@link org.mailrewind.store.cutover.CutoverSource#deriveEmail}. {@code mailbox} must be that of the last {@link #catchUp}. */
    public @Nullable StoredEmail deriveEmail(StoredMailbox mailbox, EmailId emailId) {
        StoredEmail email = newFilter.findDeliveredEmail(emailId);
        List<MessageId> messageIds = email == null ? null : replay.findLiveMessageIds(emailId.value());
        // An email up to the horizon can have been reclaimed since its delivery was replayed.
        if (email == null
                || messageIds == null
                || emailId.value() <= mailbox.getHorizon().position()) {
            return null;
        }
        long messageIdXor = 0;
        for (MessageId messageId : messageIds) {
            messageIdXor ^= messageId.value();
        }
        return email.withUsage(
                new StoredEmail.Usage(messageIds.size(), messageIdXor, 0, replay.wasDiscarded(emailId.value())));
    }

    /** Returns this mailbox's share of the report, given the tally of its diff. */
    private UndoTotals getTotals(ChangeTally changes, MailboxDiff layoutDiff) {
        int folderChangeCount = layoutDiff.getFoldersCount();
        UndoTotals.Builder totals =
                UndoTotals.newBuilder().setVerbsReplayed(verbCount).setFolderChanges(folderChangeCount);
        totals.addAllMatchedClients(matchedClients);
        newFilter.verdicts.addTo(totals, plan.hasVersion3Totals());
        changes.addTo(totals);
        UnchangedEmails.addTotals(replay.listUnchangedEmails(), totals);
        boolean hasReport = layoutDiff.getUserFilter().hasReport();
        if (hasReport) {
            UserFilterDiffBuilder.addTotals(layoutDiff.getUserFilter().getReport(), totals);
        }
        if (totals.getChanges() + folderChangeCount > 0 || hasReport) {
            totals.setMailboxesChanged(1)
                    .addMostChanged(MailboxTotal.newBuilder()
                            .setAddress(address.value())
                            .setChanges(totals.getChanges())
                            .setCompensations(totals.getCompensations()));
        }
        return totals.build();
    }

    public long estimateSizeBytes() {
        return BASE_SIZE_BYTES
                + oldFilter.estimateSizeBytes()
                + newFilter.estimateSizeBytes()
                + variableSizeBytes
                + (serializedTotals == null ? 0 : serializedTotals.size())
                + (smallDiff == null ? 0 : (long) KEPT_CHANGE_SIZE_BYTES * smallDiff.changedIds().length)
                + TRACKED_MESSAGE_SIZE_BYTES * replay.getTrackedMessageCount()
                + replay.estimateOtherBytes();
    }

    public static String readSubject(StoredMailbox mailbox, EmailId emailId) {
        return Objects.requireNonNullElse(
                HeaderBlock.of(mailbox.getEmails().readHeader(emailId)).findText("Subject"), "");
    }
}
