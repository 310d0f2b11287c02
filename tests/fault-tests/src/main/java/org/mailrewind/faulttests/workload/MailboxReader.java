package org.mailrewind.faulttests.workload;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.FolderList;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Search;

/** Reads one mailbox through any front-end, keeping a session with each, and records the results. Not thread-safe. */
final class MailboxReader implements Closeable {
    static final List<String> FOLDERS = List.of("INBOX", "Junk", "Archive", "Sent", "Drafts", "Trash");

    private final MailboxHistory history;
    private final @Nullable String sourceHost;
    private final Map<Frontend, ImapClient> sessions = new HashMap<>();

    MailboxReader(MailboxHistory history) {
        this(history, null);
    }

    /** @param sourceHost the local address of the sessions, or null for the default */
    MailboxReader(MailboxHistory history, @Nullable String sourceHost) {
        this.history = history;
        this.sourceHost = sourceHost;
    }

    ImapClient getSession(Frontend frontend) throws IOException {
        ImapClient session = sessions.get(frontend);
        if (session == null) {
            session = new ImapClient(frontend, history.address(), sourceHost);
            sessions.put(frontend, session);
        }
        return session;
    }

    boolean hasJustFetchedBody(Frontend frontend, long uid) {
        ImapClient session = sessions.get(frontend);
        return session != null && session.hasJustFetchedBody(uid);
    }

    void closeSession(Frontend frontend) {
        Optional.ofNullable(sessions.remove(frontend)).ifPresent(ImapClient::close);
    }

    /**
     * Records a failed read and closes its session. A connection may have broken at any time since its last reply, so
     * without a refusal the attempt starts there: a fault before an undo does not count against that undo.
     */
    void recordFailure(Frontend frontend, long startNanos, IOException failure) {
        ImapClient session = sessions.get(frontend);
        long earliestNanos = session == null || failure instanceof ImapClient.RefusalException
                ? startNanos
                : Math.min(startNanos, session.getLastReplyNanos());
        history.attempts().add(new Attempt(false, Interval.endNow(earliestNanos), Outcome.REFUSED, failure.toString()));
        closeSession(frontend);
    }

    /** Lists a folder during the workload. Returns null if the read failed. */
    @Nullable
    Listing listFolder(Frontend frontend, String folder, Random random) {
        long startNanos = System.nanoTime();
        try {
            Listing listing =
                    getSession(frontend).listFolder(folder, random.nextInt(3) == 0, random.nextInt(20) == 0, false);
            history.listings().add(listing);
            return listing;
        } catch (IOException e) {
            recordFailure(frontend, startNanos, e);
            return null;
        }
    }

    /** Lists the folder names during the workload. */
    void listFolderNames(Frontend frontend) {
        long startNanos = System.nanoTime();
        try {
            history.folderLists().add(getSession(frontend).listFolderNames());
        } catch (IOException e) {
            recordFailure(frontend, startNanos, e);
        }
    }

    /** Searches {@code folder} for the email {@code subject} with {@code flag}. */
    void searchFolder(Frontend frontend, String folder, String subject, String flag) {
        long startNanos = System.nanoTime();
        try {
            ImapClient session = getSession(frontend);
            session.ensureSelected(folder);
            session.requireOk("NOOP");
            String flagKey = flag.startsWith("\\") ? flag.substring(1) : "KEYWORD " + flag;
            int matchCount = session.searchUids(flagKey + " HEADER Message-ID \"<" + subject + "@\"")
                    .size();
            history.searches()
                    .add(new Search(folder, frontend.name(), Interval.endNow(startNanos), subject, flag, matchCount));
        } catch (IOException e) {
            recordFailure(frontend, startNanos, e);
        }
    }

    /** Reads every folder, body and notice after the writers have stopped. */
    void readEverything(Frontend frontend) throws IOException {
        ImapClient session = getSession(frontend);
        FolderList folders = session.listFolderNames();
        history.folderLists().add(folders);
        for (String folder : folders.names()) {
            Listing listing = session.listFolder(folder, true, true, true);
            history.listings().add(listing);
            for (Listing.Message message : listing.messages()) {
                if (message.noticeUndoId() != null && folder.equals("INBOX")) {
                    (message.isFollowUp() ? history.followUps() : history.notices())
                            .add(session.fetchNotice(message.uid()));
                }
            }
        }
    }

    @Override
    public void close() {
        sessions.values().forEach(ImapClient::close);
    }
}
