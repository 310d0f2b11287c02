package org.mailrewind.faulttests.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/**
 * The damage before each undo that its repair cancels: a purge, a mailbox deletion and an intruder's writes. A second
 * purge is not cancelled. What an aborted undo leaves is cancelled by the next one. Not thread-safe.
 */
public final class Incidents {
    private static final int TRASHED_EMAIL_COUNT = 5;
    private static final int MAX_HIJACKED_EMAIL_COUNT = 20;

    private final AdminClient admin;
    private final MailboxSet mailboxes;
    private final List<Frontend> frontends;
    private final @Nullable String intruderHost;
    private final Random random;
    private final MailboxHistory restoredMailbox;
    private final MailboxHistory purgedMailbox;
    private final List<String> pendingOperationIds = new ArrayList<>();
    private final List<String> lastCancelledOperationIds = new ArrayList<>();
    private final List<String> permanentOperationIds = new ArrayList<>();

    /** @param intruderHost a local address that no other client uses, or null for no intruder */
    public Incidents(
            AdminClient admin,
            MailboxSet mailboxes,
            List<Frontend> frontends,
            @Nullable String intruderHost,
            Random random) {
        this.admin = admin;
        this.mailboxes = mailboxes;
        this.frontends = frontends;
        this.intruderHost = intruderHost;
        this.random = random;
        restoredMailbox = mailboxes.interactive().get(1);
        purgedMailbox = mailboxes.interactive().getLast();
    }

    /** Sends the IMAP writes that precede the undo of {@code generation}. */
    public void runClients(int generation) {
        for (MailboxHistory mailbox : List.of(restoredMailbox, purgedMailbox)) {
            try (MailboxReader reader = new MailboxReader(mailbox)) {
                for (int count = 0; count < TRASHED_EMAIL_COUNT; count++) {
                    new MailboxWriter(mailbox, reader).appendEmail(pickFrontend(), EmailKind.TRASHED, random);
                }
            }
        }
        if (intruderHost != null) {
            try (MailboxReader reader = new MailboxReader(mailboxes.hijacked(), intruderHost)) {
                // An undo is refused if the client that it cancels wrote nothing.
                Waits.waitUntil(
                        "an acknowledged write of the intruder",
                        () -> runIntruder(new MailboxWriter(mailboxes.hijacked(), reader), generation));
            }
        }
    }

    /** Runs the operator's commands that precede the undo of {@code generation}, each to its end. */
    public void runOperations(int generation) {
        boolean mailboxExists = !isMailboxDeleted();
        pendingOperationIds.add(purgeTrash(restoredMailbox, generation));
        permanentOperationIds.add(purgeTrash(purgedMailbox, Write.NEVER_CANCELLED));
        if (mailboxExists) {
            String address = mailboxes.deleted().address();
            pendingOperationIds.add(admin.awaitOperation(admin.delete("/mailboxes/" + address)));
            Attempt attempt = SmtpClient.send(
                    pickFrontend(), true, address, TestEmail.generate("undeliverable", EmailKind.STABLE, random));
            if (attempt.outcome() == Outcome.ACKNOWLEDGED) {
                throw new ViolationException(
                        Promise.ACKNOWLEDGED_VERB_SURVIVES, "the deleted " + address + " accepted mail: " + attempt);
            }
        }
    }

    public List<String> listOperationsToCancel() {
        return List.copyOf(pendingOperationIds);
    }

    public List<String> listClientsToCancel() {
        return Stream.ofNullable(intruderHost).toList();
    }

    /** Records that an undo with the current cancellations has committed. */
    public void markCancelled() {
        lastCancelledOperationIds.clear();
        lastCancelledOperationIds.addAll(pendingOperationIds);
        pendingOperationIds.clear();
    }

    /** Records that the undo of the last {@link #markCancelled} has been reverted. */
    public void markReverted() {
        pendingOperationIds.addAll(lastCancelledOperationIds);
    }

    /** Returns the purges that no committed undo cancels. */
    public List<String> listPermanentOperations() {
        return List.copyOf(permanentOperationIds);
    }

    public boolean isMailboxDeleted() {
        return !pendingOperationIds.isEmpty();
    }

    /** Returns whether a write was acknowledged. */
    private boolean runIntruder(MailboxWriter writer, int generation) {
        Frontend frontend = pickFrontend();
        Listing inbox = writer.reader().listFolder(frontend, "INBOX", random);
        int emailCount = 0;
        boolean isAcknowledged = false;
        for (Listing.Message message : inbox == null ? List.<Listing.Message>of() : inbox.messages()) {
            EmailHistory email = writer.history().emailsBySubject().get(message.subject());
            if (email == null || email.kind() != EmailKind.STABLE || emailCount++ >= MAX_HIJACKED_EMAIL_COUNT) {
                continue;
            }
            List<Map.Entry<Write.Verb, String>> actions = random.nextBoolean()
                    ? List.of(Map.entry(Write.Verb.ADD_FLAG, "red"), Map.entry(Write.Verb.MOVE, "Archive"))
                    : List.of(Map.entry(Write.Verb.ADD_FLAG, MailboxWriter.DELETED), Map.entry(Write.Verb.EXPUNGE, ""));
            for (Map.Entry<Write.Verb, String> action : actions) {
                Write write = email.isFullyAcknowledged()
                        ? writer.writeMessage(
                                frontend, "INBOX", List.of(message.uid()), action.getKey(), action.getValue())
                        : null;
                if (write == null) {
                    break;
                }
                email.writes().add(write.cancelFrom(generation));
                isAcknowledged |= write.outcome() == Outcome.ACKNOWLEDGED;
            }
        }
        return isAcknowledged;
    }

    /** Returns the operation's id. */
    private String purgeTrash(MailboxHistory mailbox, int cancellingGeneration) {
        long startNanos = System.nanoTime();
        String id = admin.awaitOperation(
                admin.post("/purges", Map.of("mailbox", mailbox.address(), "folder", "Trash", "older_than", "0s")));
        Interval interval = Interval.endNow(startNanos);
        for (EmailHistory email : mailbox.emailsBySubject().values()) {
            Outcome outcome = email.getCreation().outcome();
            if (email.kind() == EmailKind.TRASHED) {
                // An APPEND without a reply may apply after the purge, so the purge is only as certain as the APPEND.
                email.writes()
                        .add(new Write(Write.Verb.PURGE, "", interval, outcome, id).cancelFrom(cancellingGeneration));
            }
        }
        return id;
    }

    private Frontend pickFrontend() {
        return frontends.get(random.nextInt(frontends.size()));
    }
}
