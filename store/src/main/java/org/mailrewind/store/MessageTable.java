package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/** One mailbox's live messages, by UID and by id, and its forwarded UIDs. */
public final class MessageTable {
    /** Creating an iterator costs about as much as this many point reads. */
    private static final int MAX_POINT_READ_COUNT = 4;

    private final Rows rows;
    private final MailboxId mailbox;

    public MessageTable(Rows rows, MailboxId mailbox) {
        this.rows = rows;
        this.mailbox = mailbox;
    }

    public @Nullable StoredMessage find(long folderId, long uid) {
        byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.MESSAGE, folderId, uid));
        return value == null ? null : StoredMessage.decode(folderId, uid, value);
    }

    public @Nullable StoredMessage find(MessageId id) {
        byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.LOCATION, id.value()));
        if (value == null) {
            return null;
        }
        Decoder location = new Decoder(value);
        return find(location.readVarint(), location.readVarint());
    }

    /** Visits the messages of an inclusive UID range in order, and returns false once the visitor has. */
    public boolean visit(long folderId, long firstUid, long lastUid, Predicate<StoredMessage> visitor) {
        if (lastUid - firstUid < MAX_POINT_READ_COUNT) {
            for (long uid = firstUid; uid <= lastUid; uid++) {
                StoredMessage message = find(folderId, uid);
                if (message != null && !visitor.test(message)) {
                    return false;
                }
            }
            return true;
        }
        return scanRange(folderId, firstUid, lastUid, visitor);
    }

    /** Like {@link #visit}, always with an iterator, which a bulk view reuses. */
    public boolean scanRange(long folderId, long firstUid, long lastUid, Predicate<StoredMessage> visitor) {
        try (Cursor cursor = scanUids(Keys.MESSAGE, folderId, firstUid, lastUid)) {
            while (cursor.next()) {
                if (!visitor.test(StoredMessage.decode(folderId, readSecondField(cursor), cursor.getValue()))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Visits the retired UIDs of an inclusive range in order, and returns false once the visitor has. */
    public boolean visitRedirects(long folderId, long firstUid, long lastUid, Predicate<UidRedirect> visitor) {
        if (firstUid == lastUid) {
            byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.UID_REDIRECT, folderId, firstUid));
            return value == null || visitor.test(UidRedirect.decode(firstUid, value));
        }
        try (Cursor cursor = scanUids(Keys.UID_REDIRECT, folderId, firstUid, lastUid)) {
            while (cursor.next()) {
                if (!visitor.test(UidRedirect.decode(readSecondField(cursor), cursor.getValue()))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Replaces {@code before} with {@code after}. Either can be absent. */
    public void replace(@Nullable StoredMessage before, @Nullable StoredMessage after) {
        updateFamilyIndex(before, after);
        boolean sameUid = before != null && after != null && hasSameUid(before, after);
        if (before != null && !sameUid) {
            rows.delete(STATE, getMessageKey(mailbox, before));
            if (after == null) {
                rows.delete(STATE, Keys.of(mailbox, Keys.LOCATION, before.id().value()));
            }
        }
        if (after != null) {
            rows.put(STATE, getMessageKey(mailbox, after), after.encode());
            if (!sameUid) {
                byte[] location = new Encoder()
                        .putVarint(after.folderId())
                        .putVarint(after.uid())
                        .build();
                rows.put(STATE, Keys.of(mailbox, Keys.LOCATION, after.id().value()), location);
            }
        }
    }

    private void updateFamilyIndex(@Nullable StoredMessage before, @Nullable StoredMessage after) {
        if (before != null && after != null && before.getFamilyId() == after.getFamilyId()) {
            return;
        }
        if (before != null && before.getFamilyId() != 0) {
            rows.delete(STATE, getFamilyMemberKey(before));
        }
        if (after != null && after.getFamilyId() != 0) {
            rows.put(STATE, getFamilyMemberKey(after), Keys.EMPTY_VALUE);
        }
    }

    byte[] getFamilyMemberKey(StoredMessage message) {
        return Keys.of(
                mailbox, Keys.FAMILY_MEMBER, message.getFamilyId(), message.id().value());
    }

    /** Returns the ids of the messages whose guard has {@code familyId}, which is not zero, in ascending order. */
    List<MessageId> listFamilyMessageIds(long familyId) {
        List<MessageId> ids = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.FAMILY_MEMBER, familyId))) {
            while (cursor.next()) {
                ids.add(new MessageId(readSecondField(cursor)));
            }
        }
        return ids;
    }

    /** Tests the messages of {@link #listFamilyMessageIds} until one satisfies {@code predicate}. */
    boolean hasFamilyMember(long familyId, Predicate<StoredMessage> predicate) {
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.FAMILY_MEMBER, familyId))) {
            while (cursor.next()) {
                StoredMessage member = find(new MessageId(readSecondField(cursor)));
                if (member != null && predicate.test(member)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether a Copy has named the message through a retired UID since the cutover {@code lastCutover}. */
    public boolean hasForwardedCopy(MessageId id, long lastCutover) {
        return readMarkCutover(Keys.FORWARDED_COPY, id) == lastCutover;
    }

    void putForwardedCopy(MessageId id, long timeMs, long lastCutover) {
        putMark(Keys.FORWARDED_COPY, id, timeMs, lastCutover);
    }

    /** Returns whether the message last got \Deleted under the UID of {@code redirect}, and not in its new folder. */
    public boolean isMarkedDeleted(UidRedirect redirect) {
        if (redirect.state() != UidRedirect.State.MARKED_DELETED && redirect.state() != UidRedirect.State.UNKNOWN) {
            return false;
        }
        return readMarkCutover(Keys.LOCAL_DELETION, redirect.messageId()) < redirect.cutover();
    }

    /** Overrides the marks of the message's redirects up to {@code lastCutover}, which no index lists. */
    void putLocalDeletion(MessageId id, long timeMs, long lastCutover) {
        putMark(Keys.LOCAL_DELETION, id, timeMs, lastCutover);
    }

    void deleteLocalDeletion(MessageId id) {
        rows.delete(STATE, Keys.of(mailbox, Keys.LOCAL_DELETION, id.value()));
    }

    private void putMark(char tag, MessageId id, long timeMs, long lastCutover) {
        rows.put(
                STATE,
                Keys.of(mailbox, tag, id.value()),
                new Encoder().putVarint(timeMs).putVarint(lastCutover).build());
    }

    /** Returns the {@code lastCutover} of {@link #putMark}, or zero without a mark. */
    private long readMarkCutover(char tag, MessageId id) {
        byte[] value = rows.get(STATE, Keys.of(mailbox, tag, id.value()));
        if (value == null) {
            return 0;
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        return in.readVarint();
    }

    public void putRedirect(long folderId, UidRedirect redirect) {
        rows.put(STATE, Keys.of(mailbox, Keys.UID_REDIRECT, folderId, redirect.uid()), redirect.encode());
    }

    public static boolean hasSameUid(StoredMessage first, StoredMessage second) {
        return first.folderId() == second.folderId() && first.uid() == second.uid();
    }

    static byte[] getMessageKey(MailboxId mailbox, StoredMessage message) {
        return Keys.of(mailbox, Keys.MESSAGE, message.folderId(), message.uid());
    }

    private Cursor scanUids(char tag, long folderId, long firstUid, long lastUid) {
        return rows.scan(
                STATE, Keys.of(mailbox, tag, folderId, firstUid), Keys.of(mailbox, tag, folderId, lastUid + 1));
    }

    private static long readSecondField(Cursor cursor) {
        Decoder key = Keys.decode(cursor.getKey());
        key.readOrdered();
        return key.readOrdered();
    }
}
