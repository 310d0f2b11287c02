package org.mailrewind.shard.undo.userfilter;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.Address;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.OutgoingOutcome;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.model.proto.UserFilterDiff;
import org.mailrewind.model.proto.UserFilterReport;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.FilterChain;
import org.mailrewind.shard.filter.UserProgram;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.userfilter.UserFilterReplay.PlannedActions;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.OutboxTable;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;

/** Computes what a cutover does to a mailbox's scripts and outbox. Each instance builds one diff. */
public final class UserFilterDiffBuilder {
    /** Bounds the cutover's last log command, and the time that it occupies the apply thread. */
    private static final int MAX_OUTBOX_CHANGE_COUNT = 10_000;

    /** The cutover exceeds {@link #MAX_OUTBOX_CHANGE_COUNT}. */
    public static final class OversizedDiffException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        OversizedDiffException(int changeCount) {
            super("the cutover would queue or withdraw " + changeCount + " outgoing emails, and the limit is "
                    + MAX_OUTBOX_CHANGE_COUNT + "; skip the mailbox, and repair it in several undos with --until");
        }
    }

    private record EntryKey(long emailId, OutgoingAction action) {}

    private final ShardPlan plan;
    private final Address address;
    private final StoredMailbox mailbox;
    private final ScriptTable table;
    private final OutboxTable outbox;
    private final UserFilterReplay oldPlan;
    private final UserFilterReplay newPlan;
    private final UserFilterDiff.Builder diff = UserFilterDiff.newBuilder();
    private final ReportBuilder report = new ReportBuilder();

    /** The deliveries that either plan holds, by position. */
    private final Map<Long, PlannedActions> deliveries = new TreeMap<>();

    /** Takes the plans without and with the open repair, which have caught up with {@code mailbox}. */
    public UserFilterDiffBuilder(
            ShardPlan plan,
            Address address,
            StoredMailbox mailbox,
            UserFilterReplay oldPlan,
            UserFilterReplay newPlan) {
        this.plan = plan;
        this.address = address;
        this.mailbox = mailbox;
        // A verification has only one plan, which must explain the live scripts and every queued entry.
        this.oldPlan = plan.getReplayPlan().isVerification() ? newPlan : oldPlan;
        this.newPlan = newPlan;
        table = new ScriptTable(mailbox);
        outbox = new OutboxTable(mailbox);
        deliveries.putAll(this.oldPlan.actionsByPosition);
        deliveries.putAll(newPlan.actionsByPosition);
    }

    /**
     * Returns null if there is nothing to change or report.
     *
     * @param isDeleted whether the mailbox is deleted after the cutover
     */
    public @Nullable UserFilterDiff build(boolean isDeleted) {
        if (isDeleted
                && (!mailbox.getShard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                        || (plan.getReplayPlan().isVerification() && newPlan.hasUnappliedCutover))) {
            return null;
        }
        if (!isDeleted) {
            newPlan.pendingReports.forEach(report::addEarlierReport);
        }
        String installedSource = plan.findInstalledSource();
        ScriptTimeline timeline = newPlan.scripts.computeFinalTimeline(table);
        if (!deliveries.isEmpty() || installedSource != null || timeline.differsFromLive()) {
            comparePlans(timeline.getScripts(table, mailbox.getVersion()), installedSource);
        }
        compareFallbacks();
        int changeCount = diff.getLateForwardsCount() + diff.getWithdrawalsCount() + diff.getFallbackChangesCount();
        if (changeCount > MAX_OUTBOX_CHANGE_COUNT) {
            throw new OversizedDiffException(changeCount);
        }
        if (!report.isEmpty()) {
            return diff.setReport(report.build(mailbox)).build();
        }
        return changeCount == 0 ? null : diff.build();
    }

    private void comparePlans(ScriptSet planned, @Nullable String installedSource) {
        ScriptSet scripts = installedSource == null ? planned : installScript(planned, installedSource);
        ScriptSet live = table.readCurrentSet();
        if (!scripts.equals(live)) {
            diff.setScripts(scripts);
            report.compareScripts(live, scripts);
        }
        Map<EntryKey, Long> oldActions = collectActions(oldPlan);
        Map<EntryKey, Long> newActions = collectActions(newPlan);
        Set<EntryKey> droppedKeys = new LinkedHashSet<>(oldActions.keySet());
        deliveries
                .values()
                .forEach(delivery -> delivery.recorded()
                        .forEach(action -> droppedKeys.add(new EntryKey(delivery.emailId(), action))));
        droppedKeys.removeAll(newActions.keySet());
        droppedKeys.forEach(key -> dropMail(key, oldActions.containsKey(key)));

        newActions
                .keySet()
                .removeIf(key ->
                        oldActions.containsKey(key) || key.action().getKind() != OutgoingKind.OUTGOING_KIND_FORWARD);
        if (!newActions.isEmpty()) {
            FeatureLevel level = mailbox.getShard().getFeatureLevel();
            try (UserProgram present = installedSource == null
                    ? UserProgram.loadActive(planned, table, level, newPlan.steps)
                    : UserProgram.loadSource(installedSource, planned, table, level, newPlan.steps)) {
                if (present != null) {
                    long lostPosition = readLostPosition();
                    newActions.forEach((key, position) -> addLateForward(key, position, present, lostPosition));
                }
            }
        }
    }

    /** The queued entries hold the fallbacks of the old plan. */
    private void compareFallbacks() {
        LongSortedSet emailIds = new LongAVLTreeSet();
        for (UserFilterReplay replay : List.of(oldPlan, newPlan)) {
            for (long emailId : replay.fallbacksByEmail.keySet()) {
                if (!Objects.equals(oldPlan.fallbacksByEmail.get(emailId), newPlan.fallbacksByEmail.get(emailId))) {
                    emailIds.add(emailId);
                }
            }
        }
        boolean isAtLevel5 = mailbox.getShard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
        Set<OutboxEntry> withdrawals = new HashSet<>(diff.getWithdrawalsList());
        for (long emailId : emailIds) {
            for (OutboxEntry entry : outbox.listQueuedEntries(emailId)) {
                OutboxEntry key = createKey(emailId, entry.getMail().getAction());
                Verdict fallback = newPlan.getFallback(emailId, key.getMail().getAction());
                if ((entry.hasFallback() || isAtLevel5)
                        && entry.getDeliveryPosition() > plan.getStartPosition()
                        && !withdrawals.contains(key)
                        && !(entry.hasFallback() && fallback.equals(entry.getFallback()))) {
                    diff.addFallbackChanges(key.toBuilder().setFallback(fallback));
                }
            }
        }
    }

    private static OutboxEntry createKey(long emailId, OutgoingAction action) {
        return OutboxEntry.newBuilder()
                .setEmailId(emailId)
                .setMail(OutgoingMail.newBuilder().setAction(action))
                .build();
    }

    public static void addTotals(UserFilterReport report, UndoTotals.Builder totals) {
        totals.setScriptChanges(report.getScriptsCount())
                .setLateForwards(report.getOutgoingCounts(OutgoingOutcome.OUTGOING_OUTCOME_SENT_LATE_VALUE))
                .setWithdrawnMail(report.getOutgoingCounts(OutgoingOutcome.OUTGOING_OUTCOME_WITHDRAWN_VALUE))
                .setAlreadySentMail(report.getOutgoingCounts(OutgoingOutcome.OUTGOING_OUTCOME_ALREADY_SENT_VALUE));
    }

    /** The user's own scripts stay as they are, so the repair loses no edit. */
    private ScriptSet installScript(ScriptSet scripts, String source) {
        if (ScriptTimeline.findActiveScript(table, scripts, source) != null) {
            return scripts;
        }
        diff.setInstalledSource(source);
        return ScriptTimeline.installScript(
                scripts,
                ScriptEntry.newBuilder()
                        .setName(ScriptTimeline.getInstalledName(plan.getUndo()))
                        .setSizeBytes(diff.getInstalledSourceBytes().size())
                        .build());
    }

    /** Returns the plan's actions in {@link #deliveries}, each with the position of the first delivery that has it. */
    private Map<EntryKey, Long> collectActions(UserFilterReplay replay) {
        Map<EntryKey, Long> positionsByKey = new LinkedHashMap<>();
        deliveries.forEach((position, delivery) -> {
            PlannedActions own = replay.actionsByPosition.get(position);
            List<OutgoingAction> actions =
                    own != null ? own.planned() : delivery.isRepeat() ? List.of() : delivery.recorded();
            actions.forEach(action -> positionsByKey.putIfAbsent(new EntryKey(delivery.emailId(), action), position));
        });
        return positionsByKey;
    }

    /** @param isInOldPlan false if an earlier cutover has reported the mail */
    private void dropMail(EntryKey key, boolean isInOldPlan) {
        OutboxEntry entry = outbox.findEntry(key.emailId(), key.action());
        // The entry of a repeat's action can belong to an earlier delivery, which still asks for it.
        if (entry == null
                || !entry.getMail().getAction().equals(key.action())
                || !deliveries.containsKey(entry.getDeliveryPosition())) {
            return;
        }
        boolean isQueued = entry.getState() == OutboxState.OUTBOX_STATE_QUEUED;
        if (isQueued) {
            diff.addWithdrawals(createKey(key.emailId(), key.action()));
        }
        if (isQueued || (isInOldPlan && OutboxTable.mayBeSent(entry))) {
            report.addMail(
                    key.emailId(),
                    key.action(),
                    OutboxTable.mayBeSent(entry)
                            ? OutgoingOutcome.OUTGOING_OUTCOME_ALREADY_SENT
                            : OutgoingOutcome.OUTGOING_OUTCOME_WITHDRAWN);
        }
    }

    /** Reads {@code ResolvedRepair.lost_position}, which can change after the plan was created. */
    private long readLostPosition() {
        return UndoRows.listActiveStates(mailbox.getShard()).stream()
                .map(UndoState::getRepair)
                .filter(repair -> repair.getUndo() == plan.getUndo())
                .mapToLong(ResolvedRepair::getLostPosition)
                .max()
                .orElse(0);
    }

    private void addLateForward(EntryKey key, long position, UserProgram present, long lostPosition) {
        PlannedActions delivery = Objects.requireNonNull(deliveries.get(position));
        long rescanUndo = newPlan.actionsByPosition.containsKey(position) ? delivery.rescanUndo() : 0;
        if (OutboxTable.canQueue(outbox.findEntry(key.emailId(), key.action()))
                && listPresentActions(present, delivery, rescanUndo).contains(key.action())) {
            OutboxEntry.Builder entry =
                    diff.addLateForwardsBuilder().setEmailId(key.emailId()).setDeliveryPosition(position);
            entry.getMailBuilder()
                    .setAction(key.action())
                    .setSender(delivery.envelope().getSender());
            if (rescanUndo != 0 && mailbox.getShard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
                long rescanId = plan.getRescanId(rescanUndo);
                entry.getMailBuilder()
                        .setRescanId(
                                RescanRows.findAnswer(mailbox.getShard(), rescanId, key.emailId()) == null
                                        ? 0
                                        : rescanId);
            }
            if (position > plan.getLastPositionBelowLevel5()) {
                entry.setFallback(newPlan.getFallback(key.emailId(), key.action()));
            }
            if (position <= lostPosition) {
                entry.setState(OutboxState.OUTBOX_STATE_REFUSED);
            } else {
                report.addMail(key.emailId(), key.action(), OutgoingOutcome.OUTGOING_OUTCOME_SENT_LATE);
            }
        }
    }

    /** Returns what {@code present} would send if the email arrived now. */
    private List<OutgoingAction> listPresentActions(UserProgram present, PlannedActions delivery, long rescanUndo) {
        EmailId emailId = new EmailId(delivery.emailId());
        EmailTable emails = mailbox.getEmails();
        ByteBuffer header = ByteBuffer.wrap(emails.readHeader(emailId));
        FilterChain.Input input = new FilterChain.Input(
                address.value(),
                delivery.envelope(),
                emails.get(emailId).sizeBytes(),
                mailbox.getShard().getTimeMs(),
                newPlan.applyRescan(mailbox, rescanUndo, emailId, header),
                emails.createReader().openEmail(emailId, header),
                name -> mailbox.getFolders().find(FolderNames.normalize(name)) != null,
                DuplicateTracker.EMPTY,
                0);
        return UserFilterReplay.evaluateChain(Deliveries.KEEP, present, input).listActions();
    }
}
