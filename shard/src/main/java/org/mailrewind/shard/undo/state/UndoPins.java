package org.mailrewind.shard.undo.state;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.HeldHistory;
import org.mailrewind.store.HistoryPin;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;

/** The history that undos hold. Deterministic; runs on the apply thread of every replica. */
final class UndoPins {
    /** Distinguishes the history pin of a step in progress from a committed undo's, which has the undo's number. */
    private static final long STEP_PIN_BIT = 1L << 62;

    private UndoPins() {}

    /**
     * Returns the position after which the step of {@code state} needs the history. From feature level 5 the earlier undos whose
     * spans it overlaps hold the rest themselves, each for its own mailboxes.
     */
    static long findStartPosition(ShardReader reader, UndoState state) {
        ReplayPlan plan = ShardPlan.create(reader, state).getReplayPlan();
        return hasScopedPins(reader) ? plan.findSpanStart(plan.getOpenRepair()) : plan.getStartPosition();
    }

    /** An undo of a domain holds the whole shard while it is open, because the domain can gain mailboxes. */
    static void pinStep(ShardTransaction transaction, UndoState state, long startPosition) {
        UndoScope scope = state.getRepair().getScope();
        transaction.pinHistory(new HistoryPin(
                getStepPinId(state.getSlot()),
                startPosition,
                Long.MAX_VALUE,
                scope.getDomainsCount() > 0 ? null : listPinnedMailboxes(transaction.getReader(), scope)));
    }

    static void unpinStep(ShardTransaction transaction, long slot) {
        transaction.unpinHistory(getStepPinId(slot));
    }

    /** Makes each horizon cross the span of a finished commit only whole, and holds the mailboxes that it has skipped. */
    static void pinCommit(ShardTransaction transaction, UndoState state, long endPosition) {
        ShardReader reader = transaction.getReader();
        ResolvedRepair repair = state.getRepair();
        long startPosition = findStartPosition(reader, state);
        transaction.pinHistory(new HistoryPin(
                repair.getUndo(), startPosition, endPosition, listPinnedMailboxes(reader, repair.getScope())));
        if (!hasScopedPins(reader)) {
            return;
        }
        Set<String> skipped = new HashSet<>(state.getSkippedAddressesList());
        LoggedProgress.read(reader, state).getLateSkipAddressesList().forEach(skipped::remove);
        for (HeldHistory hold : HeldHistory.listAll(reader)) {
            ResolvedRepair earlier = UndoRows.findCommitted(reader, hold.undo());
            if (earlier != null && replaces(repair, earlier)) {
                transaction.holdHistory(hold.without(id -> {
                    StoredAccount account = reader.findAccount(id);
                    return account != null
                            && includes(state, account.address())
                            && !skipped.contains(account.address());
                }));
            }
        }
        transaction.holdHistory(new HeldHistory(
                repair.getUndo(),
                startPosition,
                skipped.stream()
                        .filter(address -> includes(state, address))
                        .map(address -> MailboxId.of(new Address(address)))
                        .filter(id -> reader.findMailbox(id) != null)
                        .collect(Collectors.toSet())));
    }

    private static boolean includes(UndoState commit, String address) {
        return UndoScopes.contains(commit.getRepair().getScope(), address)
                && CommitExtents.contains(commit.getExtent(), address);
    }

    /** Returns whether {@code later} reverts {@code earlier}, or repairs at least the same kinds of verbs in the same range. */
    private static boolean replaces(ResolvedRepair later, ResolvedRepair earlier) {
        Repair repair = later.getRepair();
        Repair missed = earlier.getRepair();
        if (repair.getRevertedUndosList().contains(earlier.getUndo())) {
            return true;
        }
        return later.getRewindPosition() <= earlier.getRewindPosition()
                && later.getSincePosition() <= Math.max(earlier.getRewindPosition(), earlier.getSincePosition())
                && (!later.hasUntilPosition()
                        || (earlier.hasUntilPosition() && later.getUntilPosition() >= earlier.getUntilPosition()))
                && (repair.hasFilterSource() || !missed.hasFilterSource())
                && (repair.hasUserFilterSource() || !missed.hasUserFilterSource())
                && (!missed.hasRescan()
                        || (repair.hasRescan()
                                && (!repair.getRescan().getRescore()
                                        || missed.getRescan().getRescore())
                                && List.of("", missed.getRescan().getCondition())
                                        .contains(repair.getRescan().getCondition())))
                && repair.getCancelledOperationsList().containsAll(missed.getCancelledOperationsList())
                && repair.getCancelledClientsList().containsAll(missed.getCancelledClientsList())
                && repair.getRevertedUndosList().containsAll(missed.getRevertedUndosList());
    }

    /** Deletes the committed undos that every horizon has passed, unless a retained one reverts them. */
    static void deleteExpiredRepairs(ShardTransaction transaction) {
        ShardReader reader = transaction.getReader();
        long horizonPosition = MailboxHorizons.findOldest(reader).position();
        Set<Long> revertedUndos = new HashSet<>();
        List<ResolvedRepair> committed = UndoRows.listCommitted(reader);
        for (ResolvedRepair repair : committed.reversed()) {
            if (repair.getCutoverEndPosition() < horizonPosition && !revertedUndos.contains(repair.getUndo())) {
                UndoRows.deleteCommitted(transaction, repair.getUndo());
                transaction.unpinHistory(repair.getUndo());
            } else if (hasScopedPins(reader)) {
                revertedUndos.addAll(repair.getRepair().getRevertedUndosList());
            }
        }
    }

    /** Returns null for the whole shard. */
    private static @Nullable Set<MailboxId> listPinnedMailboxes(ShardReader reader, UndoScope scope) {
        return !hasScopedPins(reader) || scope.equals(UndoScope.getDefaultInstance())
                ? null
                : Set.copyOf(ScopeMailboxes.listIds(reader, scope, () -> false));
    }

    private static boolean hasScopedPins(ShardReader reader) {
        return reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5);
    }

    private static long getStepPinId(long slot) {
        return slot == UndoRows.LEGACY_SLOT ? 0 : STEP_PIN_BIT | slot;
    }
}
