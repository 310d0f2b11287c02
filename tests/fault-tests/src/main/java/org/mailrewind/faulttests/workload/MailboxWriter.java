package org.mailrewind.faulttests.workload;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/** Sends IMAP writes over the sessions of {@code reader}, and records the attempts. Not thread-safe. */
record MailboxWriter(MailboxHistory history, MailboxReader reader) {
    static final String DELETED = "\\Deleted";

    private static final AtomicInteger APPEND_COUNTER = new AtomicInteger();

    /**
     * Returns null if nothing was sent. Mail in Trash gets an old date, so that no clock fault changes what a purge
     * selects.
     */
    @Nullable
    EmailHistory appendEmail(Frontend frontend, EmailKind kind, Random random) {
        TestEmail email = TestEmail.generate("appended" + APPEND_COUNTER.incrementAndGet(), kind, random);
        String content = email.format();
        String destination = kind == EmailKind.TRASHED ? "Trash" : "INBOX";
        String command = "APPEND " + destination + " {" + content.length() + "+}\r\n" + content;
        Write write = sendWrite(frontend, null, command, Write.Verb.CREATE, "IMAP");
        if (write != null) {
            history.addEmail(email.subject(), email.kind(), TestEmail.computeChecksum(email.body()), write);
        }
        return history.emailsBySubject().get(email.subject());
    }

    /** Returns null if the session failed before the command was sent. */
    @Nullable
    Write writeMessage(Frontend frontend, String folder, List<Long> uids, Write.Verb verb, String argument) {
        String uidSet = uids.stream().map(String::valueOf).collect(Collectors.joining(","));
        String command = switch (verb) {
            case ADD_FLAG -> "UID STORE " + uidSet + " +FLAGS (" + argument + ")";
            case REMOVE_FLAG -> "UID STORE " + uidSet + " -FLAGS (" + argument + ")";
            case MOVE, COPY -> "UID " + verb + " " + uidSet + " " + argument;
            case EXPUNGE -> "UID EXPUNGE " + uidSet;
            case CREATE_FOLDER -> "CREATE " + argument;
            case RENAME_FOLDER -> "RENAME " + folder + " " + argument;
            case DELETE_FOLDER -> "DELETE " + folder;
            case CREATE, PURGE -> throw new IllegalArgumentException(verb + " is not an IMAP write to a message");
        };
        Write write = sendWrite(frontend, folder, command, verb, argument);
        return write == null ? null : write.withTargetCount(uids.size());
    }

    private @Nullable Write sendWrite(
            Frontend frontend, @Nullable String folder, String command, Write.Verb verb, String argument) {
        ImapClient session;
        long selectStartNanos = System.nanoTime();
        try {
            session = reader.getSession(frontend);
            if (folder != null) {
                session.ensureSelected(folder);
            }
        } catch (IOException e) {
            reader.recordFailure(frontend, selectStartNanos, e);
            return null;
        }
        Attempt attempt = session.executeWrite(command);
        if (attempt.outcome() == Outcome.UNKNOWN) {
            reader.closeSession(frontend);
        }
        String target = folder == null ? "" : command + " in " + folder + " ";
        String description = target + "through " + frontend.name() + ": " + attempt.reply();
        history.attempts().add(new Attempt(true, attempt.interval(), attempt.outcome(), description));
        return new Write(verb, argument, attempt.interval(), attempt.outcome(), description);
    }
}
