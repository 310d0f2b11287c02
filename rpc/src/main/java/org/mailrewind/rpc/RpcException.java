package org.mailrewind.rpc;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The failure of one call. It has no stack trace, because it is raised on an I/O thread and in large numbers. */
public final class RpcException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What a failure shows about the peer. Only the first two are evidence that it serves nothing. */
    public enum PeerState {
        /** No process listens at the address. */
        STOPPED,
        /** A process answers, but not as a member of the cluster that serves the method. */
        REJECTING,
        /** The peer may be frozen, cut off, or merely overloaded. */
        SILENT,
        /** The failure concerns this process or this request. */
        UNKNOWN
    }

    /** Why a call failed, and whether the handler may have run. */
    public enum Reason {
        /** The peer's machine refused the connection, or closed it during the handshake. */
        REFUSED(false, PeerState.STOPPED),
        /** No connection could be established in time. */
        UNREACHABLE(false, PeerState.SILENT),
        /** The handshake failed: another cluster's secret, an untrusted certificate or an outdated release. */
        UNAUTHORIZED(false, PeerState.REJECTING),
        /** The bound on outstanding bytes or calls for this peer is reached. */
        OVERLOADED(false, PeerState.UNKNOWN),
        /** The request exceeds {@link RpcClient#MAX_MESSAGE_BYTES}. */
        TOO_LARGE(false, PeerState.UNKNOWN),
        /** The peer has not registered the method, for example because it is still starting. */
        UNKNOWN_METHOD(false, PeerState.REJECTING),
        /** No response arrived within the timeout. */
        TIMEOUT(true, PeerState.SILENT),
        /** The connection closed, or the peer stopped answering liveness probes. */
        CONNECTION_LOST(true, PeerState.SILENT),
        /** The handler raised an exception, or a message could not be parsed. */
        HANDLER_FAILED(true, PeerState.UNKNOWN);

        private final boolean outcomeUnknown;
        private final PeerState peerState;

        Reason(boolean outcomeUnknown, PeerState peerState) {
            this.outcomeUnknown = outcomeUnknown;
            this.peerState = peerState;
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

    /** Classifies the failure of a call, or of a later stage of its future. */
    public static PeerState findPeerState(@Nullable Throwable failure) {
        return findIn(failure).map(found -> found.reason.peerState).orElse(PeerState.UNKNOWN);
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns false if the handler certainly did not run and never will. */
    public boolean isOutcomeUnknown() {
        return reason.outcomeUnknown;
    }
}
