package org.mailrewind.bench.session;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.mailrewind.bench.expected.Certainty;
import org.mailrewind.bench.incident.Flag;
import org.mailrewind.bench.incident.Folder;

/**
 * One client's access to one mailbox, for one thread at a time. Each method retries temporary failures, and returns once
 * the server has acknowledged the operation.
 */
public interface MailboxSession extends Closeable {
    String NOTICE_KEYWORD = "$UndoNotice";

    /**
     * A message in a listing.
     *
     * @param emailId the EMAILID as a number, or 0 if the server has none
     * @param key the generator's key, or -1 if the response did not carry it
     */
    record Listed(int uid, int flags, long emailId, long key, boolean notice) {}

    /** The names of a mailbox's folders, and the subscribed names. */
    record FolderNames(Set<String> existing, Set<String> subscribed) {}

    /** The outcome of {@link #readBody}. */
    enum BodyResult {
        MISSING,
        INTACT,
        DAMAGED
    }

    /** Asks for news of the folder, which logs no verb. */
    void poll(Folder folder) throws IOException;

    /** Lists a UID range. The messages count as shown. */
    List<Listed> list(Folder folder, int firstUid, int lastUid) throws IOException;

    /** Lists a whole folder, with the key of every message that {@code isKnown} rejects. */
    List<Listed> inspect(String folderName, LongPredicate isKnown) throws IOException;

    /** Returns whether the messages of {@link #inspect} count as shown. */
    boolean showsInspectedMessages();

    /** Fetches a body without setting {@code \Seen}; it must end with the bytes that were delivered. */
    BodyResult readBody(Folder folder, int uid, Supplier<ByteBuffer> delivered) throws IOException;

    /** Adds {@code \Seen}, and returns whether the server knew that this session had just fetched the body. */
    Certainty markSeen(Folder folder, int uid) throws IOException;

    void storeFlag(Folder folder, int[] uids, Flag flag, boolean add) throws IOException;

    /** Returns the UID in {@code destination}, or 0 if the response named none. */
    int move(Folder folder, int uid, String destination) throws IOException;

    /** Returns the UID in {@code destination}, or 0 if the response named none. */
    int copy(Folder folder, int uid, String destination) throws IOException;

    /** Appends an email with {@code \Seen}, and returns its UID. */
    int append(Folder folder, ByteBuffer content) throws IOException;

    FolderNames listFolders() throws IOException;

    void createFolder(String name) throws IOException;

    void renameFolder(String name, String newName) throws IOException;

    void deleteFolder(String name) throws IOException;

    void setSubscribed(String name, boolean subscribed) throws IOException;

    void expunge(Folder folder, int[] uids) throws IOException;
}
