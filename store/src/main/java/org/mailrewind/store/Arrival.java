package org.mailrewind.store;

/** The verb that put a message into its folder. For a cutover it is the last verb before the row was computed. */
public record Arrival(long position, long timeMs) {
    /** Release 0.1.0 stored no arrival. */
    public static final Arrival UNKNOWN = new Arrival(0, 0);

    public boolean isKnown() {
        return position != 0;
    }
}
