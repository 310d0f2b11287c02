package org.mailrewind.faulttests.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.check.ViolationException;
import org.mailrewind.faulttests.check.Waits;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;

/**
 * Follows one folder by IDLE, and records its cache as a listing after each change. It never fetches a cached message
 * again, and does not leave IDLE to poll, so a lost notification or response stays visible.
 */
final class IdleClient {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
    private static final int MAX_FETCHES_OF_ONE_MESSAGE = 50;
    private static final int MAX_RESPONSE_DELAY_MILLIS = 1000;

    private final MailboxHistory history;
    private final Frontend frontend;
    private final String folder;
    private final Random random;
    private final BooleanSupplier stopping;
    private final SequenceCache cache = new SequenceCache();

    IdleClient(MailboxHistory history, Frontend frontend, String folder, Random random, BooleanSupplier stopping) {
        this.history = history;
        this.frontend = frontend;
        this.folder = folder;
        this.random = random;
        this.stopping = stopping;
    }

    /** Returns when the connection fails, or when the workload is stopping and the cache equals a fresh read. */
    void runSession() {
        try (ImapClient session = new ImapClient(frontend, history.address(), null);
                MailboxReader reader = new MailboxReader(history)) {
            if (random.nextBoolean()) {
                session.requireOk("ENABLE QRESYNC");
            }
            ImapClient.Selection selection = session.selectFolder(folder, "");
            selection.responses().forEach(cache::applyResponse);
            do {
                updateCache(session, selection);
            } while (awaitChange(session, selection, reader));
        } catch (IOException _) {
            // The readers of the same mailbox and front-end record the failures that P6 forbids.
        }
    }

    /** Repeats refused commands, so that the session and its cache outlast a failover. */
    private void updateCache(ImapClient session, ImapClient.Selection selection) throws IOException {
        long lastUnfetchedUid = 0;
        int fetchCount = 0;
        while (true) {
            long startNanos = System.nanoTime();
            ImapClient.Reply reply = session.execute("NOOP");
            reply.responses().forEach(cache::applyResponse);
            if (reply.isOk() && !cache.isComplete()) {
                reply = session.execute(ImapClient.formatFetch(cache.getFirstUnfetchedUid() + ":4294967295", false));
                reply.responses().forEach(cache::applyResponse);
            }
            if (reply.isOk() && cache.isComplete()) {
                recordCache(selection, startNanos);
                return;
            }
            if (reply.isOk()) {
                fetchCount = cache.getFirstUnfetchedUid() == lastUnfetchedUid ? fetchCount + 1 : 1;
                lastUnfetchedUid = cache.getFirstUnfetchedUid();
                if (fetchCount > MAX_FETCHES_OF_ONE_MESSAGE) {
                    throw new ViolationException(
                            Promise.CLIENT_CACHE_CONVERGES,
                            folder + " of " + history.address() + " has a message at or above UID " + lastUnfetchedUid
                                    + " that is neither returned nor expunged");
                }
            }
            if (stopping.getAsBoolean()) {
                throw new IOException("the workload stopped before the cache was complete: " + reply.status());
            }
            Waits.sleep(RETRY_PAUSE);
        }
    }

    /** Stays in IDLE until a change is reported. Returns false if the session is to end instead. */
    private boolean awaitChange(ImapClient session, ImapClient.Selection selection, MailboxReader reader)
            throws IOException {
        String tag = session.sendCommand("IDLE");
        Interval firstDifferentRead = null;
        while (true) {
            ImapResponse response = session.pollResponse(SILENCE_TIMEOUT);
            if (response != null) {
                if (response.text().startsWith(tag)) {
                    throw new ImapClient.RefusalException("IDLE got " + response.text());
                }
                if (cache.applyResponse(response)) {
                    Waits.sleep(Duration.ofMillis(random.nextInt(MAX_RESPONSE_DELAY_MILLIS)));
                    session.endIdle(tag).responses().forEach(cache::applyResponse);
                    return true;
                }
                continue;
            }
            Listing fresh = reader.listFolder(frontend, folder, random);
            if (fresh != null && matchesCache(fresh)) {
                firstDifferentRead = null;
            } else if (fresh != null && firstDifferentRead == null) {
                firstDifferentRead = fresh.interval();
            }
            if (firstDifferentRead == null) {
                if (stopping.getAsBoolean()) {
                    return false;
                }
                continue;
            }
            Interval delay = Interval.endNow(firstDifferentRead.endNanos());
            history.idleDelays().add(delay);
            if (delay.toDuration().compareTo(Waits.TIMEOUT) > 0) {
                // The reply to DONE proves that the connection worked. Its responses came too late to count.
                session.endIdle(tag);
                recordCache(selection, delay.startNanos() + 1);
                return false;
            }
        }
    }

    private boolean matchesCache(Listing listing) {
        return mapFlagsByUid(listing.messages()).equals(mapFlagsByUid(cache.listFetchedMessages()));
    }

    private static Map<Long, Set<String>> mapFlagsByUid(List<Listing.Message> messages) {
        return messages.stream().collect(Collectors.toMap(Listing.Message::uid, Listing.Message::flags));
    }

    private void recordCache(ImapClient.Selection selection, long startNanos) {
        history.listings()
                .add(new Listing(
                        folder,
                        frontend.name(),
                        Interval.endNow(startNanos),
                        selection.uidValidity(),
                        0,
                        false,
                        cache.listFetchedMessages(),
                        Listing.Source.IDLE));
    }
}
