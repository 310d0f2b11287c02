package org.mailrewind.bench.expected;

/** What a client knows of a condition that the server evaluated. */
public enum Certainty {
    FALSE,
    UNKNOWN,
    TRUE
}
