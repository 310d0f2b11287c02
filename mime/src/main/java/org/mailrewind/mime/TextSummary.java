package org.mailrewind.mime;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What an index stores of the text that {@code body :text} searches under {@link DecodingVersion#LATEST}.
 *
 * @param matchedKeys the indexes in {@link Factory#getKeys} of the keys that the text contains
 */
public record TextSummary(TextSignature signature, BitSet matchedKeys) {
    /** Summarizes emails for one list of keys. */
    public interface Factory {
        List<TextQuery.Key> getKeys();

        /** Reports the size of each allocation to {@code memory} first, whose exceptions propagate. */
        TextSummary summarizeEmail(EmailSource email, long sizeBytes, LongConsumer memory);
    }
}
