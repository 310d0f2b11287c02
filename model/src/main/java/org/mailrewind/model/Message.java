package org.mailrewind.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.NamedMessage;

/**
 * One placement of an email.
 *
 * @param isClientObserved whether a client verb has named or created the message; unrelated to the \Seen flag
 * @param interactionFlags state of the rules before feature level 4; opaque to stores, and usually zero
 * @param guard the guard of the message's family, or null
 */
public record Message(
        MessageId id,
        EmailId emailId,
        String folder,
        FlagSet flags,
        boolean isClientObserved,
        long interactionFlags,
        @Nullable Guard guard) {
    /** Creates a message without a guard. */
    public Message(
            MessageId id,
            EmailId emailId,
            String folder,
            FlagSet flags,
            boolean isClientObserved,
            long interactionFlags) {
        this(id, emailId, folder, flags, isClientObserved, interactionFlags, null);
    }

    public static Message fromImage(long messageId, long emailId, MessageImage image) {
        return new Message(
                new MessageId(messageId),
                new EmailId(emailId),
                image.getFolder(),
                image.getFlags(),
                image.getClientObserved(),
                image.getInteractionFlags(),
                image.hasGuard() ? Guard.fromImage(image.getGuard(), image.getFolder()) : null);
    }

    public MessageImage toImage() {
        MessageImage.Builder image = MessageImage.newBuilder()
                .setFolder(folder)
                .setClientObserved(isClientObserved)
                .setInteractionFlags(interactionFlags);
        if (!Flags.isEmpty(flags)) {
            image.setFlags(flags);
        }
        if (guard != null) {
            image.setGuard(guard.toImage(folder));
        }
        return image.build();
    }

    /** Names this message in a verb. For a forwarded UID, replace the result's observed folder. */
    public NamedMessage toNamedMessage(boolean bodyShown) {
        return NamedMessage.newBuilder()
                .setMessageId(id.value())
                .setEmailId(emailId.value())
                .setObservedFolder(folder)
                .setBodyShown(bodyShown)
                .build();
    }

    public Message withFolder(String newFolder) {
        return new Message(id, emailId, newFolder, flags, isClientObserved, interactionFlags, guard);
    }

    public Message withFlags(FlagSet newFlags) {
        return new Message(id, emailId, folder, newFlags, isClientObserved, interactionFlags, guard);
    }

    public Message withInteractionFlags(long newInteractionFlags) {
        return new Message(id, emailId, folder, flags, isClientObserved, newInteractionFlags, guard);
    }

    public Message withClientObserved() {
        return isClientObserved ? this : new Message(id, emailId, folder, flags, true, interactionFlags, guard);
    }

    public Message withGuard(@Nullable Guard newGuard) {
        return Objects.equals(guard, newGuard)
                ? this
                : new Message(id, emailId, folder, flags, isClientObserved, interactionFlags, newGuard);
    }

    /** Returns whether the message lacks \Deleted and is outside the disposal folders. */
    public boolean isKept() {
        return !hasDeletedFlag() && !DisposalFolders.contains(folder);
    }

    public boolean hasDeletedFlag() {
        return Flags.hasAny(flags, Flags.DELETED);
    }

    public boolean hasSameFolderAndFlags(@Nullable Message other) {
        return other != null && folder.equals(other.folder) && Flags.areEqual(flags, other.flags);
    }
}
