package org.mailrewind.client;

/** The shard gave no answer before the deadline. The same request may succeed later. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean outcomeUnknown;

    public UnavailableException(String message, boolean outcomeUnknown) {
        super(message, null, false, false);
        this.outcomeUnknown = outcomeUnknown;
    }

    /** Returns false only if the request was not applied and never will be. */
    public boolean isOutcomeUnknown() {
        return outcomeUnknown;
    }
}
