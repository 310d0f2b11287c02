package org.mailrewind.coordinator.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.CommitStage;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;

/**
 * Tells which committed repairs are in force. A repair is in force for a mailbox in its scope that it did not skip, unless a repair that is
 * in force for that mailbox reverts it.
 */
public final class CommittedUndos {
    private final List<Undo> undos;
    private final List<Undo> revertingUndosLatestFirst;
    private final Map<Long, Set<String>> skippedAddressesByUndo = new HashMap<>();

    /** @param allUndos the undos in any state, oldest first */
    public CommittedUndos(List<Undo> allUndos) {
        undos = allUndos.stream()
                .filter(undo -> undo.getState() == UndoState.UNDO_STATE_COMMITTED)
                .toList();
        revertingUndosLatestFirst = undos.reversed().stream()
                .filter(undo -> undo.getRepair().getRevertedUndosCount() > 0)
                .toList();
    }

    /** Returns whether the repair of {@code undo} is in force for any mailbox. */
    public boolean isInForce(Undo undo) {
        return undo.getState() == UndoState.UNDO_STATE_COMMITTED
                && Stream.concat(Stream.of(undo), revertingUndosLatestFirst.stream())
                        .flatMap(scoped -> Stream.concat(
                                listScopes(scoped).flatMap(CommittedUndos::listSampleAddresses),
                                getSkippedAddresses(scoped).stream()))
                        .anyMatch(address -> isInForce(undo, address));
    }

    /** Returns whether the repair of a committed {@code undo} is in force for the mailboxes that no scope lists. */
    boolean isInForceOutsideScopes(Undo undo) {
        return !undo.hasExtent() && isInForce(undo, "@");
    }

    private boolean isInForce(Undo undo, String address) {
        Set<Long> revertedIds = new HashSet<>();
        for (Undo reverting : revertingUndosLatestFirst) {
            if (!revertedIds.contains(reverting.getId()) && hasReached(reverting, address, CommitExtents.MAX_PERCENT)) {
                revertedIds.addAll(reverting.getRepair().getRevertedUndosList());
            }
        }
        return hasReached(undo, address, 1) && !revertedIds.contains(undo.getId());
    }

    /** A sample address represents many mailboxes, of which a stage must have reached {@code minPercent}. */
    private boolean hasReached(Undo undo, String address, int minPercent) {
        boolean isInExtent = (undo.hasExtent() && address.startsWith("@"))
                ? undo.getExtent().getStagesList().stream()
                        .anyMatch(stage ->
                                stage.getPercent() >= minPercent && UndoScopes.contains(stage.getScope(), address))
                : CommitExtents.contains(undo.getExtent(), address);
        return isInExtent
                && UndoScopes.contains(undo.getScope(), address)
                && !getSkippedAddresses(undo).contains(address);
    }

    /** Leaves out the mailboxes that were cut over before their skip arrived. */
    private Set<String> getSkippedAddresses(Undo undo) {
        return skippedAddressesByUndo.computeIfAbsent(undo.getId(), _ -> {
            Set<String> addresses = new HashSet<>(undo.getSkippedAddressesList());
            undo.getSummary().getLateSkipAddressesList().forEach(addresses::remove);
            return addresses;
        });
    }

    /** Returns the ids of the undos in force that revert {@code reverted}, for all of its mailboxes or for some. */
    public List<Long> listRevertingIds(Undo reverted) {
        return revertingUndosLatestFirst.reversed().stream()
                .filter(undo -> undo.getRepair().getRevertedUndosList().contains(reverted.getId()) && isInForce(undo))
                .map(Undo::getId)
                .toList();
    }

    /** Returns the ids of the undos whose cancellation of {@code operation} is in force and is not incomplete. */
    public List<Long> listCancellingIds(Operation operation) {
        return listCancellationIds(operation, true);
    }

    /**
     * Returns the ids of the undos in force that cancel {@code operation}, a purge of every mailbox, but skipped a mailbox
     * for which no other undo cancels it.
     */
    public List<Long> listIncompleteCancellationIds(Operation operation) {
        return listCancellationIds(operation, false);
    }

    private List<Long> listCancellationIds(Operation operation, boolean isComplete) {
        String address = Operations.getMailboxAddress(operation);
        List<Undo> cancellations = undos.stream()
                .filter(undo -> undo.getRepair().getCancelledOperationsList().contains(operation.getId()))
                .filter(undo -> address.isEmpty() ? isInForce(undo) : isInForce(undo, address))
                .toList();
        return cancellations.stream()
                .filter(undo -> isComplete
                        == (!address.isEmpty() || (!undo.hasExtent() && coversSkippedAddresses(cancellations, undo))))
                .map(Undo::getId)
                .toList();
    }

    private boolean coversSkippedAddresses(List<Undo> cancellations, Undo undo) {
        return getSkippedAddresses(undo).stream()
                .filter(address -> UndoScopes.contains(undo.getScope(), address))
                .allMatch(address -> cancellations.stream().anyMatch(cancellation -> isInForce(cancellation, address)));
    }

    private static Stream<UndoScope> listScopes(Undo undo) {
        return Stream.concat(
                Stream.of(undo.getScope()),
                undo.getExtent().getStagesList().stream().map(CommitStage::getScope));
    }

    /** {@code @domain} represents a domain's addresses that no scope lists, and {@code @} all other addresses. */
    private static Stream<String> listSampleAddresses(UndoScope scope) {
        Stream<String> domains = Stream.concat(scope.getDomainsList().stream(), Stream.of(""));
        return Stream.concat(scope.getAddressesList().stream(), domains.map(domain -> "@" + domain));
    }
}
