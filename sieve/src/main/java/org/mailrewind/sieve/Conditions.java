package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.sieve.MatchOptions.MatchType;

/** Builds the conditions for logical operators and match types. */
final class Conditions {
    private static final int MAX_PREFILTERS_PER_KEY = 3;

    private Conditions() {}

    static Condition anyOf(List<Condition> operands) {
        return shortCircuit(operands, true);
    }

    static Condition allOf(List<Condition> operands) {
        return shortCircuit(operands, false);
    }

    private static Condition shortCircuit(List<Condition> operands, boolean decidingValue) {
        if (operands.size() == 1) {
            return operands.getFirst();
        }
        Condition[] array = operands.toArray(Condition[]::new);
        return evaluation -> {
            for (Condition operand : array) {
                if (operand.holds(evaluation) == decidingValue) {
                    return decidingValue;
                }
            }
            return !decidingValue;
        };
    }

    /** Holds if a value of any source matches any key. Substring keys join the plan's shared searches. */
    static Condition match(ScanPlan.Builder plan, List<ValueSource> sources, MatchOptions options, List<String> keys) {
        int[] sourceIds = sources.stream().mapToInt(plan::addSource).toArray();
        keys.forEach(key -> plan.addMemory(WildcardPattern.estimateSizeBytes(key)));
        if (options.getMatchType() == MatchType.COUNT) {
            return matchCount(sourceIds, createMatcher(options, keys));
        }
        List<ByteRange> substrings = new ArrayList<>();
        List<String> otherKeys = new ArrayList<>();
        for (String key : keys) {
            if (options.getMatchType() == MatchType.CONTAINS) {
                substrings.add(ByteRange.of(key));
            } else if (options.getMatchType() == MatchType.MATCHES && key.matches("\\*[^*?\\\\]*+\\*")) {
                substrings.add(ByteRange.of(key.substring(1, key.length() - 1)));
            } else {
                otherKeys.add(key);
            }
        }
        Predicate<ByteRange> matcher = createMatcher(options, otherKeys);
        boolean isEquality = options.getMatchType() == MatchType.IS;
        long stepsPerByte = isEquality
                ? 1
                : otherKeys.stream()
                        .mapToLong(WildcardPattern::countStepsPerByte)
                        .sum();
        // Only a number's digits are read beyond the key's length.
        int maxComparedBytes = isEquality && options.getCollation() != Collation.ASCII_NUMERIC
                ? otherKeys.stream().mapToInt(String::length).max().orElse(0)
                : Integer.MAX_VALUE;
        long stepsPerValue = countNumericKeySteps(options, otherKeys);
        List<Condition> conditions = new ArrayList<>();
        for (int sourceId : Arrays.stream(sourceIds).distinct().toArray()) {
            if (!substrings.isEmpty()) {
                conditions.add(plan.addSubstringTest(sourceId, options.getCollation(), substrings));
            }
            if (options.getMatchType() == MatchType.MATCHES && sources.getFirst() instanceof BodySource) {
                otherKeys.forEach(key -> conditions.add(matchBodyPattern(plan, sourceId, options.getCollation(), key)));
            } else if (!otherKeys.isEmpty()) {
                conditions.add(evaluation ->
                        matchesAny(evaluation, sourceId, matcher, stepsPerByte, maxComparedBytes, stepsPerValue));
            }
        }
        return anyOf(conditions);
    }

    /** The shared searches rule out most keys together, so that a body is not scanned once for each. */
    private static Condition matchBodyPattern(ScanPlan.Builder plan, int sourceId, Collation collation, String key) {
        WildcardPattern pattern = new WildcardPattern(key, collation);
        List<Condition> steps = new ArrayList<>();
        pattern.listLiterals().stream()
                .limit(MAX_PREFILTERS_PER_KEY)
                .forEach(literal -> steps.add(plan.addPrefilter(sourceId, collation, literal)));
        steps.add(evaluation -> matchesAny(
                evaluation, sourceId, pattern::matches, WildcardPattern.countStepsPerByte(key), Integer.MAX_VALUE, 0));
        return allOf(steps);
    }

    private static Condition matchCount(int[] sourceIds, Predicate<ByteRange> matcher) {
        return evaluation -> {
            long valueCount = 0;
            for (int sourceId : sourceIds) {
                valueCount += evaluation.getValues(sourceId).length;
            }
            return matcher.test(ByteRange.of(Long.toString(valueCount)));
        };
    }

    /** Returns the steps per value for reading the digits of {@code keys}, which a numeric comparison does whatever the value's length. */
    static long countNumericKeySteps(MatchOptions options, List<String> keys) {
        return options.getCollation() == Collation.ASCII_NUMERIC
                ? keys.stream().mapToInt(String::length).max().orElse(0)
                : 0;
    }

    private static boolean matchesAny(
            Evaluation evaluation,
            int sourceId,
            Predicate<ByteRange> matcher,
            long stepsPerByte,
            int maxComparedBytes,
            long stepsPerValue) {
        for (ByteRange value : evaluation.getValues(sourceId)) {
            evaluation.addSteps(Evaluation.STEPS_PER_VALUE
                    + stepsPerValue
                    + stepsPerByte * (1L + Math.min(value.getLength(), maxComparedBytes)));
            if (matcher.test(value)) {
                return true;
            }
        }
        return false;
    }

    static Predicate<ByteRange> createMatcher(MatchOptions options, List<String> keyTexts) {
        Collation collation = options.getCollation();
        ByteRange[] keys =
                keyTexts.stream().map(ByteRange::of).sorted(collation).toArray(ByteRange[]::new);
        return switch (options.getMatchType()) {
            case IS -> value -> Arrays.binarySearch(keys, value, collation) >= 0;
            case VALUE, COUNT -> matchRelation(collation, options.getRelation(), keys);
            case CONTAINS ->
                matchPatterns(
                        keyTexts.stream()
                                .map(key -> "*" + Modifier.QUOTEWILDCARD.apply(key) + "*")
                                .toList(),
                        collation);
            case MATCHES -> matchPatterns(keyTexts, collation);
            case REGEX -> throw new IllegalStateException("only a KeyMatcher compares with :regex keys");
        };
    }

    private static Predicate<ByteRange> matchRelation(Collation collation, IntPredicate relation, ByteRange[] keys) {
        return value -> {
            for (ByteRange key : keys) {
                if (relation.test(collation.compare(value, key))) {
                    return true;
                }
            }
            return false;
        };
    }

    private static Predicate<ByteRange> matchPatterns(List<String> keys, Collation collation) {
        WildcardPattern[] patterns =
                keys.stream().map(key -> new WildcardPattern(key, collation)).toArray(WildcardPattern[]::new);
        return value -> {
            for (WildcardPattern pattern : patterns) {
                if (pattern.matches(value)) {
                    return true;
                }
            }
            return false;
        };
    }
}
