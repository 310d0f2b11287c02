package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.HeaderNames;
import org.mailrewind.mime.TextQuery;

/**
 * Everything that a script reads, numbered so that an {@link Evaluation} caches it in arrays: a slot per header name,
 * an id per value source, and one search for the substring tests that share a source and a comparator. Immutable.
 */
final class ScanPlan {
    record Search(int sourceId, SubstringSearch automaton) {}

    private final HeaderNames headerNames;
    private final List<ValueSource> sources;
    private final List<Search> searches;
    private final List<TextQuery.Key> textKeys;
    private final List<Long> testedSizes;
    private final boolean hasTextQuery;
    private final boolean readsFolders;
    private final boolean computesHeaderName;
    private final boolean tracksDuplicates;

    private ScanPlan(Builder builder) {
        headerNames = new HeaderNames(List.copyOf(builder.headerSlots.keySet()));
        sources = List.copyOf(builder.sourceIds.keySet());
        searches = builder.searches.stream()
                .map(search -> new Search(
                        search.scope().sourceId(),
                        new SubstringSearch(search.keysByTest(), search.scope().collation())))
                .toList();
        textKeys = List.copyOf(builder.textKeys);
        testedSizes = List.copyOf(builder.testedSizes);
        hasTextQuery = builder.hasTextQuery;
        readsFolders = builder.readsFolders;
        computesHeaderName = builder.computesHeaderName;
        tracksDuplicates = builder.tracksDuplicates;
    }

    HeaderNames getHeaderNames() {
        return headerNames;
    }

    List<ValueSource> getSources() {
        return sources;
    }

    List<Search> getSearches() {
        return searches;
    }

    List<TextQuery.Key> getTextKeys() {
        return textKeys;
    }

    LongStream streamTestedSizes() {
        return testedSizes.stream().mapToLong(Long::longValue);
    }

    boolean hasTextQuery() {
        return hasTextQuery;
    }

    boolean readsBody() {
        return sources.stream().anyMatch(BodySource.class::isInstance);
    }

    boolean readsFolders() {
        return readsFolders;
    }

    /** Returns null if the script can read header fields that have no slot. */
    @Nullable
    List<String> findHeaderNames() {
        return computesHeaderName || tracksDuplicates ? null : headerNames.listNames();
    }

    boolean mayReadField(String name) {
        return computesHeaderName || headerNames.contains(name);
    }

    boolean computesHeaderName() {
        return computesHeaderName;
    }

    boolean tracksDuplicates() {
        return tracksDuplicates;
    }

    /** Collects the plan while a script compiles. */
    static final class Builder {
        private static final int MAX_PREFILTER_BYTES = 64 * 1024;

        private record Scope(int sourceId, Collation collation) {}

        private record PendingSearch(int id, Scope scope, List<List<ByteRange>> keysByTest) {}

        private final Map<String, Integer> headerSlots = new LinkedHashMap<>();
        private final Map<ValueSource, Integer> sourceIds = new LinkedHashMap<>();
        private final List<PendingSearch> searches = new ArrayList<>();
        private final Map<Scope, PendingSearch> latestSearches = new HashMap<>();
        private final Set<TextQuery.Key> textKeys = new LinkedHashSet<>();
        private final List<Long> testedSizes = new ArrayList<>(0);
        private final LongConsumer memory;
        private final LongConsumer steps;
        private long memoryBytes;
        private long stepCount;
        private boolean isNewScript;
        private boolean isUpload;
        private boolean hasTextQuery;
        private int bodyTestCount;
        private long substringBytes;
        private long prefilterBytes;
        private boolean readsFolders;
        private boolean computesHeaderName;
        private boolean tracksDuplicates;

        /**
         * @param memory gets an upper bound of the size of each part of the compiled script, before it is allocated
         * @param steps likewise gets the steps that compiling it takes
         */
        Builder(LongConsumer memory, LongConsumer steps) {
            this.memory = memory;
            this.steps = steps;
        }

        void addMemory(long sizeBytes) {
            memory.accept(sizeBytes);
            memoryBytes += sizeBytes;
            addSteps(sizeBytes / Evaluation.COMPILED_BYTES_PER_STEP);
        }

        void addSteps(long extraCount) {
            steps.accept(extraCount);
            stepCount += extraCount;
        }

        long getStepCount() {
            return stepCount;
        }

        long getMemoryBytes() {
            return memoryBytes;
        }

        int addHeader(String lowerCaseName) {
            return headerSlots.computeIfAbsent(lowerCaseName, _ -> headerSlots.size());
        }

        /** Returns the test's index in {@link BodyTestResults}. */
        int addBodyTest() {
            return bodyTestCount++;
        }

        /** Declares a test that an index can answer, and the keys whose results it should record. */
        void addTextQuery(Stream<TextQuery.Key> keys) {
            hasTextQuery = true;
            keys.takeWhile(_ -> textKeys.size() < TextSummarizer.MAX_KEY_COUNT).forEach(textKeys::add);
        }

        void addSizeTest(long limitBytes) {
            testedSizes.add(limitBytes);
        }

        int addSource(ValueSource source) {
            return sourceIds.computeIfAbsent(source, _ -> sourceIds.size());
        }

        Condition addSubstringTest(int sourceId, Collation collation, List<ByteRange> keys) {
            substringBytes +=
                    keys.stream().mapToLong(key -> key.getLength() + 1L).sum();
            return joinSearch(sourceId, collation, keys);
        }

        /** Returns a test that holds if a value contains {@code literal}. It may hold otherwise too. */
        Condition addPrefilter(int sourceId, Collation collation, ByteRange literal) {
            prefilterBytes += literal.getLength() + 1L;
            return prefilterBytes > MAX_PREFILTER_BYTES ? _ -> true : joinSearch(sourceId, collation, List.of(literal));
        }

        private Condition joinSearch(int sourceId, Collation collation, List<ByteRange> keys) {
            Scope scope = new Scope(sourceId, collation);
            PendingSearch search = latestSearches.get(scope);
            if (search == null || search.keysByTest().size() == SubstringSearch.MAX_TEST_COUNT) {
                search = new PendingSearch(searches.size(), scope, new ArrayList<>());
                searches.add(search);
                latestSearches.put(scope, search);
            }
            int searchId = search.id();
            long testBit = 1L << search.keysByTest().size();
            search.keysByTest().add(keys);
            return evaluation -> (evaluation.runSearch(searchId) & testBit) != 0;
        }

        /** The size of the substring keys so far, counted once for each source that they are searched in. */
        long getSubstringBytes() {
            return substringBytes;
        }

        /** A new script may be refused for what a stored one must go on doing. */
        void markNewScript() {
            isNewScript = true;
        }

        boolean isNewScript() {
            return isNewScript;
        }

        /** An upload may also be refused for what release 0.4.0 accepted of a user's script. */
        void markUpload() {
            isUpload = true;
        }

        boolean isUpload() {
            return isUpload;
        }

        void markReadsFolders() {
            readsFolders = true;
        }

        /** Declares header fields that a test reads by name, and not through their slots. */
        void addUnindexedHeaders(List<String> names) {
            names.forEach(name -> addHeader(name.toLowerCase(Locale.ROOT)));
        }

        void markComputesHeaderName() {
            computesHeaderName = true;
        }

        void markTracksDuplicates() {
            tracksDuplicates = true;
        }

        ScanPlan build() {
            for (PendingSearch search : searches) {
                addMemory(SubstringSearch.estimateSizeBytes(
                        search.keysByTest(), search.scope().collation()));
            }
            return new ScanPlan(this);
        }
    }
}
