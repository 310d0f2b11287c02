package org.mailrewind.mime;

/**
 * How a release decodes emails and what its Sieve tests see of them. New work uses {@link #LATEST}. Work that must give
 * an earlier result again, such as a log entry or a committed repair, names its version.
 */
public enum DecodingVersion {
    RELEASE_0_1,
    /** Decodes UTF-7 in encoded words. */
    RELEASE_0_2,
    /**
     * Joins RFC 2231 parameters, decodes UTF-7 bodies and padded HTML references, and knows the charset labels of Windows
     * and macOS. Sieve unquotes envelope addresses, trims decoded fields, and finds no body in an email without one.
     * Each encoded word may have its own byte order mark.
     */
    RELEASE_0_3,
    /** In {@code spamtest}, a score without a threshold takes that of a field with the same score. */
    RELEASE_0_4;

    public static final DecodingVersion LATEST = RELEASE_0_4;

    public boolean isAtLeast(DecodingVersion other) {
        return compareTo(other) >= 0;
    }
}
