package org.mailrewind.imap.session;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.mailrewind.imap.syntax.ImapException;

/** Limits what the sessions of one mailbox use on this front-end. Thread-safe. */
public final class MailboxShares {
    private static final int MAX_CONCURRENT_SEARCH_COUNT = 2;

    private record Share(int sessionCount, Semaphore searchPermits) {}

    private final int maxSessionCount;
    private final Map<String, Share> sharesByAddress = new ConcurrentHashMap<>();

    public MailboxShares(int maxSessionCount) {
        this.maxSessionCount = maxSessionCount;
    }

    /** Counts a session and returns its mailbox's search permits, or throws NO. */
    Semaphore addSession(String address) {
        return sharesByAddress
                .compute(address, (_, share) -> {
                    if (share == null) {
                        return new Share(1, new Semaphore(MAX_CONCURRENT_SEARCH_COUNT, true));
                    }
                    if (share.sessionCount() >= maxSessionCount) {
                        throw ImapException.no("[LIMIT] The mailbox has " + maxSessionCount
                                + " open sessions; close one and try again");
                    }
                    return new Share(share.sessionCount() + 1, share.searchPermits());
                })
                .searchPermits();
    }

    void removeSession(String address) {
        sharesByAddress.computeIfPresent(
                address,
                (_, share) ->
                        share.sessionCount() == 1 ? null : new Share(share.sessionCount() - 1, share.searchPermits()));
    }
}
