package org.mailrewind.imap.session;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderStatus;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.client.proto.MessageInfo;
import org.mailrewind.model.Flags;

/** The changes to the selected folder that the shard has reported and the client has not been told. */
final class PendingChanges {
    /** The flags of further changed messages are read again when they are reported. */
    private static final int MAX_CACHED_MESSAGES = 4096;

    private static final int MAX_CACHED_KEYWORD_BYTES = 1 << 20;

    private static final int BYTES_PER_CACHED_MESSAGE = 384;
    private static final int BYTES_PER_MODSEQ = 96;

    /** A keyword is held as bytes and as a string. */
    private static final int MEMORY_PER_KEYWORD_BYTE = 2;

    private final FolderView view;
    private final UidBitmap addedUids = new UidBitmap();
    private final UidBitmap expungedUids = new UidBitmap();
    private final UidBitmap changedUids = new UidBitmap();
    /** The changed or new UIDs that are not cached, and whose latest change came after the latest request was sent. */
    private final UidBitmap uidsChangedDuringRequest = new UidBitmap();

    private Map<Long, MessageInfo> changedMessages = new HashMap<>();
    private int cachedKeywordBytes;

    /** The latest MODSEQ of new messages. A command's result can be older than the changes that came with it. */
    private Map<Long, Long> addedModseqs = new HashMap<>();

    private FolderStatus status;
    private FolderSync cursor;
    private boolean complete = true;
    private boolean folderDeleted;
    private boolean behind;

    PendingChanges(FolderView view, FolderStatus status) {
        this.view = view;
        this.status = status;
        this.cursor = createCursor(status);
    }

    static long getUid(MessageInfo message) {
        return Integer.toUnsignedLong(message.getUid());
    }

    /** Returns the position after the last change that was received. */
    FolderSync getCursor() {
        return cursor;
    }

    /** Returns the cursor for a request whose result is at least as new as every change received so far. */
    FolderSync beginRequest() {
        take(uidsChangedDuringRequest);
        return cursor;
    }

    long estimateBytes() {
        return UidBitmap.estimateBytes(addedUids, expungedUids, changedUids, uidsChangedDuringRequest)
                + (long) BYTES_PER_CACHED_MESSAGE * changedMessages.size()
                + (long) MEMORY_PER_KEYWORD_BYTE * cachedKeywordBytes
                + (long) BYTES_PER_MODSEQ * addedModseqs.size();
    }

    FolderStatus getStatus() {
        return status;
    }

    /** False between the pages of a change list, when the added UIDs may still have gaps. */
    boolean isComplete() {
        return complete;
    }

    /** Records that the client may be sent a MODSEQ beyond the cursor, so changes count as pending until the next page. */
    void markBehind() {
        behind = true;
    }

    boolean isFolderDeleted() {
        return folderDeleted;
    }

    boolean isEmpty() {
        return complete && !behind && addedUids.isEmpty() && expungedUids.isEmpty() && changedUids.isEmpty();
    }

    boolean isExpunged(long uid) {
        return expungedUids.contains(uid);
    }

    UidSet findExpunged(UidSet uids) {
        return expungedUids.intersect(uids);
    }

    /** A deleted folder, which a cutover can cause, looks like an empty one: its sessions stay connected. */
    void addPage(FolderChanges page) {
        complete = !page.hasNextPage();
        behind = false;
        if (!page.hasStatus()) {
            folderDeleted = true;
            addVanished(UidSet.ALL);
            return;
        }
        status = page.getStatus();
        cursor = complete ? createCursor(status) : page.getNextPage();
        for (MessageInfo message : page.getMessagesList()) {
            if (getUid(message) >= view.getUidNext()) {
                addNewMessage(message);
            } else {
                addChanged(message);
            }
        }
        if (page.hasAdded()) {
            addedUids.addAll(UidSet.fromProto(page.getAdded()).startingAt(view.getUidNext()));
        }
        addVanished(getVanished(page));
    }

    private void addNewMessage(MessageInfo message) {
        long uid = getUid(message);
        addedUids.add(uid);
        if (addedModseqs.size() < MAX_CACHED_MESSAGES || addedModseqs.containsKey(uid)) {
            addedModseqs.put(uid, message.getModseq());
        } else {
            uidsChangedDuringRequest.add(uid);
        }
    }

    /** Returns the UIDs that {@code page} reports as absent. */
    static UidSet getVanished(FolderChanges page) {
        if (!page.hasExisting()) {
            return UidSet.fromProto(page.getVanished());
        }
        return UidSet.ofRange(1, Integer.toUnsignedLong(page.getStatus().getUidNext()) - 1)
                .subtract(UidSet.fromProto(page.getExisting()));
    }

    void addChanged(MessageInfo message) {
        long uid = getUid(message);
        if (!view.contains(uid) || isExpunged(uid)) {
            return;
        }
        MessageInfo cached = changedMessages.get(uid);
        boolean cacheable = cached == null
                ? !changedUids.contains(uid) && changedMessages.size() < MAX_CACHED_MESSAGES
                : cached.getModseq() <= message.getModseq();
        if (cacheable) {
            removeCached(uid);
        }
        int keywordBytes = Flags.estimateKeywordBytes(message.getFlags());
        if (cacheable && cachedKeywordBytes + keywordBytes <= MAX_CACHED_KEYWORD_BYTES) {
            changedMessages.put(uid, message);
            cachedKeywordBytes += keywordBytes;
        } else if (findChanged(uid) == null) {
            uidsChangedDuringRequest.add(uid);
        }
        changedUids.add(uid);
    }

    /** {@code uids} must be visible. */
    void addChangedUids(UidSet uids) {
        changedUids.addAll(uids);
    }

    /** Returns the latest known flags of a changed message, or null if they must be read. */
    @Nullable
    MessageInfo findChanged(long uid) {
        return changedMessages.isEmpty() ? null : changedMessages.get(uid);
    }

    /** Records that the client knows {@code message}. A change stays, or becomes, pending if it may be newer. */
    void removeChanged(MessageInfo message) {
        long uid = getUid(message);
        MessageInfo cached = findChanged(uid);
        if (cached != null && cached.getModseq() > message.getModseq()) {
            return;
        }
        removeCached(uid);
        if (uidsChangedDuringRequest.contains(uid) || addedModseqs.getOrDefault(uid, 0L) > message.getModseq()) {
            if (view.contains(uid) && !isExpunged(uid)) {
                changedUids.add(uid);
            }
        } else {
            changedUids.remove(uid);
        }
    }

    UidSet getChangedUids() {
        return changedUids.toUidSet();
    }

    UidSet takeAddedUids() {
        return take(addedUids);
    }

    UidSet takeExpungedUids() {
        return take(expungedUids);
    }

    /** Releases the cache's table, which an idle session would otherwise keep at its peak size. */
    void releaseCache() {
        changedMessages = new HashMap<>();
        addedModseqs = new HashMap<>();
        cachedKeywordBytes = 0;
    }

    private void removeCached(long uid) {
        MessageInfo removed = changedMessages.remove(uid);
        if (removed != null) {
            cachedKeywordBytes -= Flags.estimateKeywordBytes(removed.getFlags());
        }
    }

    private void addVanished(UidSet vanished) {
        if (vanished.isEmpty()) {
            return;
        }
        addedUids.removeAll(vanished);
        changedUids.removeAll(vanished);
        expungedUids.addAll(view.intersect(vanished));
    }

    private static UidSet take(UidBitmap uids) {
        UidSet result = uids.toUidSet();
        if (!result.isEmpty()) {
            uids.clear();
        }
        return result;
    }

    private static FolderSync createCursor(FolderStatus status) {
        return FolderSync.newBuilder()
                .setFolderId(status.getId())
                .setModseq(status.getHighestModseq())
                .build();
    }
}
