package org.mailrewind.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** The key layout, which is part of the storage format. A comment gives what follows each tag. */
public final class Keys {
    // META: a tag, then the fields.
    static final char COUNTERS = 'C';
    static final char COPY_STAGE = 'K'; // mailbox id
    static final char LOST_CONTENT = 'L';
    static final char OUTBOX_QUEUE = 'O'; // milliseconds for a rejection or else zero, position, key of the entry
    static final char MAILBOX_HORIZON = 'P'; // mailbox id
    static final char OUTBOX_SIZE = 'S';
    static final char ACTIVITY = 'W'; // bucket start, domain
    static final char ACCOUNT = 'a'; // mailbox id
    static final char CLIENT = 'c'; // client id
    static final char DELIVERY_COUNT = 'd'; // bucket start, filter version, folder name
    static final char FILTER = 'f'; // version
    // kv.BodySegmentTable defines the tags 'g' and 'h'.
    static final char ID_SALT = 'i'; // last position
    static final char NOTICE_WORDING = 'n'; // undo, domain or nothing
    static final char OPERATION = 'o'; // operation id
    static final char PIN = 'p'; // undo
    static final char REPLY_EXPIRY = 'q'; // milliseconds, client id, sequence
    static final char REPLY = 'r'; // client id, sequence
    static final char SNAPSHOT = 's'; // name
    static final char TIME = 't'; // milliseconds
    static final char SHARED_UPLOAD = 'u'; // upload id
    static final char EXTENSION = 'x'; // the extension's key
    static final char PENDING_TASK = 'z'; // mailbox id, undo of the follow-up notice or zero

    // STATE: the mailbox id, a tag, then the fields.
    static final char HEAD = 'A';
    public static final char FOLDER = 'B'; // folder id
    static final char FOLDER_NAME = 'C'; // name
    static final char SUBSCRIPTION = 'D'; // name
    static final char KEYWORD = 'E'; // folder id, lower-case keyword
    static final char UID_CHUNK = 'F'; // folder id, chunk index
    static final char MESSAGE = 'G'; // folder id, UID
    static final char LOCATION = 'H'; // message id
    public static final char EMAIL = 'I'; // email id
    public static final char MESSAGE_ID_HEADER = 'J'; // hash, email id; or zero, body size, inverted email id
    // The value of each row from UID_REDIRECT to UPLOAD starts with the time from which it expires.
    static final char UID_REDIRECT = 'K'; // folder id, UID
    static final char FOLLOW_UP = 'L'; // undo; then a message id for each skipped message
    static final char DUPLICATE = 'M'; // fingerprint
    static final char DISCARD_MARK = 'N'; // email id
    static final char UPLOAD = 'O'; // upload id
    static final char LAYOUT = 'P'; // position; then the id of the stage that holds the events, if any
    static final char STAGE = 'Q';
    static final char STAGE_PROGRESS = 'R';
    static final char STAGED_CHUNK = STAGE_PROGRESS; // folder id, chunk index; of a COPY or release 0.1.0
    static final char OVERLAY = 'S'; // the tag and fields of another STATE row
    static final char STAGED_RECORD = 'T'; // stage id, kind, page index (in release 0.1.0, message or email id)
    static final char NOTICE = 'U'; // undo; then the section and the index of each page
    static final char LOCAL_DELETION = 'V'; // message id; the value starts with the time from which it expires
    public static final char RETURN_FOLDER = 'W'; // zero or group id, message id; the value starts with the email id
    static final char FORWARDED_COPY = 'X'; // message id; the value starts with the time from which it expires
    static final char QUOTA_RESERVATIONS = 'Y'; // the value starts with the time from which it expires
    static final char TRACKED_ID = 'Z'; // hash of the id, inverted position
    public static final char FAMILY_MEMBER = 'a'; // family id, message id
    // The values of the next two start with the time from which they expire.
    static final char FORMER_NAME = 'b'; // name
    static final char FOLDER_HOLDER = 'c'; // object id

    static final char RECENT_DELIVERY = 'f'; // sender hash, size; the value is the time from which it expires
    static final char FILTER_USAGE = 'i';
    // The values of the next two start with the position of the verb that ended their use, or zero.
    static final char SCRIPT_SOURCE = 'o'; // version
    static final char SCRIPT_SET = 'p'; // position

    static final char OUTBOX_ENTRY = 'q'; // email id, kind, recipient
    static final char VACATION_REPLY = 'r'; // hash; the value starts with the time at which it expires

    /** Above every tag. */
    static final char LAST = '~';

    // BODIES and ATTACHMENTS: the mailbox id, a tag, then the fields.
    static final char BODY = 'b'; // email id
    static final char SHARED_CHUNK = 's'; // upload id, chunk index; the mailbox id is zero
    static final char UPLOAD_CHUNK = 'u'; // upload id, chunk index

    /** The length of a mailbox id and a tag. */
    static final int MAILBOX_PREFIX_BYTES = Long.BYTES + 1;

    public static final byte[] EMPTY_VALUE = new byte[0];

    private static final VarHandle MAILBOX_ID =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Keys() {}

    static Encoder start(char tag) {
        return new Encoder().putByte(tag);
    }

    static Encoder start(MailboxId mailbox, char tag) {
        return new Encoder().putFixed(mailbox.value()).putByte(tag);
    }

    static byte[] of(char tag, long number) {
        return start(tag).putOrdered(number).build();
    }

    static byte[] of(char tag, MailboxId mailbox) {
        return start(tag).putFixed(mailbox.value()).build();
    }

    public static byte[] of(MailboxId mailbox, char tag) {
        return start(mailbox, tag).build();
    }

    public static byte[] of(MailboxId mailbox, char tag, long number) {
        return start(mailbox, tag).putOrdered(number).build();
    }

    public static byte[] of(MailboxId mailbox, char tag, long first, long second) {
        return start(mailbox, tag).putOrdered(first).putOrdered(second).build();
    }

    /** Returns a key of HISTORY or HEADERS, which have no tags. -1 gives a key above all of the mailbox's. */
    static byte[] ofPosition(MailboxId mailbox, long position) {
        return new Encoder().putFixed(mailbox.value()).putOrdered(position).build();
    }

    static long readPosition(byte[] key) {
        return new Decoder(key, Long.BYTES).readOrdered();
    }

    /** Returns a decoder at the fields of a STATE key. */
    public static Decoder decode(byte[] key) {
        return new Decoder(key, MAILBOX_PREFIX_BYTES);
    }

    /** Writes a STATE key without its mailbox id. */
    public static void putSuffix(Encoder out, byte[] key) {
        out.putVarint(key.length - Long.BYTES).putRaw(key, Long.BYTES, key.length - Long.BYTES);
    }

    /** Reads what {@link #putSuffix} wrote, and returns the whole key. */
    public static byte[] readSuffix(Decoder in, MailboxId mailbox) {
        byte[] key = new byte[Long.BYTES + in.readInt()];
        MAILBOX_ID.set(key, 0, mailbox.value());
        in.readRaw(key, Long.BYTES);
        return key;
    }

    /** Returns the least key above every key with this META tag. */
    static byte[] getEnd(char tag) {
        return new byte[] {(byte) (tag + 1)};
    }
}
