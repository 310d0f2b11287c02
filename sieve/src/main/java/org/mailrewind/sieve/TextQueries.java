package org.mailrewind.sieve;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.mime.TextQuery.Answer;
import org.mailrewind.mime.TextQuery.Term;
import org.mailrewind.sieve.MatchOptions.MatchType;

/** Lets an index answer the body tests that have constant keys. */
final class TextQueries {
    /** A test with more keys has a false positive on nearly every email. */
    private static final int MAX_TERM_COUNT = 1024;

    private TextQueries() {}

    /** Returns a test that runs {@code search} only if the email's source does not know its result. */
    static Condition addIndexLookup(Condition search, ScanPlan.Builder plan, MatchOptions options, List<String> keys) {
        MatchType type = options.getMatchType();
        if (!(options.getBodySource() instanceof BodySource.Text)
                || options.getCollation() == Collation.ASCII_NUMERIC
                || !(type == MatchType.CONTAINS || type == MatchType.MATCHES || type == MatchType.IS)
                || keys.size() > MAX_TERM_COUNT) {
            return search;
        }
        plan.addTextQuery(
                type == MatchType.CONTAINS ? keys.stream().map(key -> createKey(key, options)) : Stream.empty());
        String cacheKey = keys.stream()
                .map(key -> key.length() + " " + key)
                .collect(Collectors.joining("", type + " " + options.getCollation() + " ", ""));
        TextQuery query = new TextQuery(
                cacheKey,
                () -> keys.stream().map(key -> createTerm(key, options)).iterator());
        return evaluation -> {
            Answer answer = evaluation.getVersion() == DecodingVersion.LATEST
                    ? evaluation.getInput().email().answerQuery(query)
                    : Answer.UNKNOWN;
            return answer == Answer.UNKNOWN ? search.holds(evaluation) : answer == Answer.MATCH;
        };
    }

    private static Term createTerm(String key, MatchOptions options) {
        return Term.ofLiterals(
                options.getMatchType() == MatchType.CONTAINS ? createKey(key, options) : null,
                options.getMatchType() == MatchType.MATCHES
                        ? new WildcardPattern(key, options.getCollation()).listLiterals()
                        : List.of(ByteRange.of(key)));
    }

    private static TextQuery.Key createKey(String key, MatchOptions options) {
        return new TextQuery.Key(key, options.getCollation() == Collation.ASCII_CASEMAP);
    }
}
