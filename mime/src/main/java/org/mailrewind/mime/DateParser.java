package org.mailrewind.mime;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses RFC 5322 dates with the obsolete forms of section 4.3. A missing or unknown zone means UTC. */
final class DateParser {
    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final int ABSENT = -1;

    private final String text;
    private int index;

    private DateParser(String value) {
        text = value.toLowerCase(Locale.ROOT);
    }

    static @Nullable OffsetDateTime parse(String value) {
        DateParser parser = new DateParser(value);
        try {
            return OffsetDateTime.of(parser.readDate(), parser.readTime(), parser.readZone());
        } catch (DateTimeException e) {
            return null;
        }
    }

    private LocalDate readDate() {
        while (isAtLetter() || isAtWhitespace() || peek() == ',') {
            index++;
        }
        int day = readNumber(1, 2);
        checkSyntax(skipSeparators(true));
        String monthName = readLetters();
        checkSyntax(monthName.length() >= 3 && skipSeparators(true));
        int year = readNumber(2, 4);
        checkSyntax(year != ABSENT && skipSeparators(false));
        if (year < 1000) {
            year += year < 50 ? 2000 : 1900;
        }
        return LocalDate.of(year, MONTHS.indexOf(monthName.substring(0, 3)) + 1, day);
    }

    private LocalTime readTime() {
        int hour = readNumber(1, 2);
        int minute = readTimeComponent();
        // The second is optional, and java.time has no leap seconds.
        return LocalTime.of(hour, minute, Math.clamp(readTimeComponent(), 0, 59));
    }

    /** Reads a colon and two digits, or consumes nothing and returns {@link #ABSENT}. */
    private int readTimeComponent() {
        if (peek() != ':') {
            return ABSENT;
        }
        int start = index++;
        int value = readNumber(2, 2);
        if (value == ABSENT) {
            index = start;
        }
        return value;
    }

    private ZoneOffset readZone() {
        skipSeparators(false);
        if (peek() == '+' || peek() == '-') {
            int sign = text.charAt(index++) == '+' ? 1 : -1;
            int digits = readNumber(4, 4);
            return digits == ABSENT
                    ? ZoneOffset.UTC
                    : ZoneOffset.ofHoursMinutes(sign * (digits / 100), sign * (digits % 100));
        }
        return switch (readLetters()) {
            case "edt" -> ZoneOffset.ofHours(-4);
            case "est", "cdt" -> ZoneOffset.ofHours(-5);
            case "cst", "mdt" -> ZoneOffset.ofHours(-6);
            case "mst", "pdt" -> ZoneOffset.ofHours(-7);
            case "pst" -> ZoneOffset.ofHours(-8);
            default -> ZoneOffset.UTC;
        };
    }

    /** Returns {@link #ABSENT} if there are fewer than {@code minDigitCount} digits. */
    private int readNumber(int minDigitCount, int maxDigitCount) {
        int start = index;
        int value = 0;
        while (index - start < maxDigitCount && peek() >= '0' && peek() <= '9') {
            value = 10 * value + (text.charAt(index++) - '0');
        }
        return index - start < minDigitCount ? ABSENT : value;
    }

    private String readLetters() {
        int start = index;
        while (isAtLetter()) {
            index++;
        }
        return text.substring(start, index);
    }

    /** Returns whether there was a separator. */
    private boolean skipSeparators(boolean allowsHyphen) {
        int start = index;
        while (isAtWhitespace() || (allowsHyphen && peek() == '-')) {
            index++;
        }
        return index > start;
    }

    private boolean isAtLetter() {
        return peek() >= 'a' && peek() <= 'z';
    }

    private boolean isAtWhitespace() {
        return peek() == ' ' || (peek() >= '\t' && peek() <= '\r');
    }

    private int peek() {
        return index < text.length() ? text.charAt(index) : ABSENT;
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw new DateTimeException("the date is malformed at index " + index);
        }
    }
}
