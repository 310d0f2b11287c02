package org.mailrewind.shard.request;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.RestoreRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.RestoreMessages;
import org.mailrewind.shard.query.ControlQueries;
import org.mailrewind.shard.query.PurgeQuery;
import org.mailrewind.shard.replica.RequestDeadline;
import org.mailrewind.shard.replica.WorkerPool;
import org.mailrewind.shard.restore.RestoreQuery;
import org.mailrewind.shard.undo.ShardUndo;
import org.mailrewind.store.ShardView;

/** Serves the control API on a shard's leader. It never blocks its caller: scans run on the scan pool. */
public final class ControlService {
    private static final ByteString NEXT_RESTORE_PAGE = ByteString.copyFromUtf8("next");

    private static final int MAX_COMMAND_ACCOUNT_COUNT = 250;

    /** The admin API and the coordinator have stopped waiting for a scan by then. */
    private static final Duration SCAN_QUEUE_TIMEOUT = Duration.ofSeconds(15);

    private final ServingReplica replica;
    private final ShardUndo undo;
    private final WorkerPool pool;

    public ControlService(ServingReplica replica, ShardUndo undo, WorkerPool pool) {
        this.replica = replica;
        this.undo = undo;
        this.pool = pool;
    }

    public CompletableFuture<ControlResponse> handle(ControlRequest request) {
        // The proposer cannot check what the undo engine copies into its commands.
        LogRecords.checkRequest(request);
        return switch (request.getOperationCase()) {
            // Reads need no more than this, so clients also find a leader whose state machine waits for disk space.
            case CONFIRM_LEADER ->
                replica.getGroup().confirmLeadership().thenApply(_ -> ControlResponse.getDefaultInstance());
            case DIRECT_UNDO -> {
                if (!request.getIsCatchUp()) {
                    replica.getGapService().checkUndosCurrent(request.getDirectUndo());
                }
                yield undo.handle(request);
            }
            case INSPECT_UNDO -> undo.handle(request);
            case CATCH_UP -> replica.getGapService().catchUp(request.getCatchUp());
            case DISCARDED_HISTORY -> replica.getGapService().renewIfLost(request.getDiscardedHistory());
            // A script that does not compile would fail every delivery.
            case ACTIVATE_FILTER ->
                CompletableFuture.runAsync(
                                () -> FilterEvaluator.compile(
                                        request.getActivateFilter().getSource()),
                                pool)
                        .thenCompose(_ -> logCommand(request));
            // A point is resolved in the log, where no entry with an earlier time can follow it.
            case CREATE_SNAPSHOT,
                    RESOLVE_POINT,
                    RELEASE_HISTORY,
                    UPDATE_ACCOUNT,
                    SET_ALIAS,
                    DELETE_MAILBOX,
                    START_IMPORT -> logCommand(request);
            case CREATE_MAILBOXES -> createMailboxes(request);
            case PURGE -> purge(request);
            case RESTORE -> restore(request);
            case LIST_DELETED_MAIL ->
                scan(view -> ControlResponse.newBuilder()
                        .setDeletedMail(createRestoreQuery(
                                        view, request.getListDeletedMail().getSelection())
                                .listDeletedMail(request.getListDeletedMail().getLimit()))
                        .build());
            case PREVIEW_PURGE ->
                scan(view -> PurgeQuery.countPage(view, request.getPreviewPurge(), request.getPage()));
            case GET_RETENTION,
                    LIST_ACCOUNTS,
                    GET_HISTORY,
                    FIND_DELIVERIES,
                    TRACE_MESSAGES,
                    GET_DELIVERY_COUNTS,
                    GET_ACTIVITY,
                    TEST_FILTER -> scan(view -> ControlQueries.answer(view, request));
            case OPERATION_NOT_SET -> throw new IllegalArgumentException("the request has no known operation");
        };
    }

    private <T> CompletableFuture<T> scan(Function<ShardView, T> reader) {
        pool.checkCapacity();
        RequestDeadline deadline = RequestDeadline.after(SCAN_QUEUE_TIMEOUT);
        return replica.readBarrier()
                .thenCompose(_ -> pool.submit(ControlService.class, deadline, () -> replica.scan(reader)));
    }

    private CompletableFuture<ControlResponse> logCommand(ControlRequest request) {
        return logCommand(Command.newBuilder().setControl(request));
    }

    private CompletableFuture<ControlResponse> logCommand(Command.Builder command) {
        return replica.getProposer().submit(command).thenApply(ControlResponse.class::cast);
    }

    /** A request with an id has one reply, so it is logged as one command. */
    private CompletableFuture<ControlResponse> createMailboxes(ControlRequest request) {
        if (request.hasRequestId()) {
            return logCommand(request);
        }
        List<CompletableFuture<ControlResponse>> parts = request.getCreateMailboxes().getAccountsList().stream()
                .gather(Gatherers.windowFixed(MAX_COMMAND_ACCOUNT_COUNT))
                .map(accounts -> CreateMailboxes.newBuilder()
                        .setBatchId(request.getCreateMailboxes().getBatchId())
                        .addAllAccounts(accounts))
                .map(part -> logCommand(
                        ControlRequest.newBuilder().setCreateMailboxes(part).build()))
                .toList();
        return waitForAll(parts)
                .thenApply(_ -> ControlResponse.newBuilder()
                        .setCount(parts.stream()
                                .mapToLong(part -> part.join().getCount())
                                .sum())
                        .build());
    }

    private CompletableFuture<ControlResponse> purge(ControlRequest request) {
        PurgeRequest purge = request.getPurge();
        return logOperationBoundary(request.getPage(), Command.newBuilder().setStartPurge(purge))
                .thenCompose(_ -> scan(view -> PurgeQuery.selectPage(view, purge, request.getPage())))
                .thenCompose(page -> waitForAll(page.commands().stream()
                                .map(command -> logCommand(Command.newBuilder().setPurge(command)))
                                .toList())
                        .thenCompose(_ -> finishPage(purge.getOperationId(), page.nextPage())));
    }

    /** Each page selects what is still missing, so the last is an empty one. */
    private CompletableFuture<ControlResponse> restore(ControlRequest request) {
        RestoreRequest restore = request.getRestore();
        return logOperationBoundary(request.getPage(), Command.newBuilder().setStartRestore(restore))
                .thenCompose(_ -> scan(view -> createRestoreQuery(view, restore).selectPage()))
                .thenCompose(commands -> logInSequence(commands)
                        .thenCompose(_ -> finishPage(
                                restore.getOperationId(), commands.isEmpty() ? ByteString.EMPTY : NEXT_RESTORE_PAGE)));
    }

    private static RestoreQuery createRestoreQuery(ShardView view, RestoreRequest request) {
        return new RestoreQuery(view, request, RestoreQuery.MAX_WINDOW_REMOVAL_COUNT);
    }

    /** Other writes apply between the commands. */
    private CompletableFuture<ControlResponse> logInSequence(List<RestoreMessages> commands) {
        CompletableFuture<ControlResponse> last =
                CompletableFuture.completedFuture(ControlResponse.getDefaultInstance());
        for (RestoreMessages command : commands) {
            last = last.thenComposeAsync(_ -> logCommand(Command.newBuilder().setRestore(command)), pool);
        }
        return last;
    }

    /** The count is the operation's stored total, because the answers to earlier attempts may have been lost. */
    private CompletableFuture<ControlResponse> finishPage(long operationId, ByteString nextPage) {
        return logOperationBoundary(nextPage, Command.newBuilder().setFinishOperation(operationId))
                .thenApplyAsync(
                        _ -> ControlResponse.newBuilder()
                                .setCount(replica.read(view -> view.getOperation(operationId))
                                        .removedCount())
                                .setNextPage(nextPage)
                                .build(),
                        pool);
    }

    /** Logs {@code command} if {@code pageToken} is empty, as it is before the first page and after the last. */
    private CompletableFuture<ControlResponse> logOperationBoundary(ByteString pageToken, Command.Builder command) {
        return pageToken.isEmpty() && replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)
                ? logCommand(command)
                : CompletableFuture.completedFuture(ControlResponse.getDefaultInstance());
    }

    private static CompletableFuture<Void> waitForAll(List<CompletableFuture<ControlResponse>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new));
    }
}
