package org.mailrewind.sieve;

import java.util.BitSet;
import java.util.function.BooleanSupplier;

/**
 * The results of one script's {@code body} tests with constant keys on one email. They do not depend on the envelope, the
 * trace fields or the mailbox, so the runs for other recipients and attempts can share them. Thread-safe.
 */
public final class BodyTestResults {
    private final BitSet knownTests = new BitSet(0);
    private final BitSet trueTests = new BitSet(0);

    /** Two threads may both compute a result, which is harmless. */
    boolean computeIfAbsent(int testIndex, BooleanSupplier test) {
        synchronized (this) {
            if (knownTests.get(testIndex)) {
                return trueTests.get(testIndex);
            }
        }
        boolean holds = test.getAsBoolean();
        synchronized (this) {
            knownTests.set(testIndex);
            trueTests.set(testIndex, holds);
        }
        return holds;
    }
}
