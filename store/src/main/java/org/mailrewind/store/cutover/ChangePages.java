package org.mailrewind.store.cutover;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.Keys;
import org.mailrewind.store.cutover.RecordedRows.Row;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/**
 * Divides a cutover's changed messages into pages, and tracks which pages must be written. A message stays on its page,
 * so a live write costs the rewriting of one page.
 */
final class ChangePages {
    /** What a page has staged, in about 60 bytes per change. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
    record StagedPage(byte[] digest, byte[] effects, byte[] keys) {
        static StagedPage create(byte[] digest, List<ChangeEffect> effects, List<Row> rows) {
            Encoder encodedEffects = new Encoder(1024);
            effects.forEach(effect -> effect.encode(encodedEffects));
            Encoder keys = new Encoder(2048);
            rows.forEach(row -> Keys.putSuffix(keys, row.key()));
            return new StagedPage(digest, encodedEffects.build(), keys.build());
        }

        Map<Long, ChangeEffect> decodeEffects() {
            Map<Long, ChangeEffect> effectsById = new HashMap<>();
            for (Decoder in = new Decoder(effects); in.hasRemaining(); ) {
                ChangeEffect effect = ChangeEffect.decode(in);
                effectsById.put(effect.messageId(), effect);
            }
            return effectsById;
        }

        /** Returns the keys that this page has staged and {@code newRows} lack. */
        Set<byte[]> listObsoleteKeys(MailboxId mailbox, List<Row> newRows) {
            Set<byte[]> obsoleteKeys = new TreeSet<>(Arrays::compareUnsigned);
            for (Decoder in = new Decoder(keys); in.hasRemaining(); ) {
                obsoleteKeys.add(Keys.readSuffix(in, mailbox));
            }
            newRows.forEach(row -> obsoleteKeys.remove(row.key()));
            return obsoleteKeys;
        }
    }

    private final int pageSize;

    /** The initial ids in ascending order, and then those that live writes have added. */
    private final LongArrayList messageIds;

    private final int initialCount;
    private final Map<Long, Integer> addedIndexes = new HashMap<>();
    private final BitSet dirtyPages = new BitSet();
    private final List<StagedPage> stagedPages = new ArrayList<>();
    private int nextUnwrittenPage;

    /** Takes ownership of {@code sortedIds}. */
    ChangePages(long[] sortedIds, int pageSize) {
        this.pageSize = pageSize;
        messageIds = LongArrayList.wrap(sortedIds);
        initialCount = sortedIds.length;
    }

    /** Returns whether some page of the initial messages has never been written. */
    boolean isInFirstPass() {
        return (long) nextUnwrittenPage * pageSize < initialCount;
    }

    int countPendingPages() {
        return Math.ceilDiv(messageIds.size(), pageSize) - nextUnwrittenPage + dirtyPages.cardinality();
    }

    /** Returns the next page to write, or -1. Rewriting comes last, because live writes may touch a page many times. */
    int takeNextPage() {
        if ((long) nextUnwrittenPage * pageSize < messageIds.size()) {
            return nextUnwrittenPage++;
        }
        int pageIndex = dirtyPages.nextSetBit(0);
        if (pageIndex >= 0) {
            dirtyPages.clear(pageIndex);
        }
        return pageIndex;
    }

    long[] getMessageIds(int pageIndex) {
        int start = pageIndex * pageSize;
        return Arrays.copyOfRange(messageIds.elements(), start, Math.min(messageIds.size(), start + pageSize));
    }

    int getStagedPageCount() {
        return stagedPages.size();
    }

    StagedPage getStagedPage(int pageIndex) {
        return stagedPages.get(pageIndex);
    }

    void putStagedPage(int pageIndex, StagedPage page) {
        if (pageIndex == stagedPages.size()) {
            stagedPages.add(page);
        } else {
            stagedPages.set(pageIndex, page);
        }
    }

    boolean containsMessage(long messageId) {
        return findIndex(messageId) >= 0;
    }

    /** Adds a message that no page has. */
    void addMessage(long messageId) {
        addedIndexes.put(messageId, messageIds.size());
        messageIds.add(messageId);
        invalidateMessage(messageId);
    }

    void invalidateMessage(long messageId) {
        int index = findIndex(messageId);
        if (index >= 0) {
            invalidatePage(index / pageSize);
        }
    }

    void invalidatePage(int pageIndex) {
        if (pageIndex < nextUnwrittenPage) {
            dirtyPages.set(pageIndex);
        }
    }

    private int findIndex(long messageId) {
        int index = Arrays.binarySearch(messageIds.elements(), 0, initialCount, messageId);
        return index >= 0 ? index : addedIndexes.getOrDefault(messageId, -1);
    }
}
