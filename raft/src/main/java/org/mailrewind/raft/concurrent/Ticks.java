package org.mailrewind.raft.concurrent;

import java.time.Duration;

/** The unit of the Raft layer's timeouts. */
public final class Ticks {
    /**
     * The period of heartbeats and of all timeouts. Timeouts count ticks, not elapsed time, so a pause of this process
     * is not mistaken for the silence of its peers, and no clock adjustment affects them.
     */
    public static final Duration TICK = Duration.ofMillis(100);

    private Ticks() {}

    public static int toTicks(Duration duration) {
        return (int) Math.ceilDiv(duration.toMillis(), TICK.toMillis());
    }
}
