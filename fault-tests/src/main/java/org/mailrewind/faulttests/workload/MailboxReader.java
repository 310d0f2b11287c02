package org.mailrewind.faulttests.workload;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;

/** Reads one mailbox through any front-end, keeping a session with each, and records the results. Not thread-safe. */
final class MailboxReader implements Closeable {
    static final List<String> FOLDERS = List.of("INBOX", "Junk", "Archive", "Sent", "Drafts");

    private final MailboxHistory history;
    private final Map<Frontend, ImapClient> sessions = new HashMap<>();

    MailboxReader(MailboxHistory history) {
        this.history = history;
    }

    ImapClient getSession(Frontend frontend) throws IOException {
        ImapClient session = sessions.get(frontend);
        if (session == null) {
            session = new ImapClient(frontend, history.address());
            sessions.put(frontend, session);
        }
        return session;
    }

    void closeSession(Frontend frontend) {
        Optional.ofNullable(sessions.remove(frontend)).ifPresent(ImapClient::close);
    }

    /** Lists a folder during the workload. Returns null if the read failed. */
    @Nullable
    Listing listFolder(Frontend frontend, String folder, Random random) {
        long startNanos = System.nanoTime();
        boolean staleSession = sessions.containsKey(frontend);
        try {
            Listing listing =
                    getSession(frontend).listFolder(folder, random.nextInt(3) == 0, random.nextInt(20) == 0, false);
            history.listings().add(listing);
            return listing;
        } catch (IOException e) {
            closeSession(frontend);
            // An earlier fault may have closed the session, which says nothing about availability now.
            if (staleSession && e.getClass() != IOException.class) {
                return listFolder(frontend, folder, random);
            }
            history.attempts().add(new Attempt(false, Interval.endNow(startNanos), Outcome.REFUSED, e.toString()));
            return null;
        }
    }

    /** Reads every folder, body and notice after the writers have stopped. */
    void readEverything(Frontend frontend) throws IOException {
        ImapClient session = getSession(frontend);
        for (String folder : FOLDERS) {
            Listing listing = session.listFolder(folder, true, true, true);
            history.listings().add(listing);
            for (Listing.Message message : listing.messages()) {
                if (message.noticeUndoId() != null && folder.equals("INBOX")) {
                    history.notices().add(session.fetchNotice(message.uid()));
                }
            }
        }
    }

    @Override
    public void close() {
        sessions.values().forEach(ImapClient::close);
    }
}
