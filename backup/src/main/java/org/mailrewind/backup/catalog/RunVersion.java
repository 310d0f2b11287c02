package org.mailrewind.backup.catalog;

import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one of a run's objects. The highest version counts, so a late write changes nothing.
 *
 * @param sequence continues across terms. It is zero, like {@code term}, for the object that release 0.4.0 overwrites.
 * @param isUpgradeVersion whether it was written below feature level 5, to a directory that release 0.4.0 ignores
 */
public record RunVersion(String runId, long term, long sequence, boolean isUpgradeVersion)
        implements Comparable<RunVersion> {
    private static final Pattern NAME =
            Pattern.compile("(" + GroupBackup.RUN_ID_REGEX + ")(?:_([0-7][0-9a-f]{15})_(\\d{16}))?");
    private static final Comparator<RunVersion> ORDER = Comparator.comparing(RunVersion::runId)
            .thenComparingLong(RunVersion::term)
            .thenComparingLong(RunVersion::sequence);

    /** Leaves a reader time between its listing and its read. */
    private static final int MIN_SUCCESSOR_COUNT = 4;

    /** Returns nothing for a foreign file. */
    static Optional<RunVersion> parseName(String name, boolean isUpgradeVersion) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        return Optional.of(
                matcher.group(2) == null
                        ? createVersionZero(matcher.group(1))
                        : new RunVersion(
                                matcher.group(1),
                                Long.parseLong(matcher.group(2), 16),
                                Long.parseLong(matcher.group(3)),
                                isUpgradeVersion));
    }

    public static RunVersion createVersionZero(String runId) {
        return new RunVersion(runId, 0, 0, false);
    }

    public String getName() {
        return sequence == 0 ? runId : runId + "_%016x_".formatted(term) + GroupBackup.formatNumber(sequence);
    }

    /**
     * Returns whether this version may be deleted once {@code latest} is stored. One version remains for each power of two, so a copy
     * of the store that reads the names long after its listing still gets one.
     */
    public boolean isObsoletedBy(RunVersion latest) {
        return runId.equals(latest.runId)
                && sequence > 0
                && compareTo(latest) < 0
                && latest.sequence - sequence >= MIN_SUCCESSOR_COUNT + 2 * Long.lowestOneBit(sequence);
    }

    @Override
    public int compareTo(RunVersion other) {
        return ORDER.compare(this, other);
    }
}
