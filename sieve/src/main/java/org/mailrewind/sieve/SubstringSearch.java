package org.mailrewind.sieve;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.mime.Bytes;

/**
 * Decides up to 64 {@code :contains} tests in one pass over a value, in time linear in its length.
 *
 * <p>It is an Aho-Corasick automaton with a complete transition table. Each transition waits for the previous one's
 * load, so in the root state the scan skips ahead instead: it samples a few bytes (a gram) at every {@code stride}-th
 * index, and looks them up in a hash table of the grams at the first {@code stride} offsets of every key.
 */
final class SubstringSearch {
    static final int MAX_TEST_COUNT = Long.SIZE;

    private static final long LETTER_CASE_BITS = 0x2020202020202020L;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int TABLE_ENTRIES_PER_GRAM = 512;
    private static final int MAX_HASH_BITS = 18;
    private static final int ROOT = 0;
    private static final int OCTET_COUNT = 256;
    private static final int OVERHEAD_BYTES = 2048;
    private static final int OVERHEAD_BYTES_PER_STATE = 32;

    /** Maps an octet to its column of the transition table. Column 0 stands for the octets that no key has. */
    private final int[] columns = new int[OCTET_COUNT];

    private final int columnCount;

    /** A state is the index of its row. An entry is complemented if a key ends in the state that it names. */
    private final int[] transitions;

    /** By row number: a bit for each test that has a key ending in the state. */
    private final long[] matchedTests;

    private final long allTests;
    private final int stride;
    private final long gramMask;
    private final boolean[] gramHashes;

    /** Test {@code i} holds if the value contains any of {@code keysByTest.get(i)}. */
    SubstringSearch(List<List<ByteRange>> keysByTest, Collation collation) {
        List<ByteRange> keys = keysByTest.stream().flatMap(List::stream).toList();
        allTests = -1L >>> (MAX_TEST_COUNT - keysByTest.size());
        columnCount = assignColumns(columns, keys, collation);
        int maxStateCount = 1 + keys.stream().mapToInt(ByteRange::getLength).sum();
        transitions = new int[maxStateCount * columnCount];
        matchedTests = new long[maxStateCount];
        buildTrie(keysByTest);
        addFailureTransitions();

        int minKeyBytes = keys.stream().mapToInt(ByteRange::getLength).min().orElseThrow();
        stride = computeStride(minKeyBytes);
        int gramBytes = minKeyBytes - stride + 1;
        gramMask = gramBytes >= Long.BYTES ? -1L : (1L << (Byte.SIZE * gramBytes)) - 1;
        long entryCount = Long.highestOneBit((long) keys.size() * stride * TABLE_ENTRIES_PER_GRAM);
        gramHashes = new boolean[(int) Math.min(entryCount, 1 << MAX_HASH_BITS)];
        for (ByteRange key : keys) {
            byte[] padded = Arrays.copyOf(key.toByteArray(), stride + Long.BYTES);
            for (int offset = 0; offset < stride; offset++) {
                gramHashes[hashGram(padded, offset)] = true;
            }
        }
    }

    /** Returns an upper bound of the heap that the constructor needs for these keys. */
    static long estimateSizeBytes(List<List<ByteRange>> keysByTest, Collation collation) {
        List<ByteRange> keys = keysByTest.stream().flatMap(List::stream).toList();
        long stateCount = 1L + keys.stream().mapToInt(ByteRange::getLength).sum();
        long rowBytes = (long) Integer.BYTES * assignColumns(new int[OCTET_COUNT], keys, collation);
        return OVERHEAD_BYTES
                + stateCount * (rowBytes + OVERHEAD_BYTES_PER_STATE)
                + Math.min((stateCount + keys.size()) * TABLE_ENTRIES_PER_GRAM, 1 << MAX_HASH_BITS);
    }

    /** A false hit costs the automaton {@code stride} steps, so a stride above 4 needs grams of 6 bytes instead of 4. */
    private static int computeStride(int minKeyBytes) {
        return Math.max(Math.clamp(minKeyBytes - 3, 1, 4), Math.min(minKeyBytes - 5, 8));
    }

    /** Returns a bit for each test that holds for at least one of {@code values}. */
    long search(ByteRange... values) {
        long matched = 0;
        for (int index = 0; index < values.length && matched != allTests; index++) {
            matched = scanValue(values[index], matched | matchedTests[ROOT]);
        }
        return matched;
    }

    private long scanValue(ByteRange value, long alreadyMatched) {
        byte[] bytes = value.getArray();
        int end = value.getEnd();
        long matched = alreadyMatched;
        int index = value.getStart();
        while (index < end && matched != allTests) {
            int sampleIndex = findSample(bytes, index + stride - 1, end);
            index = sampleIndex - (stride - 1);
            int state = ROOT;
            do {
                state = transitions[state + columns[bytes[index++] & 0xFF]];
                if (state < 0) {
                    state = ~state;
                    matched |= matchedTests[state / columnCount];
                }
            } while ((state != ROOT || index <= sampleIndex) && index < end);
        }
        return matched;
    }

    /** Returns the first sampled index whose gram may belong to a key, or that is too near the end to tell. */
    private int findSample(byte[] bytes, int from, int end) {
        int limit = end - (Long.BYTES - 1);
        int index = from;
        if (stride == 1) {
            // The JIT compiler unrolls a loop and removes its range checks only if the step is a constant.
            while (index < limit && !gramHashes[hashGram(bytes, index)]) {
                index++;
            }
            return index;
        }
        while (index < limit && !gramHashes[hashGram(bytes, index)]) {
            index += stride;
        }
        return index;
    }

    private int hashGram(byte[] bytes, int index) {
        long gram = (Bytes.readWord(bytes, index) | LETTER_CASE_BITS) & gramMask;
        return (int) ((gram * HASH_MULTIPLIER) >>> (Long.SIZE - MAX_HASH_BITS)) & (gramHashes.length - 1);
    }

    private static int assignColumns(int[] columns, List<ByteRange> keys, Collation collation) {
        int count = 1;
        for (ByteRange key : keys) {
            for (byte octet : key.toByteArray()) {
                if (columns[collation.fold(octet)] == 0) {
                    columns[collation.fold(octet)] = count++;
                }
            }
        }
        Arrays.setAll(columns, octet -> columns[collation.fold((byte) octet)]);
        return count;
    }

    private void buildTrie(List<List<ByteRange>> keysByTest) {
        int stateCount = 1;
        for (int test = 0; test < keysByTest.size(); test++) {
            for (ByteRange key : keysByTest.get(test)) {
                int state = ROOT;
                for (byte octet : key.toByteArray()) {
                    int entry = state + columns[octet & 0xFF];
                    if (transitions[entry] == ROOT) {
                        transitions[entry] = stateCount++ * columnCount;
                    }
                    state = transitions[entry];
                }
                matchedTests[state / columnCount] |= 1L << test;
            }
        }
    }

    /** Completes the rows breadth first: a missing transition is that of the state's longest proper suffix. */
    private void addFailureTransitions() {
        int[] suffixStates = new int[matchedTests.length];
        Queue<Integer> pending = new ArrayDeque<>(List.of(ROOT));
        while (!pending.isEmpty()) {
            int state = pending.remove();
            for (int column = 0; column < columnCount; column++) {
                int child = transitions[state + column];
                int fallback = state == ROOT ? ROOT : transitions[suffixStates[state / columnCount] + column];
                if (child == ROOT) {
                    transitions[state + column] = fallback;
                } else {
                    suffixStates[child / columnCount] = fallback;
                    matchedTests[child / columnCount] |= matchedTests[fallback / columnCount];
                    pending.add(child);
                }
            }
        }
        for (int entry = 0; entry < transitions.length; entry++) {
            if (matchedTests[transitions[entry] / columnCount] != matchedTests[ROOT]) {
                transitions[entry] = ~transitions[entry];
            }
        }
    }
}
