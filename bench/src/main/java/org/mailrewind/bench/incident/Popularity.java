package org.mailrewind.bench.incident;

import java.util.random.RandomGenerator;

/**
 * Zipf's law with exponent 1, capped at 20 times the mean. The busiest 0.87% of the mailboxes are at the cap and take
 * 17% of the traffic; the least busy has 0.17 times the mean. Without the cap, the first of 2 million mailboxes would
 * take 7% of all verbs, 33 million in six hours.
 */
public final class Popularity {
    private static final double CAP = 20;

    /** The solution of {@code CAP * x * (1 - ln x) = 1}, which makes the mean weight 1. */
    private static final double CAPPED_FRACTION = 0.008704;

    private Popularity() {}

    /** Returns the share of the traffic that goes to the mailboxes with an index below {@code index}. */
    public static double getShareBelow(long index, long mailboxCount) {
        double fraction = (double) index / mailboxCount;
        if (fraction <= CAPPED_FRACTION) {
            return fraction / CAPPED_FRACTION / (1 - Math.log(CAPPED_FRACTION));
        }
        return (1 + Math.log(fraction / CAPPED_FRACTION)) / (1 - Math.log(CAPPED_FRACTION));
    }

    /** Draws a mailbox index; lower indexes are busier. */
    public static int sample(RandomGenerator random, int mailboxCount) {
        double scaled = random.nextDouble() / (CAP * CAPPED_FRACTION);
        double fraction = CAPPED_FRACTION * (scaled <= 1 ? scaled : Math.exp(scaled - 1));
        return Math.min(mailboxCount - 1, (int) (fraction * mailboxCount));
    }
}
