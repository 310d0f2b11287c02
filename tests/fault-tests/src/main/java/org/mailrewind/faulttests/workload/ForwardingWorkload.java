package org.mailrewind.faulttests.workload;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.Outcome;

/** Sends mail to mailboxes that forward it without a copy, and compares it with what the relay receives or refuses. */
public final class ForwardingWorkload implements AutoCloseable {
    private static final int ACCEPTED_MAILBOX_COUNT = 8;
    private static final int REFUSED_MAILBOX_COUNT = 2;
    private static final Duration SENDER_PAUSE = Duration.ofMillis(400);

    private record Forward(long checksum, long startNanos) {}

    /** @param forwardsBySubject the acknowledged emails that every timeline forwards */
    private record Forwarder(
            String address, boolean isRefused, long initialUidValidity, Map<String, Forward> forwardsBySubject) {}

    private final AdminClient admin;
    private final RecordingRelay relay;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> senders = new ArrayList<>();
    private final List<Forwarder> forwarders = new ArrayList<>();
    private volatile boolean isStopping;

    public ForwardingWorkload(AdminClient admin, InetSocketAddress relayAddress) throws IOException {
        this.admin = admin;
        relay = new RecordingRelay(relayAddress);
    }

    public void startSenders(String roundName, List<Frontend> frontends) {
        List<String> addresses = IntStream.range(0, ACCEPTED_MAILBOX_COUNT + REFUSED_MAILBOX_COUNT)
                .mapToObj(index -> "user" + index + "@forwarding-" + roundName + ".example")
                .toList();
        admin.createMailboxes(addresses);
        for (String address : addresses) {
            AtomicLong uidValidity = new AtomicLong();
            Waits.waitUntil("a read of " + address, () -> {
                uidValidity.set(listInbox(frontends.getFirst(), address).uidValidity());
                return true;
            });
            Forwarder forwarder = new Forwarder(
                    address, forwarders.size() >= ACCEPTED_MAILBOX_COUNT, uidValidity.get(), new ConcurrentHashMap<>());
            forwarders.add(forwarder);
            String target = forwarder.isRefused() ? RecordingRelay.UNKNOWN_RECIPIENT : "home@example.org";
            admin.put(
                    "/mailboxes/" + address + "/scripts/forward",
                    Map.of("source", "redirect \"" + target + "\";", "activate", true));
            senders.add(threads.submit(() -> sendMail(forwarder, frontends)));
        }
    }

    /**
     * Stops the senders, and throws {@link ViolationException} if a forward is missing, damaged or repeated, or if INBOX does
     * not have a refused one exactly once.
     *
     * @param forcedRecoveries only these may end a queued forward, which must then be in INBOX
     */
    public void checkForwards(Frontend frontend, List<Interval> forcedRecoveries) {
        isStopping = true;
        senders.forEach(Waits::awaitTask);
        for (Forwarder forwarder : forwarders) {
            Waits.waitUntil(
                    Promise.FORWARDED_ONCE,
                    "the " + forwarder.forwardsBySubject().size() + " forwards of " + forwarder.address()
                            + " to be intact at the relay, or once in INBOX if they were not to be sent",
                    () -> hasAllForwards(forwarder, listInbox(frontend, forwarder.address()), forcedRecoveries));
        }
        if (forwarders.stream()
                        .filter(forwarder -> !forwarder.forwardsBySubject().isEmpty())
                        .map(Forwarder::isRefused)
                        .distinct()
                        .count()
                < 2) {
            throw new ViolationException(Promise.FORWARDED_ONCE, "no accepted or no refused forward was checked");
        }
        waitForEmptyOutbox(admin);
        if (!relay.repeatedSubjects.isEmpty()) {
            throw new ViolationException(
                    Promise.FORWARDED_ONCE, "sent again after the answer was logged: " + relay.repeatedSubjects);
        }
    }

    /** A recovery ends only earlier deliveries' forwards, and only on a shard that may have lost entries, which renews UIDVALIDITY. */
    private boolean hasAllForwards(Forwarder forwarder, Listing inbox, List<Interval> forcedRecoveries) {
        List<String> subjects =
                inbox.messages().stream().map(Listing.Message::subject).toList();
        boolean hasLossyGap = inbox.uidValidity() != forwarder.initialUidValidity();
        return forwarder.forwardsBySubject().entrySet().stream().allMatch(email -> {
            Forward forward = email.getValue();
            boolean mayBeUnsent = forwarder.isRefused()
                    || (hasLossyGap
                            && forcedRecoveries.stream()
                                    .anyMatch(recovery -> forward.startNanos() < recovery.endNanos()));
            return Long.valueOf(forward.checksum()).equals(relay.checksumsBySubject.get(email.getKey()))
                    || (mayBeUnsent && Collections.frequency(subjects, email.getKey()) == 1);
        });
    }

    private static Listing listInbox(Frontend frontend, String address) throws IOException {
        try (ImapClient session = new ImapClient(frontend, address, null)) {
            return session.listFolder("INBOX", true, false, true);
        }
    }

    public static void waitForEmptyOutbox(AdminClient admin) {
        Waits.waitUntil(
                Promise.FORWARDED_ONCE,
                "an empty outbox",
                () -> admin.get("/cluster").required("outbox_entries").asLong() == 0);
    }

    /** Misfiled mail is forwarded only on some timelines, so undos queue and withdraw it. */
    private void sendMail(Forwarder forwarder, List<Frontend> frontends) {
        String address = forwarder.address();
        Random random = new Random(address.hashCode());
        for (int number = 0; !isStopping; number++) {
            TestEmail email = TestEmail.generate(
                    address.replace('@', '.') + number,
                    number % 2 == 0 ? EmailKind.STABLE : EmailKind.MISFILED,
                    random);
            Attempt attempt = SmtpClient.send(
                    frontends.get(random.nextInt(frontends.size())), random.nextBoolean(), address, email);
            if (attempt.outcome() == Outcome.ACKNOWLEDGED && email.kind() == EmailKind.STABLE) {
                forwarder
                        .forwardsBySubject()
                        .put(
                                email.subject(),
                                new Forward(
                                        TestEmail.computeChecksum(email.body()),
                                        attempt.interval().startNanos()));
            }
            Waits.sleep(SENDER_PAUSE);
        }
    }

    @Override
    public void close() throws IOException {
        isStopping = true;
        threads.shutdownNow();
        relay.close();
    }
}
