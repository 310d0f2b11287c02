package org.mailrewind.bench.undo;

import org.mailrewind.bench.incident.Incident;
import picocli.CommandLine.Option;

/** The options that define an incident. */
public final class IncidentOptions {
    private static final int VERBS_PER_MAILBOX = 250;
    private static final int MIN_MAILBOXES = 10;

    @Option(names = "--verbs", paramLabel = "N", description = "Verbs in the window (default: ${DEFAULT-VALUE}).")
    long verbCount = 1_000_000;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the mail and addresses (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(names = "--mailboxes", paramLabel = "N", description = "Mailboxes (default: one per 250 verbs).")
    int mailboxCount;

    @Option(
            names = "--body-bytes",
            paramLabel = "N",
            description = "Mean size of an email without its header (default: ${DEFAULT-VALUE}).")
    int meanBodyBytes = 200;

    @Option(names = "--body-filter", description = "Make the fault, and its repair, a search of the body.")
    boolean testsBody;

    /** Returns the defaults with another size. */
    public static IncidentOptions of(long verbCount, int mailboxCount) {
        IncidentOptions options = new IncidentOptions();
        options.verbCount = verbCount;
        options.mailboxCount = mailboxCount;
        return options;
    }

    /** Checks the options, and throws {@link IllegalArgumentException} for one that is out of range. */
    public Incident toIncident() {
        if (verbCount < 1 || meanBodyBytes < 1 || seed < 0 || mailboxCount < 0) {
            throw new IllegalArgumentException(
                    "--verbs and --body-bytes must be positive, and no option may be negative");
        }
        int defaultCount = Math.clamp(verbCount / VERBS_PER_MAILBOX, MIN_MAILBOXES, Integer.MAX_VALUE);
        return new Incident(seed, verbCount, mailboxCount > 0 ? mailboxCount : defaultCount, meanBodyBytes, testsBody);
    }
}
