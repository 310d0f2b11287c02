package org.mailrewind.raft.integrity;

import java.io.IOException;

/** The cause of a {@link RecoveryAction#KEEP_CONFLICTING_HISTORY} that a peer's term has shown. */
public final class EpochConflictException extends IOException {
    private static final long serialVersionUID = 1;

    private final long peerTerm;

    public EpochConflictException(String message, long peerTerm) {
        super(message);
        this.peerTerm = peerTerm;
    }

    public long getPeerTerm() {
        return peerTerm;
    }
}
