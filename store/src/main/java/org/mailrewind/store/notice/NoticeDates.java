package org.mailrewind.store.notice;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/** Writes seconds since 1970 as UTC dates, without the JDK's locale data, which changes between versions. */
final class NoticeDates {
    private static final List<String> DAY_NAMES = List.of("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun");
    private static final List<String> MONTH_NAMES =
            List.of("Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec");

    private NoticeDates() {}

    /** Writes the form {@code 2027-01-08 07:33 UTC}. */
    static void writeReadable(long seconds, NoticeOutput output) {
        writeDateAndMinute(seconds, " ", output);
        output.appendAscii(" UTC");
    }

    /** Writes the form {@code 2027-01-08T07:33:05Z}. */
    static void writeRfc3339(long seconds, NoticeOutput output) {
        writeDateAndMinute(seconds, "T", output);
        output.appendAscii(":").appendNumber(Math.floorMod(seconds, 60), 2).appendAscii("Z");
    }

    /** Writes the form {@code Fri, 8 Jan 2027 07:33:05 +0000}. */
    static void writeRfc5322(long seconds, NoticeOutput output) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC);
        output.appendAscii(DAY_NAMES.get(time.getDayOfWeek().getValue() - 1)).appendAscii(", ");
        output.appendNumber(time.getDayOfMonth(), 1).appendAscii(" ");
        output.appendAscii(MONTH_NAMES.get(time.getMonthValue() - 1)).appendAscii(" ");
        output.appendNumber(time.getYear(), 4).appendAscii(" ");
        writeMinute(time, output);
        output.appendAscii(":").appendNumber(Math.floorMod(seconds, 60), 2).appendAscii(" +0000");
    }

    private static void writeDateAndMinute(long seconds, String separator, NoticeOutput output) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC);
        output.appendNumber(time.getYear(), 4).appendAscii("-");
        output.appendNumber(time.getMonthValue(), 2).appendAscii("-");
        output.appendNumber(time.getDayOfMonth(), 2).appendAscii(separator);
        writeMinute(time, output);
    }

    private static void writeMinute(LocalDateTime time, NoticeOutput output) {
        output.appendNumber(time.getHour(), 2).appendAscii(":").appendNumber(time.getMinute(), 2);
    }
}
