package org.mailrewind.sieve;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.sieve.MatchOptions.MatchType;

/** Compares values with one test's keys, where variables rule out the shared searches of {@link Conditions#match}. */
@FunctionalInterface
interface KeyMatcher {
    /** Returns whether any value matches any key. */
    boolean matchValues(Stream<ByteRange> values, Evaluation evaluation);

    /** Returns the steps that {@link #create} takes for {@code key}, beyond those in proportion to its memory. */
    static long countCompileSteps(MatchOptions options, String key) {
        return options.getMatchType() == MatchType.REGEX
                ? RegexPattern.countCompileSteps(key, options.getCollation())
                : 0;
    }

    /**
     * With {@code captures}, a successful {@code :matches} or {@code :regex} sets the match variables.
     *
     * @param isStored whether {@code keys} are constants of a script that has been accepted before
     * @param memory gets an upper bound of the matcher's size first
     * @throws IllegalArgumentException if a key is not a valid regular expression
     */
    static KeyMatcher create(
            MatchOptions options, List<String> keys, boolean captures, boolean isStored, LongConsumer memory) {
        if (captures && options.getMatchType().hasCaptures()) {
            return createCapturing(keys.stream()
                    .map(key -> compilePattern(options, key, isStored, memory))
                    .toList());
        }
        if (options.getMatchType() == MatchType.REGEX) {
            List<RegexPattern> patterns = keys.stream()
                    .map(key -> new RegexPattern(key, options.getCollation(), isStored, memory))
                    .toList();
            return (values, evaluation) ->
                    values.anyMatch(value -> patterns.stream().anyMatch(pattern -> {
                        evaluation.addMatchSteps(value, pattern.getInstructionCount());
                        return pattern.matches(value, evaluation::addMemory);
                    }));
        }
        keys.forEach(key -> memory.accept(WildcardPattern.estimateSizeBytes(key)));
        Predicate<ByteRange> matcher = Conditions.createMatcher(options, keys);
        long stepsPerByte = options.getMatchType() == MatchType.IS
                ? 1
                : keys.stream().mapToLong(WildcardPattern::countStepsPerByte).sum();
        long stepsPerValue = Conditions.countNumericKeySteps(options, keys);
        return options.getMatchType() == MatchType.COUNT
                ? (values, evaluation) -> matcher.test(ByteRange.of(Long.toString(values.mapToLong(_ -> {
                            evaluation.addSteps(1);
                            return 1;
                        })
                        .sum())))
                : (values, evaluation) -> values.anyMatch(value -> {
                    evaluation.addMatchSteps(value, stepsPerByte);
                    evaluation.addSteps(stepsPerValue);
                    return matcher.test(value);
                });
    }

    private static BiFunction<ByteRange, Evaluation, @Nullable List<String>> compilePattern(
            MatchOptions options, String key, boolean isStored, LongConsumer memory) {
        if (options.getMatchType() == MatchType.REGEX) {
            RegexPattern pattern = new RegexPattern(key, options.getCollation(), isStored, memory);
            return (value, evaluation) -> {
                evaluation.addMatchSteps(value, pattern.getInstructionCount());
                return pattern.findCaptures(value, evaluation::addMemory, evaluation::addSteps);
            };
        }
        memory.accept(WildcardPattern.estimateSizeBytes(key));
        WildcardPattern pattern = new WildcardPattern(key, options.getCollation());
        long stepsPerByte = WildcardPattern.countStepsPerByte(key);
        return (value, evaluation) -> {
            evaluation.addMatchSteps(value, stepsPerByte);
            return pattern.findCaptures(value);
        };
    }

    private static KeyMatcher createCapturing(
            List<BiFunction<ByteRange, Evaluation, @Nullable List<String>>> patterns) {
        return (values, evaluation) -> values.anyMatch(value -> {
            for (BiFunction<ByteRange, Evaluation, @Nullable List<String>> pattern : patterns) {
                List<String> captures = pattern.apply(value, evaluation);
                if (captures != null) {
                    evaluation.addSteps((long) Evaluation.STEPS_PER_VALUE * captures.size());
                    evaluation.getVariables().setCaptures(captures);
                    return true;
                }
            }
            return false;
        });
    }
}
