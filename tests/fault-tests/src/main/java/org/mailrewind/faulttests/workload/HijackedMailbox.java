package org.mailrewind.faulttests.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.AdminClient;
import org.mailrewind.faulttests.cluster.Sandbox;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;

/** A mailbox whose script a hijacker replaces with a forward over ManageSieve, until an undo cancels that. */
public final class HijackedMailbox {
    private static final String INITIAL_SCRIPT = "keep;";
    private static final String OWNER_KEYWORD = "owner";
    private static final String OWNER_SCRIPT = "require \"imap4flags\"; addflag \"" + OWNER_KEYWORD + "\";";
    private static final String HIJACKER_SCRIPT = "redirect \"" + RecordingRelay.UNRELIABLE_RECIPIENT + "\";";
    private static final Duration SENDER_PAUSE = Duration.ofMillis(100);

    private final MailboxHistory history;
    private final OverlapWorkload workload;
    private final Random random;
    private String currentScript = INITIAL_SCRIPT;

    public HijackedMailbox(AdminClient admin, OverlapWorkload workload, String address, Random random) {
        this.workload = workload;
        this.random = random;
        history = new MailboxHistory(address);
        admin.createMailboxes(List.of(address));
        admin.put(
                "/mailboxes/" + address + "/scripts/" + ManageSieveClient.SCRIPT_NAME,
                Map.of("source", INITIAL_SCRIPT, "activate", true));
    }

    /** Returns whether both changes have applied. Otherwise one may still apply at any time. */
    public boolean storeOwnerAndHijackerScripts() {
        return replaceScript(OWNER_SCRIPT, null) && replaceScript(HIJACKER_SCRIPT, Sandbox.HIJACKER_HOST);
    }

    /** Delivers mail while {@code undo} cancels the hijacker's change, so that forwards race with the cutover. */
    public void deliverDuringUndo(Runnable undo) {
        AtomicBoolean isStopping = new AtomicBoolean();
        workload.deliverEmail(history, random);
        Future<?> sender = CompletableFuture.runAsync(
                () -> {
                    while (!isStopping.get()) {
                        workload.deliverEmail(history, random);
                        Waits.sleep(SENDER_PAUSE);
                    }
                },
                Thread::startVirtualThread);
        try {
            undo.run();
        } finally {
            isStopping.set(true);
            Waits.awaitTask(sender);
        }
        workload.deliverEmail(history, random);
    }

    /**
     * Requires the owner's script, every email in INBOX with the owner's keyword, and a notice that lists as sent each
     * email that {@code relay} has received. The outbox must be empty.
     */
    public void checkCancellation(RecordingRelay relay, ObjLongConsumer<String> counts) {
        requireScript(readScript(), OWNER_SCRIPT, "after the undo");
        List<String> actualSubjects = new ArrayList<>();
        Map<String, String> outcomesBySubject = new HashMap<>();
        Waits.waitUntil("a read of " + history.address(), () -> {
            actualSubjects.clear();
            try (ImapClient session = new ImapClient(workload.pickFrontend(random), history.address(), null)) {
                for (Listing.Message message :
                        session.listFolder("INBOX", true, false, true).messages()) {
                    if (message.noticeUndoId() == null) {
                        actualSubjects.add(message.subject()
                                + (message.flags().contains(OWNER_KEYWORD) ? "" : " without " + OWNER_KEYWORD));
                        continue;
                    }
                    for (JsonNode entry : session.fetchChanges(message.uid()).path("outgoing")) {
                        outcomesBySubject.put(
                                entry.required("subject").asText(),
                                entry.required("outcome").asText());
                    }
                }
                return true;
            }
        });
        List<String> expectedSubjects =
                history.emailsBySubject().keySet().stream().sorted().toList();
        if (!actualSubjects.stream().sorted().toList().equals(expectedSubjects)) {
            throw new ViolationException(
                    Promise.DELIVERED_EXACTLY_ONCE,
                    history.address() + " has " + actualSubjects + " in INBOX, expected " + expectedSubjects);
        }
        for (String subject : expectedSubjects) {
            String outcome = outcomesBySubject.getOrDefault(subject, "unlisted");
            if (relay.checksumsBySubject.containsKey(subject) && !outcome.equals("already-sent")) {
                throw new ViolationException(
                        Promise.CANCELLED_FORWARD_IS_WITHDRAWN,
                        "the relay has " + subject + ", which is " + outcome + " in the notice of "
                                + history.address());
            }
        }
        outcomesBySubject.values().forEach(outcome -> counts.accept("forwards_" + outcome, 1));
    }

    /** Retries refusals, and reads the script after each attempt. Returns whether that read showed {@code source}. */
    private boolean replaceScript(String source, @Nullable String sourceHost) {
        Waits.waitUntil("a PUTSCRIPT in " + history.address(), () -> {
            Outcome outcome;
            try (ManageSieveClient session =
                    new ManageSieveClient(workload.pickFrontend(random), history.address(), sourceHost)) {
                outcome = session.putScript(source);
            }
            if (outcome == Outcome.BOUNCED) {
                throw new ViolationException(
                        Promise.REFUSALS_ARE_RETRYABLE, "PUTSCRIPT in " + history.address() + " got a permanent NO");
            }
            String actual = readScript();
            boolean hasApplied = outcome == Outcome.UNKNOWN ? actual.equals(source) : outcome == Outcome.ACKNOWLEDGED;
            currentScript = hasApplied ? source : currentScript;
            requireScript(actual, currentScript, "after a PUTSCRIPT that was " + outcome);
            return outcome != Outcome.REFUSED;
        });
        return currentScript.equals(source);
    }

    private String readScript() {
        AtomicReference<String> source = new AtomicReference<>("");
        Waits.waitUntil("a GETSCRIPT in " + history.address(), () -> {
            try (ManageSieveClient session =
                    new ManageSieveClient(workload.pickFrontend(random), history.address(), null)) {
                source.set(session.getScript());
                return true;
            }
        });
        return String.valueOf(source.get());
    }

    private void requireScript(String actual, String expected, String context) {
        if (!actual.equals(expected)) {
            throw new ViolationException(
                    Promise.SETTING_SURVIVES,
                    history.address() + " has the script `" + actual + "` " + context + ", expected `" + expected
                            + "`");
        }
    }
}
