package org.mailrewind.faulttests.history;

import java.time.Duration;

/** When a client sent a request and when it stopped waiting, in {@link System#nanoTime} of the one client process. */
public record Interval(long startNanos, long endNanos) {
    public static Interval endNow(long startNanos) {
        return new Interval(startNanos, System.nanoTime());
    }

    public boolean precedes(Interval other) {
        return endNanos < other.startNanos;
    }

    public Duration toDuration() {
        return Duration.ofNanos(endNanos - startNanos);
    }

    @Override
    public String toString() {
        return "[" + startNanos / 1_000_000 + ", " + endNanos / 1_000_000 + "] ms";
    }
}
