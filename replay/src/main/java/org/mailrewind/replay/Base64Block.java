package org.mailrewind.replay;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;

/**
 * Base64 lines that fill an exact, even number of bytes and have no {@code =} padding, so that blocks can be
 * concatenated. The content is padded with spaces, which JSON ignores.
 */
record Base64Block(int sizeBytes) {
    private static final int MAX_LINE_SIZE_BYTES = 78;
    private static final int LINE_END_SIZE_BYTES = 2;

    int getCapacityBytes() {
        return getQuantumCount() * 3;
    }

    /** Writes exactly {@link #sizeBytes} bytes. */
    void encode(byte[] content, ByteBuffer output) {
        if (content.length > getCapacityBytes()) {
            throw new IllegalArgumentException(content.length + " bytes exceed the capacity " + getCapacityBytes());
        }
        byte[] padded = Arrays.copyOf(content, getCapacityBytes());
        Arrays.fill(padded, content.length, padded.length, (byte) ' ');
        byte[] encoded = Base64.getEncoder().encode(padded);
        int offset = 0;
        for (int remainingLines = getLineCount(); remainingLines > 0; remainingLines--) {
            int length = Math.ceilDiv((encoded.length - offset) / 4, remainingLines) * 4;
            output.put(encoded, offset, length).put((byte) '\r').put((byte) '\n');
            offset += length;
        }
    }

    private int getQuantumCount() {
        return (sizeBytes - getLineCount() * LINE_END_SIZE_BYTES) / 4;
    }

    /** Returns the fewest lines that leave a multiple of 4 characters. */
    private int getLineCount() {
        int lineCount = Math.ceilDiv(sizeBytes, MAX_LINE_SIZE_BYTES);
        return (sizeBytes - lineCount * LINE_END_SIZE_BYTES) % 4 == 0 ? lineCount : lineCount + 1;
    }
}
