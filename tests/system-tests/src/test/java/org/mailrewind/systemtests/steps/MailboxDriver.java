package org.mailrewind.systemtests.steps;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.systemtests.reference.Contents;
import org.mailrewind.systemtests.reference.EmailBytes;
import org.mailrewind.systemtests.reference.Entry.Named;
import org.mailrewind.systemtests.reference.Filter;
import org.mailrewind.systemtests.reference.Repair;
import org.mailrewind.systemtests.reference.Verb;

/** The requests to one new mailbox. */
public interface MailboxDriver {
    /** Emails with equal numbers have the same Message-ID header. Equal editions of them have equal bytes. */
    record Email(int number, int edition) implements EmailBytes {}

    /** The parts of a repair. Its range lies between two results of {@link #createPoint}. */
    record UndoRequest(
            long rewindPosition,
            long untilPosition,
            @Nullable Filter filter,
            Set<Long> cancelledOperations,
            Set<String> cancelledClients,
            List<Repair> revertedRepairs) {}

    Contents readContents();

    /** Sets the IP address of the following requests. */
    void setClient(String address);

    /** Activates {@code filter}, delivers or repeats {@code email}, and returns its id. */
    long deliverEmail(Email email, Filter filter);

    /** Returns the new email's id. */
    long appendEmail(Email email, Verb.Append verb);

    /**
     * Sends any other client verb.
     *
     * @param messages all have one observed folder
     * @param wasCopied the session has copied {@code messages}
     */
    void executeVerb(Verb verb, List<Named> messages, boolean wasCopied);

    /** Returns the operation's id. */
    long purgeFolder(String folder);

    /** Returns the position of the last verb. */
    long createPoint();

    Repair runUndo(UndoRequest request);

    /** Lets the whole history expire. */
    void expireHistory();
}
