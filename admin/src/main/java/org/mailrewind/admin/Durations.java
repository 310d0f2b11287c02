package org.mailrewind.admin;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations such as {@code 500ms}, {@code 7d} and {@code 1h30m}. */
public final class Durations {
    private static final Pattern PART = Pattern.compile("\\G(\\d{1,9}) *(ms|s|m|h|d|w) *");

    private static final int MAX_PART_COUNT = 6;

    private Durations() {}

    public static Duration parseDuration(String text) {
        return findDuration(text)
                .orElseThrow(() -> new IllegalArgumentException(
                        "'" + text + "' is not a duration; write it like 500ms, 90s, 1h30m or 7d"));
    }

    public static Optional<Duration> findDuration(String text) {
        String normalized = text.strip().toLowerCase(Locale.ROOT);
        Matcher matcher = PART.matcher(normalized);
        Duration total = Duration.ZERO;
        for (int partCount = 0; partCount < MAX_PART_COUNT && matcher.find(); partCount++) {
            long count = Long.parseLong(matcher.group(1));
            total = total.plus(
                    switch (matcher.group(2)) {
                        case "ms" -> Duration.ofMillis(count);
                        case "s" -> Duration.ofSeconds(count);
                        case "m" -> Duration.ofMinutes(count);
                        case "h" -> Duration.ofHours(count);
                        case "d" -> Duration.ofDays(count);
                        default -> Duration.ofDays(7 * count);
                    });
            if (matcher.end() == normalized.length()) {
                return Optional.of(total);
            }
        }
        return Optional.empty();
    }
}
