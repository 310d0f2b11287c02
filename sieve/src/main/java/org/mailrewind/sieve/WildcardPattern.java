package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.ByteRange;

/**
 * A {@code :matches} key (RFC 5228 2.7.1). The segments between asterisks have fixed lengths, so taking the leftmost
 * occurrence of each is correct, and no input causes backtracking.
 */
final class WildcardPattern {
    private static final int ANY_OCTET = -1;

    /** In a longer value, a search repays building a table. */
    private static final int MAX_DIRECT_SEARCH_BYTES = 1024;

    private final Collation collation;
    private final int[][] segments;

    WildcardPattern(String key, Collation collation) {
        this.collation = collation;
        byte[] pattern = key.getBytes(UTF_8);
        List<int[]> parsed = new ArrayList<>();
        int[] segment = new int[pattern.length];
        int length = 0;
        int index = 0;
        while (index < pattern.length) {
            byte next = pattern[index++];
            if (next == '*') {
                parsed.add(Arrays.copyOf(segment, length));
                length = 0;
            } else if (next == '?') {
                segment[length++] = ANY_OCTET;
            } else {
                segment[length++] = collation.fold(next == '\\' && index < pattern.length ? pattern[index++] : next);
            }
        }
        parsed.add(Arrays.copyOf(segment, length));
        segments = parsed.toArray(int[][]::new);
    }

    /** A character is up to three octets of four bytes, or starts a segment. */
    static long estimateSizeBytes(String key) {
        return 128 + 24L * key.length();
    }

    /** Estimates the work per byte of a value. A search compares a byte again only for a segment above 64 octets. */
    static long countStepsPerByte(String key) {
        return 1L + Math.max(0, key.length() - Long.SIZE) / Long.BYTES;
    }

    boolean matches(ByteRange value) {
        byte[] bytes = value.getArray();
        int[] prefix = segments[0];
        if (segments.length == 1) {
            return value.getLength() == prefix.length && matchesAt(prefix, bytes, value.getStart());
        }
        int[] suffix = segments[segments.length - 1];
        int start = value.getStart() + prefix.length;
        int end = value.getEnd() - suffix.length;
        if (start > end || !matchesAt(prefix, bytes, value.getStart()) || !matchesAt(suffix, bytes, end)) {
            return false;
        }
        for (int index = 1; index < segments.length - 1 && start <= end; index++) {
            start = findSegment(segments[index], bytes, start, end) + segments[index].length;
        }
        return start <= end;
    }

    /** Returns {@code value} and the text of each wildcard, each as short as possible, or null if it does not match. */
    @Nullable
    List<String> findCaptures(ByteRange value) {
        if (!matches(value)) {
            return null;
        }
        byte[] bytes = value.getArray();
        List<ByteRange> captures = new ArrayList<>(List.of(value));
        int previousEnd = value.getStart();
        for (int index = 0; index < segments.length; index++) {
            int[] segment = segments[index];
            int start = previousEnd;
            if (index > 0) {
                start = index == segments.length - 1
                        ? value.getEnd() - segment.length
                        : findSegment(segment, bytes, previousEnd, value.getEnd());
                captures.add(new ByteRange(bytes, previousEnd, start));
            }
            for (int offset = 0; offset < segment.length; offset++) {
                if (segment[offset] == ANY_OCTET) {
                    captures.add(new ByteRange(bytes, start + offset, start + offset + 1));
                }
            }
            previousEnd = start + segment.length;
        }
        return captures.stream()
                .limit(SieveScript.MAX_CAPTURE_COUNT)
                .map(ByteRange::toString)
                .toList();
    }

    /** Returns the runs without wildcards, longest first. A value that matches contains all of them. */
    List<ByteRange> listLiterals() {
        List<ByteRange> literals = new ArrayList<>();
        for (int[] segment : segments) {
            byte[] octets = new byte[segment.length];
            int runStart = 0;
            for (int index = 0; index <= segment.length; index++) {
                if (index < segment.length && segment[index] != ANY_OCTET) {
                    octets[index] = (byte) segment[index];
                } else {
                    literals.add(new ByteRange(octets, runStart, index));
                    runStart = index + 1;
                }
            }
        }
        return literals.stream()
                .filter(literal -> literal.getLength() > 0)
                .sorted(Comparator.comparingInt(ByteRange::getLength).reversed())
                .toList();
    }

    /** Returns the index of the leftmost occurrence, or an index at which the segment would pass {@code end}. */
    private int findSegment(int[] segment, byte[] bytes, int from, int end) {
        if (end - from > MAX_DIRECT_SEARCH_BYTES && segment.length > 0) {
            return findSegmentInLongValue(segment, bytes, from, end);
        }
        int start = from;
        while (start + segment.length <= end && !matchesAt(segment, bytes, start)) {
            start++;
        }
        return start;
    }

    /** Shift-And on the first 64 octets: bit {@code i} of the state says that the first {@code i + 1} end here. */
    private int findSegmentInLongValue(int[] segment, byte[] bytes, int from, int end) {
        int prefixLength = Math.min(segment.length, Long.SIZE);
        long[] masks = createMasks(segment, prefixLength);
        long lastBit = 1L << (prefixLength - 1);
        long state = 0;
        int limit = end - (segment.length - prefixLength);
        for (int index = from; index < limit; index++) {
            state = (state << 1 | 1) & masks[bytes[index] & 0xFF];
            if ((state & lastBit) != 0 && matchesAt(segment, bytes, index + 1 - prefixLength)) {
                return index + 1 - prefixLength;
            }
        }
        return end;
    }

    /** Returns, for each octet, a bit for each index of the segment that it matches. */
    private long[] createMasks(int[] segment, int prefixLength) {
        long[] masks = new long[256];
        long wildcardBits = 0;
        for (int index = 0; index < prefixLength; index++) {
            if (segment[index] == ANY_OCTET) {
                wildcardBits |= 1L << index;
            } else {
                masks[segment[index]] |= 1L << index;
            }
        }
        for (int octet = 0; octet < masks.length; octet++) {
            masks[octet] = masks[collation.fold((byte) octet)] | wildcardBits;
        }
        return masks;
    }

    private boolean matchesAt(int[] segment, byte[] bytes, int start) {
        for (int index = 0; index < segment.length; index++) {
            if (segment[index] != collation.fold(bytes[start + index]) && segment[index] != ANY_OCTET) {
                return false;
            }
        }
        return true;
    }
}
