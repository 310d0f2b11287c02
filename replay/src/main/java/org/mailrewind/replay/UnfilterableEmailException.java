package org.mailrewind.replay;

/** Thrown by a {@link RepairFilter} or {@link RescanFilter} that can never evaluate a delivery. The earlier repairs then decide it. */
public final class UnfilterableEmailException extends RuntimeException {
    private static final long serialVersionUID = 1;
}
