package org.mailrewind.replay;

import java.util.Collection;
import java.util.function.Consumer;
import org.mailrewind.model.Message;

/** One consistent view of a live mailbox. A deleted mailbox still shows its stored contents here. */
public interface LiveMailboxView {
    Collection<String> getFolderNames();

    Collection<String> getSubscriptions();

    boolean isDeleted();

    /** Visits a folder's messages in any order. Replay calls it only when a whole folder differs between timelines. */
    void forEachMessage(String folder, Consumer<Message> visitor);
}
