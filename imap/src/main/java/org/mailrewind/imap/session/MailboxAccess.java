package org.mailrewind.imap.session;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.UploadDeadline;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.AppendEmail;
import org.mailrewind.client.proto.ClaimRecent;
import org.mailrewind.client.proto.ConfirmSeenRequest;
import org.mailrewind.client.proto.CopyStatus;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderList;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Poll;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.Watch;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.login.Login;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocking path from a session to its shard. It sets the authenticated address on every request, so no id that a
 * client supplies can reach another mailbox, and it tracks whether the current command may have changed anything.
 */
public final class MailboxAccess {

    private static final Logger LOG = LoggerFactory.getLogger(MailboxAccess.class);
    /** Keeps a request far below the size limit of a log entry. A shard handles fewer ranges in one write. */
    private static final int MAX_RANGES_PER_REQUEST = 4096;

    /** During an undo, a write's reply waits for its claim of new mail only until this long after the write began. */
    private static final Duration CLAIM_TIMEOUT_AFTER_WRITE = Duration.ofMillis(1500);

    private final Session session;
    private final MailboxClient client;
    private final Login login;
    private final String clientAddress;
    private boolean mayHaveWritten;
    private boolean synchronizedFolder;
    private boolean sentRequest;
    private boolean hasStartedWrite;
    private long writeStartNanos;

    MailboxAccess(Session session, MailboxClient client, Login login, String clientAddress) {
        this.session = session;
        this.client = client;
        this.login = login;
        this.clientAddress = clientAddress;
    }

    /** Blocks for {@code future}, and throws its failure unwrapped. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return TimeSlice.excludeWait(future::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    Login getLogin() {
        return login;
    }

    public void beginCommand() {
        mayHaveWritten = false;
        synchronizedFolder = false;
        sentRequest = false;
        hasStartedWrite = false;
    }

    /** Throws a BYE if the login has been revoked and the command has sent no request that the shard could refuse. */
    public void checkLoginAfterCommand() {
        if (!sentRequest) {
            LoginChecks.checkNotRevoked(login, ShardClient.MAILBOX_TIMEOUT);
        }
    }

    /** Whether the current command sent a write that was not refused. If so, it must not end with NO or BAD. */
    public boolean mayHaveWritten() {
        return mayHaveWritten;
    }

    /** Whether the current command has received the selected folder's changes. */
    public boolean hasSynchronizedFolder() {
        return synchronizedFolder;
    }

    /** Executes a read, and receives the selected folder's changes with it. */
    public MailboxResponse read(MailboxRequest.Builder request) {
        MailboxResponse response = callWithSync(request, () -> call(request));
        receiveRemainingChanges();
        return response;
    }

    /** Executes a write, and receives the selected folder's changes with it. It is durable on return. */
    public MailboxResponse write(MailboxRequest.Builder request) {
        return write(request, () -> call(request));
    }

    private MailboxResponse write(MailboxRequest.Builder request, Supplier<MailboxResponse> sendRequest) {
        recordWriteStart();
        boolean hadWritten = mayHaveWritten;
        mayHaveWritten = true;
        MailboxResponse response;
        try {
            response = callWithSync(request, sendRequest);
        } catch (RefusedException e) {
            mayHaveWritten = hadWritten || e.getCode() == FailureCode.FAILURE_CODE_INTERNAL;
            throw e;
        } catch (UnavailableException e) {
            mayHaveWritten = hadWritten || e.isOutcomeUnknown();
            recordFailureBeforeWrite();
            throw e;
        }
        // A page of a COPY has no visible effect before its publication.
        mayHaveWritten = hadWritten || response.getCopyStatus() == CopyStatus.COPY_STATUS_APPLIED;
        try {
            receiveRemainingChanges();
        } catch (RefusedException | UnavailableException e) {
            LOG.debug("Changes after a write stay pending: {}", e.getMessage());
        }
        return response;
    }

    private void recordWriteStart() {
        if (!hasStartedWrite) {
            hasStartedWrite = true;
            writeStartNanos = System.nanoTime();
        }
    }

    /** Executes a write of any number of messages, as one request per page of {@code selection}. */
    public void writePages(
            Selection selection,
            Function<Selection, MailboxRequest.Builder> requestFactory,
            Consumer<MailboxResponse> responseConsumer) {
        SelectionPages pages = splitSelection(selection);
        while (pages.hasPage()) {
            Selection.Builder page = pages.buildPage();
            // A command that has begun must not stop halfway because another session expunges a message.
            page.setRequireAll(page.getRequireAll() && !page.getResumed());
            MailboxResponse response = write(requestFactory.apply(page.build()));
            responseConsumer.accept(response);
            pages.advancePage(response);
        }
    }

    public SelectionPages splitSelection(Selection selection) {
        UidAliases aliases = new UidAliases();
        if (UidAliases.exceedsOneRequest(selection)) {
            readBeforeWrite(() -> aliases.readAliases(this, selection));
        }
        return new SelectionPages(selection, aliases);
    }

    /** Frees the mailbox for the next large COPY. It does not wait, since the shard also discards an idle stage. */
    public void discardCopy(long stageId) {
        var _ = startCall(MailboxRequest.newBuilder().setDiscardCopy(stageId));
    }

    /** A response without {@code unseen_uids} has logged nothing, so the command may still end with NO. */
    MailboxResponse confirmSeen(ConfirmSeenRequest.Builder request) {
        boolean hadWritten = mayHaveWritten;
        MailboxResponse response = write(MailboxRequest.newBuilder().setConfirmSeen(request));
        mayHaveWritten = hadWritten || response.hasUnseenUids();
        return response;
    }

    public void poll() {
        read(MailboxRequest.newBuilder().setPoll(Poll.getDefaultInstance()));
    }

    public Account readAccount() {
        return read(MailboxRequest.newBuilder().setGetAccount(GetAccount.getDefaultInstance()))
                .getAccount();
    }

    /** Runs {@code reads} on behalf of a write, so that a timeout is that of a write. */
    public void readBeforeWrite(Runnable reads) {
        try {
            reads.run();
        } catch (UnavailableException e) {
            recordFailureBeforeWrite();
            throw e;
        }
    }

    /**
     * Some clients drop a queued action after NO, so an outage ends the connection although nothing has applied. An undo's
     * refusals are brief and frequent, and get NO.
     */
    private void recordFailureBeforeWrite() {
        mayHaveWritten |= !client.isUndoActive();
    }

    public static boolean fitsOneRequest(UidSet uids) {
        return uids.getRangeCount() <= MAX_RANGES_PER_REQUEST;
    }

    /** Returns the status of the folder {@code name}, or throws NO. */
    public FolderStatus getFolderStatus(String name) {
        return findFolderStatus(name).orElseThrow(() -> ImapException.no("[NONEXISTENT] No such folder"));
    }

    public Optional<FolderStatus> findFolderStatus(String name) {
        FolderList list = read(MailboxRequest.newBuilder()
                        .setListFolders(ListFolders.newBuilder().setName(name)))
                .getFolderList();
        return name.isEmpty()
                ? Optional.empty()
                : list.getFoldersList().stream().findFirst();
    }

    /** Returns a non-empty prefix of the requested bytes. */
    public ByteString readEmail(long emailId, int offset, int length) {
        session.getTransport().yieldIfDue();
        ReadEmail.Builder range =
                ReadEmail.newBuilder().setEmailId(emailId).setOffset(offset).setLength(length);
        ByteString bytes = call(MailboxRequest.newBuilder().setReadEmail(range)).getEmailBytes();
        if (bytes.isEmpty()) {
            throw new IllegalStateException("email " + emailId + " ends at offset " + offset + ", before its size");
        }
        return bytes;
    }

    /** Uploads {@code email} unless it is small, and stores it with {@code request}. See {@link #write}. */
    public MailboxResponse appendEmail(AppendEmail request, ByteBuffer email) {
        recordWriteStart();
        MailboxClient uploadClient = new UploadDeadline(new SessionClient(), client::isUndoActive);
        EmailContent content;
        try {
            content = awaitResult(EmailUploader.upload(uploadClient, login.getAddress(), email));
        } catch (UnavailableException e) {
            recordFailureBeforeWrite();
            throw e;
        }
        MailboxRequest.Builder append =
                MailboxRequest.newBuilder().setAppend(request.toBuilder().setContent(content));
        return content.hasUploadId()
                ? write(append, () -> awaitResult(uploadClient.call(append.build())))
                : write(append);
    }

    /** Whether a write must be answered or refused within {@link ShardClient#MAILBOX_TIMEOUT}. */
    public boolean isUndoActive() {
        return client.isUndoActive();
    }

    CompletableFuture<MailboxResponse> watch(Watch watch) {
        return startCall(MailboxRequest.newBuilder().setWatch(watch));
    }

    FolderChanges readChanges(FolderSync cursor) {
        return call(MailboxRequest.newBuilder()
                        .setPoll(Poll.getDefaultInstance())
                        .setSync(cursor))
                .getChanges();
    }

    /** Returns the lowest UID that this call claimed. It changes nothing that a NO would deny. */
    long claimRecent(long folderId, long uidNext) {
        ClaimRecent.Builder claim =
                ClaimRecent.newBuilder().setFolderId(folderId).setUidNext((int) uidNext);
        CompletableFuture<MailboxResponse> response =
                startCall(MailboxRequest.newBuilder().setClaimRecent(claim));
        if (hasStartedWrite && client.isUndoActive()) {
            long remainingNanos = CLAIM_TIMEOUT_AFTER_WRITE.toNanos() - (System.nanoTime() - writeStartNanos);
            // The request continues after the timeout.
            response = response.thenApply(Optional::of)
                    .completeOnTimeout(Optional.empty(), remainingNanos, TimeUnit.NANOSECONDS)
                    .thenApply(result -> result.orElseThrow(
                            () -> new UnavailableException("the claim would delay the reply to a write", true)));
        }
        return Integer.toUnsignedLong(awaitResult(response).getFirstRecentUid());
    }

    /** Returns the leading part of {@code uids} that fits one request. */
    static UidSet takeBatch(UidSet uids) {
        return uids.between(1, getBatchEnd(uids));
    }

    private static long getBatchEnd(UidSet uids) {
        return fitsOneRequest(uids) ? UidSet.MAX_UID : uids.getLast(MAX_RANGES_PER_REQUEST - 1);
    }

    /** Returns the first UID that a request for {@code batch} left unhandled. */
    static long getResumeUid(MailboxResponse response, UidSet batch) {
        if (response.getResumeUid() != 0) {
            return Integer.toUnsignedLong(response.getResumeUid());
        }
        return (batch.isEmpty() ? UidSet.MAX_UID : batch.getLast(batch.getRangeCount() - 1)) + 1;
    }

    private MailboxResponse callWithSync(MailboxRequest.Builder request, Supplier<MailboxResponse> sendRequest) {
        SelectedFolder folder = session.findSelectedFolder();
        if (folder == null) {
            return sendRequest.get();
        }
        request.setSync(folder.getPending().beginRequest());
        MailboxResponse response = sendRequest.get();
        if (response.hasChanges()) {
            folder.getPending().addPage(response.getChanges());
            synchronizedFolder = true;
        }
        return response;
    }

    private void receiveRemainingChanges() {
        SelectedFolder folder = session.findSelectedFolder();
        while (folder != null && !folder.getPending().isComplete()) {
            folder.getPending().addPage(readChanges(folder.getPending().getCursor()));
        }
    }

    private MailboxResponse call(MailboxRequest.Builder request) {
        return awaitResult(startCall(request));
    }

    CompletableFuture<MailboxResponse> startCall(MailboxRequest.Builder request) {
        MailboxRequest addressed = addressRequest(request);
        return addressed.hasFetchMessages() || addressed.hasReadEmail()
                ? client.callPaced(addressed, session.getResources().getPages().beginRequest())
                : client.call(addressed);
    }

    private MailboxRequest addressRequest(MailboxRequest.Builder request) {
        sentRequest = true;
        login.renewProofIfDue(System.nanoTime());
        return request.setAddress(login.getAddress())
                .setLoginEpoch(login.getEpoch())
                .setClientAddress(clientAddress)
                .build();
    }

    /** Sends requests as this session's user. */
    private final class SessionClient implements MailboxClient {
        @Override
        public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
            return startCall(request.toBuilder());
        }

        @Override
        public CompletableFuture<MailboxResponse> callWithin(MailboxRequest request, Duration timeout) {
            return client.callWithin(addressRequest(request.toBuilder()), timeout);
        }
    }
}
