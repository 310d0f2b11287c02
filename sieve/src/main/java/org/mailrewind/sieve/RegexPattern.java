package org.mailrewind.sieve;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import com.google.re2j.Re2jInternals;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;

/** A {@code :regex} key. RE2/J never backtracks, so a search takes time linear in the value's length. Immutable. */
final class RegexPattern {
    /** An escape, a bracket expression, a repetition with its largest count, or any other character. */
    private static final Pattern ELEMENT = Pattern.compile(
            "\\\\Q.*?\\\\E|\\\\.|\\[\\^?]?(?:\\[:\\w+:]|\\\\.|[^]])*]|\\{(?:\\d+,)?(\\d{1,9}),?}|.", Pattern.DOTALL);

    /** The library's compiler recurses once per level. */
    private static final int MAX_TREE_DEPTH = 1000;

    private static final int KEY_OVERHEAD_BYTES = 768;
    private static final int BYTES_PER_INSTRUCTION = 96;

    /** A class such as {@code \\pL} has hundreds of ranges. Repetitions share them. */
    private static final int UNICODE_CLASS_BYTES = 16 * 1024;

    /** Case folding adds ranges to a bracket expression. */
    private static final int BYTES_PER_KEY_CHARACTER = 96;

    /** A search has up to two states per instruction, and each state has two offsets per group. */
    private static final int SEARCH_BYTES_PER_GROUP = 16;

    /** {@link #ELEMENT} and the library each read the key twice. */
    private static final int COMPILE_STEPS_PER_CHARACTER = 32;

    /** Sorting the ranges of a bracket expression and factoring alternatives take quadratic time at worst. */
    private static final int SQUARED_CHARACTERS_PER_STEP = 32;

    /** Each state of a search for captures copies the offsets of all groups. */
    private static final int GROUPS_PER_STEP = 8;

    /** The last code point that has another case in the library's tables. */
    private static final int MAX_FOLDED_CODE_POINT = 0x1044F;

    /** An escape without braces, such as {@code \777}. */
    private static final int MAX_SHORT_ESCAPE_CODE_POINT = 0x1FF;

    private static final java.util.regex.Pattern HEX_ESCAPE =
            java.util.regex.Pattern.compile("\\\\x\\{0*+(\\p{XDigit}{1,6})}");

    private static final java.util.regex.Pattern GNU_REPETITION = java.util.regex.Pattern.compile("\\{,\\d*+}");

    static {
        Re2jInternals.closeFoldCycles();
    }

    private final Pattern pattern;
    private final long instructionCount;
    private final long searchBytes;

    /**
     * @param isStored whether {@code key} is a constant of an accepted script; release 0.2.0 had no limit on its depth
     * @param memory gets an upper bound of the compiled key's size first
     * @throws IllegalArgumentException if {@code key} is invalid or too large
     */
    RegexPattern(String key, Collation collation, boolean isStored, LongConsumer memory) {
        checkSize(key);
        memory.accept(KEY_OVERHEAD_BYTES
                + (long) key.length() * BYTES_PER_KEY_CHARACTER
                + countUnicodeClasses(key) * UNICODE_CLASS_BYTES);
        int caseFlag = collation == Collation.ASCII_CASEMAP ? Pattern.CASE_INSENSITIVE : 0;
        try {
            // checkSize reads some keys differently from the library, so it is no bound for a hostile one.
            instructionCount = Re2jInternals.countInstructions(key, isStored ? Integer.MAX_VALUE : MAX_TREE_DEPTH);
            memory.accept(instructionCount * BYTES_PER_INSTRUCTION);
            pattern = Pattern.compile(key, Pattern.DOTALL | Pattern.LONGEST_MATCH | caseFlag);
        } catch (PatternSyntaxException e) {
            // The library's parser reports an unmatched closing parenthesis as an underflow of its stack.
            String cause = "stack underflow".equals(e.getPattern())
                    ? "unmatched ); write [)] for a parenthesis"
                    : e.getDescription();
            throw new IllegalArgumentException("invalid regular expression: " + cause, e);
        }
        searchBytes = instructionCount * (BYTES_PER_INSTRUCTION + (long) pattern.groupCount() * SEARCH_BYTES_PER_GROUP);
    }

    /** Returns an upper bound of the steps that compiling {@code key} takes, beyond those in proportion to its memory. */
    static long countCompileSteps(String key, Collation collation) {
        long length = key.length();
        boolean mayFold = collation == Collation.ASCII_CASEMAP || key.contains("(?");
        long stepCount = length * COMPILE_STEPS_PER_CHARACTER + length * length / SQUARED_CHARACTERS_PER_STEP;
        boolean followsBracket = false;
        for (int index = 0; index < key.length(); index++) {
            if (key.charAt(index) == '[' || key.startsWith("\\Q", index)) {
                // ELEMENT can read to the key's end before it finds that this is never closed.
                stepCount += 2 * (length - index);
                followsBracket = true;
            } else if (mayFold && followsBracket && key.charAt(index) == '-' && index + 1 < key.length()) {
                // The library folds a range one code point at a time. Inline flags make it do so in each of two parses.
                stepCount += 2L * measureRange(key, index);
            }
        }
        return stepCount;
    }

    /** Returns an upper bound of the code points in a range whose hyphen is at {@code hyphenIndex}. */
    private static int measureRange(String key, int hyphenIndex) {
        int previous = key.codePointBefore(hyphenIndex);
        // An ASCII character may end an escape.
        int first = previous < 0x80 ? 0 : previous;
        int last = key.codePointAt(hyphenIndex + 1);
        if (last == '\\' && hyphenIndex + 2 < key.length()) {
            var escape = HEX_ESCAPE.matcher(key).region(hyphenIndex + 1, key.length());
            last = escape.lookingAt()
                    ? Integer.parseInt(escape.group(1), 16)
                    : Math.max(MAX_SHORT_ESCAPE_CODE_POINT, key.codePointAt(hyphenIndex + 2));
        }
        return Math.max(0, Math.min(last, MAX_FOLDED_CODE_POINT) - first);
    }

    long getInstructionCount() {
        return instructionCount;
    }

    boolean matches(ByteRange value, LongConsumer memory) {
        return search(Utf8Chars.decode(value), memory, Matcher::find);
    }

    /** Returns the leftmost longest match and its groups, or null if there is none. */
    @Nullable
    List<String> findCaptures(ByteRange value, LongConsumer memory, LongConsumer steps) {
        List<String> captures = search(value.toString(), memory, matcher -> {
            if (!matcher.find()) {
                return List.of();
            }
            // The first call of Matcher.group searches the match again.
            steps.accept((matcher.end() - matcher.start() + 1L)
                    * instructionCount
                    * Math.ceilDiv(pattern.groupCount(), GROUPS_PER_STEP));
            return listCaptures(matcher);
        });
        return captures.isEmpty() ? null : captures;
    }

    private static List<String> listCaptures(Matcher matcher) {
        return IntStream.rangeClosed(0, matcher.groupCount())
                .limit(SieveScript.MAX_CAPTURE_COUNT)
                .mapToObj(group -> Variables.truncateValue(Objects.requireNonNullElse(matcher.group(group), "")))
                .toList();
    }

    private <T> T search(CharSequence text, LongConsumer memory, Function<Matcher, T> searcher) {
        memory.accept(searchBytes);
        T result = searcher.apply(pattern.matcher(text));
        // The pattern would keep the states of each concurrent search for as long as its script exists.
        pattern.reset();
        memory.accept(-searchBytes);
        return result;
    }

    /** Returns whether {@code key} has an escape that is an angle bracket here, but a word boundary in GNU's syntax. */
    static boolean hasAngleBracketEscape(String key) {
        for (Matcher element = ELEMENT.matcher(key); element.find(); ) {
            if (element.group().equals("\\<") || element.group().equals("\\>")) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code key} has <code>{,N}</code>, which is literal text here, but a repetition in GNU's syntax. */
    static boolean lacksRepetitionMinimum(String key) {
        for (Matcher element = ELEMENT.matcher(key); element.find(); ) {
            if (element.group().equals("{")
                    && GNU_REPETITION
                            .matcher(key)
                            .region(element.start(), key.length())
                            .lookingAt()) {
                return true;
            }
        }
        return false;
    }

    private static long countUnicodeClasses(String key) {
        return IntStream.range(0, key.length())
                .filter(index -> key.regionMatches(true, index, "\\p", 0, 2))
                .count();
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
