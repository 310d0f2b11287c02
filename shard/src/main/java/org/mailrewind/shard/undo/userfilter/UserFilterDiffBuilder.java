package org.mailrewind.shard.undo.userfilter;

import java.nio.ByteBuffer;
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
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingOutcome;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.model.proto.UserFilterDiff;
import org.mailrewind.model.proto.UserFilterReport;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.filter.FilterChain;
import org.mailrewind.shard.filter.UserProgram;
import org.mailrewind.shard.undo.state.ShardPlan;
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

    /** Returns null if there is nothing to change or report. */
    public @Nullable UserFilterDiff build() {
        String installedSource = plan.findInstalledSource();
        if (deliveries.isEmpty() && installedSource == null && !newPlan.timeline.differsFromLive()) {
            return null;
        }
        ScriptSet planned = newPlan.timeline.getScripts(table, mailbox.getVersion());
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
                    ? UserProgram.loadActive(planned, table, level)
                    : UserProgram.loadSource(installedSource, planned, table, level)) {
                if (present != null) {
                    newActions.forEach((key, position) -> addLateForward(key, position, present));
                }
            }
        }
        int changeCount = diff.getLateForwardsCount() + diff.getWithdrawalsCount();
        if (changeCount > MAX_OUTBOX_CHANGE_COUNT) {
            throw new IllegalStateException("the cutover would queue or withdraw " + changeCount
                    + " outgoing emails, and the limit is " + MAX_OUTBOX_CHANGE_COUNT
                    + "; skip the mailbox, and repair it in several undos with --until");
        }
        return report.isEmpty() ? null : diff.setReport(report.build(mailbox)).build();
    }

    public static void addTotals(UserFilterReport report, UndoTotals.Builder totals) {
        totals.setScriptChanges(report.getScriptsCount())
                .setLateForwards(report.getOutgoingCounts(OutgoingOutcome.OUTGOING_OUTCOME_SENT_LATE_VALUE))
                .setWithdrawnMail(report.getOutgoingCounts(OutgoingOutcome.OUTGOING_OUTCOME_WITHDRAWN_VALUE))
                .setAlreadySentMail(report.getOutgoingCounts(OutgoingOutcome.OUTGOING_OUTCOME_ALREADY_SENT_VALUE));
    }

    /** The user's own scripts stay as they are, so the repair loses no edit. */
    private ScriptSet installScript(ScriptSet scripts, String source) {
        ScriptEntry active = ScriptSets.findScript(scripts, scripts.getActiveName());
        if (active != null && table.readSource(active.getVersion()).equals(source)) {
            return scripts;
        }
        diff.setInstalledSource(source);
        return ScriptTimeline.installScript(
                scripts,
                ScriptEntry.newBuilder()
                        .setName("repaired-" + Diffs.formatUndoId(plan.getUndo()))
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
        if (entry == null || !deliveries.containsKey(entry.getDeliveryPosition())) {
            return;
        }
        boolean isQueued = entry.getState() == OutboxState.OUTBOX_STATE_QUEUED;
        if (isQueued) {
            diff.addWithdrawalsBuilder()
                    .setEmailId(key.emailId())
                    .getMailBuilder()
                    .setAction(key.action());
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

    private void addLateForward(EntryKey key, long position, UserProgram present) {
        PlannedActions delivery = Objects.requireNonNull(deliveries.get(position));
        long rescanUndo = newPlan.actionsByPosition.containsKey(position) ? delivery.rescanUndo() : 0;
        if (OutboxTable.canQueue(outbox.findEntry(key.emailId(), key.action()))
                && listPresentActions(present, delivery, rescanUndo).contains(key.action())) {
            diff.addLateForwardsBuilder()
                    .setEmailId(key.emailId())
                    .setDeliveryPosition(position)
                    .getMailBuilder()
                    .setAction(key.action())
                    .setSender(delivery.envelope().getSender());
            report.addMail(key.emailId(), key.action(), OutgoingOutcome.OUTGOING_OUTCOME_SENT_LATE);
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
                DuplicateTracker.EMPTY);
        return UserFilterReplay.evaluateChain(Deliveries.KEEP, present, input).listActions();
    }
}
