package org.mailrewind.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.mailrewind.store.kv.Family.STATE;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.FolderChangeKind;
import org.mailrewind.model.proto.FolderRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * What clients may have cached under the names that folders have lost, from feature level 5. A cutover that creates such a
 * name again continues its UIDVALIDITY and MAILBOXID, with higher UIDs and MODSEQs than any folder with that MAILBOXID has had.
 * One verb uses an instance.
 */
public final class FormerFolders {
    /** Exceeds {@link HistoryTable#MAX_FOLLOWED_LINK_COUNT}, so that no change query follows links into the earlier folder. */
    private static final long SKIPPED_MODSEQ_COUNT = 1 << 24;

    /** A folder with a higher UIDNEXT may lack the UIDs for its returning messages. */
    private static final long MAX_CONTINUED_UID_NEXT = Folder.MAX_UID - (1 << 26);

    private record FormerName(long objectId, long uidValidity, boolean isIdAmbiguous, int gapCount) {}

    /** The last folder that has had one MAILBOXID, and its counters when the row was written. */
    private record Holder(long folderId, long uidNext, long highestModseq) {}

    private final StoredMailbox mailbox;

    /** The rows that this instance has written, which the draft of a cutover cannot read back. */
    private final Map<Long, Holder> writtenHolders = new HashMap<>(0);

    private @Nullable Set<String> removedNames;

    public FormerFolders(StoredMailbox mailbox) {
        this.mailbox = mailbox;
    }

    /** Must precede the renaming or removal of {@code folder}. */
    public void recordName(Folder folder, long timeMs) {
        if (!mailbox.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            return;
        }
        Encoder name = new Encoder()
                .putVarint(timeMs)
                .putVarint(folder.objectId)
                .putVarint(folder.uidValidity)
                .putBoolean(folder.isIdAmbiguous)
                .putVarint(folder.gapCount);
        mailbox.rows.put(STATE, getNameKey(folder.name), name.build());
        // A cutover that takes back a rename has already given the MAILBOXID to the folder with the earlier name.
        Folder holder = findLiveHolder(folder.objectId);
        putHolder(holder != null ? holder : folder, timeMs);
    }

    /** Returns an empty folder with {@code id} that continues the last one with {@code name}, or null if that is unknown. */
    public @Nullable Folder createSuccessor(long id, String name) {
        FormerName former = findName(name);
        // The entries that a gap has lost may have used any counter.
        Holder holder =
                former == null || former.gapCount() != mailbox.reader.listGaps().size()
                        ? null
                        : findHolder(former.objectId());
        if (former == null || holder == null) {
            return null;
        }
        Folder live = mailbox.folders.find(holder.folderId());
        Folder successor = new Folder(id, name, former.uidValidity());
        successor.objectId = former.objectId();
        successor.isIdAmbiguous = former.isIdAmbiguous();
        successor.uidNext = live != null ? live.getNextUnreservedUid() : holder.uidNext();
        successor.highestModseq = (live != null ? live.highestModseq : holder.highestModseq()) + SKIPPED_MODSEQ_COUNT;
        return successor.uidNext <= MAX_CONTINUED_UID_NEXT ? successor : null;
    }

    /**
     * Lets {@code created}, a new folder of the cutover with {@code diff}, continue the last one with its name. If that was
     * renamed and outlasts the cutover, it keeps its identity, and {@code created} takes only the counters.
     */
    public void continueFolder(Folder created, MailboxDiff diff, long timeMs) {
        Folder successor = createSuccessor(created.id, created.name);
        if (successor == null) {
            return;
        }
        created.uidNext = successor.uidNext;
        created.highestModseq = successor.highestModseq;
        Folder predecessor = findLiveHolder(successor.objectId);
        if (predecessor == null || getRemovedNames(diff).contains(predecessor.name)) {
            created.objectId = successor.objectId;
            created.uidValidity = successor.uidValidity;
            created.lastInheritedUid = successor.uidNext - 1;
            created.isIdAmbiguous = successor.isIdAmbiguous;
            putHolder(created, timeMs);
        }
    }

    private Set<String> getRemovedNames(MailboxDiff diff) {
        if (removedNames == null) {
            removedNames = Stream.concat(diff.getHiddenFoldersList().stream(), diff.getFoldersList().stream())
                    .filter(folder -> folder.getKind() == FolderChangeKind.FOLDER_CHANGE_KIND_REMOVED)
                    .map(FolderRecord::getName)
                    .collect(Collectors.toSet());
        }
        return removedNames;
    }

    private @Nullable Folder findLiveHolder(long objectId) {
        Holder holder = findHolder(objectId);
        return holder == null ? null : mailbox.folders.find(holder.folderId());
    }

    private @Nullable FormerName findName(String name) {
        Decoder in = findRow(getNameKey(name));
        return in == null ? null : new FormerName(in.readVarint(), in.readVarint(), in.readBoolean(), in.readInt());
    }

    private @Nullable Holder findHolder(long objectId) {
        if (writtenHolders.containsKey(objectId)) {
            return writtenHolders.get(objectId);
        }
        Decoder in = findRow(Keys.of(mailbox.id, Keys.FOLDER_HOLDER, objectId));
        return in == null ? null : new Holder(in.readVarint(), in.readVarint(), in.readVarint());
    }

    /** Returns a decoder after the row's time. */
    private @Nullable Decoder findRow(byte[] key) {
        byte[] value = mailbox.rows.get(STATE, key);
        if (value == null) {
            return null;
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        return in;
    }

    private void putHolder(Folder folder, long timeMs) {
        Holder holder = new Holder(folder.id, folder.getNextUnreservedUid(), folder.highestModseq);
        writtenHolders.put(folder.objectId, holder);
        Encoder value = new Encoder()
                .putVarint(timeMs)
                .putVarint(holder.folderId())
                .putVarint(holder.uidNext())
                .putVarint(holder.highestModseq());
        mailbox.rows.put(STATE, Keys.of(mailbox.id, Keys.FOLDER_HOLDER, folder.objectId), value.build());
    }

    private byte[] getNameKey(String name) {
        return Keys.start(mailbox.id, Keys.FORMER_NAME)
                .putRaw(name.getBytes(UTF_8))
                .build();
    }
}
