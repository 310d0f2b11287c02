package org.mailrewind.smtp;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of an SMTP or LMTP listener.
 *
 * @param hostName appears in the greeting and in Received headers
 * @param spoolDirectory an existing directory for large emails in transit
 * @param maxEmailBytes the largest email, as received
 */
public record SmtpOptions(String hostName, Path spoolDirectory, int maxEmailBytes, Duration idleTimeout) {
    public static final int DEFAULT_MAX_EMAIL_BYTES = 50 * 1024 * 1024;

    /** RFC 5321 4.5.3.2.7. */
    public static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofMinutes(5);

    public static SmtpOptions defaults(String hostName, Path spoolDirectory) {
        return new SmtpOptions(hostName, spoolDirectory, DEFAULT_MAX_EMAIL_BYTES, DEFAULT_IDLE_TIMEOUT);
    }
}
