package org.mailrewind.model;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.GuardImage;

/**
 * What keeps a family from losing its last kept message (undo rules 7 to 9). Each message of the family carries it.
 *
 * @param home the folder's present name, or INBOX with {@code isHomeDeleted}; see {@link #resolveHome}
 * @param hadSeenFlag whether the guard's first message had \Seen when the guard started
 * @param isFromForwarding whether a forwarded deletion started the guard
 * @param familyId the key of the store's index of the family: zero for an only message, and otherwise the lowest email id
 * @param deletedHomeId with {@code isHomeDeleted}, the store's id of that folder, or zero. It lets a replay that starts
 *     before the DeleteFolder recover the home from a later image.
 */
public record Guard(
        String home,
        boolean hadSeenFlag,
        boolean isHomeDeleted,
        boolean isFromForwarding,
        long familyId,
        long deletedHomeId) {
    /** A COPY from a guarded family of this size is refused, because each verb on the family reads all its rows. */
    public static final int MAX_MESSAGE_COUNT = 16_384;

    /** Most guards equal this one, and share it. */
    private static final Guard UNSEEN_IN_INBOX = new Guard(FolderNames.INBOX, false, false, false, 0, 0);

    /** Returns a new guard whose home is the folder of {@code message}. */
    public static Guard startAt(Message message, boolean isFromForwarding) {
        Guard guard =
                new Guard(message.folder(), Flags.hasAny(message.flags(), Flags.SEEN), false, isFromForwarding, 0, 0);
        return guard.equals(UNSEEN_IN_INBOX) ? UNSEEN_IN_INBOX : guard;
    }

    /** Returns the {@link #familyId} of the guard of {@code message}, or zero without one. */
    public static long getFamilyId(Message message) {
        return message.guard() == null ? 0 : message.guard().familyId;
    }

    static Guard fromImage(GuardImage image, String messageFolder) {
        return new Guard(
                image.getHome().isEmpty() ? messageFolder : image.getHome(),
                image.getHadSeenFlag(),
                image.getHomeDeleted(),
                image.getFromForwarding(),
                image.getFamilyId(),
                image.getDeletedHomeId());
    }

    GuardImage toImage(String messageFolder) {
        return GuardImage.newBuilder()
                .setHome(home.equals(messageFolder) ? "" : home)
                .setHadSeenFlag(hadSeenFlag)
                .setHomeDeleted(isHomeDeleted)
                .setFromForwarding(isFromForwarding)
                .setFamilyId(familyId)
                .setDeletedHomeId(deletedHomeId)
                .build();
    }

    /** Returns the folder to which a message returns: INBOX if the home is deleted or has a disposal name. */
    public String resolveHome() {
        return isHomeUnusable() ? FolderNames.INBOX : home;
    }

    /** Rule 8's comparison: an unusable home differs from INBOX, and forwarded deletions must have started both guards or neither. */
    public boolean hasSameHome(@Nullable Guard other) {
        return other != null
                && resolveHome().equals(other.resolveHome())
                && isHomeUnusable() == other.isHomeUnusable()
                && isFromForwarding == other.isFromForwarding;
    }

    /** Compares all that the rules read. */
    public static boolean areEquivalent(@Nullable Guard first, @Nullable Guard second) {
        if (first == null || second == null) {
            return first == null && second == null;
        }
        return first.hasSameHome(second) && first.home.equals(second.home) && first.hadSeenFlag == second.hadSeenFlag;
    }

    public Guard withHome(String newHome) {
        return new Guard(newHome, hadSeenFlag, false, isFromForwarding, familyId, 0);
    }

    public Guard withDeletedHome(long folderId) {
        return new Guard(FolderNames.INBOX, hadSeenFlag, true, isFromForwarding, familyId, folderId);
    }

    public Guard withFamilyId(long newFamilyId) {
        return familyId == newFamilyId
                ? this
                : new Guard(home, hadSeenFlag, isHomeDeleted, isFromForwarding, newFamilyId, deletedHomeId);
    }

    private boolean isHomeUnusable() {
        return isHomeDeleted || DisposalFolders.contains(home);
    }
}
