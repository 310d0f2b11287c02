package org.mailrewind.admin.routes;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Parses the common spellings of an instant. A time without a zone, or with an abbreviation such as CST, is none. */
final class Times {
    // The instants that have a four-digit year in some zone. In UTC, the last ones are in the year 10000.
    private static final Instant MIN_TIME = Instant.parse("-9999-01-01T00:00:00+18:00");
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999999-18:00");

    private static final List<DateTimeFormatter> FORMATS = List.of(
            // RFC 3339, ISO 8601 and the console
            createFormat("[EEE ]uuuu-MM-dd['T'][ ]", ""),
            // A Date header
            createFormat("[EEE[,] ]d MMM uuuu ", ""),
            // An IMAP INTERNALDATE
            createFormat("d-MMM-uuuu ", ""),
            // The output of date(1) in the English locales
            createFormat("EEE MMM d ", " uuuu"),
            createFormat("EEE d MMM ", " uuuu"));

    private Times() {}

    static Optional<Instant> findTime(String text) {
        String normalized = text.replaceAll("\\h+", " ")
                .strip()
                .replaceFirst("(?i)(?<=[+-]0000) (UTC|GMT)$|(?<=[+-]\\d{4}) ?\\([^()]*\\)$", "")
                .replaceFirst("(?i)(UTC|GMT)(?=[+-])", "")
                .replaceFirst("(?i)UTC|GMT", "Z")
                .replaceFirst("(?<=:\\d\\d),(?=\\d)", ".");
        return FORMATS.stream()
                .flatMap(format -> parseTime(normalized, format).stream())
                .map(OffsetDateTime::toInstant)
                .filter(time -> !time.isBefore(MIN_TIME) && !time.isAfter(MAX_TIME))
                .findFirst();
    }

    private static Optional<OffsetDateTime> parseTime(String text, DateTimeFormatter format) {
        try {
            return Optional.of(OffsetDateTime.parse(text, format));
        } catch (DateTimeParseException e) {
            return Optional.empty();
        }
    }

    /** Returns the format of a time of day and its offset, between two patterns. */
    private static DateTimeFormatter createFormat(String prefixPattern, String suffixPattern) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(prefixPattern)
                .appendPattern("[h:mm[:ss] a]")
                .appendOptional(DateTimeFormatter.ISO_LOCAL_TIME)
                .appendPattern("[ ]")
                .parseLenient()
                .appendOffset("+HH", "Z")
                .parseStrict()
                .appendPattern(suffixPattern)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
