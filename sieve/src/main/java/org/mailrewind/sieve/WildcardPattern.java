package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.mailrewind.mime.ByteRange;

/**
 * A {@code :matches} key (RFC 5228 2.7.1). The segments between asterisks have fixed lengths, so taking the leftmost
 * occurrence of each is correct, and no input causes backtracking.
 */
final class WildcardPattern {
    private static final int ANY_OCTET = -1;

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
            int[] segment = segments[index];
            while (start + segment.length <= end && !matchesAt(segment, bytes, start)) {
                start++;
            }
            start += segment.length;
        }
        return start <= end;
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
