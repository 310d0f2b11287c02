package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.MailboxTotal;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.DeliveredMessage;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.EmailDescription;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.MailboxReplay;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.RepairFilter;
import org.mailrewind.replay.RescanFilter;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.shard.machine.TrackedIds;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable.TrackedId;

/**
 * Feeds one mailbox's stored history to its {@link MailboxReplay}, and evaluates the repair filters on its stored emails.
 *
 * <p>It holds no view between calls, so it can wait in the cache for the commit and then replay only the newer verbs.
 * One thread uses it at a time. Discard it after an exception.
 */
public final class MailboxReplayer {
    private static final int BASE_SIZE_BYTES = 2200;

    /** Includes the 130 bytes that a cutover needs per change. */
    private static final int TRACKED_MESSAGE_SIZE_BYTES = 450;

    private static final int MARK_SIZE_BYTES = 64;
    private static final int DESCRIPTION_OVERHEAD_BYTES = 144;
    private static final int FOLDER_OVERHEAD_BYTES = 400;
    private static final int MEMORY_PER_LAYOUT_BYTE = 8;
    private static final int CHANGES_PER_PAGE = 256;

    /** Counts the bytes of records, loaded messages and searched bodies: about a millisecond of work. */
    private static final int BYTES_PER_CANCELLATION_CHECK = 128 * 1024;

    private final ShardPlan plan;
    private final MailboxId id;
    private final Address address;
    private final MailboxReplay replay;
    private final Long2ObjectMap<TrackedIds> trackedIdsByUndo = new Long2ObjectOpenHashMap<>(1);
    private final RepairedIds repairedIds;
    private final boolean hasCutoverInWindow;
    private final VerdictTally verdicts = new VerdictTally();
    private final Set<String> matchedClients = new TreeSet<>();

    /** Taken while the filter has the header in hand, which saves the notice a random read per change. */
    private final Long2ObjectMap<EmailDescription> descriptions = new Long2ObjectOpenHashMap<>(4);

    /**
     * The emails that earlier cutovers in the window changed. Their recorded verdicts no longer tell whether they will
     * change again. Emptied by the first {@link #catchUp}.
     */
    private LongSet previouslyChangedEmailIds;

    private long variableSizeBytes;
    private long readBytes;
    private long checkedBytes;
    private long verbCount;
    private int maxChangeBytes;
    private long version;

    /** The last result of {@link #computeTotals}, until another verb is replayed. Serialized, it takes less memory. */
    private @Nullable ByteString serializedTotals;

    // Set only during catchUp.
    private @Nullable RepairEvaluator evaluator;

    public MailboxReplayer(ShardPlan plan, Address address, StoredMailbox mailbox) {
        if (plan.getReplayPlan().getOpenRepair().rescanRange() != null) {
            RescanRows.checkComplete(mailbox.getShard(), plan.getRescanId(plan.getUndo()));
        }
        this.plan = plan;
        this.id = mailbox.getId();
        this.address = address;
        List<HistoryRecord> layoutEntries = mailbox.getHistory().listLayoutEntries(plan.getStartPosition());
        this.repairedIds = new RepairedIds(plan.getStartPosition());
        this.hasCutoverInWindow =
                layoutEntries.stream().anyMatch(entry -> entry.getVerb().hasCutover());
        this.replay = new MailboxReplay(
                plan.getReplayPlan(), new EmailAccess(), new LiveMailboxAdapter(mailbox), layoutEntries);
        for (HistoryRecord entry : layoutEntries) {
            variableSizeBytes += (long) FOLDER_OVERHEAD_BYTES * entry.getLayoutEventsCount()
                    + (long) MEMORY_PER_LAYOUT_BYTE * entry.getSerializedSize();
        }
        this.previouslyChangedEmailIds = plan.getReplayPlan().getOpenRepair().filterRange() == null
                ? LongSets.EMPTY_SET
                : listChangedEmailIds(mailbox, layoutEntries);
    }

    private static LongSet listChangedEmailIds(StoredMailbox mailbox, List<HistoryRecord> layoutEntries) {
        LongSet emailIds = new LongOpenHashSet(0);
        for (HistoryRecord entry : layoutEntries) {
            HistoryRecord cutover =
                    entry.getVerb().hasCutover() ? mailbox.getHistory().find(entry.getPosition()) : null;
            if (cutover != null) {
                cutover.getVerb()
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
        if (version <= replay.getLastPosition()) {
            return 0;
        }
        serializedTotals = null;
        long previousVerbCount = verbCount;
        RecordOutline outline = new RecordOutline();
        try (ReplayReader reader = new ReplayReader(mailbox, plan.usesShortcuts())) {
            evaluator = new RepairEvaluator(plan, mailbox, reader, repairedIds, trackedIdsByUndo);
            replay.setRescanFilter(this::evaluateRescanned);
            checkedBytes = readBytes;
            reader.visitRecords(replay.getLastPosition(), (bytes, start, end) -> {
                verbCount++;
                countWork(end - start, isCancelled);
                recordCancelledClient(outline.read(bytes, start, end));
                replay.accept(outline);
            });
            replay.trackDivergentFolders(
                    new LiveMailboxAdapter(mailbox, () -> countWork(TRACKED_MESSAGE_SIZE_BYTES, isCancelled)));
        } finally {
            evaluator = null;
            replay.setRescanFilter(RescanFilter.NONE);
            previouslyChangedEmailIds = LongSets.EMPTY_SET;
        }
        return verbCount - previousVerbCount;
    }

    private void recordCancelledClient(RecordOutline outline) {
        ByteString client = plan.getReplayPlan().getOpenRepair().findCancelledClient(outline);
        // The totals are logged, and earlier releases do not know this field.
        if (client != null && plan.hasVersion3(plan.getUndo())) {
            matchedClients.add(ClientAddresses.format(client));
        }
    }

    private void countWork(int sizeBytes, BooleanSupplier isCancelled) {
        readBytes += sizeBytes;
        long workBytes = readBytes + Objects.requireNonNull(evaluator).getSearchedBytes();
        if (workBytes - checkedBytes > BYTES_PER_CANCELLATION_CHECK) {
            checkedBytes = workBytes;
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("the step has stopped");
            }
        }
    }

    /** Returns the whole diff. {@code mailbox} must be that of the last {@link #catchUp}. */
    public MailboxDiff computeDiff(StoredMailbox mailbox) {
        return replay.computeDiff(new LiveMailboxAdapter(mailbox));
    }

    /** See {@link RepairedIds#listCorrections}. An earlier cutover's corrections may belong to a reverted repair. */
    List<TrackedId> listTrackedIdCorrections(StoredMailbox mailbox) {
        return plan.hasVersion3(plan.getUndo()) && (hasCutoverInWindow || !repairedIds.isEmpty())
                ? repairedIds.listCorrections(mailbox, plan.getUndo())
                : List.of();
    }

    MailboxReplay getReplay() {
        return replay;
    }

    /** Returns this mailbox's share of the report. {@code mailbox} must be that of the last {@link #catchUp}. */
    public UndoTotals computeTotals(StoredMailbox mailbox) {
        ChangeTally changes = new ChangeTally();
        long[] ids = replay.listChangedIds(new LiveMailboxAdapter(mailbox));
        maxChangeBytes = 0;
        for (int start = 0; start < ids.length; start += CHANGES_PER_PAGE) {
            long[] page = Arrays.copyOfRange(ids, start, Math.min(ids.length, start + CHANGES_PER_PAGE));
            MailboxDiff diff = replay.computeChanges(page);
            diff.getChangesList().forEach(changes::add);
            maxChangeBytes = Stream.concat(diff.getChangesList().stream(), diff.getHiddenChangesList().stream())
                    .mapToInt(ChangeRecord::getSerializedSize)
                    .reduce(maxChangeBytes, Math::max);
        }
        UndoTotals totals = UndoTotalsBuilder.limitRows(getTotals(
                changes,
                replay.computeLayoutDiff(new LiveMailboxAdapter(mailbox)).getFoldersCount()));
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

    public long getVerbCount() {
        return verbCount;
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
        return descriptions.get(emailId.value());
    }

    /** Returns this mailbox's share of the report, given the tally of its diff. */
    private UndoTotals getTotals(ChangeTally changes, int folderChangeCount) {
        UndoTotals.Builder totals =
                UndoTotals.newBuilder().setVerbsReplayed(verbCount).setFolderChanges(folderChangeCount);
        totals.addAllMatchedClients(matchedClients);
        verdicts.addTo(totals, plan.hasVersion3(plan.getUndo()));
        changes.addTo(totals);
        UnchangedEmails.addTotals(replay.listUnchangedEmails(), totals);
        if (totals.getChanges() + folderChangeCount > 0) {
            totals.setMailboxesChanged(1)
                    .addMostChanged(MailboxTotal.newBuilder()
                            .setAddress(address.value())
                            .setChanges(totals.getChanges())
                            .setCompensations(totals.getCompensations()));
        }
        return totals.build();
    }

    public long estimateSizeBytes() {
        long trackedIdBytes = repairedIds.estimateSizeBytes();
        for (TrackedIds ids : trackedIdsByUndo.values()) {
            trackedIdBytes += ids.estimateSizeBytes();
        }
        return BASE_SIZE_BYTES
                + trackedIdBytes
                + variableSizeBytes
                + (serializedTotals == null ? 0 : serializedTotals.size())
                + (long) TRACKED_MESSAGE_SIZE_BYTES * replay.getTrackedMessageCount()
                + (long) MARK_SIZE_BYTES * replay.getUntrackedMarkCount()
                + replay.getKeywordBytes();
    }

    public static String readSubject(StoredMailbox mailbox, EmailId emailId) {
        return Objects.requireNonNullElse(
                HeaderBlock.of(mailbox.getEmails().readHeader(emailId)).findText("Subject"), "");
    }

    private @Nullable Verdict evaluateRescanned(
            long rescanUndo, long filterUndo, DeliveryOutline delivery, Predicate<String> folderExists) {
        Verdict verdict =
                Objects.requireNonNull(evaluator).evaluateRescanned(rescanUndo, filterUndo, delivery, folderExists);
        if (verdict != null && (rescanUndo == plan.getUndo() || filterUndo == plan.getUndo())) {
            verdicts.add(delivery.getVerdict(), verdict, folderExists);
        }
        return verdict;
    }

    private final class EmailAccess implements RepairFilter {
        @Override
        public Verdict evaluate(long undo, DeliveryOutline delivery, Predicate<String> folderExists) {
            if (plan.isSuperseded(undo, delivery)) {
                return plan.hasVersion3(undo) ? evaluateRecorded(delivery, folderExists) : delivery.getVerdict();
            }
            Verdict verdict = Objects.requireNonNull(evaluator).evaluateFilter(undo, delivery, folderExists);
            if (undo == plan.getUndo()) {
                verdicts.add(delivery.getVerdict(), verdict, folderExists);
                if (!verdict.equals(delivery.getVerdict())
                        || previouslyChangedEmailIds.contains(delivery.getPosition())) {
                    keepDescription(delivery);
                }
            }
            return verdict;
        }

        @Override
        public Verdict evaluateRecorded(DeliveryOutline delivery, Predicate<String> folderExists) {
            return Objects.requireNonNull(evaluator).evaluateRecorded(delivery, folderExists);
        }

        @Override
        public Verdict evaluateIfInputsDiffer(
                DeliveryOutline delivery,
                Predicate<String> folderExists,
                Predicate<String> liveFolderExists,
                LongPredicate isReverted) {
            return Objects.requireNonNull(evaluator)
                    .evaluateIfInputsDiffer(delivery, folderExists, liveFolderExists, isReverted);
        }

        @Override
        public Verdict evaluateReplaced(
                long undo, DeliveryOutline delivery, Predicate<String> folderExists, boolean isDiscarded) {
            return Objects.requireNonNull(evaluator).evaluateReplaced(undo, delivery, folderExists, isDiscarded);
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
            Objects.requireNonNull(evaluator).removeLiveIds(delivery, RepairedIds.PERMANENT);
        }

        @Override
        public @Nullable DeliveredMessage describeMessage(DeliveryOutline delivery) {
            return Objects.requireNonNull(evaluator).describeMessage(delivery);
        }

        private void keepDescription(DeliveryOutline delivery) {
            if (!delivery.isRepeat()) {
                EmailDescription description = Objects.requireNonNull(evaluator).describeEmail(delivery);
                descriptions.put(delivery.getPosition(), description);
                int characterCount = description.getSubject().length()
                        + description.getSender().length();
                variableSizeBytes += DESCRIPTION_OVERHEAD_BYTES + (long) Character.BYTES * characterCount;
            }
        }
    }
}
