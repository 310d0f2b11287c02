package org.mailrewind.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The end-to-end digest of received bytes: XXH3 with 64 bits, which is part of the storage format. It detects defects, not
 * forgery, and is independent of the CRC-32C of the files.
 */
public final class ContentDigest {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private ContentDigest() {}

    public static long computeDigest(byte[] bytes) {
        return HASHER.hashBytesToLong(bytes);
    }

    public static long computeDigest(byte[] bytes, int offset, int length) {
        return HASHER.hashBytesToLong(bytes, offset, length);
    }
}
