package org.mailrewind.shard.undo.userfilter;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Address;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.model.proto.UnsentMail;
import org.mailrewind.model.proto.UserFilterReport;
import org.mailrewind.model.proto.UserFilterRun;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.UserFilterPlan;
import org.mailrewind.shard.filter.FilterChain;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.filter.OutgoingActions;
import org.mailrewind.shard.filter.UserProgram;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.shard.machine.RepeatHeaders;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.undo.state.DiscardChecks;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ScannerFields;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.store.OutboxTable;
import org.mailrewind.store.ReplayReader;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.segment.FieldSet;

/** Runs a user's scripts in one plan of one mailbox, on the deliveries for which the recorded result may not hold. */
public final class UserFilterReplay implements UserFilterPlan {
    private static final int ACTION_SIZE_BYTES = 400;
    private static final int MAP_ENTRY_SIZE_BYTES = 32;

    /** The plan's state for {@code duplicate} tests. */
    public interface IdTracker {
        DuplicateTests startDelivery(StoredMailbox mailbox, DeliveryOutline delivery);

        /** Replaces the ids that the user's script tracked live, whether or not the site filter has run again. */
        void replaceUserIds(DeliveryOutline delivery, List<Long> liveHashes, List<Long> hashes);
    }

    /** The outgoing mail that one delivery asked for live, and asks for in this plan. */
    record PlannedActions(
            long emailId,
            boolean isRepeat,
            Envelope envelope,
            List<OutgoingAction> recorded,
            List<OutgoingAction> planned,
            long rescanUndo) {}

    /** @param undo the undo whose script replaces the active one, or zero */
    private record ProgramKey(long undo, FeatureLevel level) {}

    /** An action of a delivery whose script has filed nothing, and its {@code OutboxEntry.fallback}. */
    record Fallback(OutgoingAction action, Verdict verdict) {}

    final ScriptPlan scripts;

    /** Gets the steps of the scripts' runs, and may throw to cancel one. */
    final LongConsumer steps;

    /** By email id. Holds each email that this plan would lose if its outgoing mail were not sent. */
    final Long2ObjectMap<List<Fallback>> fallbacksByEmail = new Long2ObjectOpenHashMap<>(0);

    /** The reports of the latest cutovers that had no notice, because the mailbox stayed deleted. */
    final List<UserFilterReport> pendingReports = new ArrayList<>(0);

    /** Whether such a cutover is from below feature level 5, and so has left the scripts and the outbox as they were. */
    boolean hasUnappliedCutover;

    /** Holds each first delivery whose actions differ from the recorded ones, and each repeat with actions. */
    final Map<Long, PlannedActions> actionsByPosition = new HashMap<>(0);

    private final ShardPlan plan;
    private final IdTracker ids;
    private final Map<List<Fallback>, List<Fallback>> distinctFallbacks = new HashMap<>(0);
    private boolean hasOtherIds;
    private long actionCount;
    private long searchedBytes;

    // Set only during a catch-up.
    private @Nullable StoredMailbox mailbox;
    private @Nullable Supplier<ReplayReader> reader;
    private @Nullable String address;

    /** The last result of {@link #findProgram} and its inputs, until the scripts change. */
    private @Nullable ProgramKey programKey;

    private @Nullable UserProgram leasedProgram;
    private @Nullable FieldSet programFields;

    public UserFilterReplay(ShardPlan plan, IdTracker ids, LongConsumer steps) {
        this.steps = steps;
        this.plan = plan;
        this.ids = ids;
        scripts = new ScriptPlan(plan);
    }

    /** Takes the reader of the record that is being planned. */
    public void beginCatchUp(StoredMailbox currentMailbox, Supplier<ReplayReader> currentReader) {
        mailbox = currentMailbox;
        reader = currentReader;
        searchedBytes = 0;
    }

    public void endCatchUp() {
        mailbox = null;
        reader = null;
        address = null;
        releaseProgram();
    }

    /** Returns the size of the emails that this catch-up has given to a script with a body test. */
    public long getSearchedBytes() {
        return searchedBytes;
    }

    public long estimateSizeBytes() {
        return ACTION_SIZE_BYTES * actionCount + (long) MAP_ENTRY_SIZE_BYTES * fallbacksByEmail.size();
    }

    @Override
    public void planVerb(RecordOutline outline, boolean isCancelled, LongPredicate isReverted) {
        if (outline.getAction() != Verb.ActionCase.CHANGE_SCRIPT && outline.getAction() != Verb.ActionCase.CUTOVER) {
            return;
        }
        Verb verb = outline.parseRecord().getVerb();
        ScriptTable table = new ScriptTable(getMailbox());
        if (verb.hasCutover()) {
            Cutover cutover = verb.getCutover();
            scripts.planCutover(table, outline.getPosition(), cutover.getUndo(), isReverted.test(cutover.getUndo()));
            collectReport(cutover, outline.getPosition());
        } else {
            scripts.planChange(table, new Address(getAddress()), outline, isCancelled, isReverted);
        }
        releaseProgram();
    }

    private void collectReport(Cutover cutover, long position) {
        MailboxDiff diff = cutover.getDiff();
        hasUnappliedCutover = diff.getDeleted() && position <= plan.getLastPositionBelowLevel5();
        if (!diff.getDeleted()) {
            pendingReports.clear();
        } else if (!cutover.getHasNotice() && diff.getUserFilter().hasReport()) {
            pendingReports.add(diff.getUserFilter().getReport());
        }
    }

    @Override
    public Verdict planFallback(DeliveryOutline delivery) {
        long emailId = delivery.getEmailId().value();
        if (!delivery.hasUnsentMail()) {
            List<Fallback> fallbacks = fallbacksByEmail.get(emailId);
            // Without a copy from the site filter this repeat delivers the email, so a further refusal must not.
            if (fallbacks != null && fallbacks.getFirst().verdict().getTargetsCount() == 1) {
                fallbacksByEmail.remove(emailId);
            }
            // The entry is from below feature level 5, where this repeat applied even if the plan had no forward.
            return emailId <= plan.getStartPosition()
                            || fallbacks != null
                            || scripts.hasRepairBelowLevel5(repair -> repair.cutoverEndPosition() > emailId)
                    ? delivery.getVerdict()
                    : Verdict.getDefaultInstance();
        }
        UnsentMail unsent = delivery.parseDeliver().getUnsentMail();
        Verdict verdict = delivery.getVerdict();
        if (unsent.getDeliveryPosition() > plan.getStartPosition()) {
            List<Fallback> fallbacks = fallbacksByEmail.get(emailId);
            verdict = getFallback(emailId, unsent.getAction());
            // An email that went to INBOX live does so for any action of the plan, or a later refusal would deliver it
            // again.
            if (verdict.getTargetsCount() == 0 && fallbacks != null && !delivery.isDuplicate()) {
                verdict = fallbacks.getFirst().verdict();
            }
        }
        if (verdict.getTargetsCount() > 0) {
            fallbacksByEmail.remove(emailId);
        }
        return verdict;
    }

    /** Returns {@code OutboxEntry.fallback} for an action of a planned delivery. */
    Verdict getFallback(long emailId, OutgoingAction action) {
        return fallbacksByEmail.getOrDefault(emailId, List.of()).stream()
                .filter(fallback -> fallback.action().equals(action))
                .map(Fallback::verdict)
                .findFirst()
                .orElse(Verdict.getDefaultInstance());
    }

    @Override
    public Verdict planDelivery(DeliveryOutline delivery, Verdict siteVerdict, Context context) {
        // A duplicate had no effect live: it sent nothing and tracked no id.
        UserFilterRun recorded = delivery.isDuplicate()
                ? UserFilterRun.getDefaultInstance()
                : Objects.requireNonNullElse(delivery.getUserFilter(), UserFilterRun.getDefaultInstance());
        boolean isAtLevel5 = delivery.getPosition() > plan.getLastPositionBelowLevel5();
        Verdict recordedInput =
                recorded.hasResolvedSiteVerdict() ? recorded.getResolvedSiteVerdict() : delivery.getSiteVerdict();
        boolean mayDiffer = mayDiffer(delivery, siteVerdict, recorded, context);
        Verdict input = mayDiffer ? siteVerdict : recordedInput;
        if (isAtLevel5 && (mayDiffer || context.mayHaveOtherInputs())) {
            input = Deliveries.resolveMissingFolders(siteVerdict, context.folderCount(), context.folderExists());
        }
        Verdict verdict = delivery.getVerdict();
        List<OutgoingAction> actions = recorded.getActionsList();
        List<Long> hashes = recorded.getTrackedIdHashesList();
        if (mayDiffer || !input.equals(recordedInput)) {
            UserProgram program = FilterChain.reachesUser(input)
                    ? findProgram(context.userFilterUndo(), delivery.getPosition())
                    : null;
            DuplicateTests duplicates = ids.startDelivery(getMailbox(), delivery);
            FilterChain.Result result = program == null
                    ? new FilterChain.Result(siteVerdict, List.of(), "")
                    : runProgram(program, delivery, input, context, duplicates);
            if (program != null && isUnfounded(result, program, delivery, input, context)) {
                result = new FilterChain.Result(input, List.of(), "");
            }
            if (context.isInRange() || result.verdict().getTargetsCount() > 0) {
                verdict = result.verdict();
            }
            actions = isAtLevel5
                    ? result.outgoingMail().stream()
                            .map(OutgoingActions::addDigest)
                            .toList()
                    : listLegacyActions(result, delivery, input, context);
            hashes = recorded.getIsTrackingDisabled() ? List.of() : List.copyOf(duplicates.getTrackedHashes());
            hasOtherIds |= !hashes.equals(recorded.getTrackedIdHashesList());
            if (hasUnsentAction(delivery, input, result.verdict(), actions, recorded)) {
                verdict = input;
            }
        } else if (hasUnsentAction(delivery, input, verdict, actions, recorded)) {
            verdict = input;
        }
        if (!actions.isEmpty()) {
            addFallbacks(delivery, actions, OutgoingActions.computeFallback(input, verdict, actions));
        }
        ids.replaceUserIds(delivery, recorded.getTrackedIdHashesList(), hashes);
        if (!actions.equals(recorded.getActionsList()) || (delivery.isRepeat() && !actions.isEmpty())) {
            actionCount += actions.size() + recorded.getActionsCount();
            actionsByPosition.put(
                    delivery.getPosition(),
                    new PlannedActions(
                            delivery.getEmailId().value(),
                            delivery.isRepeat(),
                            delivery.parseEnvelope(),
                            recorded.getActionsList(),
                            actions,
                            context.rescanUndo()));
        }
        return verdict;
    }

    /** A repeat adds its actions to those of the earlier deliveries, which may still be queued with their own fallback. */
    private void addFallbacks(DeliveryOutline delivery, List<OutgoingAction> actions, Verdict verdict) {
        if (verdict.getTargetsCount() == 0) {
            return;
        }
        long emailId = delivery.getEmailId().value();
        List<Fallback> merged = Stream.concat(
                        fallbacksByEmail.getOrDefault(emailId, List.of()).stream(),
                        actions.stream()
                                .filter(action -> getFallback(emailId, action).getTargetsCount() == 0)
                                .map(action -> new Fallback(action, verdict)))
                .toList();
        if (distinctFallbacks.putIfAbsent(merged, merged) == null) {
            actionCount += merged.size();
        }
        fallbacksByEmail.put(emailId, distinctFallbacks.get(merged));
    }

    /** Returns whether {@code result} newly leaves the user no message, because of damaged bytes or of rescored fields alone. */
    private boolean isUnfounded(
            FilterChain.Result result,
            UserProgram program,
            DeliveryOutline delivery,
            Verdict siteVerdict,
            Context context) {
        boolean isRecorded = result.verdict().equals(delivery.getVerdict());
        if (!FilterChain.lacksUserTarget(siteVerdict, result.verdict()) || (isRecorded && !plan.hasEarlierRepair())) {
            return false;
        }
        long rescanUndo = context.rescanUndo();
        EmailId emailId = delivery.getEmailId();
        if (!DiscardChecks.isIntact(getMailbox(), emailId, rescanUndo != 0 || program.readsBody())) {
            return true;
        }
        ScanAnswer answer = rescanUndo == 0 || isRecorded
                ? null
                : RescanRows.findAnswer(getMailbox().getShard(), plan.getRescanId(rescanUndo), emailId.value());
        if (answer == null || !plan.isRescored(rescanUndo, answer)) {
            return false;
        }
        Context withoutRescan = new Context(
                context.userFilterUndo(),
                0,
                context.isInRange(),
                context.mayHaveOtherInputs(),
                context.folderCount(),
                context.folderExists());
        FilterChain.Result stored =
                runProgram(program, delivery, siteVerdict, withoutRescan, ids.startDelivery(getMailbox(), delivery));
        return !FilterChain.lacksUserTarget(siteVerdict, stored.verdict());
    }

    private boolean mayDiffer(DeliveryOutline delivery, Verdict siteVerdict, UserFilterRun recorded, Context context) {
        return scripts.getDeliveryTimeline().differsFromLive()
                || context.userFilterUndo() != 0
                || context.rescanUndo() != 0
                || delivery.isDuplicate()
                || !siteVerdict.equals(delivery.getSiteVerdict())
                || (recorded.getReadsMailbox() && (hasOtherIds || context.mayHaveOtherInputs()));
    }

    /** Returns whether the script keeps no copy because of a forward or rejection that the delivery did not queue, or a cutover withdrew. */
    private boolean hasUnsentAction(
            DeliveryOutline delivery,
            Verdict siteVerdict,
            Verdict verdict,
            List<OutgoingAction> actions,
            UserFilterRun recorded) {
        return !actions.isEmpty()
                && FilterChain.lacksUserTarget(siteVerdict, verdict)
                && actions.stream()
                        .anyMatch(action -> OutgoingActions.replacesCopy(action)
                                && (!recorded.getActionsList().contains(action) || isEntryWithdrawn(delivery, action)));
    }

    /** Returns whether a cutover has withdrawn the action's entry, or this plan's will because the entry has an earlier delivery's text. */
    private boolean isEntryWithdrawn(DeliveryOutline delivery, OutgoingAction action) {
        long emailId = delivery.getEmailId().value();
        OutboxEntry entry = getMailbox().getLastCutover() == delivery.getLastUndo() && !delivery.isRepeat()
                ? null
                : new OutboxTable(getMailbox()).findEntry(emailId, action);
        if (entry == null) {
            return false;
        }
        OutgoingAction queuedAction = entry.getMail().getAction();
        return entry.getWithdrawalPosition() > delivery.getPosition()
                || (!queuedAction.equals(action)
                        && entry.getDeliveryPosition() > plan.getStartPosition()
                        && entry.getDeliveryPosition() < delivery.getPosition()
                        && getFallback(emailId, queuedAction).getTargetsCount() == 0);
    }

    private @Nullable UserProgram findProgram(long userFilterUndo, long position) {
        ProgramKey key = new ProgramKey(
                userFilterUndo,
                position > plan.getLastPositionBelowLevel5() ? FeatureLevel.RELEASE_0_5 : FeatureLevel.RELEASE_0_4);
        if (!key.equals(programKey)) {
            releaseProgram();
            ScriptTable table = new ScriptTable(getMailbox());
            ScriptSet set = scripts.getDeliveryTimeline().getScripts(table, position);
            leasedProgram = userFilterUndo == 0
                    ? UserProgram.loadActive(set, table, key.level(), steps)
                    : UserProgram.loadSource(plan.getUserFilterSource(userFilterUndo), set, table, key.level(), steps);
            programFields = leasedProgram == null ? null : leasedProgram.findFields();
            programKey = key;
        }
        return leasedProgram;
    }

    private void releaseProgram() {
        if (leasedProgram != null) {
            leasedProgram.close();
        }
        leasedProgram = null;
        programKey = null;
    }

    /**
     * A delivery from below feature level 5 has recorded no digest. So a reply gets one, which makes it other mail, only if the script
     * that ran live gives another text. The result of a later undo from below that level that changed the script must stand.
     */
    private List<OutgoingAction> listLegacyActions(
            FilterChain.Result result, DeliveryOutline delivery, Verdict siteVerdict, Context context) {
        long position = delivery.getPosition();
        if (result.listActions().stream().allMatch(action -> action.getKind() == OutgoingKind.OUTGOING_KIND_FORWARD)
                || (context.userFilterUndo() == 0
                        && !scripts.getDeliveryTimeline().differsFromLive())
                || !getMailbox().getShard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                || scripts.isChangedBelowLevel5(position, context.userFilterUndo())) {
            return result.listActions();
        }
        ScriptTable table = new ScriptTable(getMailbox());
        try (UserProgram liveProgram = UserProgram.loadActive(
                table.readSet(table.findPositionAt(position)), table, FeatureLevel.RELEASE_0_4, steps)) {
            // The planned program sends mail, so runProgram reads the whole header.
            List<OutgoingMail> liveMail = liveProgram == null
                    ? List.of()
                    : runProgram(liveProgram, delivery, siteVerdict, context, ids.startDelivery(getMailbox(), delivery))
                            .outgoingMail();
            return result.outgoingMail().stream()
                    .map(mail -> liveMail.stream()
                                    .anyMatch(live -> live.getAction().equals(mail.getAction())
                                            && !OutgoingActions.addDigest(live).equals(OutgoingActions.addDigest(mail)))
                            ? OutgoingActions.addDigest(mail)
                            : mail.getAction())
                    .toList();
        }
    }

    private FilterChain.Result runProgram(
            UserProgram program,
            DeliveryOutline delivery,
            Verdict siteVerdict,
            Context context,
            DuplicateTests duplicates) {
        ReplayReader emails = Objects.requireNonNull(reader).get();
        EmailId emailId = delivery.getEmailId();
        FieldSet fields =
                plan.usesShortcuts() && !delivery.isRepeat() && context.rescanUndo() == 0 ? programFields : null;
        ByteBuffer storedHeader = fields == null
                ? emails.readHeader(emailId, delivery.isRepeat())
                : emails.readHeaderFields(emailId, false, fields);
        ByteBuffer header =
                delivery.isRepeat() ? RepeatHeaders.decodeHeader(delivery.parseDeliver(), storedHeader) : storedHeader;
        UserFilterRun recorded = delivery.getUserFilter();
        FilterChain.Input input = new FilterChain.Input(
                getAddress(),
                delivery.parseEnvelope(),
                delivery.getSizeBytes(),
                recorded == null || recorded.getTimeMs() == 0 ? delivery.getTimeMs() : recorded.getTimeMs(),
                applyRescan(getMailbox(), context.rescanUndo(), emailId, header),
                emails.openEmail(emailId, storedHeader),
                context.folderExists(),
                duplicates,
                emails.getHeaderSizeBytes() - storedHeader.remaining());
        searchedBytes += program.readsBody() ? delivery.getSizeBytes() : 0;
        return evaluateChain(siteVerdict, program, input);
    }

    static FilterChain.Result evaluateChain(Verdict siteVerdict, UserProgram program, FilterChain.Input input) {
        try (MemoryBudget.Reservation memory = FilterEvaluator.waitForMemory(input.sizeBytes(), program.readsBody())) {
            return FilterChain.evaluateDelivery(siteVerdict, program, input, memory);
        }
    }

    /** Returns {@code header} with the scanner's fields from the rescan of {@code rescanUndo}, unless that is zero. */
    ByteBuffer applyRescan(StoredMailbox owner, long rescanUndo, EmailId emailId, ByteBuffer header) {
        ScanAnswer answer = rescanUndo == 0
                ? null
                : RescanRows.findAnswer(owner.getShard(), plan.getRescanId(rescanUndo), emailId.value());
        return answer == null
                ? header
                : ByteBuffer.wrap(ScannerFields.replace(ScannerFields.copyBytes(header), answer));
    }

    private String getAddress() {
        if (address == null) {
            address = Objects.requireNonNull(
                            getMailbox().getShard().findAccount(getMailbox().getId()))
                    .address();
        }
        return address;
    }

    private StoredMailbox getMailbox() {
        return Objects.requireNonNull(mailbox);
    }
}
