package org.mailrewind.bench.load;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.MailKind;

/** An email to be sent in one SMTP transaction, and its distinct recipients. */
record Transaction(List<MailboxRecord> recipients, MailKind kind) {
    static final int MEAN_LIST_RECIPIENTS = 25;

    private static final int MAX_RECIPIENTS = 100;

    /** Draws an email to a list, whose size is log-uniform from 2 to 100 unless {@code mailboxes} has too few. */
    static Transaction sampleList(
            Incident incident, Function<SplittableRandom, MailboxRecord> mailboxes, SplittableRandom random) {
        int recipientCount = (int) (2 * Math.pow((MAX_RECIPIENTS + 1) / 2.0, random.nextDouble()));
        List<MailboxRecord> recipients = Stream.generate(() -> mailboxes.apply(random))
                .limit(4L * recipientCount)
                .distinct()
                .limit(recipientCount)
                .toList();
        boolean mayChange = recipients.stream().allMatch(mailbox -> incident.getChangeProbability(mailbox.index()) > 0);
        return new Transaction(
                recipients,
                mayChange
                        ? incident.sampleKind(recipients.getFirst().index(), random)
                        : MailKind.sample(random, false));
    }
}
