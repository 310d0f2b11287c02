package org.mailrewind.raft;

/** A write of a {@link StateMachine} found no disk space. The state is intact: see {@link StateMachine#setWriteRetrier}. */
public final class DiskFullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DiskFullException(RuntimeException cause) {
        super(cause.getMessage(), cause);
    }
}
