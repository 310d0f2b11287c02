package org.mailrewind.cli.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.mailrewind.model.FolderNames;

/**
 * Chooses the UIDVALIDITY values of one restore, so that they exceed the exported ones and those of earlier restores (RFC
 * 9051 2.3.1.1). Clusters share nothing but the time, so a folder gets the time in seconds plus its offset, which is a
 * constant of the exported folder.
 */
final class UidValidityClock {
    /** 194 days. Each generation of export and restore can use up one step of the 32-bit range. */
    private static final long MAX_OFFSET_STEP_SECONDS = 1 << 24;

    /** No export is older. An archiver can have reset a file's modification time to 1970. */
    private static final Instant MIN_EXPORT_TIME = Instant.parse("2025-01-01T00:00:00Z");

    private final long nowSeconds = Instant.now().getEpochSecond();
    private final Map<String, Long> existingValues = new HashMap<>();
    private final Set<Long> usedValues = new HashSet<>();

    /** Exceeds the values of a deleted mailbox with the same address. */
    private final long minExistingValue;

    /** @param mailbox the destination before the restore */
    UidValidityClock(JsonNode mailbox) {
        for (JsonNode folder : mailbox.path("folders")) {
            existingValues.put(
                    folder.path("name").asText(), folder.path("uid_validity").asLong());
        }
        usedValues.addAll(existingValues.values());
        minExistingValue = usedValues.stream().min(Long::compare).orElse(0L);
    }

    /**
     * Returns how far the clock was behind {@code uidValidity} at {@code exportTime}, as it is after a forced recovery or a
     * migration. The result is rounded up, so that successive exports agree on it.
     */
    static long computeOffsetSeconds(long uidValidity, Instant exportTime) {
        long leadSeconds = uidValidity - Math.max(exportTime.getEpochSecond(), MIN_EXPORT_TIME.getEpochSecond());
        if (leadSeconds <= 0) {
            return 0;
        }
        long stepSeconds = Math.min(Long.highestOneBit(leadSeconds), MAX_OFFSET_STEP_SECONDS);
        return (leadSeconds / stepSeconds + 1) * stepSeconds;
    }

    /**
     * Returns the value to request for a restored folder, or 0 if the destination is the exported folder itself.
     *
     * @param destination the folder after its creation
     */
    long allocateValue(SourceFolder source, JsonNode destination) {
        if (destination.path("uid_validity").asLong() == source.uidValidity()
                && destination.path("uid_next").asLong() >= source.uidNext()) {
            return 0;
        }
        long minValue =
                Math.max(source.uidValidity() + 1, existingValues.getOrDefault(source.name(), minExistingValue));
        long value = Math.max(nowSeconds + source.clockOffsetSeconds(), minValue);
        // RENAME keeps the value, so folders that can take each other's name need distinct ones.
        while (!FolderNames.isPermanent(source.name()) && !usedValues.add(value)) {
            value++;
        }
        return value;
    }
}
