package org.mailrewind.faulttests.workload;

import java.io.Closeable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.EmailHistory;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Write;

/** The only client of one mailbox. It appends a batch of emails, and then names all of them in each write. */
final class BulkUser implements Closeable {
    private static final Duration WRITE_PAUSE = Duration.ofMillis(500);
    private static final List<Integer> BATCH_SIZES = List.of(100, Write.MAX_ATOMIC_MESSAGE_COUNT + 100);

    private record Step(String folder, Write.Verb verb, String argument) {}

    private static final List<Step> STEPS = List.of(
            new Step("INBOX", Write.Verb.ADD_FLAG, "red"),
            new Step("INBOX", Write.Verb.MOVE, "Archive"),
            new Step("Archive", Write.Verb.ADD_FLAG, "\\Seen"),
            new Step("Archive", Write.Verb.COPY, "Drafts"),
            new Step("Archive", Write.Verb.REMOVE_FLAG, "red"),
            new Step("Archive", Write.Verb.MOVE, "Sent"),
            new Step("Sent", Write.Verb.ADD_FLAG, MailboxWriter.DELETED),
            new Step("Sent", Write.Verb.EXPUNGE, ""));

    private final MailboxReader reader;
    private final MailboxWriter writer;
    private final Random random;
    private final Map<String, EmailHistory> batchBySubject = new HashMap<>();
    private int batchCount;
    private int stepIndex;

    BulkUser(MailboxHistory history, Random random) {

        this.random = random;
        reader = new MailboxReader(history);
        writer = new MailboxWriter(history, reader);
    }

    void performAction(Frontend frontend) {
        if (batchBySubject.size() < BATCH_SIZES.get(batchCount % BATCH_SIZES.size())) {
            EmailHistory email = writer.appendEmail(frontend, EmailKind.APPENDED, random);
            if (email != null && email.isFullyAcknowledged()) {
                batchBySubject.put(email.subject(), email);
            }
            return;
        }
        Step step = STEPS.get(stepIndex);
        Listing listing = reader.listFolder(frontend, step.folder(), random);
        if (listing == null) {
            return;
        }
        List<Long> uids = listing.messages().stream()
                .filter(message -> batchBySubject.containsKey(message.subject()))
                .map(Listing.Message::uid)
                .toList();
        // A fault that begins in this pause meets the write instead of the listing.
        Waits.sleep(WRITE_PAUSE);
        Write write = writer.writeMessage(frontend, step.folder(), uids, step.verb(), step.argument());
        if (write == null) {
            return;
        }
        batchBySubject.values().forEach(email -> email.writes().add(write));
        if (++stepIndex == STEPS.size() || write.outcome() != Outcome.ACKNOWLEDGED) {
            batchBySubject.clear();
            batchCount++;
            stepIndex = 0;
        }
    }

    @Override
    public void close() {
        reader.close();
    }
}
