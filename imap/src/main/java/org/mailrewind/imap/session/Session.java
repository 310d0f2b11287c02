package org.mailrewind.imap.session;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.proto.OpenedFolder;
import org.mailrewind.imap.syntax.ResponseWriter;
import org.mailrewind.login.Login;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.security.LoginVerifier;

/** The state of one IMAP connection. One thread at a time uses it, and that thread may block. */
public final class Session {
    private static final String COMMON_CAPABILITIES = "IMAP4rev1 IMAP4rev2 LITERAL+ SASL-IR ID ENABLE IDLE";
    private static final String MAILBOX_CAPABILITIES = " NAMESPACE UNSELECT CHILDREN UIDPLUS MOVE SPECIAL-USE ESEARCH"
            + " SEARCHRES LIST-EXTENDED LIST-STATUS STATUS=SIZE CONDSTORE QRESYNC OBJECTID QUOTA QUOTA=RES-STORAGE"
            + " UTF8=ACCEPT APPENDLIMIT=";

    /** The heap that a string in a hash set uses, without its characters. */
    private static final int NAME_OVERHEAD_BYTES = 96;

    /** What all sessions of a server share. */
    public record Services(
            MailboxClient client,
            LoginVerifier loginVerifier,
            MailboxShares mailboxShares,
            StructureCache structureCache,
            Path spoolDirectory,
            int maxAppendBytes,
            Duration sectionExpiryInterval) {}

    private final Services services;
    private final Transport transport;
    private final ResponseWriter writer;
    private final SessionResources resources;
    private final Set<Extension> extensions = EnumSet.noneOf(Extension.class);
    private final IdleWatcher idleWatcher = new IdleWatcher(this);
    private final PendingMoves pendingMoves = new PendingMoves();
    private final ReportedExpunges reportedExpunges = new ReportedExpunges();
    private @Nullable MailboxAccess mailbox;
    private @Nullable SelectedFolder selectedFolder;
    private boolean closing;

    /** The names of the folders whose latest DELETE the shard did not permit. */
    private final Set<String> refusedDeletions = new HashSet<>();

    public Session(Services services, Transport transport) {
        this.services = services;
        this.transport = transport;
        this.resources = new SessionResources(services, transport);
        this.writer = new ResponseWriter(transport::send);
    }

    public Services getServices() {
        return services;
    }

    public Transport getTransport() {
        return transport;
    }

    public ResponseWriter getWriter() {
        return writer;
    }

    public SessionResources getResources() {
        return resources;
    }

    public IdleWatcher getIdleWatcher() {
        return idleWatcher;
    }

    public PendingMoves getPendingMoves() {
        return pendingMoves;
    }

    /** Returns whether the latest DELETE of {@code folderName} was refused, and removes that record. */
    public boolean removeRefusedDeletion(String folderName) {
        return refusedDeletions.remove(folderName);
    }

    public void addRefusedDeletion(String folderName) {
        refusedDeletions.add(folderName);
    }

    public String getCapabilities() {
        String capabilities = COMMON_CAPABILITIES + MAILBOX_CAPABILITIES + services.maxAppendBytes();
        if (isAuthenticated()) {
            return capabilities;
        }
        return capabilities
                + (transport.canStartTls() ? " STARTTLS" : "")
                + (transport.allowsPlaintextLogin() ? " AUTH=PLAIN" : " LOGINDISABLED");
    }

    public boolean isAuthenticated() {
        return mailbox != null;
    }

    /** Binds the session to the mailbox whose password has been verified. */
    public void authenticate(Login login) {
        resources.joinMailbox(login);
        mailbox = new MailboxAccess(
                this, services.client(), login, transport.getClientAddress().getHostAddress());
    }

    public MailboxAccess getMailbox() {
        return Objects.requireNonNull(mailbox, "the session is not authenticated");
    }

    public @Nullable SelectedFolder findSelectedFolder() {
        return selectedFolder;
    }

    public SelectedFolder getSelectedFolder() {
        return Objects.requireNonNull(selectedFolder, "no folder is selected");
    }

    /** Returns the cache key of a message in the selected folder. */
    public StructureCache.Key createStructureKey(long uid) {
        Login login = getMailbox().getLogin();
        return new StructureCache.Key(
                login.getAddress(),
                login.getEpoch(),
                getSelectedFolder().getView().getFolderId(),
                uid);
    }

    public SelectedFolder selectFolder(OpenedFolder folder, boolean readOnly) {
        selectedFolder = new SelectedFolder(this, folder, readOnly);
        reportedExpunges.restoreExpunges(selectedFolder.getView());
        pendingMoves.recordSelect(selectedFolder.getView());
        selectedFolder.claimRecent(1);
        return selectedFolder;
    }

    public void unselectFolder() {
        if (selectedFolder != null) {
            reportedExpunges.saveExpunges(selectedFolder.getView(), selectedFolder.getReportedModseq());
        }
        selectedFolder = null;
    }

    /** Reserves the memory of the session's folder state, or ends the session. Call it between commands. */
    public void reserveState() {
        long refusedDeletionBytes = refusedDeletions.stream()
                .mapToLong(name -> NAME_OVERHEAD_BYTES + 2L * name.length())
                .sum();
        try {
            resources.holdState(pendingMoves.estimateBytes()
                    + reportedExpunges.estimateBytes()
                    + refusedDeletionBytes
                    + (selectedFolder == null ? 0 : selectedFolder.estimateBytes()));
        } catch (OverloadedException _) {
            close("[UNAVAILABLE] Server has no free memory for the state of this session; try again later");
        }
    }

    public boolean isEnabled(Extension extension) {
        return extensions.contains(extension);
    }

    public boolean usesUtf8Names() {
        return isEnabled(Extension.UTF8_ACCEPT) || isEnabled(Extension.IMAP4REV2);
    }

    public void enable(Extension extension) {
        if (!extensions.add(extension)) {
            return;
        }
        switch (extension) {
            case QRESYNC -> enable(Extension.CONDSTORE);
            case UTF8_ACCEPT, IMAP4REV2 -> writer.enableUtf8Names();
            case CONDSTORE -> {
                if (selectedFolder != null) {
                    selectedFolder.writeHighestModseq();
                }
            }
        }
    }

    /** Whether the connection must close once the pending output has been sent. */
    public boolean isClosing() {
        return closing;
    }

    /** Sends BYE, unless a response is incomplete, and makes the connection close. */
    public void close(String byeText) {
        if (!closing && !writer.isInsideResponse()) {
            writer.writeStatus("*", "BYE", byeText);
        }
        closing = true;
    }
}
