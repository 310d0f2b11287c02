package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.mailrewind.store.kv.Family.STATE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Flags;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/** One mailbox's folders, with their UID indexes and keywords, and its subscriptions. It caches the folders it reads. */
public final class FolderTable {
    /** Bounds the FLAGS response. A message can still carry a keyword that is not listed. */
    private static final int MAX_LISTED_KEYWORD_COUNT = 1024;

    /** Receives inclusive UID ranges in ascending order, and returns false to stop. */
    @FunctionalInterface
    public interface RangeVisitor {
        boolean visit(long firstUid, long lastUid);
    }

    private final Rows rows;
    private final MailboxId mailbox;
    private final MailboxHead head;
    private final List<HistoryGap> gaps;
    private final Map<Long, Folder> foldersById = new HashMap<>();
    private final Map<String, Folder> foldersByName = new HashMap<>();
    private final Set<Folder> dirtyFolders = new LinkedHashSet<>();

    FolderTable(Rows rows, MailboxId mailbox, MailboxHead head, List<HistoryGap> gaps) {
        this.rows = rows;
        this.mailbox = mailbox;
        this.head = head;
        this.gaps = gaps;
    }

    public @Nullable Folder find(long id) {
        Folder cached = foldersById.get(id);
        if (cached != null) {
            return cached;
        }
        byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.FOLDER, id));
        if (value != null) {
            return cache(Folder.decode(id, value).applyGaps(gaps, head));
        }
        long index = id - head.firstFolderId;
        return index >= 0 && index < FolderNames.PERMANENT.size() ? cache(createPermanent((int) index)) : null;
    }

    /** Finds a folder by its normalized name. */
    public @Nullable Folder find(String name) {
        Folder cached = foldersByName.get(name);
        if (cached != null) {
            return cached;
        }
        int permanentIndex = FolderNames.PERMANENT.indexOf(name);
        if (permanentIndex >= 0) {
            return find(head.firstFolderId + permanentIndex);
        }
        byte[] value = rows.get(STATE, getNameKey(Keys.FOLDER_NAME, name));
        return value == null ? null : find(new Decoder(value).readVarint());
    }

    public Folder get(long id) {
        Folder folder = find(id);
        if (folder == null) {
            throw new IllegalStateException("mailbox " + mailbox + " has no folder " + id);
        }
        return folder;
    }

    public Folder get(String name) {
        Folder folder = find(name);
        if (folder == null) {
            throw new IllegalStateException("mailbox " + mailbox + " has no folder " + name);
        }
        return folder;
    }

    public int getCount() {
        return head.folderCount;
    }

    /** Returns every folder, in order of creation. */
    public List<Folder> listAll() {
        Map<Long, Folder> folders = new TreeMap<>();
        for (int index = 0; index < FolderNames.PERMANENT.size(); index++) {
            folders.put(head.firstFolderId + index, createPermanent(index));
        }
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.FOLDER))) {
            while (cursor.next()) {
                long id = Keys.decode(cursor.getKey()).readOrdered();
                folders.put(id, Folder.decode(id, cursor.getValue()).applyGaps(gaps, head));
            }
        }
        folders.values().forEach(folder -> folder.idSalt = head.idSalt);
        folders.putAll(foldersById);
        return List.copyOf(folders.values());
    }

    /** Returns the names of {@link #listAll}. It reads no row if the mailbox has only the permanent folders. */
    public List<String> listAllNames() {
        return head.folderCount == FolderNames.PERMANENT.size()
                ? FolderNames.PERMANENT
                : listAll().stream().map(Folder::getName).toList();
    }

    /** Returns the names of a folder's descendants, each after its ancestors. */
    public List<String> listDescendantNames(String name) {
        return listNames(getNameKey(Keys.FOLDER_NAME, name + FolderNames.DELIMITER));
    }

    public boolean isSubscribed(String name) {
        return rows.get(STATE, getNameKey(Keys.SUBSCRIPTION, name)) != null;
    }

    public int getSubscriptionCount() {
        return head.subscriptionCount;
    }

    public List<String> listSubscriptions() {
        return head.subscriptionCount == 0 ? List.of() : listNames(Keys.of(mailbox, Keys.SUBSCRIPTION));
    }

    /** Returns the keywords that have been used in the folder. */
    public List<String> listKeywords(Folder folder) {
        if (folder.keywordFree) {
            return List.of();
        }
        List<String> keywords = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.KEYWORD, folder.id))) {
            while (keywords.size() < MAX_LISTED_KEYWORD_COUNT && cursor.next()) {
                keywords.add(new String(cursor.getValue(), UTF_8));
            }
        }
        return keywords;
    }

    /** Visits the index's UIDs from {@code firstUid} on. It reads one row per 1,024 UIDs; ranges may be adjacent. */
    public void visitUids(Folder folder, UidIndex index, long firstUid, RangeVisitor visitor) {
        long firstChunkIndex = UidChunk.getIndex(firstUid);
        if (firstChunkIndex < folder.tailChunkIndex) {
            try (Cursor cursor = rows.scan(
                    STATE, getChunkKey(folder, firstChunkIndex), getChunkKey(folder, folder.tailChunkIndex))) {
                while (cursor.next()) {
                    Decoder key = Keys.decode(cursor.getKey());
                    key.readOrdered();
                    BitSet bits =
                            UidChunk.decode(new Decoder(cursor.getValue())).get(index);
                    if (!visitChunk(key.readOrdered(), bits, firstUid, visitor)) {
                        return;
                    }
                }
            }
        }
        if (firstChunkIndex <= folder.tailChunkIndex) {
            visitChunk(folder.tailChunkIndex, folder.tailChunk.get(index), firstUid, visitor);
        }
    }

    private static boolean visitChunk(long chunkIndex, BitSet bits, long firstUid, RangeVisitor visitor) {
        long baseUid = chunkIndex * UidChunk.UID_COUNT;
        int start = bits.nextSetBit((int) Math.max(0, firstUid - baseUid));
        while (start >= 0) {
            int end = bits.nextClearBit(start);
            if (!visitor.visit(baseUid + start, baseUid + end - 1)) {
                return false;
            }
            start = bits.nextSetBit(end);
        }
        return true;
    }

    /**
     * Returns whether a folder that no longer exists may have had {@code name}, in this mailbox or an earlier one with its
     * address. Nothing records its UIDs. Folder ids count from 1 and are never used twice.
     */
    boolean mayHaveHadFolder(String name) {
        return FolderNames.isPermanent(name) ? head.firstFolderId != 1 : head.nextFolderId != head.folderCount + 1L;
    }

    public Folder create(long id, String name, long timeMs) {
        Folder folder = cache(new Folder(id, name, head.allocateUidValidity(timeMs)));
        folder.gapCount = gaps.size();
        folder.isIdAmbiguous = folder.gapCount > 0;
        head.folderCount++;
        putName(folder);
        return folder;
    }

    void rename(Folder folder, String name) {
        deleteName(folder);
        folder.name = name;
        putName(cache(folder));
    }

    public void remove(Folder folder) {
        if (folder.messageCount != 0 || FolderNames.isPermanent(folder.name)) {
            throw new IllegalStateException("folder " + folder.name + " of " + mailbox + " is permanent or not empty");
        }
        deleteName(folder);
        foldersById.remove(folder.id);
        dirtyFolders.remove(folder);
        head.folderCount--;
        rows.delete(STATE, Keys.of(mailbox, Keys.FOLDER, folder.id));
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.KEYWORD, folder.id))) {
            while (cursor.next()) {
                rows.delete(STATE, cursor.getKey());
            }
        }
    }

    public void setSubscribed(String name, boolean subscribed) {
        if (isSubscribed(name) == subscribed) {
            return;
        }
        head.subscriptionCount += subscribed ? 1 : -1;
        if (subscribed) {
            rows.put(STATE, getNameKey(Keys.SUBSCRIPTION, name), Keys.EMPTY_VALUE);
        } else {
            rows.delete(STATE, getNameKey(Keys.SUBSCRIPTION, name));
        }
    }

    /** Updates the indexes and counters for one UID whose message appears, changes flags or disappears. */
    void updateIndexes(Folder folder, long uid, @Nullable StoredMessage before, @Nullable StoredMessage after) {
        if (before != null) {
            addToCounters(folder, before, -1);
        }
        if (after == null) {
            updateChunk(folder, UidChunk.getIndex(uid), chunk -> chunk.clear(uid));
            return;
        }
        addToCounters(folder, after, 1);
        updateChunk(folder, UidChunk.getIndex(uid), chunk -> chunk.set(uid, after.flags()));
        for (String keyword : after.flags().getKeywordsList()) {
            if (before == null || !Flags.hasKeyword(before.flags(), keyword)) {
                folder.keywordFree = false;
                putKeyword(rows, mailbox, folder.id, keyword);
            }
        }
    }

    public static void putKeyword(Rows rows, MailboxId mailbox, long folderId, String keyword) {
        byte[] key = Keys.start(mailbox, Keys.KEYWORD)
                .putOrdered(folderId)
                .putRaw(keyword.toLowerCase(Locale.ROOT).getBytes(UTF_8))
                .build();
        rows.put(STATE, key, keyword.getBytes(UTF_8));
    }

    private void addToCounters(Folder folder, StoredMessage message, int sign) {
        folder.messageCount += sign;
        folder.sizeBytes += (long) sign * message.sizeBytes();
        folder.unseenCount += Flags.hasAny(message.flags(), Flags.SEEN) ? 0 : sign;
        folder.deletedCount += Flags.hasAny(message.flags(), Flags.DELETED) ? sign : 0;
        folder.recentCount += message.uid() >= folder.firstRecentUid ? sign : 0;
        head.messageCount += sign;
        head.usedBytes += (long) sign * message.sizeBytes();
    }

    void updateChunk(Folder folder, long chunkIndex, Consumer<UidChunk> change) {
        markDirty(folder);
        if (chunkIndex > folder.tailChunkIndex) {
            putChunk(folder, folder.tailChunkIndex, folder.tailChunk);
            folder.tailChunkIndex = chunkIndex;
            folder.tailChunk = new UidChunk();
        }
        if (chunkIndex == folder.tailChunkIndex) {
            change.accept(folder.tailChunk);
            return;
        }
        byte[] value = rows.get(STATE, getChunkKey(folder, chunkIndex));
        UidChunk chunk = value == null ? new UidChunk() : UidChunk.decode(new Decoder(value));
        change.accept(chunk);
        putChunk(folder, chunkIndex, chunk);
    }

    /** Ends \Recent below {@code uid}. The cost follows the number of UIDs that stay recent. */
    void setFirstRecentUid(Folder folder, long uid) {
        folder.firstRecentUid = uid;
        folder.recentCount = 0;
        visitUids(folder, UidIndex.PRESENT, uid, (first, last) -> {
            folder.recentCount += (int) (last - first + 1);
            return true;
        });
        markDirty(folder);
    }

    void markDirty(Folder folder) {
        dirtyFolders.add(folder);
    }

    /** Keeps {@link #flush} from writing a changed folder. Returns false if the folder has been removed since. */
    public boolean unmarkDirty(Folder folder) {
        return dirtyFolders.remove(folder);
    }

    /** Writes the folders that have changed. */
    public void flush() {
        for (Folder folder : dirtyFolders) {
            rows.put(STATE, Keys.of(mailbox, Keys.FOLDER, folder.id), folder.encode());
        }
        dirtyFolders.clear();
    }

    private void putChunk(Folder folder, long chunkIndex, UidChunk chunk) {
        if (chunk.present().isEmpty()) {
            rows.delete(STATE, getChunkKey(folder, chunkIndex));
        } else {
            rows.put(
                    STATE,
                    getChunkKey(folder, chunkIndex),
                    chunk.encode(new Encoder(400)).build());
        }
    }

    private void putName(Folder folder) {
        rows.put(
                STATE,
                getNameKey(Keys.FOLDER_NAME, folder.name),
                new Encoder().putVarint(folder.id).build());
        markDirty(folder);
    }

    private void deleteName(Folder folder) {
        foldersByName.remove(folder.name);
        rows.delete(STATE, getNameKey(Keys.FOLDER_NAME, folder.name));
    }

    private List<String> listNames(byte[] prefix) {
        List<String> names = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(STATE, prefix)) {
            while (cursor.next()) {
                names.add(new String(Keys.decode(cursor.getKey()).readRemaining(), UTF_8));
            }
        }
        return names;
    }

    private Folder createPermanent(int index) {
        Folder folder =
                new Folder(head.firstFolderId + index, FolderNames.PERMANENT.get(index), head.permanentUidValidity);
        folder.gapCount = head.creationGapCount;
        folder.isIdAmbiguous = folder.gapCount > 0;
        return folder.applyGaps(gaps, head);
    }

    private Folder cache(Folder folder) {
        folder.idSalt = head.idSalt;
        foldersById.put(folder.id, folder);
        foldersByName.put(folder.name, folder);
        return folder;
    }

    private byte[] getNameKey(char tag, String name) {
        return Keys.start(mailbox, tag).putRaw(name.getBytes(UTF_8)).build();
    }

    private byte[] getChunkKey(Folder folder, long chunkIndex) {
        return Keys.of(mailbox, Keys.UID_CHUNK, folder.id, chunkIndex);
    }
}
