package org.mailrewind.coordinator.state;

import org.mailrewind.coordinator.proto.Operation;

/** What the kinds of operation have in common. */
public final class Operations {
    public static final String STOPPED_BY_RESTORE =
            "a backup restore has stopped it; repeat it to remove any remaining mail";

    private Operations() {}

    /** Returns an empty string for a purge of every mailbox, and for an operation of an unknown kind. */
    public static String getMailboxAddress(Operation operation) {
        return switch (operation.getKindCase()) {
            case PURGE -> operation.getPurge().getAddress();
            case DELETE_MAILBOX -> operation.getDeleteMailbox().getAddress();
            case RESTORE -> operation.getRestore().getAddress();
            case START_IMPORT -> operation.getStartImport().getAddress();
            case KIND_NOT_SET -> "";
        };
    }

    public static boolean addsMail(Operation operation) {
        return operation.hasRestore() || operation.hasStartImport();
    }
}
