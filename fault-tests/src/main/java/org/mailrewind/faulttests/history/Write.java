package org.mailrewind.faulttests.history;

/**
 * One action on an email. A delivery with all of its sender's retries is one write.
 *
 * @param argument the flag or the folder, or for {@code CREATE} the protocol
 * @param reply the server's last reply, or the client's error
 * @param cancellingGeneration the first generation whose repair cancels this write, or {@link #NEVER_CANCELLED}
 * @param targetCount the recipients of the delivery, or the messages of the IMAP command; each has an equal write
 */
public record Write(
        Verb verb,
        String argument,
        Interval interval,
        Outcome outcome,
        String reply,
        int cancellingGeneration,
        int targetCount) {
    public static final int NEVER_CANCELLED = Integer.MAX_VALUE;

    /** An IMAP write to more messages is applied in pages. */
    public static final int MAX_ATOMIC_MESSAGE_COUNT = 500;

    public enum Verb {
        CREATE,
        ADD_FLAG,
        REMOVE_FLAG,
        MOVE,
        COPY,
        EXPUNGE,
        /** Creates the email's <em>private folder</em>, which never holds another email. */
        CREATE_FOLDER,
        /** Renames the private folder while the email is in it. */
        RENAME_FOLDER,
        /** Deletes the private folder while the email is in it. */
        DELETE_FOLDER,
        PURGE
    }

    public Write(Verb verb, String argument, Interval interval, Outcome outcome, String reply) {
        this(verb, argument, interval, outcome, reply, NEVER_CANCELLED, 1);
    }

    public Write cancelFrom(int generation) {
        return new Write(verb, argument, interval, outcome, reply, generation, targetCount);
    }

    public Write withTargetCount(int count) {
        return new Write(verb, argument, interval, outcome, reply, cancellingGeneration, count);
    }

    public boolean appliesIn(int generation) {
        return generation < cancellingGeneration;
    }
}
