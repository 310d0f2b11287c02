package org.mailrewind.faulttests.workload;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;

/**
 * Caches one folder across connections, and asks only for the changes since its last MODSEQ, as in RFC 7162. It records
 * the cache as a listing after each connection.
 */
final class ResyncClient {
    private final MailboxHistory history;
    private final String folder;
    private final NavigableMap<Long, Listing.Message> messagesByUid = new TreeMap<>();
    private final Set<Long> unfetchedUids = new TreeSet<>();
    private long uidValidity;
    private long modSeq;

    ResyncClient(MailboxHistory history, String folder) {
        this.history = history;
        this.folder = folder;
    }

    /** After a failure {@code modSeq} is unchanged, so the next call gets the same changes again. */
    void synchronizeCache(Frontend frontend, boolean preferQresync) {
        long startNanos = System.nanoTime();
        boolean qresync = preferQresync && modSeq > 0;
        unfetchedUids.clear();
        try (ImapClient session = new ImapClient(frontend, history.address(), null)) {
            ImapClient.Selection selection = qresync ? selectWithQresync(session) : selectWithCondstore(session);
            if (modSeq > 0 && selection.uidValidity() != uidValidity) {
                // The next call starts with an empty cache, and records the new value for UidChecker.
                messagesByUid.clear();
                modSeq = 0;
                return;
            }
            if (!unfetchedUids.isEmpty()) {
                String uidSet = unfetchedUids.stream().map(String::valueOf).collect(Collectors.joining(","));
                applyResponses(session.fetchMessages(uidSet, false), selection);
            }
            // A message that is expunged during SELECT gets no FETCH response, and its VANISHED is held back.
            applyResponses(
                    session.requireOk("NOOP").responses().stream()
                            .filter(ImapResponse::isVanished)
                            .toList(),
                    selection);
            uidValidity = selection.uidValidity();
            modSeq = selection.highestModSeq();
            history.listings()
                    .add(new Listing(
                            folder,
                            frontend.name(),
                            Interval.endNow(startNanos),
                            uidValidity,
                            selection.uidNext(),
                            false,
                            List.copyOf(messagesByUid.values()),
                            qresync ? Listing.Source.QRESYNC : Listing.Source.CONDSTORE));
        } catch (IOException e) {
            history.attempts().add(new Attempt(false, Interval.endNow(startNanos), Outcome.REFUSED, e.toString()));
        }
    }

    private ImapClient.Selection selectWithQresync(ImapClient session) throws IOException {
        session.requireOk("ENABLE QRESYNC");
        ImapClient.Selection selection =
                session.selectFolder(folder, " (QRESYNC (" + uidValidity + " " + modSeq + "))");
        applyResponses(selection.responses(), selection);
        return selection;
    }

    private ImapClient.Selection selectWithCondstore(ImapClient session) throws IOException {
        ImapClient.Selection selection = session.selectFolder(folder, " (CONDSTORE)");
        String modifier = modSeq == 0 ? "" : " (CHANGEDSINCE " + modSeq + ")";
        applyResponses(session.requireOk("UID FETCH 1:* (FLAGS)" + modifier).responses(), selection);
        messagesByUid.keySet().retainAll(session.searchUids("ALL"));
        return selection;
    }

    /** Messages that arrived after {@code selection} are left to the next connection. */
    private void applyResponses(List<ImapResponse> responses, ImapClient.Selection selection) {
        for (ImapResponse response : responses) {
            if (response.isVanished()) {
                response.parseVanishedUids().forEach(messagesByUid::remove);
            } else if (response.hasHeader()) {
                messagesByUid.put(response.parseUid(), response.parseMessage(false));
            } else if (response.hasFlags() && response.parseUid() < selection.uidNext()) {
                long uid = response.parseUid();
                if (messagesByUid.computeIfPresent(uid, (_, message) -> message.withFlags(response.parseFlags()))
                        == null) {
                    unfetchedUids.add(uid);
                }
            }
        }
    }
}
