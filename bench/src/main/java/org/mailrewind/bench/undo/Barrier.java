package org.mailrewind.bench.undo;

import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.time.Instant;
import org.mailrewind.bench.session.CommandRunner;
import org.mailrewind.bench.session.ImapConnection;
import org.mailrewind.bench.session.ProtocolService;

/**
 * Synchronizes the load processes through the cluster itself: each subscribes a shared mailbox to the name {@code
 * STAGE-PARTITION}, and waits until the stage has a name for every partition. Subscribing is idempotent.
 */
final class Barrier {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final ProtocolService service;
    private final String address;
    private final Partition partition;

    Barrier(ProtocolService service, String address, Partition partition) {
        this.service = service;
        this.address = address;
        this.partition = partition;
    }

    /** Returns once every partition has reached {@code stage}, which must be a new name in this incident. */
    void await(String stage) throws IOException {
        if (partition.count() == 1) {
            return;
        }
        Instant deadline = Instant.now().plus(TIMEOUT);
        IOException lastFailure = null;
        while (Instant.now().isBefore(deadline)) {
            try (ImapConnection connection = service.openImapConnection(address)) {
                connection.execute("SUBSCRIBE " + stage + "-" + partition.index());
                while (Instant.now().isBefore(deadline)) {
                    // One response for each name, and the tagged OK.
                    if (connection.execute("LSUB \"\" \"" + stage + "-*\"").size() > partition.count()) {
                        return;
                    }
                    CommandRunner.sleep(POLL_INTERVAL);
                }
            } catch (ProtocolException e) {
                throw e;
            } catch (IOException e) {
                lastFailure = e;
                CommandRunner.sleep(POLL_INTERVAL);
            }
        }
        throw new IOException(
                "Not all " + partition.count() + " partitions reached the stage " + stage + " within "
                        + TIMEOUT.toMinutes() + " minutes. Check the output of the other load processes.",
                lastFailure);
    }
}
