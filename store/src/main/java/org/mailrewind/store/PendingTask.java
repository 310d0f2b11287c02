package org.mailrewind.store;

import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Decoder;

/**
 * Work that is too large for the command that caused it, and that any later leader finishes.
 *
 * @param followUpUndo the undo whose follow-up notice is due, or zero if staged rows await folding or deletion
 */
public record PendingTask(MailboxId mailbox, long followUpUndo) {
    static PendingTask decode(byte[] key) {
        Decoder in = new Decoder(key, 1);
        return new PendingTask(new MailboxId(in.readFixed()), in.readOrdered());
    }

    byte[] getKey() {
        return Keys.start(Keys.PENDING_TASK)
                .putFixed(mailbox.value())
                .putOrdered(followUpUndo)
                .build();
    }
}
