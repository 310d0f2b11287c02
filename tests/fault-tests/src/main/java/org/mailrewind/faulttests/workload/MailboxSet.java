package org.mailrewind.faulttests.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.faulttests.cluster.Digests;
import org.mailrewind.faulttests.history.MailboxHistory;

/**
 * The mailboxes of one round, by their traffic.
 *
 * @param interactive get mail, and have a user and readers. The first is the busiest.
 * @param unread get mail, and are first read at the end
 * @param background get occasional mail and visits. They share the busiest mailbox's shard, so that its leader has
 *     more mailboxes to replay than it has workers, and gives some to its followers.
 * @param dormant have no verb until each in turn gets one email, and are first read at the end
 * @param reconfigured have their subscriptions, password, quota and alias changed
 * @param bulk has one user, who writes to hundreds of messages at once
 * @param large can have more changes than one log entry holds, and its user writes without a pause
 * @param hijacked gets mail and has readers, and its only IMAP writer is an intruder
 * @param deleted is deleted before each undo, and read only at the end
 */
public record MailboxSet(
        List<MailboxHistory> interactive,
        List<MailboxHistory> unread,
        List<MailboxHistory> background,
        List<MailboxHistory> dormant,
        List<MailboxHistory> reconfigured,
        MailboxHistory bulk,
        MailboxHistory large,
        MailboxHistory hijacked,
        MailboxHistory deleted) {
    private static final int INTERACTIVE_COUNT = 24;
    private static final int COLOCATED_INTERACTIVE_COUNT = 6;
    private static final int RECONFIGURED_COUNT = 8;
    private static final int UNREAD_COUNT = 8;

    public static MailboxSet generate(String domain, int backgroundCount) {
        int prefix = computeIdPrefix("user0@" + domain);
        List<MailboxHistory> interactive = Stream.concat(
                        generateColocated("user", domain, prefix).limit(COLOCATED_INTERACTIVE_COUNT),
                        generateMailboxes("other", domain).limit(INTERACTIVE_COUNT - COLOCATED_INTERACTIVE_COUNT))
                .toList();
        return new MailboxSet(
                interactive,
                generateMailboxes("unread", domain).limit(UNREAD_COUNT).toList(),
                generateColocated("background", domain, prefix)
                        .limit(backgroundCount)
                        .toList(),
                generateMailboxes("dormant", domain).limit(backgroundCount).toList(),
                generateMailboxes("reconfigured", domain)
                        .limit(RECONFIGURED_COUNT)
                        .toList(),
                generateColocated("bulk", domain, prefix).findFirst().orElseThrow(),
                generateColocated("large", domain, prefix).findFirst().orElseThrow(),
                generateColocated("hijacked", domain, prefix).findFirst().orElseThrow(),
                generateColocated("deleted", domain, prefix).findFirst().orElseThrow());
    }

    public MailboxHistory getBusiest() {
        return interactive.getFirst();
    }

    /** Returns the mailboxes that get mail all the time, the busiest first. */
    List<MailboxHistory> listActive() {
        return Stream.of(interactive, unread, List.of(hijacked))
                .flatMap(List::stream)
                .toList();
    }

    public List<MailboxHistory> listAll() {
        return Stream.of(listActive(), background, dormant, reconfigured, List.of(bulk, large, deleted))
                .flatMap(List::stream)
                .toList();
    }

    private static Stream<MailboxHistory> generateMailboxes(String name, String domain) {
        return generateAddresses(name, domain).map(MailboxHistory::new);
    }

    private static Stream<MailboxHistory> generateColocated(String name, String domain, int prefix) {
        return generateAddresses(name, domain)
                .filter(address -> computeIdPrefix(address) == prefix)
                .map(MailboxHistory::new);
    }

    /** Even indexes are in {@code domain} and odd ones in a second domain. */
    private static Stream<String> generateAddresses(String name, String domain) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> name + index + (index % 2 == 0 ? "@" : "@second-") + domain);
    }

    /** A shard owns a range of address hashes, so equal first bytes nearly always mean the same shard. */
    private static int computeIdPrefix(String address) {
        return Digests.computeSha256(address.getBytes(UTF_8))[0];
    }
}
