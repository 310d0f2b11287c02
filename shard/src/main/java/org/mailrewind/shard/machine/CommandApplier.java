package org.mailrewind.shard.machine;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.client.proto.UploadChunk;
import org.mailrewind.model.ClientAddresses;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.raft.HaltException;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.proto.Reclaim;
import org.mailrewind.store.CopyStage;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.Reclaimer;
import org.mailrewind.store.ReplyTable;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.legacy.GuardAdoption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies one command, wholly or not at all, and a write with a request id at most once. */
final class CommandApplier {
    private static final Logger LOG = LoggerFactory.getLogger(CommandApplier.class);

    /** Far longer than any request can be delayed: clients give up after seconds. */
    private static final Duration CLIENT_TIMEOUT = Duration.ofHours(24);

    private final ShardWriter shard;
    private final ShardStateMachine.UndoApplier undoApplier;
    private final ReplyTable replies;
    private final Consumer<RuntimeException> failureListener;

    CommandApplier(
            ShardWriter shard, ShardStateMachine.UndoApplier undoApplier, Consumer<RuntimeException> failureListener) {
        this.shard = shard;
        this.undoApplier = undoApplier;
        this.failureListener = failureListener;
        this.replies = new ReplyTable(shard);
    }

    /**
     * Returns the command's result, or the exception that rolled it back. A bug that one command triggers fails on
     * every replica alike, so it costs that command and not the shard.
     */
    Object apply(Command command) {
        shard.setSavepoint();
        try {
            return dispatch(command);
        } catch (StorageException | OverloadedException | HaltException e) {
            // The cause is local to this replica, so a rollback would make it diverge.
            throw e;
        } catch (RuntimeException e) {
            shard.rollBack();
            boolean invalid = e instanceof IllegalArgumentException && command.hasControl();
            if (!invalid && !(e instanceof RefusedException)) {
                LOG.error("A {} command failed and was rolled back", command.getKindCase(), e);
                failureListener.accept(e);
            }
            return e;
        }
    }

    private Object dispatch(Command command) {
        return switch (command.getKindCase()) {
            case MAILBOX -> applyMailboxCommand(command.getMailbox());
            case CONTROL -> applyControlRequest(command.getControl());
            case UNDO -> undoApplier.apply(command.getUndo(), new ShardTransaction(shard));
            case PURGE -> new ControlCommands(shard).purge(command.getPurge());
            case START_PURGE -> new ControlCommands(shard).startPurge(command.getStartPurge());
            case START_RESTORE -> new RestoreCommands(shard).start(command.getStartRestore());
            case RESTORE -> new RestoreCommands(shard).restore(command.getRestore());
            case FINISH_OPERATION -> new ControlCommands(shard).finishOperation(command.getFinishOperation());
            case ADVANCE_HORIZON -> advanceHorizon(command.getAdvanceHorizon());
            case RECLAIM -> reclaimRows(command.getReclaim());
            case SETTLE_STAGE -> shard.settleStage(new MailboxId(command.getSettleStage()));
            case DISCARD_ABANDONED_COPY ->
                CopyStage.discardIfAbandoned(shard, new MailboxId(command.getDiscardAbandonedCopy()));
            case FOLLOW_UP -> FollowUps.deliver(shard, command.getFollowUp());
            case CORRECT_TIME_MS -> shard.correctTime(command.getCorrectTimeMs());
            case RECORD_GAP -> new GapCommands(shard).recordGap(command.getRecordGap(), undoApplier);
            case WRAP_PASSWORD_HASH -> new ControlCommands(shard).wrapPasswordHash(command.getWrapPasswordHash());
            case DUPLICATE_WINDOW_MS -> {
                shard.setDuplicateWindowMs(command.getDuplicateWindowMs());
                yield true;
            }
            case COMPACT_SEGMENT -> {
                shard.compactSegment(command.getCompactSegment());
                yield true;
            }
            case REPLACE_LOST_VALUE -> LostValues.applyCommand(shard, command.getReplaceLostValue());
            case DIGEST_RANGE, KIND_NOT_SET -> true;
        };
    }

    private int reclaimRows(Reclaim command) {
        GuardAdoption.adoptSweptGroups(shard, command.getCandidatesList());
        return new Reclaimer(shard, command.getWindowMs()).reclaim(command.getCandidatesList());
    }

    private boolean advanceHorizon(AdvanceHorizon command) {
        shard.advanceHorizon(command.getElapsedMs(), command.getWindowMs(), command.getOverBudget());
        command.getMailboxHorizonsList()
                .forEach(horizon -> MailboxHorizons.advanceMailbox(
                        shard, new MailboxId(horizon.getMailboxId()), horizon.getTimeMs()));
        replies.expireClients(shard.getRetentionClockMs() - CLIENT_TIMEOUT.toMillis());
        return true;
    }

    private Object applyOnce(RequestId id, Parser<?> replyParser, Supplier<Object> write) {
        if (id.getSequence() == 0) {
            return write.get();
        }
        byte[] reply = replies.findReply(id.getClient(), id.getSequence());
        if (reply != null) {
            return parseReply(replyParser, reply);
        }
        Object result = write.get();
        if (result instanceof MessageLite response) {
            storeReply(id, response.toByteArray());
        }
        return result;
    }

    private void storeReply(RequestId id, byte[] reply) {
        // The log format marks an admin request by leaving completed_below unset.
        if (id.getCompletedBelow() == 0) {
            replies.putAdminReply(id.getClient(), id.getSequence(), reply, shard.getTimeMs());
        } else {
            replies.putReply(id.getClient(), id.getSequence(), reply, id.getCompletedBelow(), shard.getTimeMs());
        }
    }

    private Object applyControlRequest(ControlRequest request) {
        return applyOnce(request.getRequestId(), ControlResponse.parser(), () -> applyOrRefuseControl(request));
    }

    /** A refusal becomes the stored reply, so that a delayed attempt of the same request cannot succeed later. */
    private ControlResponse applyOrRefuseControl(ControlRequest request) {
        try {
            return new ControlCommands(shard).apply(request);
        } catch (RefusedException e) {
            if (!request.hasRequestId() || !shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
                throw e;
            }
            shard.rollBack();
            return ControlResponse.newBuilder().setFailure(e.getFailure()).build();
        }
    }

    private Object applyMailboxCommand(MailboxCommand command) {
        RequestId id = command.getRequest().getRequestId();
        if (command.getRequest().hasRequestId() && replies.isCompleted(id.getClient(), id.getSequence())) {
            return createFailure(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the client had stopped waiting for this request");
        }
        return applyOnce(id, MailboxResponse.parser(), () -> applyOrRefuse(command));
    }

    private Object applyOrRefuse(MailboxCommand command) {
        try {
            return applyWrite(command);
        } catch (RefusedException e) {
            shard.rollBack();
            return MailboxResponse.newBuilder().setFailure(e.getFailure()).build();
        } catch (IllegalArgumentException e) {
            shard.rollBack();
            return createFailure(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    private Object applyWrite(MailboxCommand command) {
        MailboxRequest request = command.getRequest();
        MailboxWriter stored = shard.findMailboxWriter(new MailboxId(command.getMailboxId()));
        if (request.hasUpdateOutbox() && stored != null) {
            return new OutboxCommands(VerbLog.ofSystem(shard, stored)).applyUpdate(request.getUpdateOutbox());
        }
        MailboxWriter mailbox = isExemptFromRevocation(request)
                ? Refusals.requireMailbox(stored, request.getAddress())
                : Refusals.requireMailbox(stored, request);
        if (request.getOperationId() != 0) {
            new ControlCommands(shard).recordImportWrite(request.getOperationId(), request.getAddress());
        }
        VerbLog log = new VerbLog(
                shard, mailbox, ClientAddresses.encode(request.getClientAddress()), request.getOperationId());
        long truncationUid = Integer.toUnsignedLong(command.getTruncationUid());
        MessageCommands messages = new MessageCommands(log, truncationUid);
        return switch (request.getOperationCase()) {
            case FETCH_MESSAGES -> messages.fetch(request.getFetchMessages());
            case STORE_FLAGS -> messages.storeFlags(request.getStoreFlags());
            case CONFIRM_SEEN -> messages.confirmSeen(request.getConfirmSeen());
            case COPY ->
                request.getCopy().getStageId() == 0
                        ? messages.copy(request.getCopy())
                        : new CopyCommands(log, truncationUid).copyPage(request.getCopy());
            case PUBLISH_COPY -> new CopyCommands(log, 0).publishStage(request.getPublishCopy());
            case DISCARD_COPY -> new CopyCommands(log, 0).discardStage(request.getDiscardCopy());
            case MOVE -> messages.move(request.getMove());
            case EXPUNGE -> messages.expunge(request.getExpunge());
            case UPLOAD_CHUNK -> {
                UploadChunk chunk = request.getUploadChunk();
                PackedBody packed = command.hasPackedChunk()
                        ? PackedBodies.fromProto(command.getPackedChunk())
                        : PackedBody.wrap(chunk.getData());
                if (chunk.getShared()) {
                    EmailCommands.putSharedChunk(shard, chunk.getUploadId(), chunk.getIndex(), packed);
                } else {
                    EmailCommands.putUploadChunk(mailbox, chunk.getUploadId(), chunk.getIndex(), packed);
                }
                yield MailboxResponse.getDefaultInstance();
            }
            case DELIVER -> new EmailCommands(log).deliver(command);
            case COMPLETE_DELIVERY -> new EmailCommands(log).completeDelivery(request.getCompleteDelivery());
            case APPEND -> new EmailCommands(log).append(command);
            case CREATE_FOLDER -> new FolderCommands(log).create(request.getCreateFolder());
            case RENAME_FOLDER -> new FolderCommands(log).rename(request.getRenameFolder());
            case DELETE_FOLDER -> new FolderCommands(log).delete(request.getDeleteFolder());
            case SUBSCRIBE -> new FolderCommands(log).subscribe(request.getSubscribe());
            case CLAIM_RECENT -> new FolderCommands(log).claimRecent(request.getClaimRecent());
            case PUT_SCRIPT, ACTIVATE_SCRIPT, ACTIVATE_IMPORTED_SCRIPT, DELETE_SCRIPT, RENAME_SCRIPT ->
                new ScriptCommands(log).applyRequest(request);
            case REHASH_PASSWORD -> rehashPassword(mailbox.getId(), request);
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a write");
        };
    }

    /**
     * A COPY without a stage must not stop halfway, so a password change does not refuse its later pages. A history gap
     * since the login does, because it may have dropped the earlier pages. An address's new mailbox has other folder ids.
     */
    private boolean isExemptFromRevocation(MailboxRequest request) {
        return request.getCopy().getSelection().getResumed()
                && request.getCopy().getStageId() == 0
                && request.getLoginEpoch() > shard.getLastGapEndPosition()
                && shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
    }

    /** The request's login epoch has been checked, so the password has not changed since its verification. */
    private MailboxResponse rehashPassword(MailboxId id, MailboxRequest request) {
        StoredAccount account = shard.findAccount(id);
        if (account == null || request.getLoginEpoch() == 0) {
            throw new IllegalArgumentException("rehash_password needs an account and a login_epoch");
        }
        shard.putAccount(new StoredAccount(id, account.address(), request.getRehashPassword(), "", account.batchId()));
        return MailboxResponse.getDefaultInstance();
    }

    static MailboxResponse createFailure(FailureCode code, String message) {
        return MailboxResponse.newBuilder()
                .setFailure(Failure.newBuilder().setCode(code).setMessage(message))
                .build();
    }

    private static Object parseReply(Parser<?> parser, byte[] reply) {
        try {
            return parser.parseFrom(reply);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageException(StorageException.Kind.CORRUPT, "a stored reply is unreadable", e);
        }
    }
}
