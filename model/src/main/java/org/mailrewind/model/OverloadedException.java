package org.mailrewind.model;

/** Work was refused for lack of memory or time, before it had any effect. The same work may succeed later. */
public final class OverloadedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OverloadedException(String message) {
        super(message, null, false, false);
    }
}
