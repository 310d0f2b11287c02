package org.mailrewind.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.VerbApiService;

/** Gives some mailboxes a Sieve script. It changes no verdict, so releases without users' scripts get the same mailboxes. */
public final class UserScripts {
    private static final int CONCURRENCY = 64;

    private UserScripts() {}

    /** Selects {@code percent} of the mailboxes, evenly spaced from the busiest to the quietest. */
    public static void activateScripts(
            VerbApiService service, Incident incident, List<MailboxRecord> mailboxes, int percent) throws IOException {
        String template;
        try (InputStream input = Objects.requireNonNull(Incident.class.getResourceAsStream("user.sieve"))) {
            template = new String(input.readAllBytes(), UTF_8);
        }
        int[] indexes = mailboxes.stream()
                .mapToInt(MailboxRecord::index)
                .filter(index -> (index * (long) percent + 50) % 100 < percent)
                .toArray();
        LatencyRecorder recorder = LatencyRecorder.createForFailures();
        Workers.runEach(
                indexes.length,
                CONCURRENCY,
                taskIndex -> service.activateScript(
                        incident.getAddress(indexes[taskIndex]),
                        template.replace("${MAILBOX_INDEX}", Integer.toString(indexes[taskIndex])),
                        new CommandRunner(recorder)));
    }
}
