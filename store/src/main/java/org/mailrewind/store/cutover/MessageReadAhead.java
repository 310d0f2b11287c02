package org.mailrewind.store.cutover;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MessageId;
import org.mailrewind.store.MessageTable;
import org.mailrewind.store.StoredMessage;

/**
 * Finds the live rows of one page's messages. Those that one cutover or command has moved have consecutive UIDs, and a scan
 * of them replaces two point reads each.
 */
final class MessageReadAhead {
    /** A scan's seek costs about three point reads. */
    private static final int MIN_REMAINING_COUNT = 2;

    /** A message with more ends a scan, which bounds the memory. */
    private static final int MAX_FLAG_BYTES = 1024;

    private final MessageTable messages;
    private final Map<MessageId, StoredMessage> scannedMessages = new HashMap<>();

    /** The messages that scans have supplied, minus the scans. */
    private int savedCount;

    /** @param messages its rows must not change */
    MessageReadAhead(MessageTable messages) {
        this.messages = messages;
    }

    /** @param remainingCount how many later calls may name a message of the same folder */
    @Nullable
    StoredMessage findMessage(MessageId id, int remainingCount) {
        StoredMessage message = scannedMessages.get(id);
        if (message != null) {
            savedCount++;
            return message;
        }
        message = messages.find(id);
        if (message != null && remainingCount >= MIN_REMAINING_COUNT && savedCount >= -1) {
            savedCount--;
            messages.scanRange(message.folderId(), message.uid() + 1, message.uid() + 2L * remainingCount, next -> {
                scannedMessages.put(next.id(), next);
                return next.flags().getSerializedSize() <= MAX_FLAG_BYTES;
            });
        }
        return message;
    }
}
