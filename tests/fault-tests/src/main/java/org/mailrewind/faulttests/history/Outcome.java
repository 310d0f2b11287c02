package org.mailrewind.faulttests.history;

/** What a client knows about a request. */
public enum Outcome {
    /** SMTP 250 or IMAP OK. */
    ACKNOWLEDGED,
    /** SMTP 4xx, IMAP {@code NO [UNAVAILABLE]}, or a failure before the request was sent: it must never take effect. */
    REFUSED,
    /** SMTP 5xx, or another IMAP refusal. The workload sends only valid writes, so this is always a violation. */
    BOUNCED,
    /** No reply. The request may take effect at any later time, at most once. */
    UNKNOWN
}
