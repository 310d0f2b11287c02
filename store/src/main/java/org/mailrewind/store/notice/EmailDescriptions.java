package org.mailrewind.store.notice;

import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.mime.HeaderCursor;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.model.proto.EmailDescription;

/** Extracts what a notice shows of an email. The lengths are bounded, so that senders cannot inflate a notice. */
public final class EmailDescriptions {
    public static final int MAX_SUBJECT_CODE_POINTS = 1000;
    public static final int MAX_SENDER_CODE_POINTS = 320;

    private static final long YEAR_10000_SECONDS = 253_402_300_800L;

    private EmailDescriptions() {}

    /** Describes an email. One without a valid Date field is dated {@code arrivalTimeMs}. */
    public static EmailDescription describe(HeaderBlock header, long arrivalTimeMs) {
        HeaderField subject = null;
        HeaderField from = null;
        HeaderField date = null;
        HeaderCursor cursor = header.openCursor();
        while ((subject == null || from == null || date == null) && cursor.advance()) {
            if (subject == null && cursor.hasName("Subject")) {
                subject = cursor.getField();
            } else if (from == null && cursor.hasName("From")) {
                from = cursor.getField();
            } else if (date == null && cursor.hasName("Date")) {
                date = cursor.getField();
            }
        }
        return describe(subject, from, date, arrivalTimeMs);
    }

    /** Like {@link #describe(HeaderBlock, long)}, given the first field of each name. */
    public static EmailDescription describe(
            @Nullable HeaderField subject, @Nullable HeaderField from, @Nullable HeaderField date, long arrivalTimeMs) {
        OffsetDateTime parsedDate = date == null ? null : date.parseDate();
        long dateSeconds = parsedDate == null ? -1 : parsedDate.toEpochSecond();
        return EmailDescription.newBuilder()
                .setSubject(subject == null ? "" : NoticeOutput.truncate(decodeField(subject), MAX_SUBJECT_CODE_POINTS))
                .setSender(from == null ? "" : NoticeOutput.truncate(decodeField(from), MAX_SENDER_CODE_POINTS))
                .setDateSeconds(
                        dateSeconds >= 0 && dateSeconds < YEAR_10000_SECONDS ? dateSeconds : arrivalTimeMs / 1000)
                .build();
    }

    /** The apply thread writes the result into follow-up notices, so every release must decode alike. */
    private static String decodeField(HeaderField field) {
        return field.decodeValue(DecodingVersion.RELEASE_0_2).toString();
    }
}
