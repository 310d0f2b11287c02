package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.RowReader;

/**
 * Keeps a horizon from moving to any position above {@code from} and below {@code to}. A {@code to} of {@link Long#MAX_VALUE}
 * pins all history after {@code from}, and every time that resolves to {@code from}.
 *
 * @param id the key of the pin; another pin with this id replaces it
 * @param mailboxes from feature level 5, the only mailboxes whose history it holds; null for the whole shard
 */
public record HistoryPin(
        long id, long from, long to, @Nullable Set<MailboxId> mailboxes) {
    /** Creates a pin of the whole shard. */
    public HistoryPin(long id, long from, long to) {
        this(id, from, to, null);
    }

    static List<HistoryPin> listAll(RowReader rows) {
        List<HistoryPin> pins = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(META, Keys.start(Keys.PIN).build())) {
            while (cursor.next()) {
                Decoder value = new Decoder(cursor.getValue());
                pins.add(new HistoryPin(
                        new Decoder(cursor.getKey(), 1).readOrdered(),
                        value.readVarint(),
                        value.readVarint(),
                        value.hasRemaining() ? decodeMailboxes(value) : null));
            }
        }
        return pins;
    }

    private static Set<MailboxId> decodeMailboxes(Decoder in) {
        Set<MailboxId> mailboxes = new HashSet<>();
        for (int remainingCount = in.readInt(); remainingCount > 0; remainingCount--) {
            mailboxes.add(new MailboxId(in.readFixed()));
        }
        return mailboxes;
    }

    byte[] encode() {
        Encoder out = new Encoder().putVarint(from).putVarint(to);
        if (mailboxes != null) {
            out.putVarint(mailboxes.size());
            mailboxes.stream().mapToLong(MailboxId::value).sorted().forEach(out::putFixed);
        }
        return out.build();
    }

    /** Includes {@code from}, at which the horizon's time could still pass the undo's rewind time. */
    public boolean contains(long position) {
        return position >= from && position < to;
    }

    public boolean holdsMailbox(MailboxId mailbox) {
        return mailboxes == null || mailboxes.contains(mailbox);
    }
}
