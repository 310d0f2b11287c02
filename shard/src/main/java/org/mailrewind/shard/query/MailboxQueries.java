package org.mailrewind.shard.query;

import com.google.protobuf.ByteString;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.Account;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FolderList;
import org.mailrewind.client.proto.ListFolders;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OpenedFolder;
import org.mailrewind.client.proto.ReadEmail;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.shard.machine.Responses;
import org.mailrewind.shard.machine.ScriptCommands;
import org.mailrewind.shard.machine.Selector;
import org.mailrewind.store.Folder;
import org.mailrewind.store.FolderTable;
import org.mailrewind.store.HistoryGap.CatchUpStage;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;
import org.mailrewind.store.UidIndex;
import org.mailrewind.store.body.Verification;

/** The reads of the mailbox API, except FetchMessages. Each throws {@link RefusedException} for a refusal. */
public final class MailboxQueries {
    /** Bounds the email bytes and the flags of one response. */
    static final int MAX_CONTENT_BYTES = 1 << 20;

    private static final int INFO_OVERHEAD_BYTES = 128;

    private static final int MAX_UNRESERVED_NAME_COUNT = 256;

    /** A name of the largest size, as a string and in the encoded response. */
    private static final int MEMORY_BYTES_PER_NAME = 3 * FolderNames.MAX_LENGTH_BYTES;

    private MailboxQueries() {}

    /** Returns roughly the heap that the message takes in a response, without its content. */
    static int estimateInfoBytes(StoredMessage message) {
        return INFO_OVERHEAD_BYTES + Flags.estimateKeywordBytes(message.flags());
    }

    public static MailboxResponse answer(ShardReader shard, MailboxId id, MailboxRequest request) {
        MailboxResponse.Builder response = MailboxResponse.newBuilder();
        if (request.hasGetAccount() || request.hasCheckRecipient()) {
            return response.setAccount(getAccount(shard, id, request)).build();
        }
        StoredMailbox mailbox = Refusals.requireMailbox(shard.findMailbox(id), request);
        switch (request.getOperationCase()) {
            case LIST_FOLDERS -> response.setFolderList(listFolders(mailbox, request.getListFolders()));
            case OPEN_FOLDER ->
                response.setOpenedFolder(
                        openFolder(mailbox.getFolders(), request.getOpenFolder().getName()));
            case READ_EMAIL -> response.setEmailBytes(readEmail(mailbox, request.getReadEmail()));
            case FIND_MESSAGES -> FlagSearch.run(mailbox, request.getFindMessages(), response);
            case MEASURE_MESSAGES -> Selector.measurePage(mailbox, request.getMeasureMessages(), response);
            case LIST_RETIRED_UIDS -> RetiredUidQuery.run(mailbox, request.getListRetiredUids(), response);
            case LIST_SCRIPTS -> response.setScripts(new ScriptTable(mailbox).readCurrentSet());
            case GET_SCRIPT -> response.setScriptSource(ScriptCommands.readSource(mailbox, request.getGetScript()));
            case POLL, WATCH -> {}
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a known read");
        }
        if (request.hasSync()) {
            response.setChanges(ChangeQuery.read(mailbox, request.getSync()));
        }
        return response.build();
    }

    private static Account getAccount(ShardReader shard, MailboxId id, MailboxRequest request) {
        StoredAccount account = shard.findAccount(id);
        // Every client passes this check first, so an address whose id collides never reaches the other's mailbox.
        if (account == null || !account.address().equals(new Address(request.getAddress()).value())) {
            throw Refusals.createNoSuchMailbox(request.getAddress());
        }
        if (account.isAlias()) {
            return Account.newBuilder().setAddress(account.aliasOf()).build();
        }
        StoredMailbox stored = shard.findMailbox(id);
        if (request.hasCheckRecipient()
                && stored != null
                && stored.isDeleted()
                && shard.getCatchUpStage() != CatchUpStage.COMPLETE) {
            throw new OverloadedException(
                    "a recovery may have lost an undo that cancels the deletion of " + request.getAddress());
        }
        StoredMailbox mailbox = Refusals.requireMailbox(stored, request);
        Account.Builder result = describe(account, mailbox);
        if (request.hasCheckRecipient()) {
            // A sender that declares no size is refused once the mailbox is full.
            try {
                Refusals.checkQuota(
                        mailbox, Math.max(1, request.getCheckRecipient().getSizeBytes()), 0);
            } catch (RefusedException e) {
                if (!RecentDeliveries.mayBeRepeat(mailbox, request.getCheckRecipient())) {
                    throw e;
                }
            }
        } else {
            result.setPasswordHash(account.passwordHash());
            if (shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
                result.setLoginEpoch(mailbox.getLoginEpoch());
            }
        }
        return result.build();
    }

    static Account.Builder describe(StoredAccount account, StoredMailbox mailbox) {
        return Account.newBuilder()
                .setAddress(account.address())
                .setQuotaBytes(mailbox.getQuotaBytes())
                .setUsedBytes(mailbox.getUsedBytes())
                .setMessageCount(mailbox.getMessageCount())
                .setDeleted(mailbox.isDeleted());
    }

    private static FolderList listFolders(StoredMailbox mailbox, ListFolders request) {
        FolderTable folders = mailbox.getFolders();
        FolderList.Builder list = FolderList.newBuilder();
        if (request.getName().isEmpty()) {
            return listAllFolders(mailbox);
        }
        String name = FolderNames.normalize(request.getName());
        Folder folder = folders.find(name);
        if (folder != null) {
            list.addFolders(Responses.toStatus(folder));
        }
        if (folders.getSubscriptionCount() > 0 && folders.isSubscribed(name)) {
            list.addSubscriptions(name);
        }
        return list.build();
    }

    private static FolderList listAllFolders(StoredMailbox mailbox) {
        FolderTable folders = mailbox.getFolders();
        long nameCount = (long) folders.getCount() + folders.getSubscriptionCount();
        MemoryBudget budget = MemoryBudget.PROCESS;
        try (MemoryBudget.Reservation memory = budget.openReservation(mailbox.getId())) {
            if (nameCount > MAX_UNRESERVED_NAME_COUNT) {
                memory.grow(Math.min(nameCount * MEMORY_BYTES_PER_NAME, budget.getMaxReservationBytes() / 2));
            }
            FolderList.Builder list = FolderList.newBuilder();
            folders.listAll().forEach(folder -> list.addFolders(Responses.toStatus(folder)));
            return list.addAllSubscriptions(folders.listSubscriptions()).build();
        }
    }

    private static OpenedFolder openFolder(FolderTable folders, String name) {
        Folder folder = Refusals.requireFolder(folders.find(FolderNames.normalize(name)));
        OpenedFolder.Builder opened = OpenedFolder.newBuilder()
                .setStatus(Responses.toStatus(folder))
                .setUids(listUids(folders, folder).toProto())
                .addAllKeywords(folders.listKeywords(folder));
        if (folder.getUnseenCount() > 0) {
            folders.visitUids(folder, UidIndex.UNSEEN, 1, (first, _) -> {
                opened.setFirstUnseenUid((int) first);
                return false;
            });
        }
        return opened.build();
    }

    static UidSet listUids(FolderTable folders, Folder folder) {
        UidSet.Builder uids = new UidSet.Builder();
        folders.visitUids(folder, UidIndex.PRESENT, 1, (first, last) -> {
            uids.addRange(first, last);
            return true;
        });
        return uids.build();
    }

    private static ByteString readEmail(StoredMailbox mailbox, ReadEmail request) {
        EmailId id = new EmailId(request.getEmailId());
        StoredEmail email = mailbox.getEmails().find(id);
        int salt = request.getEmailIdSalt();
        if (email == null || (salt != 0 && salt != mailbox.getShard().getEmailIdSalt(id.value()))) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_EMAIL, "the email " + id.formatWithSalt(salt) + " does not exist");
        }
        long start = Math.min(Integer.toUnsignedLong(request.getOffset()), email.sizeBytes());
        long length = Math.min(Integer.toUnsignedLong(request.getLength()), MAX_CONTENT_BYTES);
        return mailbox.getEmails()
                .read(id, email, (int) start, (int) Math.min(start + length, email.sizeBytes()), Verification.REQUIRED);
    }
}
