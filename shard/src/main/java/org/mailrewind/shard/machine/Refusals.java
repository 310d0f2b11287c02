package org.mailrewind.shard.machine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.store.Folder;
import org.mailrewind.store.Selected;
import org.mailrewind.store.StoredMailbox;

/** The checks that reads and writes share. Each throws {@link RefusedException}. */
public final class Refusals {
    private Refusals() {}

    /** Returns a mailbox that clients may use. */
    public static <M extends StoredMailbox> M requireMailbox(@Nullable M mailbox, String address) {
        if (mailbox == null || mailbox.isDeleted()) {
            throw createNoSuchMailbox(address);
        }
        return mailbox;
    }

    /** Returns a mailbox that the session that sent {@code request} may still use. */
    public static <M extends StoredMailbox> M requireMailbox(@Nullable M mailbox, MailboxRequest request) {
        M existing = requireMailbox(mailbox, request.getAddress());
        if (isLoginRevoked(existing, request)) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX,
                    "the password of " + request.getAddress() + " has changed since the session logged in");
        }
        return existing;
    }

    public static boolean isLoginRevoked(StoredMailbox mailbox, MailboxRequest request) {
        return request.getLoginEpoch() != 0 && request.getLoginEpoch() != mailbox.getLoginEpoch();
    }

    public static RefusedException createNoSuchMailbox(String address) {
        return new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX, "there is no mailbox " + address);
    }

    public static Folder requireFolder(@Nullable Folder folder) {
        if (folder == null) {
            throw new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_FOLDER, "the folder does not exist");
        }
        return folder;
    }

    static Folder requireDestination(StoredMailbox mailbox, String name) {
        return requireDestination(mailbox, name, 0);
    }

    /** @param folderId if nonzero, the folder that {@code name} had when the command began */
    static Folder requireDestination(StoredMailbox mailbox, String name, long folderId) {
        Folder folder = folderId != 0
                ? mailbox.getFolders().find(folderId)
                : mailbox.getFolders().find(FolderNames.normalize(name));
        if (folder == null) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NO_SUCH_DESTINATION,
                    "the destination folder does not exist; create it first");
        }
        return folder;
    }

    /** Counts {@code reservedBytes}, which other commands hold, as used. */
    public static void checkQuota(StoredMailbox mailbox, long addedBytes, long reservedBytes) {
        long usedBytes = mailbox.getUsedBytes() + reservedBytes;
        if (mailbox.getQuotaBytes() != 0 && addedBytes > mailbox.getQuotaBytes() - usedBytes) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_OVER_QUOTA,
                    "the mailbox uses " + usedBytes + " of " + mailbox.getQuotaBytes() + " bytes"
                            + (reservedBytes == 0 ? "" : " with the copies in progress") + ", so " + addedBytes
                            + " more do not fit; delete mail or raise the quota");
        }
    }

    /** Refuses a COPY if one of {@code sources} is in a guarded family that has reached {@link Guard#MAX_MESSAGE_COUNT}. */
    static void checkFamilySizes(StoredMailbox mailbox, List<Selected> sources) {
        sources.stream()
                .map(source -> source.message().guard())
                .mapToLong(guard -> guard == null ? 0 : guard.familyId())
                .filter(familyId -> familyId != 0)
                .distinct()
                .forEach(familyId -> checkLimit(
                        mailbox.listFamilyMessageIds(familyId).size() + 1L,
                        Guard.MAX_MESSAGE_COUNT,
                        "copies of an unopened email that an undo has repaired"));
    }

    static void checkLimit(long count, long maxCount, String what) {
        if (count > maxCount) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_LIMIT_EXCEEDED, "the number of " + what + " must not exceed " + maxCount);
        }
    }
}
