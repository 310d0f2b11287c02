package org.mailrewind.model;

/** Identifies an email within its mailbox: the position of the verb that created it. */
public record EmailId(long value) implements Comparable<EmailId> {
    public EmailId {
        if (value < 1 || value > MessageId.MAX_POSITION) {
            throw new IllegalArgumentException("email id " + value + " is outside 1.." + MessageId.MAX_POSITION);
        }
    }

    /**
     * Parses the result of {@link #toString}.
     *
     * @throws IllegalArgumentException for any other text
     */
    public static EmailId parse(String text) {
        if (!text.matches("M[1-9a-f][0-9a-f]{0,9}")) {
            throw new IllegalArgumentException("an email id is 'M' and up to 10 hexadecimal digits, such as M5f2c");
        }
        return new EmailId(Long.parseLong(text.substring(1), 16));
    }

    @Override
    public int compareTo(EmailId other) {
        return Long.compare(value, other.value);
    }

    /** Returns the EMAILID of RFC 8474. */
    @Override
    public String toString() {
        return "M" + Long.toHexString(value);
    }
}
