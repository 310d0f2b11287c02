package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the UIDVALIDITY values of one restore, so that they exceed the exported ones and those of earlier restores (RFC
 * 9051 2.3.1.1). Clusters share nothing but the time, so the values are the time in seconds plus the export's offset.
 */
final class UidValidityClock {
    /** 194 days. Each generation of export and restore can use up one step of the 32-bit range. */
    private static final long MAX_OFFSET_STEP_SECONDS = 1 << 24;

    private final long nowSeconds = Instant.now().getEpochSecond();
    private final Map<String, Long> existingValues = new HashMap<>();
    private final long offsetSeconds;
    private long lastValue;

    /** @param mailbox the destination before the restore */
    UidValidityClock(JsonNode mailbox, List<SourceFolder> folders) {
        // Exports of 0.3.0 and earlier have no offset.
        offsetSeconds = folders.stream()
                .mapToLong(folder -> Math.max(folder.clockOffsetSeconds(), computeOffsetSeconds(folder.uidValidity())))
                .max()
                .orElse(0);
        lastValue = nowSeconds + offsetSeconds;
        for (JsonNode folder : mailbox.path("folders")) {
            long value = folder.path("uid_validity").asLong();
            existingValues.put(folder.path("name").asText(), value);
            lastValue = Math.max(lastValue, value);
        }
    }

    /**
     * Returns how far a clock must be ahead to have passed {@code uidValidity}, which a forced recovery or another server
     * may have assigned. It is rounded up, so that successive exports agree on it.
     */
    static long computeOffsetSeconds(long uidValidity) {
        long leadSeconds = uidValidity - Instant.now().getEpochSecond();
        if (leadSeconds <= 0) {
            return 0;
        }
        long stepSeconds = Math.min(Long.highestOneBit(leadSeconds), MAX_OFFSET_STEP_SECONDS);
        return (leadSeconds / stepSeconds + 1) * stepSeconds;
    }

    /**
     * Returns the value to request for a restored folder, or 0 if it keeps its own.
     *
     * @param destination the folder after its creation
     */
    long allocateValue(SourceFolder source, JsonNode destination) {
        long ownValue = destination.path("uid_validity").asLong();
        boolean isExportedFolder =
                ownValue == source.uidValidity() && destination.path("uid_next").asLong() >= source.uidNext();
        // The import of a value that is ahead of the clock raises those of later folders by a random step.
        boolean includesOffset = offsetSeconds == 0 || existingValues.getOrDefault(source.name(), 0L) > nowSeconds;
        return isExportedFolder || (ownValue > source.uidValidity() && includesOffset) ? 0 : ++lastValue;
    }
}
