package org.mailrewind.admin.routes;

import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Durations;
import org.mailrewind.admin.http.Request;
import org.mailrewind.client.proto.Point;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.model.Address;
import org.mailrewind.model.ClientNetwork;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.sieve.ScriptChecker;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveSyntaxException;
import org.mailrewind.sieve.UserScript;

/** Parses the values that operators type. Every method throws {@link ApiException} with the accepted forms. */
final class Arguments {

    private static final int MAX_CONDITION_LENGTH = 8192;
    private static final Pattern WHOLE_SECOND = Pattern.compile(":\\d\\d:\\d\\d(?![.,]\\d)");

    private Arguments() {}

    static long parseDurationMs(String name, String text) {
        return findDurationMs(text)
                .orElseThrow(() ->
                        ApiException.invalid(name + " '" + text + "' is not a duration such as 30d, 6h, 1h30m or 0s"));
    }

    /** Parses a time with its zone, or a duration before {@code nowMs}. */
    static long parseTimeMs(String name, String text, long nowMs) {
        return findTimeMs(text, nowMs).orElseThrow(() -> createTimeError(name, text, " or a duration ago such as 6h"));
    }

    /** A time without a fraction stands for its whole second, so that a displayed time includes its event. */
    static long parseInclusiveEndMs(String name, String text, long nowMs) {
        return parseTimeMs(name, text, nowMs) + (WHOLE_SECOND.matcher(text).find() ? 999 : 0);
    }

    static Point parsePoint(String name, String text, long nowMs) {
        Point.Builder point = Point.newBuilder();
        String[] parts = text.strip().split(":", 2);
        String kind = parts.length == 2 ? parts[0].toLowerCase(Locale.ROOT) : "";
        switch (kind) {
            case "snapshot" -> point.setSnapshot(parts[1].strip());
            case "filter" -> point.setFilterVersion(parseId("filter version", "", parts[1]));
            default ->
                point.setTimeMs(findTimeMs(text, nowMs)
                        .orElseThrow(() -> createTimeError(
                                name, text, ", a duration ago such as 6h, snapshot:NAME or filter:VERSION")));
        }
        return point.build();
    }

    /** Parses the field {@code until}. Its time belongs to the range. */
    static Point parseRangeEnd(String text, long nowMs) {
        Point point = parsePoint("until", text, nowMs);
        return point.toBuilder().setIncludesTime(point.hasTimeMs()).build();
    }

    /** Parses a number from 1 up, with or without {@code prefix}. */
    static long parseId(String name, String prefix, String text) {
        Matcher matcher = Pattern.compile("(?:" + prefix + ")?([1-9][0-9]{0,17})", Pattern.CASE_INSENSITIVE)
                .matcher(text.strip());
        if (!matcher.matches()) {
            throw ApiException.invalid(
                    name + " '" + text + "' must have the form " + prefix + "7, counting from " + prefix + "1");
        }
        return Long.parseLong(matcher.group(1));
    }

    /** Returns the import that a write belongs to, or zero. */
    static long findImportId(Request request) {
        return request.findParameter("operation_id")
                .map(text -> parseId("operation", Names.OPERATION_PREFIX, text))
                .orElse(0L);
    }

    static String parseDomain(String text) {
        try {
            return Address.parseDomain(text);
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
    }

    static String parseClientAddress(String text) {
        try {
            return ClientNetwork.parse(text.strip()).toString();
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
    }

    /** Returns {@code source} if it is a valid Sieve script. */
    static String checkFilter(String source) {
        compileFilter(source);
        return source;
    }

    static SieveScript compileFilter(String source) {
        return compileScript(memory -> SieveScript.compileNew(source, memory));
    }

    /** The caller must not keep the result, whose memory is no longer reserved. */
    static <T> T compileScript(ScriptChecker.Check<T> compiler) {
        try {
            return ScriptChecker.runCheck(Arguments.class, compiler);
        } catch (SieveSyntaxException e) {
            throw describeSyntaxError(e);
        }
    }

    /** Returns {@code source} if it is a valid script for a mailbox. */
    static String checkUserScript(String source, boolean hasRelay) {
        compileScript(memory -> UserScript.compileNew(source, hasRelay, FeatureLevel.LATEST, memory));
        return source;
    }

    static ApiException describeSyntaxError(SieveSyntaxException error) {
        return ApiException.invalid(String.valueOf(error.getMessage()))
                .with("line", error.getLine())
                .with("column", error.getColumn());
    }

    /** Returns {@code source} if it is one valid Sieve test. */
    static String checkRescanCondition(String source) {
        if (source.length() > MAX_CONDITION_LENGTH) {
            throw ApiException.invalid("rescan_if must not exceed " + MAX_CONDITION_LENGTH + " characters");
        }
        try {
            ScriptChecker.runCheck(Arguments.class, memory -> SieveScript.compileNewTest(source, memory));
            return source;
        } catch (SieveSyntaxException e) {
            throw ApiException.invalid(
                    "rescan_if is not a Sieve test such as `header :is \"X-Spam\" \"Yes\"`: " + e.getMessage());
        }
    }

    private static Optional<Long> findDurationMs(String text) {
        return Durations.findDuration(text).map(Duration::toMillis);
    }

    private static Optional<Long> findTimeMs(String text, long nowMs) {
        return Times.findTime(text)
                .map(Instant::toEpochMilli)
                .or(() -> findDurationMs(text.strip().replaceFirst("(?i) ago$", ""))
                        .map(durationMs -> Math.max(0, nowMs - durationMs)));
    }

    private static ApiException createTimeError(String name, String text, String otherForms) {
        return ApiException.invalid(name + " '" + text
                + "' is not a time with an offset or UTC (such as RFC 3339's 2026-03-01T09:30:00Z)" + otherForms);
    }
}
