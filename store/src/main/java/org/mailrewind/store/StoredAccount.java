package org.mailrewind.store;

import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * The part of a mailbox that no verb changes, or an alias.
 *
 * @param aliasOf the address of the mailbox if this is an alias, and otherwise empty
 * @param batchId identifies the request that created it
 */
public record StoredAccount(MailboxId id, String address, String passwordHash, String aliasOf, long batchId) {
    public boolean isAlias() {
        return !aliasOf.isEmpty();
    }

    static StoredAccount decode(MailboxId id, byte[] value) {
        Decoder in = new Decoder(value);
        return new StoredAccount(id, in.readString(), in.readString(), in.readString(), in.readFixed());
    }

    byte[] encode() {
        return new Encoder(160)
                .putString(address)
                .putString(passwordHash)
                .putString(aliasOf)
                .putFixed(batchId)
                .build();
    }
}
