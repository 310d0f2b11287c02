package org.mailrewind.faulttests.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.AttributeChange;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/** The clients of mailboxes whose undos overlap, and the changes that clients and operators have made. Thread-safe. */
public final class OverlapWorkload {
    private static final String OWNER_KEYWORD = "owner";
    private static final int MAX_MESSAGES_PER_WRITE = 5;

    private final List<Frontend> frontends;
    private final Map<String, List<AttributeChange>> changesByAddress = new ConcurrentHashMap<>();
    private final AtomicInteger deliveryCounter = new AtomicInteger();

    public OverlapWorkload(List<Frontend> frontends) {
        this.frontends = frontends;
    }

    /** Returns the mutable list of the changes to {@code mailbox}, oldest first for each attribute. */
    public List<AttributeChange> getChanges(MailboxHistory mailbox) {
        return changesByAddress.computeIfAbsent(mailbox.address(), _ -> new CopyOnWriteArrayList<>());
    }

    /** Sends one email, and retries it until it is accepted. */
    public void deliverEmail(MailboxHistory mailbox, Random random) {
        EmailKind kind = random.nextBoolean() ? EmailKind.STABLE : EmailKind.MISFILED;
        TestEmail email = TestEmail.generate("delivered" + deliveryCounter.incrementAndGet(), kind, random);
        long startNanos = System.nanoTime();
        Waits.waitUntil("a delivery to " + mailbox.address(), () -> {
            Attempt attempt = SmtpClient.send(pickFrontend(random), random.nextBoolean(), mailbox.address(), email);
            mailbox.attempts().add(attempt);
            boolean isAccepted = attempt.outcome() == Outcome.ACKNOWLEDGED;
            Outcome outcome = isAccepted ? Outcome.ACKNOWLEDGED : Outcome.UNKNOWN;
            Write write = new Write(Write.Verb.CREATE, "", Interval.endNow(startNanos), outcome, attempt.reply());
            mailbox.addEmail(email.subject(), kind, TestEmail.computeChecksum(email.body()), write);
            return isAccepted;
        });
    }

    /** Lists one folder after another, and adds the owner's keyword to a message after each pause. */
    public void runOwnerSession(MailboxHistory mailbox, int listingCount, Duration pause, Random random) {
        try (MailboxReader reader = new MailboxReader(mailbox)) {
            for (int count = 0; count < listingCount; count++) {
                Frontend frontend = pickFrontend(random);
                Listing listing = reader.listFolder(frontend, random.nextInt(3) == 0 ? "Archive" : "INBOX", random);
                Waits.sleep(pause);
                if (listing != null && random.nextBoolean()) {
                    addKeyword(mailbox, new MailboxWriter(mailbox, reader), frontend, listing, OWNER_KEYWORD, random);
                }
            }
        }
    }

    /** Adds {@code keyword} to some messages from the address {@code host}, and returns the outcome. */
    public Outcome runIntruder(MailboxHistory mailbox, String host, String keyword, Random random) {
        try (MailboxReader reader = new MailboxReader(mailbox, host)) {
            Frontend frontend = pickFrontend(random);
            Listing listing = reader.listFolder(frontend, "INBOX", random);
            return listing == null
                    ? Outcome.REFUSED
                    : addKeyword(mailbox, new MailboxWriter(mailbox, reader), frontend, listing, keyword, random);
        }
    }

    public void readEverything(MailboxHistory mailbox, Random random) {
        Waits.waitUntil("a complete read of " + mailbox.address(), () -> {
            try (MailboxReader reader = new MailboxReader(mailbox)) {
                reader.readEverything(pickFrontend(random));
                return true;
            }
        });
    }

    private Outcome addKeyword(
            MailboxHistory mailbox,
            MailboxWriter writer,
            Frontend frontend,
            Listing listing,
            String keyword,
            Random random) {
        List<Listing.Message> messages = new ArrayList<>(listing.messages());
        messages.removeIf(
                message -> message.noticeUndoId() != null || message.flags().contains(keyword));
        Collections.shuffle(messages, random);
        List<Listing.Message> targets = messages.stream()
                .limit(keyword.equals(OWNER_KEYWORD) ? 1 : MAX_MESSAGES_PER_WRITE)
                .toList();
        Write write = targets.isEmpty()
                ? null
                : writer.writeMessage(
                        frontend,
                        listing.folder(),
                        targets.stream().map(Listing.Message::uid).toList(),
                        Write.Verb.ADD_FLAG,
                        keyword);
        if (write == null) {
            return Outcome.REFUSED;
        }
        if (write.outcome() == Outcome.ACKNOWLEDGED || write.outcome() == Outcome.UNKNOWN) {
            Set<String> subjects =
                    targets.stream().map(Listing.Message::subject).collect(Collectors.toSet());
            getChanges(mailbox).add(AttributeChange.createWrite(keyword, 1, write.getApplyInterval(), subjects));
        }
        return write.outcome();
    }

    Frontend pickFrontend(Random random) {
        return frontends.get(random.nextInt(frontends.size()));
    }
}
