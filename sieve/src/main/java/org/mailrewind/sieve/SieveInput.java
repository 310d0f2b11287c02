package org.mailrewind.sieve;

import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.EmailSource;

/**
 * What a script can observe about one delivery. Buffers are read from position to limit and left unchanged. A callback
 * must not evaluate a script.
 *
 * @param sender the envelope sender without angle brackets; empty for the null sender
 * @param recipient the envelope recipient as the sender gave it, with any {@code +tag}
 * @param sizeBytes the size of the whole email
 * @param headers the header block, optionally followed by the body; not copied if it has an accessible array
 * @param email each of its methods is called at most once, and only when a {@code body} test is reached
 * @param folderExists answers {@code mailboxexists}
 * @param duplicates answers the tests of RFC 7352
 * @param bodyTests holds the results of the same script's earlier runs on this email, and gets those of this one
 */
public record SieveInput(
        String sender,
        String recipient,
        long sizeBytes,
        ByteBuffer headers,
        EmailSource email,
        Predicate<String> folderExists,
        DuplicateTracker duplicates,
        @Nullable BodyTestResults bodyTests) {
    /** Describes a run that shares no results with another. */
    public SieveInput(
            String sender,
            String recipient,
            long sizeBytes,
            ByteBuffer headers,
            EmailSource email,
            Predicate<String> folderExists,
            DuplicateTracker duplicates) {
        this(sender, recipient, sizeBytes, headers, email, folderExists, duplicates, null);
    }

    /** Describes a delivery that duplicates no other. */
    public SieveInput(
            String sender,
            String recipient,
            long sizeBytes,
            ByteBuffer headers,
            EmailSource email,
            Predicate<String> folderExists) {
        this(sender, recipient, sizeBytes, headers, email, folderExists, DuplicateTracker.EMPTY);
    }
}
