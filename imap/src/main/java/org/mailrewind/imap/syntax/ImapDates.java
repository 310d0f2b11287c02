package org.mailrewind.imap.syntax;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.mailrewind.client.proto.MessageInfo;

/** The {@code date} and {@code date-time} productions. */
public final class ImapDates {
    private static final DateTimeFormatter DATE_PARSER = createParser("d-MMM-uuuu");
    private static final DateTimeFormatter DATE_TIME_PARSER = createParser("d-MMM-uuuu HH:mm:ss Z");
    private static final DateTimeFormatter DATE_TIME_PRINTER =
            DateTimeFormatter.ofPattern("dd-MMM-uuuu HH:mm:ss Z", Locale.US);

    private ImapDates() {}

    public static LocalDate readDate(CommandReader reader) {
        try {
            return LocalDate.parse(reader.readString(), DATE_PARSER);
        } catch (DateTimeParseException e) {
            throw ImapException.bad("Expected a date such as 31-Jan-2026");
        }
    }

    public static OffsetDateTime readDateTime(CommandReader reader) {
        try {
            // java.time has no leap second.
            return OffsetDateTime.parse(reader.readString().strip().replace(":60 ", ":59 "), DATE_TIME_PARSER);
        } catch (DateTimeParseException e) {
            throw ImapException.bad("Expected a time such as \"31-Jan-2026 23:59:59 +0100\"");
        }
    }

    public static OffsetDateTime getInternalDate(MessageInfo message) {
        return Instant.ofEpochMilli(message.getInternalDateMs())
                .atOffset(ZoneOffset.ofTotalSeconds(60 * message.getZoneMinutes()));
    }

    public static String formatDateTime(OffsetDateTime time) {
        return DATE_TIME_PRINTER.format(time);
    }

    private static DateTimeFormatter createParser(String pattern) {
        String[] aroundYear = pattern.split("uuuu", -1);
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(aroundYear[0])
                .appendValue(ChronoField.YEAR, 4)
                .appendPattern(aroundYear[1])
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
