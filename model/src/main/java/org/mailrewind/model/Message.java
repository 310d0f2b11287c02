package org.mailrewind.model;

import org.mailrewind.model.proto.FlagSet;
import org.mailrewind.model.proto.MessageImage;
import org.mailrewind.model.proto.NamedMessage;

/**
 * One placement of an email.
 *
 * @param seen whether a client verb has named or created the message; unrelated to the \Seen flag
 * @param handling what the user did with the message while it was displaced; opaque to stores, and usually zero
 */
public record Message(MessageId id, EmailId emailId, String folder, FlagSet flags, boolean seen, long handling) {
    public static Message fromImage(long messageId, long emailId, MessageImage image) {
        return new Message(
                new MessageId(messageId),
                new EmailId(emailId),
                image.getFolder(),
                image.getFlags(),
                image.getSeen(),
                image.getHandling());
    }

    public MessageImage toImage() {
        MessageImage.Builder image =
                MessageImage.newBuilder().setFolder(folder).setSeen(seen).setHandling(handling);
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
        return new Message(id, emailId, newFolder, flags, seen, handling);
    }

    public Message withFlags(FlagSet newFlags) {
        return new Message(id, emailId, folder, newFlags, seen, handling);
    }

    public Message withHandling(long newHandling) {
        return new Message(id, emailId, folder, flags, seen, newHandling);
    }

    public Message withSeen() {
        return seen ? this : new Message(id, emailId, folder, flags, true, handling);
    }
}
