package org.mailrewind.store;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.body.BodyRows;
import org.mailrewind.store.body.DamagedContentException;
import org.mailrewind.store.body.HeaderRow;
import org.mailrewind.store.database.ChecksumScan;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;

/** Compares each header block, body and chunk that a scrub reads with its end-to-end digest. */
public record ContentScrub(Consumer<DamagedContentException> damageListener) implements ChecksumScan.RowCheck {
    @Override
    public void checkRow(RowReader rows, Family family, byte[] key, byte[] value, IntConsumer readListener) {
        if ((family == Family.HEADERS && !HeaderRow.isIntact(value))
                || (family == Family.BODIES && !BodyRows.isIntact(rows, key, value, readListener))) {
            damageListener.accept(new DamagedContentException(describeRow(rows, family, key)));
        }
    }

    private static String describeRow(RowReader rows, Family family, byte[] key) {
        MailboxId mailbox = new MailboxId(new Decoder(key).readFixed());
        if (family == Family.HEADERS) {
            return describeEmail(rows, mailbox, new EmailId(Keys.readPosition(key)));
        }
        return switch (key[Long.BYTES]) {
            case Keys.BODY ->
                describeEmail(rows, mailbox, new EmailId(Keys.decode(key).readOrdered()));
            case Keys.UPLOAD_CHUNK -> "a large email of " + describeMailbox(rows, mailbox);
            default -> "an email that several mailboxes share";
        };
    }

    static String describeEmail(RowReader rows, MailboxId mailbox, EmailId id) {
        return "email " + id + " of " + describeMailbox(rows, mailbox);
    }

    /** Returns the mailbox's address, or its id if it has no account. */
    static String describeMailbox(RowReader rows, MailboxId mailbox) {
        byte[] account = rows.get(Family.META, Keys.of(Keys.ACCOUNT, mailbox));
        return account == null
                ? mailbox.toString()
                : StoredAccount.decode(mailbox, account).address();
    }
}
