package org.mailrewind.model;

import java.util.HexFormat;

/** Identifies an email within its mailbox: the position of the verb that created it. */
public record EmailId(long value) implements Comparable<EmailId> {
    public EmailId {
        if (value < 1 || value > MessageId.MAX_POSITION) {
            throw new IllegalArgumentException("email id " + value + " is outside 1.." + MessageId.MAX_POSITION);
        }
    }

    /**
     * Parses the result of {@link #formatWithSalt}, and ignores the salt.
     *
     * @throws IllegalArgumentException for any other text
     */
    public static EmailId parse(String text) {
        if (!text.matches("M[1-9a-f][0-9a-f]{0,9}(_[0-7][0-9a-f]{7})?")) {
            throw new IllegalArgumentException("an email id has the form M5f2c or M5f2c_1a2b3c4d");
        }
        return new EmailId(Long.parseLong(text.replaceFirst("_.*", "").substring(1), 16));
    }

    /** Returns the salt in {@code text}, which {@link #parse} has accepted, or zero if it has none. */
    public static int parseSalt(String text) {
        int separatorIndex = text.indexOf('_');
        return separatorIndex < 0 ? 0 : Integer.parseInt(text.substring(separatorIndex + 1), 16);
    }

    /**
     * Returns the EMAILID of RFC 8474. Another cluster or a lost leader can use the same position for another email, so it
     * includes the random {@code salt} of the leader that logged the email. That is zero below feature level 3.
     */
    public String formatWithSalt(int salt) {
        return salt == 0 ? toString() : this + "_" + HexFormat.of().toHexDigits(salt);
    }

    @Override
    public int compareTo(EmailId other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return "M" + Long.toHexString(value);
    }
}
