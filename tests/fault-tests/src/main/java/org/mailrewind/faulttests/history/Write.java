package org.mailrewind.faulttests.history;

import org.jspecify.annotations.Nullable;

/**
 * One action on an email. A delivery with all of its sender's retries is one write.
 *
 * @param argument the flag or the folder, or for {@code CREATE} the protocol
 * @param reply the server's last reply, or the client's error
 * @param cancellingGeneration the first generation whose repair cancels this write, or {@link #NEVER_CANCELLED}
 * @param targetCount the recipients of the delivery, or the messages of the IMAP command; each has an equal write
 * @param source where the client had found the message, if the email's folder can differ between timelines
 */
public record Write(
        Verb verb,
        String argument,
        Interval interval,
        Outcome outcome,
        String reply,
        int cancellingGeneration,
        int targetCount,
        @Nullable Source source) {
    public static final int NEVER_CANCELLED = Integer.MAX_VALUE;

    /** An IMAP write to more messages is applied in pages. */
    public static final int MAX_ATOMIC_MESSAGE_COUNT = 500;

    /** The listing that gave a write its UID, and whether its session had fetched the message's body. */
    public record Source(String folder, Interval listing, BodyState bodyState) {}

    public enum BodyState {
        NOT_FETCHED_ALONE,
        /** The latest body fetch of the write's session in that folder may have returned this body alone. */
        FETCHED_ALONE,
        /** That fetch did so, less than a minute before the write's end and since the session's last {@code SELECT}. */
        JUST_FETCHED_ALONE
    }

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
        this(verb, argument, interval, outcome, reply, NEVER_CANCELLED, 1, null);
    }

    public Write cancelFrom(int generation) {
        return new Write(verb, argument, interval, outcome, reply, generation, targetCount, source);
    }

    public Write withTargetCount(int count) {
        return new Write(verb, argument, interval, outcome, reply, cancellingGeneration, count, source);
    }

    public Write withSource(Source newSource) {
        return new Write(verb, argument, interval, outcome, reply, cancellingGeneration, targetCount, newSource);
    }

    public boolean appliesIn(int generation) {
        return generation < cancellingGeneration;
    }

    /** Returns when the write may have applied. One without an answer may apply at any later time. */
    public Interval getApplyInterval() {
        return outcome == Outcome.UNKNOWN ? new Interval(interval.startNanos(), Long.MAX_VALUE) : interval;
    }
}
