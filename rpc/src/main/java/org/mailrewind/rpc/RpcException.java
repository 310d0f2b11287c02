package org.mailrewind.rpc;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The failure of one call. It has no stack trace, because it is raised on an I/O thread and in large numbers. */
public final class RpcException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why a call failed, and whether the handler may have run. */
    public enum Reason {
        /** No connection could be established. */
        UNREACHABLE(false),
        /** The handshake failed: another cluster's secret, an untrusted certificate or an outdated release. */
        UNAUTHORIZED(false),
        /** The bound on outstanding bytes or calls for this peer is reached. */
        OVERLOADED(false),
        /** The request exceeds {@link RpcClient#MAX_MESSAGE_BYTES}. */
        TOO_LARGE(false),
        /** The peer has not registered the method, for example because it is still starting. */
        UNKNOWN_METHOD(false),
        /** No response arrived within the timeout. */
        TIMEOUT(true),
        /** The connection closed, or the peer stopped answering liveness probes. */
        CONNECTION_LOST(true),
        /** The handler raised an exception, or a message could not be parsed. */
        HANDLER_FAILED(true);

        private final boolean outcomeUnknown;

        Reason(boolean outcomeUnknown) {
            this.outcomeUnknown = outcomeUnknown;
        }
    }

    private final Reason reason;

    public RpcException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    /** Finds the {@code RpcException} in a chain of causes, such as that of a {@code CompletionException}. */
    public static Optional<RpcException> findIn(@Nullable Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof RpcException found) {
                return Optional.of(found);
            }
        }
        return Optional.empty();
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns false if the handler certainly did not run and never will. */
    public boolean isOutcomeUnknown() {
        return reason.outcomeUnknown;
    }
}
