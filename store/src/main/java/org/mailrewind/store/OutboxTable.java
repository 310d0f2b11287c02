package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.model.proto.OutgoingAction;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * A mailbox's outgoing mail, and the vacation replies that it has given. A queued entry keeps its email from being reclaimed, and
 * has a row in the shard's {@link OutboxQueue}.
 */
public final class OutboxTable {
    private final StoredMailbox mailbox;

    public OutboxTable(StoredMailbox mailbox) {
        this.mailbox = mailbox;
    }

    public @Nullable OutboxEntry findEntry(long emailId, OutgoingAction action) {
        byte[] value = mailbox.rows.get(STATE, getKey(emailId, action));
        return value == null ? null : decodeEntry(value);
    }

    /** Returns the email's queued entries. */
    public List<OutboxEntry> listQueuedEntries(long emailId) {
        return listQueuedEntries(mailbox.rows, Keys.of(mailbox.id, Keys.OUTBOX_ENTRY, emailId));
    }

    /** Returns whether the relay has, or may have, accepted the mail. */
    public static boolean mayBeSent(OutboxEntry entry) {
        return entry.getState() == OutboxState.OUTBOX_STATE_SENT
                || entry.getAttemptId() != 0
                || entry.getHasLostAnswer();
    }

    /** Returns whether mail with this {@code entry}, or with none, can be queued without being sent twice. */
    public static boolean canQueue(@Nullable OutboxEntry entry) {
        return entry == null || (entry.getState() == OutboxState.OUTBOX_STATE_WITHDRAWN && !mayBeSent(entry));
    }

    /**
     * Queues mail for the verb at {@code position}, unless it has an entry that is not withdrawn.
     *
     * @param request has the email id, the mail, the delivery's position and, from feature level 5, the fallback
     */
    public void queueMail(OutboxEntry request, long position) {
        OutgoingMail mail = request.getMail();
        OutboxEntry earlier = findEntry(request.getEmailId(), mail.getAction());
        if (earlier != null && earlier.getState() != OutboxState.OUTBOX_STATE_WITHDRAWN) {
            return;
        }
        if (mail.getAliasCandidatesCount() == 0 ? tryRecordReply(request) : isReplyDue(mail)) {
            OutboxEntry.Builder entry = Objects.requireNonNullElse(earlier, request).toBuilder();
            if (request.hasFallback()) {
                entry.setFallback(request.getFallback());
            }
            putEntry(entry.setMail(mail)
                    .setDeliveryPosition(request.getDeliveryPosition())
                    .setState(OutboxState.OUTBOX_STATE_QUEUED)
                    .setQueuePosition(position)
                    .setQueueTimeMs(mailbox.reader.getTimeMs())
                    .build());
        }
    }

    /** Takes a queued entry out of the queue for the Cutover at {@code position}. */
    public void withdrawMail(long emailId, OutgoingAction action, long position) {
        OutboxEntry entry = findEntry(emailId, action);
        if (entry == null || entry.getState() != OutboxState.OUTBOX_STATE_QUEUED) {
            return;
        }
        Reply reply = findReply(entry.getMail());
        if (reply != null && reply.emailId() == emailId && !mayBeSent(entry)) {
            mailbox.rows.delete(STATE, getReplyKey(entry.getMail()));
        }
        putEntry(entry.toBuilder()
                .setState(OutboxState.OUTBOX_STATE_WITHDRAWN)
                .setWithdrawalPosition(position)
                .build());
    }

    /** Applies {@code update} to the entry with the email id and the action of {@code key}, if that is queued. */
    public void updateQueuedEntry(OutboxEntry key, UnaryOperator<OutboxEntry.Builder> update) {
        OutboxEntry entry = findEntry(key.getEmailId(), key.getMail().getAction());
        if (entry != null && entry.getState() == OutboxState.OUTBOX_STATE_QUEUED) {
            putEntry(update.apply(entry.toBuilder()).build());
        }
    }

    /** Stores {@code entry}, and adds it to the queue or removes it as its state requires. */
    public void putEntry(OutboxEntry entry) {
        OutgoingAction action = entry.getMail().getAction();
        byte[] key = getKey(entry.getEmailId(), action);
        OutboxEntry.Builder stored = entry.toBuilder();
        if (entry.getState() == OutboxState.OUTBOX_STATE_QUEUED) {
            OutboxQueue.addEntry(mailbox.rows, key, entry);
        } else {
            OutboxQueue.removeEntry(mailbox.rows, key, entry);
            stored.setMail(OutgoingMail.newBuilder().setAction(action)).clearFallback();
        }
        byte[] previous = mailbox.rows.get(STATE, key);
        if (previous != null) {
            countRow(key, previous, -1);
        }
        byte[] value = stored.build().toByteArray();
        mailbox.rows.put(STATE, key, value);
        countRow(key, value, 1);
    }

    /** Adds an entry's row to the {@link FilterUsage} if {@code sign} is 1, and subtracts it if that is -1. */
    void countRow(byte[] key, byte[] value, int sign) {
        OutboxEntry entry = decodeEntry(value);
        boolean isQueuedReply = entry.getState() == OutboxState.OUTBOX_STATE_QUEUED
                && entry.getMail().getAction().getKind() != OutgoingKind.OUTGOING_KIND_FORWARD;
        FilterUsage.addBytes(
                mailbox,
                isQueuedReply ? FilterUsage.Kind.QUEUED_REPLIES : FilterUsage.Kind.OTHER_OUTBOX_ENTRIES,
                entry.getQueuePosition(),
                sign * ((long) key.length + value.length));
    }

    /** Starts the period of a vacation reply (RFC 5230 4.2), and returns false if that of an earlier one still runs. */
    public boolean tryRecordReply(OutboxEntry entry) {
        OutgoingMail mail = entry.getMail();
        boolean isDue = isReplyDue(mail);
        if (isDue && mail.getPeriodMs() > 0) {
            long timeMs = mailbox.reader.getTimeMs();
            mailbox.rows.put(
                    STATE,
                    getReplyKey(mail),
                    new Encoder()
                            .putVarint(timeMs + mail.getPeriodMs())
                            .putVarint(timeMs)
                            .putVarint(entry.getEmailId())
                            .build());
        }
        return isDue;
    }

    /** @param emailKey the key of an email's row */
    static boolean hasQueuedEntry(Rows rows, byte[] emailKey) {
        byte[] prefix = emailKey.clone();
        prefix[Long.BYTES] = Keys.OUTBOX_ENTRY;
        return !listQueuedEntries(rows, prefix).isEmpty();
    }

    private static List<OutboxEntry> listQueuedEntries(Rows rows, byte[] prefix) {
        List<OutboxEntry> entries = new ArrayList<>(0);
        try (Cursor cursor = rows.scanPrefix(STATE, prefix)) {
            while (cursor.next()) {
                OutboxEntry entry = decodeEntry(cursor.getValue());
                if (entry.getState() == OutboxState.OUTBOX_STATE_QUEUED) {
                    entries.add(entry);
                }
            }
        }
        return entries;
    }

    /** An entry is needed while an undo can reach its delivery, or the sender can repeat that. */
    static boolean isExpired(byte[] value, ShardReader shard, Horizon horizon) {
        OutboxEntry entry = decodeEntry(value);
        return entry.getState() != OutboxState.OUTBOX_STATE_QUEUED
                && Math.max(entry.getQueuePosition(), entry.getWithdrawalPosition()) <= horizon.position()
                && entry.getQueueTimeMs() + shard.getDuplicateWindowMs() < horizon.timeMs();
    }

    static OutboxEntry decodeEntry(byte[] value) {
        return new Decoder(value).readMessage(OutboxEntry.parser());
    }

    private record Reply(long timeMs, long emailId) {}

    private boolean isReplyDue(OutgoingMail mail) {
        Reply reply = findReply(mail);
        return reply == null || reply.timeMs() + mail.getPeriodMs() <= mailbox.reader.getTimeMs();
    }

    private @Nullable Reply findReply(OutgoingMail mail) {
        byte[] value = mail.getPeriodMs() == 0 ? null : mailbox.rows.get(STATE, getReplyKey(mail));
        if (value == null) {
            return null;
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        return new Reply(in.readVarint(), in.readVarint());
    }

    private byte[] getReplyKey(OutgoingMail mail) {
        return Keys.of(mailbox.id, Keys.VACATION_REPLY, mail.getReplyHash());
    }

    private byte[] getKey(long emailId, OutgoingAction action) {
        return Keys.start(mailbox.id, Keys.OUTBOX_ENTRY)
                .putOrdered(emailId)
                .putByte(action.getKindValue())
                .putString(action.getRecipient())
                .build();
    }
}
