package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;

/** Numbers a set of field names, and finds a name in raw bytes without regard to letter case. Immutable. */
public final class HeaderNames {
    static final int ABSENT = -1;

    private static final int BUCKET_COUNT = 256;
    private static final int LETTER_CASE_BIT = 0x20;

    private final byte[][] names;

    /** For each byte of a name, the bit in which another spelling may differ. */
    private final byte[][] caseBits;

    private final int[] firstSlots = new int[BUCKET_COUNT];
    private final int[] nextSlots;

    /** @param lowerCaseNames distinct, non-empty ASCII names; a name's index is its slot */
    public HeaderNames(List<String> lowerCaseNames) {
        names = new byte[lowerCaseNames.size()][];
        caseBits = new byte[names.length][];
        nextSlots = new int[names.length];
        Arrays.fill(firstSlots, ABSENT);
        for (int slot = 0; slot < names.length; slot++) {
            byte[] name = lowerCaseNames.get(slot).getBytes(US_ASCII);
            names[slot] = name;
            caseBits[slot] = new byte[name.length];
            for (int index = 0; index < name.length; index++) {
                caseBits[slot][index] = (byte) (name[index] >= 'a' && name[index] <= 'z' ? LETTER_CASE_BIT : 0);
            }
            int bucket = computeBucket(name, 0, name.length);
            nextSlots[slot] = firstSlots[bucket];
            firstSlots[bucket] = slot;
        }
    }

    public List<String> listNames() {
        return Arrays.stream(names).map(name -> new String(name, US_ASCII)).toList();
    }

    public boolean contains(String name) {
        byte[] bytes = name.getBytes(US_ASCII);
        return bytes.length > 0 && findSlot(bytes, 0, bytes.length) != ABSENT;
    }

    public int getSlotCount() {
        return names.length;
    }

    /** Returns the slot of the non-empty name at {@code start}, or {@link #ABSENT}. */
    int findSlot(byte[] bytes, int start, int length) {
        int slot = firstSlots[computeBucket(bytes, start, length)];
        while (slot != ABSENT && !(names[slot].length == length && matchesName(slot, bytes, start))) {
            slot = nextSlots[slot];
        }
        return slot;
    }

    private boolean matchesName(int slot, byte[] bytes, int start) {
        byte[] name = names[slot];
        byte[] bits = caseBits[slot];
        long difference = 0;
        if (name.length < Long.BYTES) {
            for (int index = 0; index < name.length; index++) {
                difference |= (bytes[start + index] | bits[index]) ^ name[index];
            }
            return difference == 0;
        }
        // The last word overlaps the one before it.
        int lastIndex = name.length - Long.BYTES;
        for (int index = 0; difference == 0; index = Math.min(index + Long.BYTES, lastIndex)) {
            difference =
                    (Bytes.readWord(bytes, start + index) | Bytes.readWord(bits, index)) ^ Bytes.readWord(name, index);
            if (index == lastIndex) {
                break;
            }
        }
        return difference == 0;
    }

    private static int computeBucket(byte[] bytes, int start, int length) {
        int first = bytes[start] | LETTER_CASE_BIT;
        int last = bytes[start + length - 1] | LETTER_CASE_BIT;
        return (length * 37 + first * 11 + last) & (BUCKET_COUNT - 1);
    }
}
