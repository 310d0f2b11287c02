package org.mailrewind.replay;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Flags;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.FlagSet;

/** An immutable copy of what clients can observe in a mailbox. A deleted mailbox has nothing. */
record MailboxContents(Map<MessageId, Placement> messages, Set<String> folders, Set<String> subscriptions) {
    record Placement(EmailId emailId, String folder, List<String> flags) {
        static Placement of(EmailId emailId, String folder, FlagSet flags) {
            return new Placement(
                    emailId,
                    folder,
                    Flags.toNames(flags).stream()
                            .map(name -> name.toLowerCase(Locale.ROOT))
                            .toList());
        }
    }

    static MailboxContents of(InMemoryMailbox mailbox) {
        return mailbox.isDeleted() ? new MailboxContents(Map.of(), Set.of(), Set.of()) : ofStored(mailbox);
    }

    /** Returns the messages, folders and subscriptions that {@code other} lacks. */
    MailboxContents subtract(MailboxContents other) {
        MailboxContents difference =
                new MailboxContents(new TreeMap<>(messages), new TreeSet<>(folders), new TreeSet<>(subscriptions));
        difference.messages.keySet().removeAll(other.messages.keySet());
        difference.folders.removeAll(other.folders);
        difference.subscriptions.removeAll(other.subscriptions);
        return difference;
    }

    /** Includes the hidden contents of a deleted mailbox. */
    static MailboxContents ofStored(InMemoryMailbox mailbox) {
        Map<MessageId, Placement> messages = new TreeMap<>();
        for (Message message : mailbox.listMessages()) {
            messages.put(message.id(), Placement.of(message.emailId(), message.folder(), message.flags()));
        }
        return new MailboxContents(
                messages, new TreeSet<>(mailbox.getFolderNames()), new TreeSet<>(mailbox.getSubscriptions()));
    }
}
