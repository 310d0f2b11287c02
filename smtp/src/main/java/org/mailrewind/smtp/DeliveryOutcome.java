package org.mailrewind.smtp;

/** What became of an email in one mailbox. */
enum DeliveryOutcome {
    /** Durable on a quorum. */
    STORED,
    /** An earlier transaction stored the same email. */
    DUPLICATE,
    /** Not stored, and it never will be. */
    NOT_STORED,
    /** It may have been stored. */
    UNKNOWN;

    boolean isDurable() {
        return this == STORED || this == DUPLICATE;
    }
}
