package org.mailrewind.bench.undo;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.Variant;
import org.mailrewind.bench.incident.Variant.BodyTransform;
import picocli.CommandLine.Option;

/** The options that define an incident. */
public final class IncidentOptions {
    private static final int VERBS_PER_MAILBOX = 250;
    private static final int MIN_MAILBOXES = 10;
    private static final int STANDARD_BODY_BYTES = 200;
    private static final int REALISTIC_BODY_BYTES = 4000;
    private static final Pattern PERCENT_RANGE = Pattern.compile("(\\d{1,3})(?:-(\\d{1,3}))?");

    @Option(
            names = "--realistic",
            description = "Play the realistic incident: varied headers, lists, appends, copies, folder verbs,"
                    + " dormant mailboxes and older history.")
    boolean realistic;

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
            description = "Mean size of an email without its header (default: 200, or 4000 with --realistic).")
    @Nullable
    Integer meanBodyBytes;

    @Option(names = "--body-filter", description = "Make the fault, and its repair, a search of the body.")
    boolean testsBody;

    @Option(
            names = "--body-transform",
            paramLabel = "NAME",
            description = "What --body-filter searches: text or raw (default: text).")
    BodyTransform bodyTransform = BodyTransform.TEXT;

    @Option(names = "--html-bodies", description = "Make large bodies half text and HTML, as --realistic does.")
    boolean htmlBodies;

    @Option(
            names = "--dormant-percent",
            paramLabel = "N",
            description = "Mailboxes without verbs in the window (default: 0, or 50 with --realistic).")
    @Nullable
    Integer dormantPercent;

    @Option(
            names = "--affected-percent",
            paramLabel = "N",
            description = "Mailboxes that get mail whose verdict changes (default: ${DEFAULT-VALUE}).")
    int affectedPercent = 100;

    @Option(
            names = "--changed-percent",
            paramLabel = "N[-M]",
            description = "Verdicts that change in each affected mailbox (default: 13, or 1-60 with --realistic).")
    @Nullable
    String changedPercent;

    /** Returns the defaults with another size. */
    public static IncidentOptions of(long verbCount, int mailboxCount) {
        IncidentOptions options = new IncidentOptions();
        options.verbCount = verbCount;
        options.mailboxCount = mailboxCount;
        return options;
    }

    /** Checks the options, and throws {@link IllegalArgumentException} for one that is out of range. */
    public Incident toIncident() {
        int bodyBytes =
                Objects.requireNonNullElse(meanBodyBytes, realistic ? REALISTIC_BODY_BYTES : STANDARD_BODY_BYTES);
        if (verbCount < 1 || bodyBytes < 1 || seed < 0 || mailboxCount < 0) {
            throw new IllegalArgumentException(
                    "--verbs and --body-bytes must be positive, and no option may be negative");
        }
        Variant variant = toVariant();
        long scaledCount = verbCount / VERBS_PER_MAILBOX * 100 / (100 - variant.dormantPercent());
        int defaultCount = Math.clamp(scaledCount, MIN_MAILBOXES, Integer.MAX_VALUE);
        return new Incident(
                seed, verbCount, mailboxCount > 0 ? mailboxCount : defaultCount, bodyBytes, testsBody, variant);
    }

    private Variant toVariant() {
        Variant defaults = realistic ? Variant.REALISTIC : Variant.STANDARD;
        int dormant = Objects.requireNonNullElse(dormantPercent, defaults.dormantPercent());
        if (dormant < 0 || dormant > 99 || affectedPercent < 0 || affectedPercent > 100) {
            throw new IllegalArgumentException(
                    "--dormant-percent must be from 0 to 99, and --affected-percent from 0 to 100");
        }
        if (bodyTransform != BodyTransform.TEXT && !testsBody) {
            throw new IllegalArgumentException("--body-transform needs --body-filter");
        }
        int minChanged = defaults.minChangedPercent();
        int maxChanged = defaults.maxChangedPercent();
        if (changedPercent != null) {
            Matcher range = PERCENT_RANGE.matcher(changedPercent);
            boolean isRange = range.matches();
            minChanged = isRange ? Integer.parseInt(range.group(1)) : 0;
            maxChanged = isRange && range.group(2) != null ? Integer.parseInt(range.group(2)) : minChanged;
            if (minChanged < 1 || minChanged > maxChanged || maxChanged > 100) {
                throw new IllegalArgumentException(
                        "--changed-percent must be N or N-M with 1 <= N <= M <= 100, not '" + changedPercent + "'");
            }
        }
        return new Variant(
                realistic,
                dormant,
                affectedPercent,
                minChanged,
                maxChanged,
                bodyTransform,
                htmlBodies || defaults.htmlBodies());
    }
}
