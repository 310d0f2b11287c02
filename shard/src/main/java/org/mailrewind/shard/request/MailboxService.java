package org.mailrewind.shard.request;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.mailrewind.client.MailboxClient.MAX_SELECTION_RANGE_COUNT;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.mailrewind.client.RecipientDeferrals;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FetchMessages;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UidRanges;
import org.mailrewind.client.proto.Watch;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.query.ChangeQuery;
import org.mailrewind.shard.query.FetchPage;
import org.mailrewind.shard.query.MailboxQueries;
import org.mailrewind.shard.replica.LoginProofs;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.Proposer.Priority;
import org.mailrewind.shard.replica.RequestDeadline;
import org.mailrewind.shard.replica.WorkerPool;
import org.mailrewind.store.Folder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** Serves the mailbox API on a shard's leader. It never blocks its caller: reads run on the request pool. */
public final class MailboxService {

    private final ServingReplica replica;
    private final WorkerPool pool;
    private final EmailIntake emailIntake;
    private final WriteLimiter writeLimiter;
    private final LoginProofs loginProofs;
    private final LoginBuckets loginBuckets = new LoginBuckets();
    private final RecipientDeferrals recipientDeferrals = new RecipientDeferrals();
    private final SessionActivity sessionActivity = new SessionActivity(System::nanoTime);

    public MailboxService(ServingReplica replica, NodeResources resources) {
        this.replica = replica;
        this.pool = resources.requestPool;
        this.loginProofs = resources.loginProofs;
        this.emailIntake = new EmailIntake(replica, resources);
        this.writeLimiter = new WriteLimiter(pool);
    }

    /** Another leader may have ended the deferrals of this replica's earlier term. */
    public void onLeaderStart() {
        recipientDeferrals.clearDeferrals();
    }

    /** Returns whether an IMAP session has opened, read or watched a folder of the mailbox in the last minutes. */
    public boolean hasActiveSession(MailboxId id) {
        return sessionActivity.isActive(id);
    }

    public CompletableFuture<MailboxResponse> handle(MailboxId id, MailboxRequest request) {
        pool.checkCapacity();
        if (request.hasOpenFolder() || request.hasWatch() || request.hasSync()) {
            sessionActivity.recordRequest(id);
        }
        return switch (request.getOperationCase()) {
            case GET_ACCOUNT ->
                read(id, request)
                        .thenApply(response -> loginProofs.exchangeProof(id, request.getGetAccount(), response));
            case LIST_FOLDERS,
                    LIST_SCRIPTS,
                    GET_SCRIPT,
                    OPEN_FOLDER,
                    POLL,
                    READ_EMAIL,
                    FIND_MESSAGES,
                    MEASURE_MESSAGES,
                    LIST_RETIRED_UIDS -> read(id, request);
            case CHECK_RECIPIENT ->
                readConfirmed(id, RequestDeadline.of(request), view -> {
                    recipientDeferrals.applyCheck(request.getCheckRecipient());
                    return MailboxQueries.answer(view, id, request);
                });
            case CHARGE_LOGIN_BUCKET ->
                readConfirmed(
                        id,
                        RequestDeadline.of(request),
                        _ -> MailboxResponse.newBuilder()
                                .setRefillMs(loginBuckets.chargeBucket(
                                        id, request.getChargeLoginBucket().getCostMs()))
                                .build());
            case WATCH -> watch(id, request);
            case FETCH_MESSAGES -> fetch(id, request);
            case DELIVER -> {
                replica.getGapService().checkFilterCurrent();
                yield addChanges(id, request, emailIntake.submit(id, request));
            }
            case APPEND, UPLOAD_CHUNK -> addChanges(id, request, emailIntake.submit(id, request));
            case STORE_FLAGS -> storeFlags(id, request);
            case EXPUNGE, DELETE_FOLDER, CONFIRM_SEEN -> write(id, request, Priority.REMOVAL);
            // SELECT claims \Recent, and must work while the disk is full or the mailbox is held.
            case CLAIM_RECENT -> write(id, request, Priority.READ);
            case COMPLETE_DELIVERY, DISCARD_COPY -> write(id, request, Priority.ESSENTIAL);
            case COPY, PUBLISH_COPY, MOVE, CREATE_FOLDER, RENAME_FOLDER, SUBSCRIBE, REHASH_PASSWORD ->
                write(id, request, Priority.WRITE);
            case PUT_SCRIPT, ACTIVATE_SCRIPT, ACTIVATE_IMPORTED_SCRIPT, DELETE_SCRIPT, RENAME_SCRIPT ->
                write(id, request, Priority.WRITE);
            // A cutover may hold a claim back, but not the relay's answer.
            case UPDATE_OUTBOX ->
                write(
                        id,
                        request,
                        request.getUpdateOutbox().getEvent() == OutboxEvent.OUTBOX_EVENT_CLAIM
                                ? Priority.REMOVAL
                                : Priority.ESSENTIAL);
            case OPERATION_NOT_SET -> throw new IllegalArgumentException("the request has no known operation");
        };
    }

    private CompletableFuture<MailboxResponse> read(MailboxId id, MailboxRequest request) {
        return readConfirmed(id, RequestDeadline.of(request), view -> MailboxQueries.answer(view, id, request));
    }

    private <T> CompletableFuture<T> readConfirmed(
            MailboxId id, RequestDeadline deadline, Function<ShardView, T> reader) {
        return replica.getGroup()
                .confirmLeadership()
                .thenCompose(_ -> pool.submit(id, deadline, () -> replica.read(reader)));
    }

    /** Reads without a deadline, for a long poll or after a write has applied. */
    private <T> CompletableFuture<T> readLocal(Function<ShardView, T> reader) {
        return CompletableFuture.supplyAsync(() -> replica.read(reader), pool);
    }

    private CompletableFuture<MailboxResponse> watch(MailboxId id, MailboxRequest request) {
        Watch watch = request.getWatch();
        // Registered before the state is read, so that no change falls between the two.
        CompletableFuture<Boolean> changed =
                replica.getWatches().add(id, watch.getFolderId(), Integer.toUnsignedLong(watch.getTimeoutMs()));
        completedFuture(watch)
                .thenCompose(_ -> readLocal(view -> hasChanged(view, id, request)))
                .whenComplete((alreadyChanged, failure) -> {
                    if (failure != null) {
                        changed.completeExceptionally(failure);
                    } else if (alreadyChanged) {
                        changed.complete(true);
                    }
                });
        return changed.thenCompose(
                _ -> request.hasSync() ? read(id, request) : completedFuture(MailboxResponse.getDefaultInstance()));
    }

    private static boolean hasChanged(ShardView view, MailboxId id, MailboxRequest request) {
        StoredMailbox mailbox = view.findMailbox(id);
        if (mailbox == null || mailbox.isDeleted() || Refusals.isLoginRevoked(mailbox, request)) {
            return true;
        }
        Watch watch = request.getWatch();
        if (watch.getFolderId() == 0) {
            return false;
        }
        Folder folder = mailbox.getFolders().find(watch.getFolderId());
        return folder == null || folder.getHighestModseq() > watch.getModseq();
    }

    private CompletableFuture<MailboxResponse> fetch(MailboxId id, MailboxRequest request) {
        return readConfirmed(id, RequestDeadline.of(request), view -> {
                    StoredMailbox mailbox = Refusals.requireMailbox(view.findMailbox(id), request);
                    FetchPage page = FetchPage.select(mailbox, request.getFetchMessages());
                    return page.getUnshownUids().isEmpty()
                            ? completedFuture(answerFetch(mailbox, page, request))
                            : logFetch(id, page, request);
                })
                .thenCompose(Function.identity());
    }

    /** The read after the logged write has no deadline, because a refusal promises that nothing was applied. */
    private CompletableFuture<MailboxResponse> logFetch(MailboxId id, FetchPage page, MailboxRequest request) {
        MailboxRequest logged = MailboxRequest.newBuilder()
                .setAddress(request.getAddress())
                .setClientAddress(request.getClientAddress())
                .setFetchMessages(FetchMessages.newBuilder()
                        .setFolderId(request.getFetchMessages().getFolderId())
                        .setShow(request.getFetchMessages().getShow())
                        .setUids(page.getUnshownUids().toProto()))
                .build();
        return write(id, logged, Priority.READ)
                .thenCompose(result -> result.hasFailure()
                        ? completedFuture(result)
                        : pool.submit(
                                id,
                                () -> replica.read(view -> {
                                    StoredMailbox mailbox = Refusals.requireMailbox(view.findMailbox(id), request);
                                    return answerFetch(mailbox, page.reread(mailbox), request);
                                })));
    }

    private static MailboxResponse answerFetch(StoredMailbox mailbox, FetchPage page, MailboxRequest request) {
        MailboxResponse.Builder response = page.toResponse(mailbox);
        if (request.hasSync()) {
            response.setChanges(ChangeQuery.read(mailbox, request.getSync()));
        }
        return response.build();
    }

    private CompletableFuture<MailboxResponse> storeFlags(MailboxId id, MailboxRequest request) {
        if (!request.getStoreFlags().getImplicit()) {
            return write(id, request, Priority.REMOVAL);
        }
        MailboxRequest.Builder logged = request.toBuilder();
        logged.getStoreFlagsBuilder().clearImplicit();
        return write(id, logged.build(), Priority.READ);
    }

    private CompletableFuture<MailboxResponse> write(MailboxId id, MailboxRequest request, Priority priority) {
        MailboxCommand.Builder command =
                MailboxCommand.newBuilder().setMailboxId(id.value()).setRequest(request);
        truncateSelection(command);
        Supplier<CompletableFuture<Object>> proposal = () -> replica.getProposer()
                .submit(Command.newBuilder().setMailbox(command).build(), priority, id);
        int permitCount = request.hasRenameFolder() ? WriteLimiter.PERMIT_COUNT : 1;
        CompletableFuture<Object> result = priority.isAtLeast(Priority.ESSENTIAL)
                ? proposal.get()
                : writeLimiter.submit(id, permitCount, RequestDeadline.of(request), proposal);
        return addChanges(id, request, result.thenApply(MailboxResponse.class::cast));
    }

    /** The write's own entry confirms the leader, so no barrier is needed. Most responses have their changes already. */
    private CompletableFuture<MailboxResponse> addChanges(
            MailboxId id, MailboxRequest request, CompletableFuture<MailboxResponse> result) {
        if (!request.hasSync()) {
            return result;
        }
        return result.thenCompose(response -> response.hasFailure() || response.hasChanges()
                ? completedFuture(response)
                : readLocal(view -> response.toBuilder()
                        .setChanges(ChangeQuery.read(view.findMailbox(id), request.getSync()))
                        .build()));
    }

    private static void truncateSelection(MailboxCommand.Builder command) {
        MailboxRequest request = command.getRequest();
        Selection selection = switch (request.getOperationCase()) {
            case STORE_FLAGS -> request.getStoreFlags().getSelection();
            case COPY -> request.getCopy().getSelection();
            case MOVE -> request.getMove().getSelection();
            case EXPUNGE -> request.getExpunge().getSelection();
            default -> Selection.getDefaultInstance();
        };
        long truncationUid =
                Math.min(getFirstExcessUid(selection.getUids()), getFirstExcessUid(selection.getUnlistedRanges()));
        if (selection.getUnlistedRanges().getBoundsCount() > 0) {
            // A page must not pass the request's last spanned UID: a later page could not tell that it was forwarded.
            truncationUid = Math.min(truncationUid, getFirstExcessUid(selection.getSpannedUids()));
        }
        if (selection.getEndUid() != 0) {
            truncationUid = Math.min(truncationUid, Integer.toUnsignedLong(selection.getEndUid()));
        }
        if (truncationUid > UidSet.MAX_UID) {
            return;
        }
        Selection.Builder truncated = selection.toBuilder()
                .setUids(dropExcessRanges(selection.getUids()))
                .setUnlistedRanges(dropExcessRanges(selection.getUnlistedRanges()));
        MailboxRequest.Builder builder =
                command.setTruncationUid((int) truncationUid).getRequestBuilder();
        switch (request.getOperationCase()) {
            case STORE_FLAGS -> builder.getStoreFlagsBuilder().setSelection(truncated);
            case COPY -> builder.getCopyBuilder().setSelection(truncated);
            case MOVE -> builder.getMoveBuilder().setSelection(truncated);
            default -> builder.getExpungeBuilder().setSelection(truncated);
        }
    }

    private static long getFirstExcessUid(UidRanges ranges) {
        return ranges.getBoundsCount() > 2 * MAX_SELECTION_RANGE_COUNT
                ? Integer.toUnsignedLong(ranges.getBounds(2 * MAX_SELECTION_RANGE_COUNT))
                : Long.MAX_VALUE;
    }

    private static UidRanges dropExcessRanges(UidRanges ranges) {
        int boundCount = Math.min(ranges.getBoundsCount(), 2 * MAX_SELECTION_RANGE_COUNT);
        return UidRanges.newBuilder()
                .addAllBounds(ranges.getBoundsList().subList(0, boundCount))
                .build();
    }
}
