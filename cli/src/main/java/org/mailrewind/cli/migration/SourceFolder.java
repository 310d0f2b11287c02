package org.mailrewind.cli.migration;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A folder to import.
 *
 * @param uidValidity 0 if the source has no UIDs
 * @param messages those with a UID first, in ascending order
 * @param warnings what the source has and the import does not keep, or why an {@link Kind#UNREADABLE} folder is so
 * @param clockOffsetSeconds the result of {@link UidValidityClock#computeOffsetSeconds} for the time of the export
 * @param isExport whether {@code mailbox export} wrote the source
 */
public record SourceFolder(
        String name,
        Kind kind,
        long uidValidity,
        long uidNext,
        boolean subscribed,
        List<Message> messages,
        List<String> warnings,
        long clockOffsetSeconds,
        boolean isExport) {
    public SourceFolder(
            String name,
            Kind kind,
            long uidValidity,
            long uidNext,
            boolean subscribed,
            List<Message> messages,
            List<String> warnings) {
        this(name, kind, uidValidity, uidNext, subscribed, messages, warnings, 0, false);
    }

    /** Drops the UID counters, because no client knows the folder under {@code newName}. */
    SourceFolder withName(String newName) {
        return new SourceFolder(newName, kind, 0, 0, subscribed, messages, warnings, 0, isExport);
    }

    SourceFolder withMessages(List<Message> newMessages, List<String> newWarnings) {
        return new SourceFolder(
                name, kind, uidValidity, uidNext, subscribed, newMessages, newWarnings, clockOffsetSeconds, isExport);
    }

    SourceFolder markAsExport() {
        return new SourceFolder(
                name, kind, uidValidity, uidNext, subscribed, messages, warnings, clockOffsetSeconds, true);
    }

    /** What the source has under the folder's name. */
    public enum Kind {
        PRESENT,
        /** The files of an exported folder that has since been deleted or renamed. */
        REMOVED,
        /** A subscription without a folder. */
        SUBSCRIPTION,
        UNREADABLE
    }

    /** Where a message comes from. The Maildir's kinds are in the order in which they represent their email. */
    public enum Origin {
        MBOX,
        MAILDIR,
        /** An exported file whose email has since left the mailbox. */
        DELETED_EXPORT,
        /** Another exported file that its folder's UID list lacks, mostly because the message has moved. */
        STALE_EXPORT;

        boolean isOutdated() {
            return this == DELETED_EXPORT || this == STALE_EXPORT;
        }
    }

    /**
     * A message to import.
     *
     * @param sourceId identifies the message within its folder on every run, whatever happens to its flags
     * @param previousSourceId the source id under which release 0.2.0 imported the message
     * @param location names the message in an error
     * @param uid 0 if it has none
     * @param exportedEmailId the id of its email, if {@code mailbox export} wrote the message
     * @param zoneMinutes the offset of {@code internalDate} from UTC, which only an export records
     * @param losses what the source has of its flags or date and the import does not keep
     */
    public record Message(
            Origin origin,
            String sourceId,
            String previousSourceId,
            String location,
            long uid,
            @Nullable String exportedEmailId,
            List<String> flags,
            Instant internalDate,
            int zoneMinutes,
            List<String> losses,
            ContentReader content) {}

    /** Reads an email on demand, in its wire form. */
    public interface ContentReader {
        byte[] readEmail() throws IOException;

        /** Returns what release 0.1.0 imported instead of {@code email}, if that differs. */
        default Optional<byte[]> findReleasedVariant(byte[] email) {
            return Optional.empty();
        }
    }
}
