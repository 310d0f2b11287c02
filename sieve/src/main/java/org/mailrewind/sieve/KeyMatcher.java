package org.mailrewind.sieve;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.sieve.MatchOptions.MatchType;

/** Compares values with one test's keys, where variables rule out the shared searches of {@link Conditions#match}. */
@FunctionalInterface
interface KeyMatcher {
    /** Returns whether any value matches any key. */
    boolean matchValues(List<ByteRange> values, Evaluation evaluation);

    /** With {@code captures}, a successful {@code :matches} or {@code :regex} sets the match variables. */
    static KeyMatcher create(MatchOptions options, List<String> keys, boolean captures) {
        if (captures && options.getMatchType().hasCaptures()) {
            return createCapturing(
                    keys.stream().map(key -> compilePattern(options, key)).toList());
        }
        Predicate<ByteRange> matcher = Conditions.createMatcher(options, keys);
        return options.getMatchType() == MatchType.COUNT
                ? (values, _) -> matcher.test(ByteRange.of(Integer.toString(values.size())))
                : (values, _) -> values.stream().anyMatch(matcher);
    }

    private static Function<ByteRange, @Nullable List<String>> compilePattern(MatchOptions options, String key) {
        if (options.getMatchType() == MatchType.REGEX) {
            return new RegexPattern(key, options.getCollation())::findCaptures;
        }
        return new WildcardPattern(key, options.getCollation())::findCaptures;
    }

    private static KeyMatcher createCapturing(List<Function<ByteRange, @Nullable List<String>>> patterns) {
        return (values, evaluation) -> {
            for (ByteRange value : values) {
                for (Function<ByteRange, @Nullable List<String>> pattern : patterns) {
                    List<String> captures = pattern.apply(value);
                    if (captures != null) {
                        evaluation.getVariables().setCaptures(captures);
                        return true;
                    }
                }
            }
            return false;
        };
    }
}
