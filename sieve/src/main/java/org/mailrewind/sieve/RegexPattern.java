package org.mailrewind.sieve;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;

/** A {@code :regex} key. RE2/J never backtracks, so a search takes time linear in the value's length. Immutable. */
final class RegexPattern {
    /** An escape, a bracket expression, a repetition with its largest count, or any other character. */
    private static final Pattern ELEMENT = Pattern.compile(
            "\\\\Q.*?\\\\E|\\\\.|\\[\\^?]?(?:\\[:\\w+:]|\\\\.|[^]])*]|\\{(?:\\d+,)?(\\d{1,9}),?}|.", Pattern.DOTALL);

    private final Pattern pattern;

    /** @throws IllegalArgumentException if {@code key} is invalid or too large */
    RegexPattern(String key, Collation collation) {
        checkSize(key);
        int caseFlag = collation == Collation.ASCII_CASEMAP ? Pattern.CASE_INSENSITIVE : 0;
        try {
            pattern = Pattern.compile(key, Pattern.DOTALL | Pattern.LONGEST_MATCH | caseFlag);
        } catch (PatternSyntaxException e) {
            throw new IllegalArgumentException("invalid regular expression: " + e.getDescription(), e);
        }
    }

    boolean matches(ByteRange value) {
        return pattern.matcher(value.toString()).find();
    }

    /** Returns the leftmost longest match and its groups, or null if there is none. */
    @Nullable
    List<String> findCaptures(ByteRange value) {
        Matcher matcher = pattern.matcher(value.toString());
        return !matcher.find()
                ? null
                : IntStream.rangeClosed(0, matcher.groupCount())
                        .limit(SieveScript.MAX_CAPTURE_COUNT)
                        .mapToObj(group -> Objects.requireNonNullElse(matcher.group(group), ""))
                        .toList();
    }

    /** RE2/J writes counted repetitions out, so a short key with nested ones would exhaust the heap. */
    private static void checkSize(String key) {
        Deque<Long> groupStarts = new ArrayDeque<>();
        long size = 0;
        long operandStart = 0;
        for (Matcher element = ELEMENT.matcher(key); element.find(); ) {
            if (element.group(1) != null) {
                size += (size - operandStart) * Math.max(0, Long.parseLong(element.group(1)) - 1);
            } else {
                switch (element.group()) {
                    case "(" -> groupStarts.push(size);
                    case ")" -> operandStart = groupStarts.isEmpty() ? 0 : groupStarts.pop();
                    case "?", "*", "+" -> {}
                    default -> operandStart = size;
                }
                size += element.group().startsWith("\\Q") ? element.group().length() : 1;
            }
            if (size > SieveScript.MAX_REGEX_SIZE || groupStarts.size() > SieveScript.MAX_NESTING_DEPTH) {
                throw new IllegalArgumentException("a regular expression must not exceed " + SieveScript.MAX_REGEX_SIZE
                        + " elements with its repetitions written out, or " + SieveScript.MAX_NESTING_DEPTH
                        + " nested groups; split it into several keys");
            }
        }
    }
}
