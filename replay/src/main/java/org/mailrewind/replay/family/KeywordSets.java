package org.mailrewind.replay.family;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.FlagSet;

/** Lets messages with equal keywords share one set, which can take 64 KiB. */
final class KeywordSets {
    private static final int MIN_COLLECTED_BYTES = 64 * 1024;

    private final Map<FlagSet, FlagSet> sets = new HashMap<>(0);
    private long sizeBytes;
    private long collectedSizeBytes;

    FlagSet intern(FlagSet flags) {
        if (flags.getKeywordsCount() == 0) {
            return Flags.intern(flags);
        }
        return sets.computeIfAbsent(flags, _ -> {
            sizeBytes += Flags.estimateKeywordBytes(flags);
            return flags;
        });
    }

    /** Returns whether the sets have doubled, by enough to pay for visiting {@code messageCount} messages. */
    boolean needsCollection(long messageCount) {
        return sizeBytes > 2 * collectedSizeBytes + MIN_COLLECTED_BYTES + messageCount;
    }

    /** Forgets the sets that no message of {@code families} has. */
    void collectGarbage(Stream<FamilyReplay> families) {
        sets.clear();
        sizeBytes = 0;
        families.forEach(family -> family.visitMessages(message -> intern(message.flags())));
        collectedSizeBytes = sizeBytes;
    }

    long getSizeBytes() {
        return sizeBytes;
    }
}
