package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * A mailbox's Sieve scripts. Each change adds a row with the whole set. A replaced set or source stays until the horizon
 * passes the verb that replaced it, so a replay finds the scripts of any retained point.
 */
public final class ScriptTable {
    private final StoredMailbox mailbox;

    public ScriptTable(StoredMailbox mailbox) {
        this.mailbox = mailbox;
    }

    /** Returns the position of the verb that created the current set, or zero if the mailbox has never had a script. */
    public long getCurrentPosition() {
        return mailbox.head.scriptPosition;
    }

    public ScriptSet readCurrentSet() {
        return readSet(getCurrentPosition());
    }

    /** Returns the set that the verb at {@code position} created, or the empty set if it created none. */
    public ScriptSet readSet(long position) {
        byte[] row = position == 0 ? null : mailbox.rows.get(STATE, getKey(Keys.SCRIPT_SET, position));
        return row == null ? ScriptSet.getDefaultInstance() : openContent(row).readMessage(ScriptSet.parser());
    }

    /** Returns the result of {@link #getCurrentPosition} after the verb at {@code position}, which must not precede the horizon. */
    public long findPositionAt(long position) {
        if (getCurrentPosition() <= position) {
            return getCurrentPosition();
        }
        long setPosition = 0;
        try (Cursor cursor =
                mailbox.rows.scan(STATE, getKey(Keys.SCRIPT_SET, 0), getKey(Keys.SCRIPT_SET, position + 1))) {
            while (cursor.next()) {
                setPosition = Keys.decode(cursor.getKey()).readOrdered();
            }
        }
        return setPosition;
    }

    /** Returns the source of a script in a retained set. */
    public String readSource(long version) {
        return new String(openContent(getRow(Keys.SCRIPT_SOURCE, version)).readRemaining(), UTF_8);
    }

    /** Returns whether the source of any script in a retained set matches {@code predicate}. */
    public boolean hasMatchingSource(Predicate<String> predicate) {
        try (Cursor cursor =
                mailbox.rows.scan(STATE, getKey(Keys.SCRIPT_SOURCE, 0), getKey(Keys.SCRIPT_SOURCE, Long.MAX_VALUE))) {
            while (cursor.next()) {
                if (predicate.test(readSource(Keys.decode(cursor.getKey()).readOrdered()))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Stores a source for the set that the verb at position {@code version} creates. */
    public void putSource(long version, ByteString source) {
        putRow(Keys.SCRIPT_SOURCE, version, 0, source.toByteArray());
    }

    /** Makes {@code set} the current one, for the verb at {@code position}. The caller writes the mailbox's head. */
    public void replaceSet(ScriptSet set, long position) {
        Set<Long> oldVersions = listVersions(readCurrentSet());
        for (long version : listVersions(set)) {
            if (!oldVersions.remove(version) && version != position) {
                setEndPosition(Keys.SCRIPT_SOURCE, version, 0);
            }
        }
        oldVersions.forEach(version -> setEndPosition(Keys.SCRIPT_SOURCE, version, position));
        if (getCurrentPosition() != 0) {
            setEndPosition(Keys.SCRIPT_SET, getCurrentPosition(), position);
        }
        putRow(Keys.SCRIPT_SET, position, 0, set.toByteArray());
        mailbox.head.scriptPosition = position;
    }

    static boolean isExpired(byte[] value, long horizonPosition) {
        long endPosition = new Decoder(value).readVarint();
        return endPosition != 0 && endPosition <= horizonPosition;
    }

    private static Set<Long> listVersions(ScriptSet set) {
        return set.getScriptsList().stream()
                .map(ScriptEntry::getVersion)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void setEndPosition(char tag, long position, long endPosition) {
        byte[] previous = getRow(tag, position);
        countRow(previous, -1);
        countRow(putRow(tag, position, endPosition, openContent(previous).readRemaining()), 1);
    }

    /** Adds a replaced row to the {@link FilterUsage} if {@code sign} is 1, and subtracts it if that is -1. */
    void countRow(byte[] value, int sign) {
        FilterUsage.addBytes(
                mailbox,
                FilterUsage.Kind.REPLACED_SCRIPTS,
                new Decoder(value).readVarint(),
                (long) sign * value.length);
    }

    /** Returns the row's value. */
    private byte[] putRow(char tag, long position, long endPosition, byte[] content) {
        byte[] value = new Encoder().putVarint(endPosition).putRaw(content).build();
        mailbox.rows.put(STATE, getKey(tag, position), value);
        return value;
    }

    private byte[] getRow(char tag, long position) {
        byte[] value = mailbox.rows.get(STATE, getKey(tag, position));
        if (value == null) {
            throw new IllegalStateException("mailbox " + mailbox.id + " has no script row " + tag + position);
        }
        return value;
    }

    private static Decoder openContent(byte[] value) {
        Decoder in = new Decoder(value);
        in.readVarint();
        return in;
    }

    private byte[] getKey(char tag, long position) {
        return Keys.of(mailbox.id, tag, position);
    }
}
