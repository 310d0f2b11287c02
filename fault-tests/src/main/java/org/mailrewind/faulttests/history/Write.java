package org.mailrewind.faulttests.history;

/**
 * One action on an email. A delivery with all of its sender's retries is one write.
 *
 * @param argument the flag or the destination folder, or for {@code CREATE} the protocol
 * @param reply the server's last reply, or the client's error
 */
public record Write(Verb verb, String argument, Interval interval, Outcome outcome, String reply) {
    public enum Verb {
        CREATE,
        ADD_FLAG,
        REMOVE_FLAG,
        MOVE,
        COPY,
        EXPUNGE
    }
}
