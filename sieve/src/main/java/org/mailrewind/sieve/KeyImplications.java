package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.sieve.SyntaxTree.Comparison;
import org.mailrewind.sieve.SyntaxTree.Test;
import org.mailrewind.sieve.Token.Kind;

/**
 * What the results of old tests say about new ones that differ only in their keys. A repair usually narrows or widens a
 * test: a value that is not at least 2 is not at least 6. Immutable after its construction.
 */
final class KeyImplications {
    /** Further tests, and further or longer pairs of unequal keys, are not compared. */
    private static final int MAX_TEST_COUNT = 128;

    private static final int MAX_KEY_PAIR_COUNT = 200_000;
    private static final int MAX_KEY_LENGTH = 256;

    /**
     * @param isImplied whether the new test holds if the old one does
     * @param coveredKeys the indexes of the new keys that cannot match unless the old test holds
     */
    private record Implication(int oldTestIndex, boolean isImplied, BitSet coveredKeys) {}

    private final Map<String, List<Implication>> implicationsByTest = new HashMap<>();
    private int keyPairCount;

    KeyImplications(List<Test> oldTests, List<Test> newTests) throws SieveSyntaxException {
        for (Test test : newTests.subList(0, Math.min(newTests.size(), MAX_TEST_COUNT))) {
            Comparison comparison = test.comparison();
            if (comparison != null) {
                implicationsByTest.put(test.text(), listImplications(oldTests, comparison));
            }
        }
    }

    /** Returns whether an old test that holds implies {@code test}. */
    boolean isImplied(Test test, BitSet oldResults) {
        return implicationsByTest.getOrDefault(test.text(), List.of()).stream()
                .anyMatch(implication -> implication.isImplied() && oldResults.get(implication.oldTestIndex()));
    }

    /** Returns the indexes of the keys of {@code test} that the failed old tests exclude. */
    BitSet findExcludedKeys(Test test, BitSet oldResults) {
        BitSet excluded = new BitSet();
        for (Implication implication : implicationsByTest.getOrDefault(test.text(), List.of())) {
            if (!oldResults.get(implication.oldTestIndex())) {
                excluded.or(implication.coveredKeys());
            }
        }
        return excluded;
    }

    private List<Implication> listImplications(List<Test> oldTests, Comparison comparison) throws SieveSyntaxException {
        TokenReader reader = new TokenReader(comparison.prefix(), Dialect.SITE_FILTER);
        reader.enableAllExtensions();
        MatchOptions options = new MatchOptions(reader, reader.read(Kind.IDENTIFIER, "a test"));
        List<Implication> implications = new ArrayList<>();
        for (int index = 0; index < oldTests.size(); index++) {
            Comparison old = oldTests.get(index).comparison();
            if (old != null && old.prefix().equals(comparison.prefix())) {
                implications.add(new Implication(
                        index,
                        findCoveredKeys(old.keys(), comparison.keys(), options).cardinality()
                                == old.keys().size(),
                        findCoveredKeys(comparison.keys(), old.keys(), options)));
            }
        }
        return implications;
    }

    /** Returns the indexes of those {@code keys} whose matching values all match one of {@code otherKeys}. */
    private BitSet findCoveredKeys(List<String> keys, List<String> otherKeys, MatchOptions options) {
        Set<String> distinctOtherKeys = new HashSet<>(otherKeys);
        BitSet covered = new BitSet();
        for (int index = 0; index < keys.size(); index++) {
            String key = keys.get(index);
            boolean isCovered = distinctOtherKeys.contains(key);
            for (int other = 0; other < otherKeys.size() && !isCovered && keyPairCount < MAX_KEY_PAIR_COUNT; other++) {
                keyPairCount++;
                isCovered = isNarrower(key, otherKeys.get(other), options);
            }
            covered.set(index, isCovered);
        }
        return covered;
    }

    /** Returns true only if each value that matches {@code key} matches {@code otherKey}. */
    private static boolean isNarrower(String key, String otherKey, MatchOptions options) {
        if (Math.max(key.length(), otherKey.length()) > MAX_KEY_LENGTH) {
            return false;
        }
        return switch (options.getMatchType()) {
            case CONTAINS -> key.contains(otherKey);
            // Only an asterisk of otherKey can then match a wildcard of key.
            case MATCHES ->
                !key.contains("\\")
                        && !otherKey.contains("\\")
                        && !otherKey.contains("?")
                        && new WildcardPattern(otherKey, options.getCollation()).matches(ByteRange.of(key));
            case IS, VALUE, COUNT -> {
                IntPredicate relation = options.getRelation();
                int order = options.getCollation().compare(ByteRange.of(key), ByteRange.of(otherKey));
                yield order == 0 || (relation.test(order) && !relation.test(-order));
            }
            case REGEX -> false;
        };
    }
}
