package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.MailboxTotal;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.MailboxReplay;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.UnchangedEmail;
import org.mailrewind.shard.machine.FilterEvaluator;
import org.mailrewind.shard.machine.TrackedIds;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.store.EmailReader;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.HeaderCursor;
import org.mailrewind.store.StoredMailbox;

/**
 * Feeds one mailbox's stored history to its {@link MailboxReplay}, and evaluates the repair filters on its stored emails.
 *
 * <p>It holds no view between calls, so it can wait in the cache for the commit and then replay only the newer verbs.
 * One thread uses it at a time. Discard it after an exception.
 */
public final class MailboxReplayer {
    private static final int BASE_SIZE_BYTES = 2200;
    private static final int TRACKED_MESSAGE_SIZE_BYTES = 270;
    private static final int SUBJECT_OVERHEAD_BYTES = 64;
    private static final int VERBS_PER_CANCELLATION_CHECK = 1024;

    private final ShardPlan plan;
    private final MailboxId id;
    private final Address address;
    private final MailboxReplay replay;
    private final Long2ObjectMap<TrackedIds> trackedIdsByUndo = new Long2ObjectOpenHashMap<>(1);
    private final VerdictTally verdicts = new VerdictTally();

    /** Taken while the filter has the header in hand, which saves the notice a random read per change. */
    private final Long2ObjectMap<String> subjects = new Long2ObjectOpenHashMap<>(4);

    /**
     * The emails that earlier cutovers in the window changed. Their recorded verdicts no longer tell whether they will
     * change again. Emptied by the first {@link #catchUp}.
     */
    private LongSet previouslyChangedEmailIds;

    private long subjectBytes;
    private long verbCount;
    private long version;

    // Set only during catchUp.
    private @Nullable StoredMailbox currentMailbox;
    private @Nullable HeaderCursor headers;
    private @Nullable EmailReader bodies;

    public MailboxReplayer(ShardPlan plan, Address address, StoredMailbox mailbox) {
        this.plan = plan;
        this.id = mailbox.getId();
        this.address = address;
        List<HistoryRecord> layoutEntries = mailbox.getHistory().listLayoutEntries(plan.getStartPosition());
        this.replay = new MailboxReplay(
                plan.getReplayPlan(), this::evaluateFilter, new LiveMailboxAdapter(mailbox), layoutEntries);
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
        return replayNewRecords(mailbox, isCancelled, null);
    }

    private long replayNewRecords(
            StoredMailbox mailbox, BooleanSupplier isCancelled, @Nullable Consumer<HistoryRecord> observer) {
        version = mailbox.getVersion();
        if (version <= replay.getLastPosition()) {
            return 0;
        }
        long previousVerbCount = verbCount;
        currentMailbox = mailbox;
        RecordOutline outline = new RecordOutline();
        try {
            mailbox.getHistory().visitSerialized(replay.getLastPosition(), (bytes, start, end) -> {
                if (++verbCount % VERBS_PER_CANCELLATION_CHECK == 0 && isCancelled.getAsBoolean()) {
                    throw new CancellationException("the step has stopped");
                }
                outline.read(bytes, start, end);
                if (observer != null) {
                    observer.accept(outline.parseRecord());
                }
                replay.accept(outline);
            });
        } finally {
            if (headers != null) {
                headers.close();
            }
            headers = null;
            bodies = null;
            currentMailbox = null;
            previouslyChangedEmailIds = LongSets.EMPTY_SET;
        }
        return verbCount - previousVerbCount;
    }

    /** Returns the whole diff. {@code mailbox} must be that of the last {@link #catchUp}. */
    public MailboxDiff computeDiff(StoredMailbox mailbox) {
        return replay.computeDiff(new LiveMailboxAdapter(mailbox));
    }

    MailboxReplay getReplay() {
        return replay;
    }

    /** Returns this mailbox's share of the report. {@code mailbox} must be that of the last {@link #catchUp}. */
    UndoTotals computeTotals(StoredMailbox mailbox) {
        ChangeTally changes = new ChangeTally();
        for (long messageId : replay.listChangedIds(new LiveMailboxAdapter(mailbox))) {
            replay.computeChanges(new long[] {messageId}).getChangesList().forEach(changes::add);
        }
        // The builder bounds the number of rows.
        return new UndoTotalsBuilder()
                .add(getTotals(changes, replay.computeLayoutDiff().getFoldersCount()))
                .build();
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

    /** Keeps each subject that it reads, so that a notice rendered again while writes are held reads no header. */
    public Function<EmailId, String> getSubjects(StoredMailbox mailbox) {
        return emailId -> {
            String subject = subjects.get(emailId.value());
            return subject != null ? subject : keepSubject(emailId, readSubject(mailbox, emailId));
        };
    }

    /** Returns this mailbox's share of the report, given the tally of its diff. */
    public UndoTotals getTotals(ChangeTally changes, int folderChangeCount) {
        UndoTotals.Builder totals =
                UndoTotals.newBuilder().setVerbsReplayed(verbCount).setFolderChanges(folderChangeCount);
        verdicts.addTo(totals);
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

    public UndoTotals getTotals(MailboxDiff diff) {
        ChangeTally changes = new ChangeTally();
        diff.getChangesList().forEach(changes::add);
        return getTotals(changes, diff.getFoldersCount());
    }

    public long estimateSizeBytes() {
        return BASE_SIZE_BYTES + subjectBytes + (long) TRACKED_MESSAGE_SIZE_BYTES * replay.getTrackedMessageCount();
    }

    public static String readSubject(StoredMailbox mailbox, EmailId emailId) {
        return parseSubject(ByteBuffer.wrap(mailbox.getEmails().readHeader(emailId)));
    }

    private Verdict evaluateFilter(long undo, EmailId emailId, Deliver deliver, Predicate<String> folderExists) {
        if (plan.isSuperseded(undo, deliver)) {
            return deliver.getVerdict();
        }
        EmailTable table = Objects.requireNonNull(currentMailbox).getEmails();
        if (headers == null) {
            // The record being replayed is the first that needs a header. A repeat's earlier email is a point read.
            headers = table.openHeaders(replay.getLastPosition() - 1);
            bodies = table.createReader();
        }
        ByteBuffer header = headers.read(emailId);
        Verdict verdict = FilterEvaluator.evaluate(
                plan.getFilter(undo),
                deliver.getEnvelope(),
                deliver.getSizeBytes(),
                header,
                Objects.requireNonNull(bodies).openEmail(emailId, header),
                folderExists,
                trackedIdsByUndo
                        .computeIfAbsent(undo, _ -> new TrackedIds())
                        .startStoredDelivery(Objects.requireNonNull(currentMailbox), emailId));
        if (undo == plan.getUndo()) {
            verdicts.add(deliver.getVerdict(), verdict);
            if (!verdict.equals(deliver.getVerdict()) || previouslyChangedEmailIds.contains(emailId.value())) {
                keepSubject(emailId, parseSubject(header));
            }
        }
        return verdict;
    }

    private String keepSubject(EmailId emailId, String subject) {
        subjects.put(emailId.value(), subject);
        subjectBytes += SUBJECT_OVERHEAD_BYTES + subject.length();
        return subject;
    }

    private static String parseSubject(ByteBuffer header) {
        return Objects.requireNonNullElse(HeaderBlock.of(header).findText("Subject"), "");
    }
}
