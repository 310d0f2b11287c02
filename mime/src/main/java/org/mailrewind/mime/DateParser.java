package org.mailrewind.mime;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses RFC 5322 dates with the obsolete forms of section 4.3. A missing or unknown zone means UTC. */
final class DateParser {
    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final Pattern DATE = Pattern.compile("[a-z,\\s]*+(\\d{1,2})[\\s-]++([a-z]{3})[a-z]*+[\\s-]++"
            + "(\\d{2,4})\\s++(\\d{1,2}):(\\d{2})(?::(\\d{2}))?\\s*+([+-]\\d{4}|[a-z]*+)");

    private DateParser() {}

    static @Nullable OffsetDateTime parse(String value) {
        Matcher date = DATE.matcher(value.toLowerCase(Locale.ROOT));
        if (!date.lookingAt()) {
            return null;
        }
        int year = Integer.parseInt(date.group(3));
        if (year < 1000) {
            year += year < 50 ? 2000 : 1900;
        }
        // java.time has no leap seconds.
        int second = date.group(6) == null ? 0 : Math.min(Integer.parseInt(date.group(6)), 59);
        try {
            return OffsetDateTime.of(
                    LocalDate.of(year, MONTHS.indexOf(date.group(2)) + 1, Integer.parseInt(date.group(1))),
                    LocalTime.of(Integer.parseInt(date.group(4)), Integer.parseInt(date.group(5)), second),
                    parseZone(date.group(7)));
        } catch (DateTimeException e) {
            return null;
        }
    }

    private static ZoneOffset parseZone(String zone) {
        return switch (zone) {
            case "edt" -> ZoneOffset.ofHours(-4);
            case "est", "cdt" -> ZoneOffset.ofHours(-5);
            case "cst", "mdt" -> ZoneOffset.ofHours(-6);
            case "mst", "pdt" -> ZoneOffset.ofHours(-7);
            case "pst" -> ZoneOffset.ofHours(-8);
            default -> zone.startsWith("+") || zone.startsWith("-") ? ZoneOffset.of(zone) : ZoneOffset.UTC;
        };
    }
}
