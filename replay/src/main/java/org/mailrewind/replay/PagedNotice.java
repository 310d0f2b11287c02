package org.mailrewind.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.ChangeRecord;

/**
 * A large {@link Notice} as fixed-size pages, so that a revised diff costs only the pages of the revised records. A
 * cutover uploads the pages in advance and overwrites the few dirty ones while it holds the mailbox's writes.
 *
 * <p>Each <em>slotted</em> page holds some of the JSON change records, padded with spaces, as base64 that decodes by
 * itself. Page 0 is slotted and starts with the headers and the text. The <em>tail</em> follows unpadded: the records
 * that fill no page yet, the folder records and the closing boundary. Records stay in order of message id until an
 * update adds one or overflows a page.
 *
 * <p>Subjects are read again for rendering instead of being kept, so an email's subject must never change. One thread
 * uses an instance at a time.
 */
public final class PagedNotice {
    /** The longest possible headers and text take about 90 KB. */
    public static final int MIN_PAGE_SIZE_BYTES = 128 * 1024;

    /** The share of a new page that stays free, so that a revised record can usually stay on it. */
    private static final int SLACK_DIVISOR = 16;

    /** A record and the size of its JSON, with one separator. */
    private record Slot(ChangeRecord change, int sizeBytes) {}

    private static final class Page {
        final int index;
        final SequencedMap<Long, Slot> slots = new LinkedHashMap<>();
        long usedBytes;

        Page(int index) {
            this.index = index;
        }
    }

    private final long undo;
    private final Address recipient;
    private final long timeMs;
    private final int pageSizeBytes;
    private final byte[] jsonStart;
    private final NoticeSummary summary = new NoticeSummary();
    private final List<Page> slottedPages = new ArrayList<>();
    private final Page unslotted = new Page(-1);
    private final Map<Long, Page> pagesByMessageId = new HashMap<>();
    private final BitSet dirtyPages = new BitSet();
    private byte[] prefix = new byte[0];
    private ByteString tail = ByteString.EMPTY;

    /** The page whose first record has no comma before it; the number of slotted pages if that is the tail. */
    private int firstOccupiedIndex;

    /** @param pageSizeBytes even, and at least {@link #MIN_PAGE_SIZE_BYTES} */
    public PagedNotice(long undo, Address recipient, long timeMs, int pageSizeBytes) {
        if (pageSizeBytes < MIN_PAGE_SIZE_BYTES || pageSizeBytes % 2 != 0) {
            throw new IllegalArgumentException(
                    "pageSizeBytes must be even and at least " + MIN_PAGE_SIZE_BYTES + ": " + pageSizeBytes);
        }
        this.undo = undo;
        this.recipient = recipient;
        this.timeMs = timeMs;
        this.pageSizeBytes = pageSizeBytes;
        this.jsonStart = ChangesJson.formatStart(undo);
    }

    /** Applies the whole diff the first time, and each later update after that. */
    public void apply(DiffUpdate update, Function<EmailId, String> subjects) {
        for (long messageId : update.withdrawnMessageIds()) {
            summary.removeChange(removeSlot(messageId).change());
        }
        for (ChangeRecord change : update.diff().getChangesList()) {
            Page page = pagesByMessageId.getOrDefault(change.getMessageId(), unslotted);
            Slot previous = putSlot(page, new Slot(change, ChangesJson.formatChange(change, subjects).length + 1));
            if (previous != null) {
                summary.removeChange(previous.change());
            }
            summary.addChange(change);
        }
        summary.setFolders(update.diff().getFoldersList());
        updatePrefix(subjects);
        int previousSlottedCount = slottedPages.size();
        balancePages();
        updateFirstOccupiedIndex();
        updateTail(subjects, previousSlottedCount);
    }

    /** Returns, in ascending order, the existing pages that changed since the last call. */
    public int[] takeDirtyPages() {
        int[] indexes =
                dirtyPages.stream().filter(index -> index < getPageCount()).toArray();
        dirtyPages.clear();
        return indexes;
    }

    /** Returns the size of the email. An update can reduce it, and with it the number of pages. */
    public int getSizeBytes() {
        return Math.toIntExact((long) slottedPages.size() * pageSizeBytes + tail.size());
    }

    public int getPageCount() {
        return Math.ceilDiv(getSizeBytes(), pageSizeBytes);
    }

    /** Returns a page's bytes. Every page but the last has exactly the page size. */
    public ByteString renderPage(int index, Function<EmailId, String> subjects) {
        if (index >= slottedPages.size()) {
            int offset = (index - slottedPages.size()) * pageSizeBytes;
            return tail.substring(offset, Math.min(tail.size(), offset + pageSizeBytes));
        }
        ByteBuffer output = ByteBuffer.allocate(pageSizeBytes);
        ByteArrayOutputStream json = new ByteArrayOutputStream(pageSizeBytes);
        if (index == 0) {
            output.put(prefix);
            json.writeBytes(jsonStart);
        }
        writeRecords(slottedPages.get(index), index == firstOccupiedIndex, subjects, json);
        new Base64Block(output.remaining()).encode(json.toByteArray(), output);
        return UnsafeByteOperations.unsafeWrap(output.array());
    }

    private void updatePrefix(Function<EmailId, String> subjects) {
        String text = NoticeText.format(summary, subjects, false);
        byte[] newPrefix = NoticeFormat.formatPrefix(undo, recipient, timeMs, text, false);
        if (newPrefix.length % 2 != 0) {
            // Base64 lines can fill only an even number of bytes.
            newPrefix = NoticeFormat.formatPrefix(undo, recipient, timeMs, text + " ", false);
        }
        if (!Arrays.equals(prefix, newPrefix)) {
            prefix = newPrefix;
            dirtyPages.set(0);
        }
    }

    /** Moves records from overflowing pages to the tail, and from the tail to new pages while it can fill one. */
    private void balancePages() {
        for (int index : dirtyPages.get(0, slottedPages.size()).stream().toArray()) {
            Page page = slottedPages.get(index);
            while (page.usedBytes > getCapacityBytes(index)) {
                putSlot(unslotted, removeSlot(page.slots.lastEntry().getKey()));
            }
        }
        while (slottedPages.isEmpty() || unslotted.usedBytes > getCapacityBytes(slottedPages.size())) {
            Page page = new Page(slottedPages.size());
            slottedPages.add(page);
            dirtyPages.set(page.index);
            int capacityBytes = getCapacityBytes(page.index);
            while (!unslotted.slots.isEmpty()) {
                Slot slot = unslotted.slots.firstEntry().getValue();
                int limitBytes = page.slots.isEmpty() ? capacityBytes : capacityBytes - capacityBytes / SLACK_DIVISOR;
                if (page.usedBytes + slot.sizeBytes() > limitBytes) {
                    break;
                }
                putSlot(page, removeSlot(slot.change().getMessageId()));
            }
            if (page.index > 0 && page.slots.isEmpty()) {
                // A record larger than a page stays in the tail, which has no size limit, as do those after it.
                slottedPages.removeLast();
                return;
            }
        }
    }

    private void updateFirstOccupiedIndex() {
        int index = 0;
        while (index < slottedPages.size() && slottedPages.get(index).slots.isEmpty()) {
            index++;
        }
        if (index != firstOccupiedIndex) {
            dirtyPages.set(firstOccupiedIndex);
            dirtyPages.set(index);
            firstOccupiedIndex = index;
        }
    }

    private void updateTail(Function<EmailId, String> subjects, int previousSlottedCount) {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        writeRecords(unslotted, firstOccupiedIndex == slottedPages.size(), subjects, json);
        json.writeBytes(ChangesJson.formatEnd(summary.getFolders()));
        ByteString newTail = ByteString.copyFrom(Base64.getMimeEncoder().encode(json.toByteArray()))
                .concat(ByteString.copyFrom(NoticeFormat.CLOSING_BOUNDARY, US_ASCII));
        if (previousSlottedCount != slottedPages.size() || !newTail.equals(tail)) {
            tail = newTail;
            dirtyPages.set(slottedPages.size(), getPageCount());
        }
    }

    private static void writeRecords(
            Page page, boolean isFirst, Function<EmailId, String> subjects, ByteArrayOutputStream json) {
        boolean needsComma = !isFirst;
        for (Slot slot : page.slots.values()) {
            if (needsComma) {
                json.write(',');
            }
            json.writeBytes(ChangesJson.formatChange(slot.change(), subjects));
            needsComma = true;
        }
    }

    private int getCapacityBytes(int pageIndex) {
        return pageIndex == 0
                ? new Base64Block(pageSizeBytes - prefix.length).getCapacityBytes() - jsonStart.length
                : new Base64Block(pageSizeBytes).getCapacityBytes();
    }

    /** Adds a record to a page, or replaces it there and returns the previous one. */
    private @Nullable Slot putSlot(Page page, Slot slot) {
        Slot previous = page.slots.put(slot.change().getMessageId(), slot);
        page.usedBytes += slot.sizeBytes() - (previous == null ? 0 : previous.sizeBytes());
        pagesByMessageId.put(slot.change().getMessageId(), page);
        markDirty(page);
        return previous;
    }

    private Slot removeSlot(long messageId) {
        Page page = Objects.requireNonNull(pagesByMessageId.remove(messageId), "the notice lacks a withdrawn record");
        Slot slot = Objects.requireNonNull(page.slots.remove(messageId));
        page.usedBytes -= slot.sizeBytes();
        markDirty(page);
        return slot;
    }

    private void markDirty(Page page) {
        if (page.index >= 0) {
            dirtyPages.set(page.index);
        }
    }
}
