package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Locates the fields with chosen names in one pass over a header block. One thread reuses an instance for block after
 * block, so that it allocates little more than the returned views. They are valid until the next {@link #scan}.
 */
public final class HeaderIndex {
    private static final ByteRange[] NO_VALUES = new ByteRange[0];
    private static final int INITIAL_FIELD_COUNT = 64;
    private static final int UNFOLD_BUFFER_BYTES = 8192;

    // The offsets within a field's entry.
    private static final int VALUE_START = 0;
    private static final int FIRST_LINE_END = 1;
    private static final int END = 2;
    private static final int PREVIOUS_ENTRY = 3;
    private static final int ENTRY_LENGTH = 4;

    private final byte[] unfoldBuffer = new byte[UNFOLD_BUFFER_BYTES];
    private int unfoldedBytes;
    private byte[] bytes = ByteRange.EMPTY.getArray();
    private int[] entries = new int[INITIAL_FIELD_COUNT * ENTRY_LENGTH];
    private int[] lastEntries = new int[0];
    private int[] fieldCounts = new int[0];

    /** Indexes the fields of {@code block} that have one of the {@code names}. */
    public void scan(HeaderBlock block, HeaderNames names) {
        if (fieldCounts.length < names.getSlotCount()) {
            fieldCounts = new int[names.getSlotCount()];
            lastEntries = new int[names.getSlotCount()];
        }
        Arrays.fill(fieldCounts, 0, names.getSlotCount(), 0);
        unfoldedBytes = 0;
        HeaderCursor cursor = block.openCursor();
        bytes = cursor.getArray();
        int entry = 0;
        while (cursor.advance()) {
            int slot = cursor.findSlot(names);
            if (slot != HeaderNames.ABSENT) {
                addEntry(entry, slot, cursor);
                entry += ENTRY_LENGTH;
            }
        }
    }

    /** Drops the reference to the last block, and the memory that an unusually large one needed. */
    public void clear() {
        bytes = ByteRange.EMPTY.getArray();
        if (entries.length > INITIAL_FIELD_COUNT * ENTRY_LENGTH) {
            entries = new int[INITIAL_FIELD_COUNT * ENTRY_LENGTH];
        }
    }

    public int getFieldCount(int slot) {
        return fieldCounts[slot];
    }

    /** Returns the size of the slot's raw values, with their line ends. */
    public long countFieldBytes(int slot) {
        long sizeBytes = 0;
        int entry = lastEntries[slot];
        for (int index = 0; index < fieldCounts[slot]; index++) {
            sizeBytes += entries[entry + END] - entries[entry + VALUE_START];
            entry = entries[entry + PREVIOUS_ENTRY];
        }
        return sizeBytes;
    }

    /** Returns {@link HeaderField#decodeValue} of the slot's fields, in order. */
    public ByteRange[] decodeValues(int slot, DecodingVersion version) {
        ByteRange[] values = unfoldValues(slot);
        for (int index = 0; index < values.length; index++) {
            values[index] = EncodedWords.decode(values[index], version);
        }
        return values;
    }

    /** Returns {@link HeaderField#parseMailboxes} of the slot's fields, in order. */
    public Stream<Address.Mailbox> parseMailboxes(int slot) {
        return AddressParser.selectMailboxes(Arrays.stream(unfoldValues(slot))
                .flatMap(value -> AddressParser.parse(HeaderField.truncateStructuredValue(value), UTF_8)));
    }

    /**
     * Returns the {@code local@domain} of the slot's only mailbox, with one {@code @} and no empty part. Returns null if
     * the fields need {@link #parseMailboxes}, which is several times slower.
     */
    public @Nullable ByteRange findPlainAddress(int slot) {
        return fieldCounts[slot] == 1
                ? AddressParser.findPlainAddress(HeaderField.truncateStructuredValue(unfoldValue(lastEntries[slot])))
                : null;
    }

    private void addEntry(int entry, int slot, HeaderCursor cursor) {
        if (entry == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entry);
        }
        entries[entry + VALUE_START] = cursor.getValueStart();
        entries[entry + FIRST_LINE_END] = cursor.getFirstLineEnd();
        entries[entry + END] = cursor.getFieldEnd();
        entries[entry + PREVIOUS_ENTRY] = lastEntries[slot];
        lastEntries[slot] = entry;
        fieldCounts[slot]++;
    }

    private ByteRange[] unfoldValues(int slot) {
        if (fieldCounts[slot] == 0) {
            return NO_VALUES;
        }
        ByteRange[] values = new ByteRange[fieldCounts[slot]];
        int entry = lastEntries[slot];
        for (int index = values.length - 1; index >= 0; index--) {
            values[index] = unfoldValue(entry);
            entry = entries[entry + PREVIOUS_ENTRY];
        }
        return values;
    }

    private ByteRange unfoldValue(int entry) {
        int from = Bytes.skipWhitespace(bytes, entries[entry + VALUE_START], entries[entry + END]);
        int to = Bytes.skipTrailingWhitespace(bytes, from, entries[entry + END]);
        if (to <= entries[entry + FIRST_LINE_END]) {
            return new ByteRange(bytes, from, to);
        }
        if (to - from > unfoldBuffer.length - unfoldedBytes) {
            return HeaderField.unfold(bytes, from, to, new byte[to - from], 0);
        }
        ByteRange value = HeaderField.unfold(bytes, from, to, unfoldBuffer, unfoldedBytes);
        unfoldedBytes = value.getEnd();
        return value;
    }
}
