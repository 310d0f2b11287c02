package org.mailrewind.model;

import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.NamedMessage;

/**
 * One placement of an email.
 *
 * @param isClientObserved whether a client verb has named or created the message; unrelated to the \Seen flag
 * @param interactionFlags see {@link InteractionFlags}; opaque to stores, and usually zero
 */
public record Message(
        MessageId id, EmailId emailId, String folder, FlagSet flags, boolean isClientObserved, long interactionFlags) {
    public static Message fromImage(long messageId, long emailId, MessageImage image) {
        return new Message(
                new MessageId(messageId),
                new EmailId(emailId),
                image.getFolder(),
                image.getFlags(),
                image.getClientObserved(),
                image.getInteractionFlags());
    }

    public MessageImage toImage() {
        MessageImage.Builder image = MessageImage.newBuilder()
                .setFolder(folder)
                .setClientObserved(isClientObserved)
                .setInteractionFlags(interactionFlags);
        if (!Flags.isEmpty(flags)) {
            image.setFlags(flags);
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
        return new Message(id, emailId, newFolder, flags, isClientObserved, interactionFlags);
    }

    public Message withFlags(FlagSet newFlags) {
        return new Message(id, emailId, folder, newFlags, isClientObserved, interactionFlags);
    }

    public Message withInteractionFlags(long newInteractionFlags) {
        return new Message(id, emailId, folder, flags, isClientObserved, newInteractionFlags);
    }

    public Message withClientObserved() {
        return isClientObserved ? this : new Message(id, emailId, folder, flags, true, interactionFlags);
    }
}
