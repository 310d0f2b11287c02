package org.mailrewind.cli.migration;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A folder to import.
 *
 * @param uidValidity 0 if the source has no UIDs
 * @param messages those with a UID first, in ascending order
 * @param warnings what the source has and the import does not keep
 */
public record SourceFolder(
        String name,
        long uidValidity,
        long uidNext,
        boolean subscribed,
        List<Message> messages,
        List<String> warnings) {
    /**
     * A message to import.
     *
     * @param sourceId identifies the message within its folder on every run, whatever happens to its flags
     * @param location names the message in an error
     * @param uid 0 if it has none
     * @param exportedEmailId the id of its email, if {@code mailbox export} wrote the message
     */
    public record Message(
            String sourceId,
            String location,
            long uid,
            @Nullable String exportedEmailId,
            List<String> flags,
            Instant internalDate,
            ContentReader content) {}

    /** Reads an email on demand, in its wire form. */
    public interface ContentReader {
        byte[] readEmail() throws IOException;
    }
}
