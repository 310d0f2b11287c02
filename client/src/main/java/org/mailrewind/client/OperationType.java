package org.mailrewind.client;

import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.MailboxRequest;

/** Classifies a shard's operations. The switches are exhaustive, so a new operation does not compile without a type. */
public enum OperationType {
    /** Logs nothing. */
    READ,
    /** The leader decides whether and what to log. The operation is idempotent, so it needs no request id. */
    CONDITIONAL_WRITE,
    /**
     * The request becomes part of a log entry, so it may have only the fields of the cluster's feature level. A mailbox
     * write also gets a request id, which makes a retry apply once.
     */
    WRITE;

    public static OperationType of(MailboxRequest request) {
        return switch (request.getOperationCase()) {
            case GET_ACCOUNT,
                    CHECK_RECIPIENT,
                    LIST_FOLDERS,
                    OPEN_FOLDER,
                    POLL,
                    WATCH,
                    READ_EMAIL,
                    FIND_MESSAGES,
                    MEASURE_MESSAGES,
                    LIST_RETIRED_UIDS,
                    LIST_SCRIPTS,
                    GET_SCRIPT,
                    CHARGE_LOGIN_BUCKET,
                    OPERATION_NOT_SET -> READ;
            case FETCH_MESSAGES -> CONDITIONAL_WRITE;
            case UPLOAD_CHUNK,
                    DELIVER,
                    COMPLETE_DELIVERY,
                    APPEND,
                    STORE_FLAGS,
                    COPY,
                    PUBLISH_COPY,
                    DISCARD_COPY,
                    MOVE,
                    EXPUNGE,
                    CREATE_FOLDER,
                    RENAME_FOLDER,
                    DELETE_FOLDER,
                    SUBSCRIBE,
                    CLAIM_RECENT,
                    CONFIRM_SEEN,
                    PUT_SCRIPT,
                    ACTIVATE_SCRIPT,
                    ACTIVATE_IMPORTED_SCRIPT,
                    DELETE_SCRIPT,
                    RENAME_SCRIPT,
                    UPDATE_OUTBOX,
                    REHASH_PASSWORD -> WRITE;
        };
    }

    public static OperationType of(ControlRequest request) {
        return switch (request.getOperationCase()) {
            case INSPECT_UNDO,
                    GET_RETENTION,
                    CONFIRM_LEADER,
                    PREVIEW_PURGE,
                    LIST_DELETED_MAIL,
                    LIST_ACCOUNTS,
                    GET_HISTORY,
                    FIND_DELIVERIES,
                    GET_DELIVERY_COUNTS,
                    GET_ACTIVITY,
                    TEST_FILTER,
                    TRACE_MESSAGES,
                    OPERATION_NOT_SET -> READ;
            case CATCH_UP, DISCARDED_HISTORY -> CONDITIONAL_WRITE;
            case ACTIVATE_FILTER,
                    CREATE_SNAPSHOT,
                    RESOLVE_POINT,
                    RELEASE_HISTORY,
                    DIRECT_UNDO,
                    CREATE_MAILBOXES,
                    UPDATE_ACCOUNT,
                    SET_ALIAS,
                    DELETE_MAILBOX,
                    RESTORE,
                    START_IMPORT,
                    PURGE -> WRITE;
        };
    }
}
