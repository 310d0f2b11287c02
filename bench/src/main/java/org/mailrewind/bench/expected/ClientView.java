package org.mailrewind.bench.expected;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Serializable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Folder;

/**
 * What a user's mail clients know of their mailbox: the folder and UID of each message that they have listed. A cutover
 * makes it stale, as it does for real clients. Thread-safe.
 *
 * <p>Several sessions can work on one mailbox. A session claims a message before it acts on it, so each message's verbs
 * have a known order. One more claim covers listing new mail, and everything in Junk and the project folder.
 */
public final class ClientView implements Serializable {
    private static final long serialVersionUID = 1;

    /** A listed message. */
    public record Entry(int index, Folder folder, int uid) {
        private static Entry unpack(long bits) {
            return new Entry((int) (bits >>> 35), Folder.ofCode((int) (bits >>> 32) & 7), (int) bits);
        }

        private long pack() {
            return (long) index << 35 | (long) folder.getCode() << 32 | uid;
        }
    }

    private final LongArrayList entries = new LongArrayList();
    private final LongArrayList junkEntries = new LongArrayList();
    private final BitSet listed = new BitSet();
    private final int[] nextUids = new int[Folder.values().length];
    private boolean listingClaimed;

    public ClientView() {
        Arrays.fill(nextUids, 1);
    }

    /** Returns the lowest UID that the next listing of the folder must cover. */
    public synchronized int getNextUid(Folder folder) {
        return nextUids[folder.getCode()];
    }

    public synchronized void setNextUid(Folder folder, int uid) {
        nextUids[folder.getCode()] = uid;
    }

    public synchronized boolean isListed(int index) {
        return listed.get(index);
    }

    /** Adds a listed message, or releases a claimed one at its new location. Users act only on INBOX, Archive and Junk. */
    public synchronized void add(Entry entry) {
        listed.set(entry.index);
        if (entry.folder == Folder.JUNK) {
            junkEntries.add(entry.pack());
        } else if (entry.folder == Folder.INBOX || entry.folder == Folder.ARCHIVE) {
            entries.add(entry.pack());
        }
    }

    /** Lets a later listing find a claimed message again, because an undo may restore it. */
    public synchronized void markUnlisted(int index) {
        listed.clear(index);
    }

    /** Claims one of the newest {@code recentCount} messages outside Junk, or returns null if there is none. */
    public synchronized @Nullable Entry claimRecent(int recentCount, RandomGenerator random) {
        if (entries.isEmpty()) {
            return null;
        }
        int offset = random.nextInt(Math.min(entries.size(), recentCount));
        return Entry.unpack(entries.removeLong(entries.size() - 1 - offset));
    }

    /** Claims the newest messages in Junk. The caller holds the listing claim. */
    public synchronized List<Entry> claimJunk(int maxCount) {
        List<Long> newest = junkEntries.subList(Math.max(0, junkEntries.size() - maxCount), junkEntries.size());
        List<Entry> claimed = newest.stream().map(Entry::unpack).toList();
        newest.clear();
        return claimed;
    }

    public synchronized boolean tryClaimListing() {
        boolean wasFree = !listingClaimed;
        listingClaimed = true;
        return wasFree;
    }

    public synchronized void releaseListing() {
        listingClaimed = false;
    }

    /** Removes every entry, before a full resynchronization. */
    public synchronized void clearEntries() {
        entries.clear();
        junkEntries.clear();
    }
}
