package org.mailrewind.raft;

/** Thrown by a {@link StateMachine} that must not continue, although its data is intact: see {@link RaftGroup#halt}. */
public final class HaltException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** {@code reason} is shown to the operator. */
    public HaltException(String reason) {
        super(reason);
    }
}
