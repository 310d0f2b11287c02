package org.mailrewind.shard.undo.worker;

import java.util.Collection;
import java.util.function.Consumer;
import org.mailrewind.model.Message;
import org.mailrewind.replay.LiveMailboxView;
import org.mailrewind.store.StoredMailbox;

/** Shows a stored mailbox to the replay module, which knows nothing of the store. {@code onMessage} runs for each visited message. */
record LiveMailboxAdapter(StoredMailbox mailbox, Runnable onMessage) implements LiveMailboxView {
    LiveMailboxAdapter(StoredMailbox mailbox) {
        this(mailbox, () -> {});
    }

    @Override
    public Collection<String> getFolderNames() {
        return mailbox.getFolders().listAllNames();
    }

    @Override
    public Collection<String> getSubscriptions() {
        return mailbox.getFolders().listSubscriptions();
    }

    @Override
    public boolean isDeleted() {
        return mailbox.isDeleted();
    }

    @Override
    public void forEachMessage(String folder, Consumer<Message> visitor) {
        mailbox.forEachMessage(folder, visitor.andThen(_ -> onMessage.run()));
    }
}
