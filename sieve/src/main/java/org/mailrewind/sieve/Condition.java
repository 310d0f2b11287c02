package org.mailrewind.sieve;

/** A compiled test (RFC 5228 section 5). Immutable. */
@FunctionalInterface
interface Condition {
    boolean holds(Evaluation evaluation);
}
