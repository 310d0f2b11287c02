package org.mailrewind.mime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code body :text} test as a {@link TextSummary} can answer it. */
public final class TextQuery {
    private static final int MAX_GRAMS_PER_TERM = 64;

    public enum Answer {
        MATCH,
        NO_MATCH,
        UNKNOWN
    }

    /** A {@code :contains} key. */
    public record Key(String text, boolean ignoresCase) {}

    /**
     * One of the test's alternatives.
     *
     * @param key if not null, the term matches exactly the texts that contain it
     * @param gramHashes the {@link TextSignature} of every text that matches contains these
     */
    public record Term(@Nullable Key key, List<Integer> gramHashes) {
        /** Every text that matches must contain all {@code literals}, in any ASCII case. */
        public static Term ofLiterals(@Nullable Key key, List<ByteRange> literals) {
            return new Term(
                    key,
                    literals.stream()
                            .flatMap(literal -> TextSignature.hashGrams(literal).stream())
                            .limit(MAX_GRAMS_PER_TERM)
                            .toList());
        }
    }

    private final String cacheKey;
    private final Iterable<Term> terms;

    /**
     * Creates a query.
     *
     * @param cacheKey must differ between queries with different terms
     * @param terms may be computed again in each iteration, so that a compiled script holds no grams
     */
    public TextQuery(String cacheKey, Iterable<Term> terms) {
        this.cacheKey = cacheKey.intern();
        this.terms = terms;
    }

    /** Returns a key that the same test has in every script, such as the many residual scripts of one repair. */
    public String getCacheKey() {
        return cacheKey;
    }

    public Iterable<Term> getTerms() {
        return terms;
    }
}
