package org.mailrewind.sieve;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.JulianFields;
import java.util.Locale;

/** What a {@code date} or {@code currentdate} test compares (RFC 5260 4.2). */
@FunctionalInterface
interface DatePart {
    String formatDate(OffsetDateTime date);

    /** Throws an {@link IllegalArgumentException} if {@code name} is not a date part. */
    static DatePart parseName(String name) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "year" -> fromPattern("uuuu");
            case "month" -> fromPattern("MM");
            case "day" -> fromPattern("dd");
            case "date" -> fromPattern("uuuu-MM-dd");
            case "julian" -> date -> Long.toString(date.getLong(JulianFields.MODIFIED_JULIAN_DAY));
            case "hour" -> fromPattern("HH");
            case "minute" -> fromPattern("mm");
            case "second" -> fromPattern("ss");
            case "time" -> fromPattern("HH:mm:ss");
            case "iso8601" -> fromPattern("uuuu-MM-dd'T'HH:mm:ssXXX");
            case "std11" -> fromPattern("EEE, dd MMM uuuu HH:mm:ss xx");
            case "zone" -> fromPattern("xx");
            case "weekday" -> date -> Integer.toString(date.getDayOfWeek().getValue() % 7);
            default ->
                throw new IllegalArgumentException("unknown date part; use year, month, day, date, julian, hour,"
                        + " minute, second, time, iso8601, std11, zone or weekday");
        };
    }

    /** Throws an {@link IllegalArgumentException} unless {@code text} is a sign and four digits, within 18 hours. */
    static ZoneOffset parseZone(String text) {
        String error = "expected a time zone from \"-1800\" to \"+1800\"";
        if (!text.matches("[+-]\\d{4}")) {
            throw new IllegalArgumentException(error);
        }
        try {
            return ZoneOffset.of(text);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(error, e);
        }
    }

    private static DatePart fromPattern(String pattern) {
        return DateTimeFormatter.ofPattern(pattern, Locale.US)::format;
    }
}
