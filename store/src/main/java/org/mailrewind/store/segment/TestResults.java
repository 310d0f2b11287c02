package org.mailrewind.store.segment;

import java.util.BitSet;
import org.mailrewind.sieve.HeaderTests;

/** {@link HeaderTests#computeResults} of a filter version for one email. {@code bits} must not be changed. */
public record TestResults(long filterVersion, BitSet bits) {}
