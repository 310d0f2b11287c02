package org.mailrewind.sieve;

import java.util.Arrays;
import java.util.Comparator;
import org.mailrewind.mime.ByteRange;

/** The comparators of RFC 4790 section 9. All of them work on octets. */
enum Collation implements Comparator<ByteRange> {
    OCTET,
    ASCII_CASEMAP,
    ASCII_NUMERIC;

    /** Returns the unsigned value that stands for {@code octet} in comparisons. */
    int fold(byte octet) {
        return this == ASCII_CASEMAP && octet >= 'a' && octet <= 'z' ? octet - ('a' - 'A') : octet & 0xFF;
    }

    @Override
    public int compare(ByteRange left, ByteRange right) {
        if (this == ASCII_NUMERIC) {
            return compareNumbers(left, right);
        }
        int commonLength = Math.min(left.getLength(), right.getLength());
        for (int index = 0; index < commonLength; index++) {
            int difference =
                    fold(left.getArray()[left.getStart() + index]) - fold(right.getArray()[right.getStart() + index]);
            if (difference != 0) {
                return difference;
            }
        }
        return left.getLength() - right.getLength();
    }

    /** Compares the leading digits, of any length. A value that starts with no digit is positive infinity. */
    private static int compareNumbers(ByteRange left, ByteRange right) {
        int leftEnd = skipDigits(left, '9');
        int rightEnd = skipDigits(right, '9');
        if (leftEnd == left.getStart() || rightEnd == right.getStart()) {
            return Boolean.compare(leftEnd == left.getStart(), rightEnd == right.getStart());
        }
        int leftStart = skipDigits(left, '0');
        int rightStart = skipDigits(right, '0');
        int lengthDifference = (leftEnd - leftStart) - (rightEnd - rightStart);
        return lengthDifference != 0
                ? lengthDifference
                : Arrays.compare(left.getArray(), leftStart, leftEnd, right.getArray(), rightStart, rightEnd);
    }

    private static int skipDigits(ByteRange value, char highestDigit) {
        int index = value.getStart();
        while (index < value.getEnd() && value.getArray()[index] >= '0' && value.getArray()[index] <= highestDigit) {
            index++;
        }
        return index;
    }
}
