package org.mailrewind.sieve;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.mailrewind.mime.ByteRange;

/**
 * Decides up to 64 {@code :contains} tests in one pass over a value, in time linear in its length.
 *
 * <p>It is an Aho-Corasick automaton with a complete transition table. Each transition waits for the previous one's
 * load, so in the root state the scan skips ahead with a hash table of key prefixes, whose loads are independent.
 */
final class SubstringSearch {
    static final int MAX_TEST_COUNT = Long.SIZE;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LETTER_CASE_BITS = 0x20202020;
    private static final int HASH_MULTIPLIER = 0x9E3779B1;
    private static final int PREFIX_HASH_BITS = 13;
    private static final int ROOT = 0;

    /** Maps an octet to its column of the transition table. Column 0 stands for the octets that no key has. */
    private final int[] columns = new int[256];

    private final int columnCount;

    /** A state is the index of its row. An entry is complemented if a key ends in the state that it names. */
    private final int[] transitions;

    /** By row number: a bit for each test that has a key ending in the state. */
    private final long[] matchedTests;

    private final long allTests;
    private final int prefixMask;
    private final boolean[] prefixHashes = new boolean[1 << PREFIX_HASH_BITS];

    /** Test {@code i} holds if the value contains any of {@code keysByTest.get(i)}. */
    SubstringSearch(List<List<ByteRange>> keysByTest, Collation collation) {
        List<ByteRange> keys = keysByTest.stream().flatMap(List::stream).toList();
        allTests = -1L >>> (MAX_TEST_COUNT - keysByTest.size());
        int prefixLength =
                Math.clamp(keys.stream().mapToInt(ByteRange::length).min().orElseThrow(), 0, Integer.BYTES);
        prefixMask = (int) ((1L << (Byte.SIZE * prefixLength)) - 1);
        columnCount = assignColumns(keys, collation);
        int maxStateCount = 1 + keys.stream().mapToInt(ByteRange::length).sum();
        transitions = new int[maxStateCount * columnCount];
        matchedTests = new long[maxStateCount];
        buildTrie(keysByTest);
        addFailureTransitions();
        for (ByteRange key : keys) {
            prefixHashes[hashPrefix(Arrays.copyOf(key.toByteArray(), Integer.BYTES), 0)] = true;
        }
    }

    /** Returns a bit for each test that holds for at least one of {@code values}. */
    long search(List<ByteRange> values) {
        long matched = 0;
        for (int index = 0; index < values.size() && matched != allTests; index++) {
            matched = scanValue(values.get(index), matched | matchedTests[ROOT]);
        }
        return matched;
    }

    private long scanValue(ByteRange value, long alreadyMatched) {
        byte[] bytes = value.array();
        int end = value.end();
        long matched = alreadyMatched;
        int index = value.start();
        while (index < end && matched != allTests) {
            index = findCandidate(bytes, index, end);
            int state = ROOT;
            do {
                state = transitions[state + columns[bytes[index++] & 0xFF]];
                if (state < 0) {
                    state = ~state;
                    matched |= matchedTests[state / columnCount];
                }
            } while (state != ROOT && index < end);
        }
        return matched;
    }

    /** Returns the first index in {@code [from, end)} at which a key may start. */
    private int findCandidate(byte[] bytes, int from, int end) {
        int index = from;
        while (index < end - (Integer.BYTES - 1) && !prefixHashes[hashPrefix(bytes, index)]) {
            index++;
        }
        return index;
    }

    private int hashPrefix(byte[] bytes, int index) {
        int prefix = ((int) WORD.get(bytes, index) | LETTER_CASE_BITS) & prefixMask;
        return (prefix * HASH_MULTIPLIER) >>> (Integer.SIZE - PREFIX_HASH_BITS);
    }

    private int assignColumns(List<ByteRange> keys, Collation collation) {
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
