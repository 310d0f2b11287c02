package org.mailrewind.admin.routes;

import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.CoordinatorState;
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

    private static RefusedException createRefusal(String subject) {
        return new RefusedException(
                FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                subject
                        + " outside the undo's scope, so nothing would be restored; omit it from the repair, or start the undo with other values for"
                        + " `--mailbox` and `--domain`, or with none");
    }
}
