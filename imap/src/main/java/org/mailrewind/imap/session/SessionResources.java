package org.mailrewind.imap.session;

import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.mailrewind.login.Login;
import org.mailrewind.model.OverloadedException;

/** What one session holds of its front-end's memory, spool space and per-mailbox limits. */
public final class SessionResources implements AutoCloseable {
    /** A command's bytes are held as a line, as strings, and as the tables of search keys. */
    private static final int MEMORY_PER_COMMAND_BYTE = 8;

    private final MailboxShares shares;
    private final PageMemory pages = new PageMemory();
    private final SectionCache sectionCache;
    private MemoryAccount commandMemory = new MemoryAccount(SessionResources.class);
    private @Nullable MemoryAccount stateMemory;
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
        stateMemory = openAccount();
    }

    /** Covers a command of {@code sizeBytes} until it ends, or throws {@link OverloadedException}. */
    public void holdCommand(int sizeBytes) {
        commandMemory.raiseTo((long) sizeBytes * MEMORY_PER_COMMAND_BYTE);
    }

    /** Covers {@code extraBytes} of a command's results until it ends, or throws {@link OverloadedException}. */
    public void holdResults(long extraBytes) {
        commandMemory.addBytes(extraBytes);
    }

    /** Covers what the session keeps between commands, or throws {@link OverloadedException}. */
    void holdState(long sizeBytes) {
        if (stateMemory != null) {
            stateMemory.resizeTo(sizeBytes);
        }
    }

    /** Returns a new account that counts towards the mailbox's share of the budget. */
    public MemoryAccount openAccount() {
        return new MemoryAccount(getMemoryOwner());
    }

    /** Returns the mailbox, or one owner for all sessions that have not logged in. */
    public Object getMemoryOwner() {
        return login == null ? SessionResources.class : login.getAddress();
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
        commandMemory = openAccount();
        pages.close();
    }

    /** Call it once, when the session ends. */
    @Override
    public void close() {
        endCommand();
        holdState(0);
        if (login != null) {
            shares.removeSession(login);
        }
        sectionCache.close();
    }
}
