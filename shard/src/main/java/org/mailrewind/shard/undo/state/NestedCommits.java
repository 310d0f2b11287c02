package org.mailrewind.shard.undo.state;

import static org.mailrewind.client.UndoScopes.listsOnlyMailboxes;

import java.util.List;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/**
 * From feature level 5, the commit of listed mailboxes runs during that of a domain or of all mailboxes. A mailbox has one overlay, so
 * the nested commit reserves its mailboxes in the other's state until its step ends. Deterministic.
 */
public final class NestedCommits {
    private NestedCommits() {}

    /** Returns whether a commit of {@code scope} can begin while one of {@code runningScope} is unfinished. */
    static boolean canNest(ShardReader reader, UndoScope scope, UndoScope runningScope) {
        return reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                && listsOnlyMailboxes(scope)
                && !listsOnlyMailboxes(runningScope)
                && scope.getAddressesList().stream().noneMatch(address -> hasOverlay(reader, address));
    }

    private static boolean hasOverlay(ShardReader reader, String address) {
        StoredMailbox mailbox = reader.findMailbox(MailboxId.of(new Address(address)));
        return mailbox != null && mailbox.hasOverlay();
    }

    /** Recomputes the {@code reserved_mailboxes} of every unfinished commit. Call it after a commit step has begun or ended. */
    static void updateReservations(ShardTransaction transaction) {
        ShardReader reader = transaction.getReader();
        if (!reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            return;
        }
        List<UndoState> commits = UndoRows.listCommittingStates(reader);
        List<Long> ids = commits.stream()
                .filter(state -> !state.getDone())
                .map(state -> state.getRepair().getScope())
                .filter(UndoScopes::listsOnlyMailboxes)
                .flatMap(scope -> scope.getAddressesList().stream())
                .map(address -> MailboxId.of(new Address(address)).value())
                .toList();
        for (UndoState state : commits) {
            if (!listsOnlyMailboxes(state.getRepair().getScope())
                    && !state.getReservedMailboxesList().equals(ids)) {
                UndoRows.writeState(
                        transaction,
                        state.toBuilder()
                                .clearReservedMailboxes()
                                .addAllReservedMailboxes(ids)
                                .build());
            }
        }
    }

    /** Returns the repair of {@code commit} with a {@code first_stage_position}, because it can precede an undo that ends earlier. */
    static ResolvedRepair getRepairWithStart(ShardReader reader, UndoState commit) {
        ResolvedRepair repair = commit.getRepair();
        return repair.hasFirstStagePosition() || !reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                ? repair
                : repair.toBuilder()
                        .setFirstStagePosition(commit.getCommitPosition())
                        .build();
    }

    /** Returns the nested undo that has reserved a mailbox which the running step of {@code commit} has yet to cut over, or zero. */
    static long findAwaitedUndo(ShardReader reader, UndoState commit) {
        if (commit.getDone() || commit.getReservedMailboxesCount() == 0) {
            return 0;
        }
        return UndoRows.listCommittingStates(reader).stream()
                .filter(other -> !other.getDone())
                .map(UndoState::getRepair)
                .filter(other -> listsOnlyMailboxes(other.getScope())
                        && other.getScope().getAddressesList().stream()
                                .anyMatch(address -> awaitsCutover(reader, commit, address)))
                .mapToLong(ResolvedRepair::getUndo)
                .findFirst()
                .orElse(0);
    }

    private static boolean awaitsCutover(ShardReader reader, UndoState commit, String address) {
        StoredMailbox mailbox = reader.findMailbox(MailboxId.of(new Address(address)));
        return mailbox != null
                && !mailbox.hasAppliedUndo(commit.getRepair().getUndo())
                && UndoScopes.contains(commit.getRepair().getScope(), address)
                && CommitStages.createStepPredicate(commit).test(address);
    }

    public static boolean isReserved(UndoState state, MailboxId id) {
        return state.getReservedMailboxesList().contains(id.value());
    }
}
