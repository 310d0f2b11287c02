package org.mailrewind.imap.session;

import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.OverloadedException;

/** What one session holds of its front-end's memory, spool space and per-mailbox limits. */
public final class SessionResources implements AutoCloseable {
    /** A command's bytes are held as a line, as strings, and as the tables of search keys. */
    private static final int MEMORY_PER_COMMAND_BYTE = 8;

    private final MailboxShares shares;
    private final MemoryAccount commandMemory = new MemoryAccount(SessionResources.class);
    private final PageMemory pages = new PageMemory();
    private final SectionCache sectionCache;
    private @Nullable Login login;
    private @Nullable Semaphore searchPermits;

    SessionResources(Session.Services services, Transport transport) {
        this.shares = services.mailboxShares();
        this.sectionCache = new SectionCache(transport, services.sectionExpiryInterval());
    }

    /** Counts the session towards its mailbox's limit, or throws NO. */
    void joinMailbox(Login newLogin) {
        searchPermits = shares.addSession(newLogin);
        login = newLogin;
    }

    /** Covers a command of {@code sizeBytes} until it ends, or throws {@link OverloadedException}. */
    public void holdCommand(int sizeBytes) {
        commandMemory.raiseTo((long) sizeBytes * MEMORY_PER_COMMAND_BYTE);
    }

    /** Returns a new account that counts towards the mailbox's share of the budget. */
    public MemoryAccount openAccount() {
        return new MemoryAccount(getMemoryOwner());
    }

    public Object getMemoryOwner() {
        return Objects.requireNonNull(login, "the session is not authenticated").getAddress();
    }

    /** A search holds one permit while it examines an email. */
    public Semaphore getSearchPermits() {
        return Objects.requireNonNull(searchPermits, "the session is not authenticated");
    }

    public PageMemory getPages() {
        return pages;
    }

    public SectionCache getSectionCache() {
        return sectionCache;
    }

    public void endCommand() {
        commandMemory.close();
        pages.close();
    }

    /** Call it once, when the session ends. */
    @Override
    public void close() {
        endCommand();
        if (login != null) {
            shares.removeSession(login);
        }
        sectionCache.close();
    }
}
