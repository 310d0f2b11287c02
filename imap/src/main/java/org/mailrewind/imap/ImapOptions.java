package org.mailrewind.imap;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of the IMAP service.
 *
 * @param spoolDirectory an existing directory for the temporary files of large emails
 * @param maxAppendBytes the largest email that APPEND accepts, advertised as APPENDLIMIT
 * @param loginTimeout how long after connecting a client must have logged in
 * @param inactivityTimeout how long a logged-in client may neither send nor read; RFC 9051 requires 30 minutes
 * @param maxSessionsPerMailbox how many logged-in sessions one mailbox may have
 */
public record ImapOptions(
        Path spoolDirectory,
        int maxAppendBytes,
        Duration loginTimeout,
        Duration inactivityTimeout,
        int maxSessionsPerMailbox) {
    public static final int DEFAULT_MAX_SESSIONS_PER_MAILBOX = 500;
    public static final int DEFAULT_MAX_APPEND_BYTES = 50 * 1024 * 1024;

    public ImapOptions {
        if (maxAppendBytes <= 0 || !loginTimeout.isPositive() || !inactivityTimeout.isPositive()) {
            throw new IllegalArgumentException("maxAppendBytes " + maxAppendBytes + ", loginTimeout " + loginTimeout
                    + " and inactivityTimeout " + inactivityTimeout + " must be positive");
        }
    }

    public static ImapOptions defaults(Path spoolDirectory) {
        return new ImapOptions(
                spoolDirectory,
                DEFAULT_MAX_APPEND_BYTES,
                Duration.ofMinutes(2),
                Duration.ofMinutes(31),
                DEFAULT_MAX_SESSIONS_PER_MAILBOX);
    }
}
