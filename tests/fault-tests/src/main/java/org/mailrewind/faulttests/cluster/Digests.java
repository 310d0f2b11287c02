package org.mailrewind.faulttests.cluster;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Message digests without a checked exception. */
public final class Digests {
    private Digests() {}

    public static byte[] computeSha256(byte[] input) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(input);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
