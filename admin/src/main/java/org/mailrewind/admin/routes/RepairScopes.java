package org.mailrewind.admin.routes;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.GetRetention;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.Operations;
import org.mailrewind.coordinator.state.States;

/** Compares an undo's scope with the mailboxes that its cancellations and reverts concern. */
final class RepairScopes {
    private RepairScopes() {}

    /** Refuses a cancellation or a revert that can change no mailbox of {@code scope}. The coordinator refuses unknown ids. */
    static void checkOverlap(Backend backend, Repair repair, UndoScope scope) throws InterruptedException {
        if (scope.equals(UndoScope.getDefaultInstance())) {
            return;
        }
        CoordinatorState operations = backend.query(Backend.createQuery(Subject.SUBJECT_OPERATIONS));
        for (long id : repair.getCancelledOperationsList()) {
            String address = States.findOperation(operations, id)
                    .map(Operations::getMailboxAddress)
                    .orElse("");
            if (!address.isEmpty() && !UndoScopes.contains(scope, address)) {
                throw createRefusal(
                        "operation " + Names.formatOperation(id) + " changed only " + address + ", which is");
            }
        }
        CoordinatorState undos = backend.query(Backend.createQuery(Subject.SUBJECT_UNDOS));
        for (long id : repair.getRevertedUndosList()) {
            if (States.findUndo(undos, id)
                    .filter(undo -> !UndoScopes.overlaps(undo.getScope(), scope))
                    .isPresent()) {
                throw createRefusal("undo " + Names.formatUndo(id) + " changed only mailboxes that are");
            }
        }
    }

    /**
     * Refuses the cancellation of an operation on one mailbox whose own history no longer has it. The rewind point is checked
     * only against the shard's horizon. A shard that does not answer within {@code timeout} passes.
     */
    static void checkOperationsRetained(Backend backend, Repair repair, Duration timeout) throws InterruptedException {
        if (repair.getCancelledOperationsCount() == 0) {
            return;
        }
        CoordinatorState state = backend.query(Backend.createQuery(Subject.SUBJECT_OPERATIONS));
        Map<Operation, CompletableFuture<Boolean>> checks = new LinkedHashMap<>();
        repair.getCancelledOperationsList().stream()
                .flatMap(id -> States.findOperation(state, id).stream())
                .filter(operation -> !Operations.getMailboxAddress(operation).isEmpty()
                        && operation.getError().isEmpty())
                // An import's later mail can still be cancelled.
                .filter(operation -> !operation.hasStartImport())
                .forEach(operation -> checks.put(operation, startReclamationCheck(backend, operation, timeout)));
        checks.forEach((operation, isReclaimed) -> {
            if (isReclaimed.exceptionally(_ -> false).join()) {
                throw new RefusedException(
                        FailureCode.FAILURE_CODE_POINT_UNAVAILABLE,
                        "operation " + Names.formatOperation(operation.getId())
                                + " cannot be cancelled, because that part of the history of "
                                + Operations.getMailboxAddress(operation) + " has been reclaimed");
            }
        });
    }

    private static CompletableFuture<Boolean> startReclamationCheck(
            Backend backend, Operation operation, Duration timeout) {
        String address = Operations.getMailboxAddress(operation);
        ControlRequest.Builder retentionRequest = ControlRequest.newBuilder()
                .setGetRetention(GetRetention.getDefaultInstance())
                .setScope(UndoScope.newBuilder().addAddresses(address));
        return backend.startCall(backend.findShard(address), retentionRequest, timeout)
                .thenCombine(
                        MailboxRoutes.startAddressLookup(backend, address, timeout),
                        (retention, lookup) -> lookup.getHadMailbox()
                                || retention.getRetention().getHorizonMs()
                                        > Math.max(
                                                operation.getCompletedMs(),
                                                operation.getOrigin().getTimeMs()));
    }

    private static RefusedException createRefusal(String subject) {
        return new RefusedException(
                FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                subject
                        + " outside the undo's scope, so nothing would be restored; omit it from the repair, or start the undo with other values for"
                        + " `--mailbox` and `--domain`, or with none");
    }
}
