package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.CreateMailboxes;
import org.mailrewind.client.proto.DeleteMailboxRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.ImportRequest;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.SetAlias;
import org.mailrewind.client.proto.ShardOperation;
import org.mailrewind.client.proto.UpdateAccount;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.DeleteMailbox;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.proto.PurgeMessages;
import org.mailrewind.shard.proto.WrapPasswordHash;
import org.mailrewind.store.HeldHistory;
import org.mailrewind.store.HistoryGap;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredOperation;

/** The operator's and the coordinator's writes. */
final class ControlCommands {
    /** Synchronized nodes' times differ by less. */
    static final long MAX_CLOCK_SKEW_MS = 1000;

    private final ShardWriter shard;

    ControlCommands(ShardWriter shard) {
        this.shard = shard;
    }

    ControlResponse apply(ControlRequest request) {
        ControlResponse.Builder response = ControlResponse.newBuilder();
        switch (request.getOperationCase()) {
            case ACTIVATE_FILTER -> new ShardTransaction(shard).activateFilter(request.getActivateFilter());
            case CREATE_SNAPSHOT -> createSnapshot(request);
            case RESOLVE_POINT ->
                response.setPosition(Points.resolve(
                        shard, request.getResolvePoint(), Points.findHorizon(shard, request.getScope())));
            case RELEASE_HISTORY ->
                response.setCount(HeldHistory.release(shard, MailboxId.of(new Address(request.getReleaseHistory()))));
            case CREATE_MAILBOXES -> response.setCount(createMailboxes(request.getCreateMailboxes()));
            case UPDATE_ACCOUNT -> updateAccount(request.getUpdateAccount());
            case SET_ALIAS -> setAlias(request.getSetAlias());
            case DELETE_MAILBOX -> deleteMailboxOnce(request.getDeleteMailbox(), response);
            case START_IMPORT -> startImport(request.getStartImport());
            case CATCH_UP -> new GapCommands(shard).catchUp(request.getCatchUp());
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a logged operation");
        }
        return response.build();
    }

    private void createSnapshot(ControlRequest request) {
        String name = request.getCreateSnapshot();
        boolean isNew = shard.findSnapshotPosition(name).isEmpty();
        OptionalLong recoveryEpoch = request.hasSnapshotRecoveryEpoch()
                ? OptionalLong.of(request.getSnapshotRecoveryEpoch())
                : OptionalLong.empty();
        if (isNew && request.hasAdoptedSnapshotMs()) {
            long timeMs = request.getAdoptedSnapshotMs();
            long position = shard.findFirstGapAfter(
                            timeMs, recoveryEpoch.orElse(Math.max(0, request.getAdoptionRecoveryEpoch() - 1)))
                    .map(HistoryGap::endPosition)
                    .orElseGet(() -> Math.max(
                            shard.getLastGapEndPosition(),
                            shard.getPositionBefore(Math.max(shard.getHorizonMs(), timeMs))));
            shard.putSnapshot(name, position, timeMs, recoveryEpoch);
        } else if (isNew || request.getSnapshotAcceptedMs() > shard.getSnapshotAcceptedMs(name)) {
            shard.putSnapshot(name, findSnapshotPosition(request), request.getSnapshotAcceptedMs(), recoveryEpoch);
        }
    }

    /**
     * A shard that was stopped can serve clients before it gets the snapshot, which must precede their verbs. Each of the two
     * estimates of its time is too early under one kind of wrong clock, so the later one counts.
     */
    private long findSnapshotPosition(ControlRequest request) {
        if (request.getSnapshotDelayMs() <= MAX_CLOCK_SKEW_MS) {
            return shard.getPosition();
        }
        long timeMs = Math.max(request.getSnapshotAcceptedMs(), shard.getTimeMs() - request.getSnapshotDelayMs())
                + MAX_CLOCK_SKEW_MS;
        // A position before the horizon makes an undo report the snapshot as reclaimed.
        return timeMs < shard.getHorizonMs()
                ? Math.max(0, shard.getHorizonPosition() - 1)
                : shard.getPositionBefore(timeMs);
    }

    ControlResponse startPurge(PurgeRequest request) {
        long id = request.getOperationId();
        ByteString encoded = encodeRequest(ShardOperation.newBuilder().setPurge(request));
        shard.putOperation(id, shard.getOperation(id).startAt(Points.resolvePurgeStart(shard, request), encoded));
        return ControlResponse.getDefaultInstance();
    }

    private ByteString encodeRequest(ShardOperation.Builder request) {
        return shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                ? request.build().toByteString()
                : ByteString.EMPTY;
    }

    ControlResponse purge(PurgeMessages command) {
        long id = command.getOperationId();
        StoredOperation operation = shard.getOperation(id);
        MailboxWriter mailbox = shard.findMailboxWriter(new MailboxId(command.getMailboxId()));
        if (!operation.finished() && mailbox != null && !mailbox.isDeleted()) {
            VerbLog log = new VerbLog(shard, mailbox, ByteString.EMPTY, id);
            shard.putOperation(id, operation.addRemoved(new MessageCommands(log, 0).purge(command)));
        }
        return ControlResponse.getDefaultInstance();
    }

    ControlResponse finishOperation(long id) {
        shard.putOperation(id, shard.getOperation(id).finish());
        return ControlResponse.getDefaultInstance();
    }

    private void startImport(ImportRequest request) {
        long id = request.getOperationId();
        shard.putOperation(
                id, shard.getOperation(id).startAt(shard.getPosition(), encodeImport(id, request.getAddress())));
    }

    /** Refuses a write that no undo of the import {@code id} would reach. */
    void recordImportWrite(long id, String address) {
        StoredOperation operation = shard.getOperation(id);
        if (operation.finished() || !operation.request().equals(encodeImport(id, address))) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX,
                    "op" + id + " is no import into " + address + ", or an undo has stopped it; start a new import");
        }
        shard.putOperation(id, operation.addRemoved(1));
    }

    private ByteString encodeImport(long id, String address) {
        return encodeRequest(ShardOperation.newBuilder()
                .setStartImport(ImportRequest.newBuilder().setOperationId(id).setAddress(address)));
    }

    private int createMailboxes(CreateMailboxes request) {
        int createdCount = 0;
        for (Account account : request.getAccountsList()) {
            Address address = new Address(account.getAddress());
            MailboxId id = MailboxId.of(address);
            StoredAccount existing = shard.findAccount(id);
            if (existing == null) {
                shard.createMailbox(
                        new StoredAccount(id, address.value(), account.getPasswordHash(), "", request.getBatchId()),
                        account.getQuotaBytes());
                shard.recordAccountChange();
                createdCount++;
            } else {
                checkActiveMailbox(existing, address);
                createdCount += existing.batchId() != 0 && existing.batchId() == request.getBatchId() ? 1 : 0;
            }
        }
        return createdCount;
    }

    private void checkActiveMailbox(StoredAccount existing, Address address) {
        checkNoCollision(existing, address);
        if (existing.isAlias()) {
            throw refuseExisting(address + " is an alias of " + existing.aliasOf() + "; remove the alias first");
        }
        StoredMailbox mailbox = shard.findMailbox(existing.id());
        if (mailbox == null || mailbox.isDeleted()) {
            throw refuseExisting("the mailbox " + address + " is deleted, and its address stays reserved while the"
                    + " deletion can be undone; undo the deletion, or wait for the retention window to pass");
        }
    }

    private void updateAccount(UpdateAccount request) {
        MailboxId id = MailboxId.of(new Address(request.getAddress()));
        MailboxWriter mailbox = Refusals.requireMailbox(shard.findMailboxWriter(id), request.getAddress());
        StoredAccount account = shard.findAccount(id);
        if (account != null && request.hasPasswordHash()) {
            shard.putAccount(
                    new StoredAccount(id, account.address(), request.getPasswordHash(), "", account.batchId()));
            if (!request.getPasswordHash().equals(account.passwordHash())) {
                mailbox.revokeLogins();
            }
        }
        if (request.hasQuotaBytes()) {
            mailbox.setQuotaBytes(request.getQuotaBytes());
        }
        shard.recordAccountChange();
    }

    /** Returns whether the hash was replaced. A deleted mailbox counts, because an undo can restore it. */
    boolean wrapPasswordHash(WrapPasswordHash command) {
        MailboxId id = new MailboxId(command.getMailboxId());
        StoredAccount account = shard.findAccount(id);
        StoredMailbox mailbox = shard.findMailbox(id);
        if (account == null || mailbox == null || mailbox.getLoginEpoch() != command.getLoginEpoch()) {
            return false;
        }
        shard.putAccount(new StoredAccount(id, account.address(), command.getPasswordHash(), "", account.batchId()));
        return true;
    }

    private void setAlias(SetAlias request) {
        Address alias = new Address(request.getAlias());
        MailboxId id = MailboxId.of(alias);
        StoredAccount existing = shard.findAccount(id);
        if (existing != null) {
            checkNoCollision(existing, alias);
            if (!existing.isAlias()) {
                throw refuseExisting(alias + " is the address of a mailbox, so it cannot be an alias");
            }
            if (request.getKeepsExisting() && !existing.aliasOf().equals(request.getMailbox())) {
                throw refuseExisting("another request has just made " + alias + " an alias of " + existing.aliasOf());
            }
        }
        if (request.getMailbox().isEmpty()) {
            shard.deleteAlias(id);
        } else {
            shard.putAccount(new StoredAccount(id, alias.value(), "", new Address(request.getMailbox()).value(), 0));
        }
        shard.recordAccountChange();
    }

    /** A repeat gets the first outcome, even if an undo has restored the mailbox or it has been created since. */
    private void deleteMailboxOnce(DeleteMailboxRequest request, ControlResponse.Builder response) {
        if (!shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            if (!deleteMailbox(request)) {
                throw Refusals.createNoSuchMailbox(request.getAddress());
            }
            return;
        }
        StoredOperation operation = shard.getOperation(request.getOperationId());
        if (!operation.finished()) {
            // The removed count is 1 for the mailbox and, from feature level 4, 1 for each of its messages.
            StoredMailbox mailbox = shard.findMailboxWriter(MailboxId.of(new Address(request.getAddress())));
            long messageCount = mailbox != null && shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
                    ? mailbox.getMessageCount()
                    : 0;
            operation = operation
                    .startAt(
                            shard.getPosition(),
                            encodeRequest(ShardOperation.newBuilder().setDeleteMailbox(request)))
                    .addRemoved(deleteMailbox(request) ? 1 + messageCount : 0)
                    .finish();
            shard.putOperation(request.getOperationId(), operation);
        }
        if (operation.removedCount() == 0) {
            response.setFailure(
                    Refusals.createNoSuchMailbox(request.getAddress()).getFailure());
        } else {
            response.setCount(operation.removedCount() - 1);
        }
    }

    /** Returns whether this operation is what has deleted the mailbox. */
    private boolean deleteMailbox(DeleteMailboxRequest request) {
        MailboxWriter mailbox = shard.findMailboxWriter(MailboxId.of(new Address(request.getAddress())));
        if (mailbox == null) {
            return false;
        }
        if (mailbox.isDeleted()) {
            HistoryRecord last = mailbox.getHistory().findOutline(mailbox.getVersion());
            return last != null && last.getOperationId() == request.getOperationId();
        }
        new VerbLog(shard, mailbox, ByteString.EMPTY, request.getOperationId())
                .apply(Verb.newBuilder().setDeleteMailbox(DeleteMailbox.getDefaultInstance()));
        return true;
    }

    private static void checkNoCollision(StoredAccount existing, Address address) {
        if (!existing.address().equals(address.value())) {
            throw refuseExisting(
                    address + " has the same 64-bit id as " + existing.address() + "; use another address");
        }
    }

    private static RefusedException refuseExisting(String message) {
        return new RefusedException(FailureCode.FAILURE_CODE_ALREADY_EXISTS, message);
    }
}
