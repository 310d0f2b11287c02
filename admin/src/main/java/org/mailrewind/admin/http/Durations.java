package org.mailrewind.admin.http;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the durations of the command line, the API and the configuration, such as {@code 500ms}, {@code 90min},
 * {@code 1h30m}, {@code 1.5 days} and ISO 8601's {@code PT6H}.
 */
public final class Durations {
    private static final Pattern PART = Pattern.compile("\\G(\\d{1,9}(?:\\.\\d{1,3})?) *([A-Za-z]+)[, ]*");
    /** Months and years have no fixed length, and other programs read {@code M} as either minutes or months. */
    private static final Pattern AMBIGUOUS_UNIT = Pattern.compile("M|(?i:mos?|mons?|months?|y|yrs?|years?)");

    private static final Pattern ISO_DURATION = Pattern.compile("(?i)P(T?\\d{1,12}(\\.\\d{1,3})?[DHMS]){1,4}");
    private static final int MAX_PART_COUNT = 6;
    private static final Duration MAX_ISO_DURATION = Duration.ofDays(1L << 36);

    private Durations() {}

    /** Throws {@link IllegalArgumentException} if {@code text} is not a duration, or is an ambiguous one. */
    public static Duration parseDuration(String text) {
        return findDuration(text)
                .orElseThrow(() -> new IllegalArgumentException(
                        "'" + text + "' is not a duration; write it like 500ms, 90s, 1h30m or 7d"));
    }

    /** Returns nothing for other text, but throws {@link IllegalArgumentException} for an ambiguous unit. */
    public static Optional<Duration> findDuration(String text) {
        String stripped = text.strip();
        if (ISO_DURATION.matcher(stripped).matches()) {
            return findIsoDuration(stripped);
        }
        Matcher matcher = PART.matcher(stripped);
        long totalMs = 0;
        for (int partCount = 0; partCount < MAX_PART_COUNT && matcher.find(); partCount++) {
            if (AMBIGUOUS_UNIT.matcher(matcher.group(2)).matches()) {
                throw new IllegalArgumentException("the unit '" + matcher.group(2) + "' of the duration '" + text
                        + "' is ambiguous; write minutes like 6min, and months or years in days, like 180d");
            }
            Optional<Duration> unit = findUnit(matcher.group(2));
            if (unit.isEmpty()) {
                break;
            }
            totalMs += new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(unit.get().toMillis()))
                    .setScale(0, RoundingMode.CEILING)
                    .longValueExact();
            if (matcher.end() == stripped.length()) {
                return Optional.of(Duration.ofMillis(totalMs));
            }
        }
        return Optional.empty();
    }

    private static Optional<Duration> findUnit(String name) {
        return Optional.ofNullable(
                switch (name.toLowerCase(Locale.ROOT)) {
                    case "ms", "msec", "msecs", "millisecond", "milliseconds" -> Duration.ofMillis(1);
                    case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
                    case "m", "min", "mins", "minute", "minutes" -> Duration.ofMinutes(1);
                    case "h", "hr", "hrs", "hour", "hours" -> Duration.ofHours(1);
                    case "d", "day", "days" -> Duration.ofDays(1);
                    case "w", "wk", "wks", "week", "weeks" -> Duration.ofDays(7);
                    default -> null;
                });
    }

    private static Optional<Duration> findIsoDuration(String text) {
        try {
            return Optional.of(Duration.parse(text)).filter(duration -> duration.compareTo(MAX_ISO_DURATION) <= 0);
        } catch (DateTimeParseException e) {
            return Optional.empty();
        }
    }
}
