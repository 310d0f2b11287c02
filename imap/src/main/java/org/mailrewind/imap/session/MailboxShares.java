package org.mailrewind.imap.session;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.login.Login;

/** Limits what the sessions of one mailbox use on this front-end. Thread-safe. */
public final class MailboxShares {
    private static final int MAX_CONCURRENT_SEARCH_COUNT = 2;

    private record Share(int sessionCount, Semaphore searchPermits) {}

    /** Sessions with an earlier password count apart, so that they cannot lock the owner out. */
    private record Key(String address, long epoch) {
        static Key of(Login login) {
            return new Key(login.getAddress(), login.getEpoch());
        }
    }

    private final int maxSessionCount;
    private final Map<Key, Share> sharesByKey = new ConcurrentHashMap<>();

    public MailboxShares(int maxSessionCount) {
        this.maxSessionCount = maxSessionCount;
    }

    /** Counts a session and returns its mailbox's search permits, or throws NO. */
    Semaphore addSession(Login login) {
        return sharesByKey
                .compute(Key.of(login), (_, existing) -> {
                    Share share = existing == null
                            ? new Share(0, new Semaphore(MAX_CONCURRENT_SEARCH_COUNT, true))
                            : existing;
                    if (share.sessionCount() >= maxSessionCount) {
                        throw ImapException.no("[LIMIT] The mailbox has " + maxSessionCount
                                + " open sessions; close one and try again");
                    }
                    return new Share(share.sessionCount() + 1, share.searchPermits());
                })
                .searchPermits();
    }

    void removeSession(Login login) {
        sharesByKey.computeIfPresent(
                Key.of(login),
                (_, share) ->
                        share.sessionCount() == 1 ? null : new Share(share.sessionCount() - 1, share.searchPermits()));
    }
}
