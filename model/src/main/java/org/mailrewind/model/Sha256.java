package org.mailrewind.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Provides the SHA-256 digest without its checked exception. */
public final class Sha256 {
    /** Never updated. Cloning it costs far less than the provider lookup and reflection of {@code getInstance}. */
    private static final MessageDigest PROTOTYPE = createPrototype();

    private Sha256() {}

    public static MessageDigest createDigest() {
        try {
            return (MessageDigest) PROTOTYPE.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("provider " + PROTOTYPE.getProvider() + " cannot clone SHA-256", e);
        }
    }

    private static MessageDigest createPrototype() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform must provide SHA-256", e);
        }
    }
}
