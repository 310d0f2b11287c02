package org.mailrewind.shard.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.ClaimRecent;
import org.mailrewind.client.proto.CreateFolderRequest;
import org.mailrewind.client.proto.DeleteFolderRequest;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenameFolderRequest;
import org.mailrewind.client.proto.SubscribeRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.CreateFolder;
import org.mailrewind.model.proto.DeleteFolder;
import org.mailrewind.model.proto.RenameFolder;
import org.mailrewind.model.proto.Subscribe;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.machine.Selector.KeywordLimit;
import org.mailrewind.shard.machine.Selector.Page;
import org.mailrewind.store.FamilyFinder;
import org.mailrewind.store.Folder;
import org.mailrewind.store.FolderTable;
import org.mailrewind.store.UidIndex;

/** The writes to folders and subscriptions. A refusal may follow verbs, because it rolls the whole command back. */
final class FolderCommands {
    /** A RENAME is one command with a verb per folder, and the shard applies nothing else meanwhile. */
    private static final int MAX_RENAMED_FOLDER_COUNT = 5000;

    /** Counts the old and the new names. */
    private static final int MAX_RENAMED_NAME_BYTES = 1 << 20;

    private final VerbLog log;
    private final FolderTable folders;

    FolderCommands(VerbLog log) {
        this.log = log;
        this.folders = log.mailbox().getFolders();
    }

    MailboxResponse create(CreateFolderRequest request) {
        String name = FolderNames.validate(request.getName());
        boolean imported = request.getImportUidValidity() != 0 || request.getImportUidNext() != 0;
        if (log.operationId() != 0
                && folders.find(name) != null
                && log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            confirmFolder(name);
        } else if (!imported || folders.find(name) == null) {
            createWithAncestors(name);
        }
        Folder folder = folders.get(name);
        if (imported) {
            log.mailbox()
                    .importCounters(
                            folder,
                            Integer.toUnsignedLong(request.getImportUidValidity()),
                            Integer.toUnsignedLong(request.getImportUidNext()),
                            Integer.toUnsignedLong(request.getImportReservedUidNext()));
        }
        return MailboxResponse.newBuilder()
                .setFolder(Responses.toStatus(folder))
                .build();
    }

    MailboxResponse rename(RenameFolderRequest request) {
        String source = FolderNames.normalize(request.getSource());
        String destination = FolderNames.validate(request.getDestination());
        if (source.equals(FolderNames.INBOX)) {
            return renameInbox(destination, request.getDestinationId(), Integer.toUnsignedLong(request.getResumeUid()));
        }
        checkNotPermanent(source, "renamed");
        // A parent that was deleted still appears in LIST, and renaming it renames its children.
        List<String> names = new ArrayList<>(folders.listDescendantNames(source));
        if (names.isEmpty() || folders.find(source) != null) {
            names.addFirst(Refusals.requireFolder(folders.find(source)).getName());
        }
        checkUnused(destination);
        if (FolderNames.isDescendant(destination, source)) {
            throw new RefusedException(FailureCode.FAILURE_CODE_NOT_PERMITTED, "a folder cannot be moved into itself");
        }
        if (log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            checkRenameSize(names, source, destination);
            if (FolderNames.isDescendant(source, destination)) {
                // A folder can take the old name of a shorter one: a/b/b/c becomes a/b/c once that has become a/c.
                names.sort(Comparator.comparingInt(String::length));
            }
        }
        createAncestors(destination);
        for (String name : names) {
            String newName = FolderNames.validate(destination + name.substring(source.length()));
            checkUnused(newName);
            log.apply(Verb.newBuilder()
                    .setRenameFolder(RenameFolder.newBuilder().setSource(name).setDestination(newName)));
        }
        return MailboxResponse.getDefaultInstance();
    }

    private static void checkRenameSize(List<String> names, String source, String destination) {
        Refusals.checkLimit(names.size(), MAX_RENAMED_FOLDER_COUNT, "folders in one RENAME");
        long growthBytes = (long) destination.getBytes(UTF_8).length - source.getBytes(UTF_8).length;
        Refusals.checkLimit(
                names.stream()
                        .mapToLong(name -> 2L * name.getBytes(UTF_8).length + growthBytes)
                        .sum(),
                MAX_RENAMED_NAME_BYTES,
                "bytes in the old and new folder names of one RENAME");
    }

    /** RFC 9051 6.3.6: INBOX and its children stay, and its messages move. */
    private MailboxResponse renameInbox(String destination, long destinationId, long resumeUid) {
        if (resumeUid == 0) {
            createWithAncestors(destination);
        }
        long inboxId = folders.get(FolderNames.INBOX).getId();
        Page page =
                Selector.selectPresent(log.mailbox(), inboxId, UidSet.ALL.startingAt(resumeUid), KeywordLimit.of(log));
        return new MessageCommands(log, 0)
                .move(page, inboxId, Refusals.requireDestination(log.mailbox(), destination, destinationId)).toBuilder()
                        .clearResult()
                        .build();
    }

    MailboxResponse delete(DeleteFolderRequest request) {
        Folder folder = Refusals.requireFolder(folders.find(FolderNames.normalize(request.getName())));
        if (request.getFolderId() != 0 && request.getFolderId() != folder.getId()) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_FOLDER, "another folder has taken the name during the deletion");
        }
        checkNotPermanent(folder.getName(), "deleted");
        if (request.getSparesRepairedMail() && log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            checkNoRepairedMail(folder);
        }
        Page page = Selector.selectPresent(
                log.mailbox(), folder.getId(), UidSet.ALL.startingAt(findFirstUid(folder)), KeywordLimit.of(log));
        DeleteFolder.Builder delete =
                DeleteFolder.newBuilder().setName(folder.getName()).setPartial(page.resumeUid() != 0);
        delete.setFolderId(log.isLegacy() ? 0 : folder.getId());
        log.applyRemoval(Verb.newBuilder().setDeleteFolder(delete), page.messages());
        return MailboxResponse.newBuilder()
                .setResumeUid((int) page.resumeUid())
                .setFolderId(log.isAtLevel3() && delete.getPartial() ? folder.getId() : 0)
                .build();
    }

    /** The user may believe the folder to be empty. The apply thread's scan is bounded, and a folder with more recent messages is refused too. */
    private void checkNoRepairedMail(Folder folder) {
        if (log.mailbox().getLastCutover() != 0
                && (folder.getRecentCount() > FamilyFinder.MAX_SCANNED_ROW_COUNT
                        || !log.mailbox()
                                .getMessages()
                                .visit(
                                        folder.getId(),
                                        Math.max(1, folder.getFirstRecentUid()),
                                        Folder.MAX_UID,
                                        message -> message.guard() == null
                                                || message.guard().homeFolderId() != folder.getId()))) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED,
                    "a repair has put mail into this folder; open the folder, or repeat the command to delete that mail too");
        }
    }

    /** A scan from UID 1 would step over the tombstones of all earlier pages, which makes a deletion quadratic. */
    private long findFirstUid(Folder folder) {
        long[] firstUid = {1};
        folders.visitUids(folder, UidIndex.PRESENT, 1, (first, _) -> {
            firstUid[0] = first;
            return false;
        });
        return firstUid[0];
    }

    MailboxResponse subscribe(SubscribeRequest request) {
        String name = FolderNames.validate(request.getName());
        if (request.getSubscribed() && !folders.isSubscribed(name)) {
            Refusals.checkLimit(folders.getSubscriptionCount() + 1L, FolderNames.MAX_FOLDER_COUNT, "subscriptions");
        }
        log.apply(Verb.newBuilder()
                .setSubscribe(Subscribe.newBuilder().setName(name).setSubscribed(request.getSubscribed())));
        return MailboxResponse.getDefaultInstance();
    }

    MailboxResponse claimRecent(ClaimRecent request) {
        Folder folder = Refusals.requireFolder(folders.find(request.getFolderId()));
        long firstRecentUid = folder.getFirstRecentUid();
        log.mailbox().claimRecent(folder, Integer.toUnsignedLong(request.getUidNext()));
        return MailboxResponse.newBuilder()
                .setFirstRecentUid((int) firstRecentUid)
                .build();
    }

    /** Creates the folder unless it exists. It subscribes to a new one, because many clients show no other. */
    void ensureSubscribedFolder(String name) {
        if (folders.find(name) == null) {
            createWithAncestors(name);
            if (!folders.isSubscribed(name) && folders.getSubscriptionCount() < FolderNames.MAX_FOLDER_COUNT) {
                subscribe(SubscribeRequest.newBuilder()
                        .setName(name)
                        .setSubscribed(true)
                        .build());
            }
        }
    }

    /** Logs that an import relies on a folder, which so outlasts the cancellation of the import that created it. */
    private void confirmFolder(String name) {
        Stream.concat(FolderNames.listAncestors(name).stream(), Stream.of(name))
                .filter(folder -> !FolderNames.isPermanent(folder) && folders.find(folder) != null)
                .forEach(folder -> log.apply(Verb.newBuilder()
                        .setCreateFolder(CreateFolder.newBuilder().setName(folder))));
    }

    private void createWithAncestors(String name) {
        checkUnused(name);
        createAncestors(name);
        createFolder(name);
    }

    private void createAncestors(String name) {
        for (String ancestor : FolderNames.listAncestors(name)) {
            if (folders.find(ancestor) == null) {
                createFolder(ancestor);
            }
        }
    }

    private void createFolder(String name) {
        Refusals.checkLimit(folders.getCount() + 1L, FolderNames.MAX_FOLDER_COUNT, "folders");
        log.apply(Verb.newBuilder().setCreateFolder(CreateFolder.newBuilder().setName(name)));
    }

    private void checkUnused(String name) {
        if (folders.find(name) != null) {
            throw new RefusedException(FailureCode.FAILURE_CODE_ALREADY_EXISTS, "a folder with that name exists");
        }
    }

    private static void checkNotPermanent(String name, String participle) {
        if (FolderNames.isPermanent(name)) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED, "the folder " + name + " cannot be " + participle);
        }
    }
}
