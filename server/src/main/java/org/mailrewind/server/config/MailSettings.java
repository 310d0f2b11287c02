package org.mailrewind.server.config;

import java.time.Duration;
import org.mailrewind.imap.ImapOptions;
import org.mailrewind.smtp.SmtpOptions;

/** The {@code mail} section. */
public record MailSettings(
        @Setting(value = "The host name in SMTP greetings and `Received` headers.", defaultValue = "localhost")
        String hostname,

        @Setting(value = "How long a stopping front-end waits for commands in progress.", defaultValue = "10s")
        Duration drainTimeout,

        @Setting(
                value = "The largest email that SMTP, LMTP and APPEND accept. The default is also the maximum.",
                defaultValue = "50MiB")
        ByteSize maxEmailSize,

        @Setting(value = "How long after connecting an IMAP client must have logged in.", defaultValue = "2m")
        Duration imapLoginTimeout,

        @Setting(value = "How long a logged-in IMAP client may be silent.", defaultValue = "31m")
        Duration imapIdleTimeout,

        @Setting(
                value = "The most IMAP sessions that one mailbox may have on this front-end.",
                defaultValue = "" + ImapOptions.DEFAULT_MAX_SESSIONS_PER_MAILBOX)
        int maxSessionsPerMailbox,

        @Setting(value = "How long an SMTP or LMTP client may be silent.", defaultValue = "5m")
        Duration smtpIdleTimeout) {
    public MailSettings {
        maxEmailSize.requirePositive("max_email_size");
        if (maxEmailSize.bytes() > SmtpOptions.DEFAULT_MAX_EMAIL_BYTES) {
            throw new InvalidSettingException(
                    "max_email_size", "the maximum is " + new ByteSize(SmtpOptions.DEFAULT_MAX_EMAIL_BYTES));
        }
        if (maxSessionsPerMailbox <= 0) {
            throw new InvalidSettingException("max_sessions_per_mailbox", "must be positive");
        }
        if (!hostname.matches("[A-Za-z0-9._-]{1,253}")) {
            throw new InvalidSettingException("hostname", "'" + hostname + "' is not a host name");
        }
    }
}
