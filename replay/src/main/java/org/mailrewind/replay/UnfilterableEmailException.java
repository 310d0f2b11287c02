package org.mailrewind.replay;

import org.mailrewind.model.NoChangeReason;

/** Thrown by a {@link RepairFilter} that can give a delivery no verdict. The earlier repairs then decide it. */
public final class UnfilterableEmailException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final NoChangeReason reason;

    public UnfilterableEmailException(NoChangeReason reason) {
        this.reason = reason;
    }

    public NoChangeReason getReason() {
        return reason;
    }
}
