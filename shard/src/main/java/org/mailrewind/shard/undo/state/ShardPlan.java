package org.mailrewind.shard.undo.state;

import com.github.benmanes.caffeine.cache.Interner;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.Address;
import org.mailrewind.model.ClientNetworks;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.PositionRange;
import org.mailrewind.replay.Repair;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.replay.family.FamilyTrie;
import org.mailrewind.shard.filter.RecordedFilters;
import org.mailrewind.shard.filter.ReplayFilter;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.sieve.FilterCache;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/** Everything that a step's replays have in common: the repairs and the handles of their filters. Thread-safe. */
public final class ShardPlan {
    /** The plans of a node's shards and open undos share each repair's sources. */
    private static final Interner<org.mailrewind.client.proto.Repair> REPAIRS = Interner.newWeakInterner();

    /** They also share a trie for each interned repair. Another repair has other verdicts, and would find the trie full. */
    private static final Map<org.mailrewind.client.proto.Repair, FamilyTrie> TRIES_BY_REPAIR =
            Collections.synchronizedMap(new WeakHashMap<>());

    private final ReplayPlans replayPlans;
    private final ReplayPlan replayPlan;
    private final RecordedFilters recordedFilters = new RecordedFilters();
    private final Long2ObjectMap<ResolvedRepair> repairsByUndo = new Long2ObjectOpenHashMap<>();
    private final Map<Long, ReplayFilter.Handle> filtersByUndo = new ConcurrentHashMap<>();

    private final FamilyTrie familyTrie;
    private final boolean usesShortcuts;
    private final boolean hasUserFilter;
    private final long createdPosition;
    private final long lastUntrustedPosition;
    private final long lastPositionBelowLevel3;
    private final long lastPositionBelowLevel4;
    private final long lastPositionBelowLevel5;

    private ShardPlan(
            ShardReader reader,
            List<ResolvedRepair> committed,
            ResolvedRepair open,
            boolean usesShortcuts,
            boolean isVerification) {
        this.usesShortcuts = usesShortcuts;
        createdPosition = reader.getPosition();
        lastUntrustedPosition = reader.getLastUnreproducibleVerdictPosition();
        lastPositionBelowLevel3 = reader.getLastPositionBelowLevel3();
        lastPositionBelowLevel4 = reader.getLastPositionBelowLevel4();
        lastPositionBelowLevel5 = reader.getLastPositionBelowLevel5();
        committed.forEach(this::addRepair);
        addRepair(open);
        familyTrie = TRIES_BY_REPAIR.computeIfAbsent(getRepair(open.getUndo()).getRepair(), _ -> new FamilyTrie());
        hasUserFilter = repairsByUndo.values().stream()
                .anyMatch(repair -> repair.getRepair().hasUserFilterSource());
        replayPlans = new ReplayPlans(
                committed.stream().map(repair -> getRepair(repair.getUndo())).toList(),
                getRepair(open.getUndo()),
                isVerification,
                ShardPlan::toRepair);
        replayPlan = replayPlans.getCommonPlan();
    }

    private void addRepair(ResolvedRepair repair) {
        repairsByUndo.put(
                repair.getUndo(),
                repair.toBuilder().setRepair(REPAIRS.intern(repair.getRepair())).build());
    }

    public static ShardPlan create(ShardReader reader, UndoState state) {
        ResolvedRepair repair = state.getRepair();
        if (state.getStep() != UndoStep.UNDO_STEP_VERIFY) {
            return createForRepair(reader, repair);
        }
        List<ResolvedRepair> committed = listAppliedRepairs(reader);
        // An empty repair changes nothing, so any difference that it finds is a fault.
        ResolvedRepair emptyRepair = ResolvedRepair.newBuilder()
                .setUndo(committed.stream()
                                .mapToLong(ResolvedRepair::getUndo)
                                .max()
                                .orElse(repair.getUndo())
                        + 1)
                .setRewindPosition(repair.getRewindPosition())
                .setRulesVersion(
                        RulesVersion.forFeatureLevel(reader.getFeatureLevel()).getStoredNumber())
                .build();
        return new ShardPlan(reader, committed, emptyRepair, false, true);
    }

    /** Returns the plan of an open undo, or the one that a committed undo had. */
    public static ShardPlan createForRepair(ShardReader reader, ResolvedRepair repair) {
        return createForRepair(reader, repair, true);
    }

    /** Lets the caller choose {@link #usesShortcuts()}. */
    public static ShardPlan createForRepair(ShardReader reader, ResolvedRepair repair, boolean usesShortcuts) {
        return new ShardPlan(
                reader,
                listAppliedRepairs(reader).stream()
                        .filter(other -> mayPrecede(other, repair))
                        .toList(),
                repair,
                usesShortcuts,
                false);
    }

    /** Returns the repairs that may have cut a mailbox over. */
    private static List<ResolvedRepair> listAppliedRepairs(ShardReader reader) {
        List<ResolvedRepair> repairs = UndoRows.listCommitted(reader);
        UndoRows.listCommittingStates(reader)
                .forEach(state -> repairs.add(NestedCommits.getRepairWithStart(reader, state)));
        return repairs;
    }

    private static boolean mayPrecede(ResolvedRepair other, ResolvedRepair repair) {
        if (other.getUndo() <= repair.getUndo()) {
            return other.getUndo() < repair.getUndo();
        }
        return !repair.hasCutoverEndPosition()
                || (other.hasFirstStagePosition() && other.getFirstStagePosition() < repair.getCutoverEndPosition())
                || (other.hasCutoverEndPosition() && other.getCutoverEndPosition() < repair.getCutoverEndPosition());
    }

    /** Returns whether an undo whose commit began after this plan was created has cut {@code mailbox} over. */
    public boolean lacksCutover(StoredMailbox mailbox) {
        if (mailbox.getLastCutover() == 0) {
            return false;
        }
        // The last cutover does not tell: a stage of a known undo can follow that of an unknown one.
        boolean[] hasUnknownUndo = {false};
        mailbox.getHistory()
                .visitLayoutEntries(
                        createdPosition,
                        entry -> hasUnknownUndo[0] |= entry.getVerb().hasCutover()
                                && !includesUndo(entry.getVerb().getCutover().getUndo()),
                        _ -> {});
        return hasUnknownUndo[0];
    }

    /** The number of a verification's empty repair can be that of another undo. */
    private boolean includesUndo(long undo) {
        return undo == getUndo() ? !replayPlan.isVerification() : repairsByUndo.containsKey(undo);
    }

    public ReplayPlan getReplayPlan() {
        return replayPlan;
    }

    /** Unlike {@link #getReplayPlan()}, has the ranges that apply to the mailbox at {@code address}. */
    public ReplayPlan getReplayPlan(Address address) {
        return replayPlans.getPlan(address);
    }

    public long getUndo() {
        return replayPlan.getOpenRepair().undo();
    }

    public long getStartPosition() {
        return replayPlan.getStartPosition();
    }

    /** If false, as in a verification, a replay reads no replay segment and evaluates each filter in full. */
    public boolean usesShortcuts() {
        return usesShortcuts;
    }

    /** Returns null without {@link #usesShortcuts}. */
    public @Nullable FamilyTrie getFamilyTrie() {
        return usesShortcuts ? familyTrie : null;
    }

    /** Returns whether the open repair's filter has a body test that a text index can answer. */
    public boolean usesTextIndex() {
        if (!usesShortcuts || getDecodingVersion(getUndo()) != DecodingVersion.LATEST) {
            return false;
        }
        try (ReplayFilter filter = acquireFilter(getUndo())) {
            return filter.getProgram().script().hasTextQuery();
        }
    }

    /** Returns whether the repair of {@code undo} would get the delivery's recorded verdict from its recorded filter version. */
    public boolean trustsRecordedVerdict(ShardReader reader, long undo, DeliveryOutline delivery) {
        // A repeat was filtered with its own trace headers, which its record may lack.
        return usesShortcuts
                && getRulesVersion(undo).isAtLeast(RulesVersion.V3)
                && delivery.getPosition() > lastUntrustedPosition
                && !delivery.isRepeat()
                && (getDecodingVersion(undo) == getRecordedDecodingVersion(delivery)
                        || !mayReadSpamScore(reader, delivery.getFilterVersion()));
    }

    private boolean mayReadSpamScore(ShardReader reader, long version) {
        return recordedFilters.getProperties(reader, version).mayReadSpamScore();
    }

    /** Returns whether a filter that was activated after the undo's repair was set decided the delivery. */
    public boolean isSuperseded(long undo, DeliveryOutline delivery) {
        return delivery.getFilterVersion() > getRepair(undo).getLastFilterVersion();
    }

    ReplayFilter acquireFilter(long undo) {
        return filtersByUndo
                .computeIfAbsent(
                        undo,
                        _ -> new ReplayFilter.Handle(getRepair(undo).getRepair().getFilterSource()))
                .acquireFilter();
    }

    FilterCache.Lease<SieveScript> acquireRecordedFilter(ShardReader reader, long version) {
        return recordedFilters.acquireScript(reader, version);
    }

    /** Returns whether a filter version that the shard has activated has a {@code mailboxexists} or {@code duplicate} test. */
    public boolean readsMailbox(ShardReader reader, long version) {
        return recordedFilters.getProperties(reader, version).readsMailbox();
    }

    /** Returns whether the logged totals may have the fields that releases before 0.3.0 do not know. */
    public boolean hasVersion3Totals() {
        return getRulesVersion(getUndo()).isAtLeast(RulesVersion.V3);
    }

    /** Returns the version with which the repair of {@code undo} runs filters. It never changes, so neither do its verdicts. */
    public DecodingVersion getDecodingVersion(long undo) {
        return switch (getRulesVersion(undo)) {
            case V1, V2 -> DecodingVersion.RELEASE_0_2;
            case V3 -> DecodingVersion.RELEASE_0_3;
            case V4, V5 -> DecodingVersion.RELEASE_0_4;
        };
    }

    /** Returns the version with which a repair runs a delivery's recorded filter again. */
    public DecodingVersion getRecordedDecodingVersion(DeliveryOutline delivery) {
        if (delivery.getPosition() > lastPositionBelowLevel4) {
            return DecodingVersion.RELEASE_0_4;
        }
        return delivery.getPosition() > lastPositionBelowLevel3
                ? DecodingVersion.RELEASE_0_3
                : DecodingVersion.RELEASE_0_2;
    }

    /** Returns the version with which a delivery's recorded filter reads the answer of the rescan of {@code undo}. */
    public DecodingVersion getRescanDecodingVersion(ShardReader reader, long undo, DeliveryOutline delivery) {
        return getRulesVersion(undo).isAtLeast(RulesVersion.V4) && mayReadSpamScore(reader, delivery.getFilterVersion())
                ? getDecodingVersion(undo)
                : getRecordedDecodingVersion(delivery);
    }

    public long getLastPositionBelowLevel5() {
        return lastPositionBelowLevel5;
    }

    /** Returns whether an earlier repair may have restored a discarded email. */
    public boolean hasEarlierRepair() {
        return repairsByUndo.size() > 1;
    }

    /** Returns whether any repair replaces a user's script. */
    public boolean hasUserFilter() {
        return hasUserFilter;
    }

    public String getUserFilterSource(long undo) {
        return getRepair(undo).getRepair().getUserFilterSource();
    }

    /** Returns the script that the open repair's cutover activates, or null. */
    public @Nullable String findInstalledSource() {
        return findInstalledSource(getUndo());
    }

    public @Nullable String findInstalledSource(long undo) {
        var repair = getRepair(undo).getRepair();
        return repair.hasUserFilterSource() && (!repair.hasUntil() || repair.getIsUntilCommitEnd())
                ? repair.getUserFilterSource()
                : null;
    }

    /** Returns whether the open repair can change a mailbox that has no verb in the window. */
    public boolean changesDormantMailboxes() {
        return findInstalledSource() != null;
    }

    public long getRescanId(long undo) {
        return RescanRows.getRescanId(getRepair(undo));
    }

    /** See {@link DiscardChecks#isRescored}. */
    public boolean isRescored(long rescanUndo, ScanAnswer answer) {
        return DiscardChecks.isRescored(getRepair(rescanUndo), answer);
    }

    public static PositionRange getRescanRange(ResolvedRepair repair) {
        return new PositionRange(
                Math.max(repair.getRewindPosition(), repair.getSincePosition()),
                Math.min(
                        repair.getRescanEndPosition(),
                        repair.hasUntilPosition() ? repair.getUntilPosition() : Long.MAX_VALUE));
    }

    private RulesVersion getRulesVersion(long undo) {
        return RulesVersion.fromStoredNumber(getRepair(undo).getRulesVersion());
    }

    private ResolvedRepair getRepair(long undo) {
        return Objects.requireNonNull(repairsByUndo.get(undo));
    }

    public static Repair toRepair(ResolvedRepair resolved) {
        var requested = resolved.getRepair();
        long untilPosition = resolved.hasUntilPosition() ? resolved.getUntilPosition() : Long.MAX_VALUE;
        PositionRange range = new PositionRange(resolved.getSincePosition(), untilPosition);
        PositionRange clientRange = resolved.hasClientUntilPosition()
                ? new PositionRange(
                        resolved.getSincePosition(), Math.min(untilPosition, resolved.getClientUntilPosition()))
                : range;
        PositionRange userFilterRange = requested.getIsUntilCommitEnd()
                ? new PositionRange(resolved.getSincePosition(), Long.MAX_VALUE)
                : clientRange;
        return new Repair(
                resolved.getUndo(),
                resolved.getRewindPosition(),
                resolved.hasCutoverEndPosition() ? resolved.getCutoverEndPosition() : Repair.OPEN,
                requested.hasFilterSource() ? range : null,
                Set.copyOf(requested.getCancelledOperationsList()),
                ClientNetworks.parse(requested.getCancelledClientsList()),
                clientRange,
                Set.copyOf(requested.getRevertedUndosList()),
                requested.hasRescan() ? getRescanRange(resolved) : null,
                requested.hasUserFilterSource() ? userFilterRange : null);
    }
}
