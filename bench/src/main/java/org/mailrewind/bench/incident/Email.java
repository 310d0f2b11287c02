package org.mailrewind.bench.incident;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * One generated email. No line of {@code content} starts with a dot, and its last line ends with CRLF.
 *
 * @param key unique in each recipient's mailbox: the number of earlier emails to the only recipient, or a shared key
 * @param content a heap buffer that starts at offset 0 of its array
 */
public record Email(String sender, List<String> recipients, long key, ByteBuffer content) {
    /** The header field that holds {@link #key}, by which the generator recognizes its mail. */
    public static final String INDEX_FIELD = "X-Bench-Index";

    public Email(String sender, String recipient, long key, ByteBuffer content) {
        this(sender, List.of(recipient), key, content);
    }

    /** Returns the key of an email with several recipients, from its index in the mailbox of the first. */
    public static long buildSharedKey(int mailboxIndex, int emailIndex) {
        return (mailboxIndex + 1L) << Integer.SIZE | emailIndex;
    }

    public static boolean isSharedKey(long key) {
        return key > Integer.MAX_VALUE;
    }

    static int getFirstRecipientIndex(long sharedKey) {
        return (int) (sharedKey >> Integer.SIZE) - 1;
    }

    public Email withRecipients(List<String> newRecipients) {
        return new Email(sender, newRecipients, key, content);
    }
}
