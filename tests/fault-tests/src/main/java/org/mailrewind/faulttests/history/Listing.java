package org.mailrewind.faulttests.history;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A complete read of one folder. The server may have taken each part at any instant of {@code interval}.
 *
 * @param uidNext as reported before the messages were fetched, or 0 if the session had the folder selected already
 * @param quiescent whether every writer had stopped before the read
 * @param source how the client learned the contents
 */
public record Listing(
        String folder,
        String frontend,
        Interval interval,
        long uidValidity,
        long uidNext,
        boolean quiescent,
        List<Message> messages,
        Source source) {
    /** All but {@code FETCH} are a client's cache, updated only with the changes that the server reported. */
    public enum Source {
        FETCH,
        IDLE,
        QRESYNC,
        CONDSTORE
    }

    public Listing(
            String folder,
            String frontend,
            Interval interval,
            long uidValidity,
            long uidNext,
            boolean quiescent,
            List<Message> messages) {
        this(folder, frontend, interval, uidValidity, uidNext, quiescent, messages, Source.FETCH);
    }

    /**
     * One FETCH response.
     *
     * @param bodyChecksum null if the body was not fetched
     * @param noticeUndoId the {@code X-Mailrewind-Undo} header of a notice
     */
    public record Message(
            long uid,
            String emailId,
            String subject,
            Set<String> flags,
            @Nullable Long bodyChecksum,
            @Nullable String noticeUndoId,
            boolean isFollowUp) {
        public Message(
                long uid,
                String emailId,
                String subject,
                Set<String> flags,
                @Nullable Long bodyChecksum,
                @Nullable String noticeUndoId) {
            this(uid, emailId, subject, flags, bodyChecksum, noticeUndoId, false);
        }

        public Message withFlags(Set<String> newFlags) {
            return new Message(uid, emailId, subject, newFlags, bodyChecksum, noticeUndoId, isFollowUp);
        }
    }

    public String describe() {
        return "the " + source + " listing of " + folder + " through " + frontend + " at " + interval;
    }
}
