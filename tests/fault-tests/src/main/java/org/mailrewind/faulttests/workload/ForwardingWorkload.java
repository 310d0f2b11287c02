package org.mailrewind.faulttests.workload;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Outcome;

/** Sends mail to mailboxes that forward it without a copy, and compares it with what the relay receives. */
public final class ForwardingWorkload implements AutoCloseable {
    private static final int MAILBOX_COUNT = 8;
    private static final Duration SENDER_PAUSE = Duration.ofMillis(400);

    private final AdminClient admin;
    private final RecordingRelay relay;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> senders = new ArrayList<>();
    private final Map<String, Long> expectedChecksums = new ConcurrentHashMap<>();
    private volatile boolean isStopping;

    public ForwardingWorkload(AdminClient admin, InetSocketAddress relayAddress) throws IOException {
        this.admin = admin;
        relay = new RecordingRelay(relayAddress);
    }

    public void startSenders(String roundName, List<Frontend> frontends) {
        List<String> addresses = IntStream.range(0, MAILBOX_COUNT)
                .mapToObj(index -> "user" + index + "@forwarding-" + roundName + ".example")
                .toList();
        admin.createMailboxes(addresses);
        for (String address : addresses) {
            admin.put(
                    "/mailboxes/" + address + "/scripts/forward",
                    Map.of("source", "redirect \"home@example.org\";", "activate", true));
            senders.add(threads.submit(() -> sendMail(address, frontends)));
        }
    }

    /** Stops the senders, and throws {@link ViolationException} if a forward is missing, damaged or repeated. */
    public void checkForwards() {
        isStopping = true;
        senders.forEach(Waits::awaitTask);
        Waits.waitUntil(
                Promise.FORWARDED_ONCE,
                "the relay to have " + expectedChecksums.size() + " intact forwards",
                () -> !expectedChecksums.isEmpty()
                        && relay.checksumsBySubject.entrySet().containsAll(expectedChecksums.entrySet()));
        waitForEmptyOutbox(admin);
        if (!relay.repeatedSubjects.isEmpty()) {
            throw new ViolationException(
                    Promise.FORWARDED_ONCE, "sent again after the answer was logged: " + relay.repeatedSubjects);
        }
    }

    public static void waitForEmptyOutbox(AdminClient admin) {
        Waits.waitUntil(
                Promise.FORWARDED_ONCE,
                "an empty outbox",
                () -> admin.get("/cluster").required("outbox_entries").asLong() == 0);
    }

    /** Misfiled mail is forwarded only on some timelines, so undos queue and withdraw it. */
    private void sendMail(String address, List<Frontend> frontends) {
        Random random = new Random(address.hashCode());
        for (int number = 0; !isStopping; number++) {
            TestEmail email = TestEmail.generate(
                    address.replace('@', '.') + number,
                    number % 2 == 0 ? EmailKind.STABLE : EmailKind.MISFILED,
                    random);
            Attempt attempt = SmtpClient.send(
                    frontends.get(random.nextInt(frontends.size())), random.nextBoolean(), address, email);
            if (attempt.outcome() == Outcome.ACKNOWLEDGED && email.kind() == EmailKind.STABLE) {
                expectedChecksums.put(email.subject(), TestEmail.computeChecksum(email.body()));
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
