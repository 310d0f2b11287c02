package org.mailrewind.server.config;

import java.time.Duration;

/** The {@code mail} section. */
public record MailSettings(
        @Setting(value = "The host name in SMTP greetings and `Received` headers.", defaultValue = "localhost") String hostname,
        @Setting(value = "How long a stopping front-end waits for commands in progress.", defaultValue = "10s")
        Duration drainTimeout) {
    public MailSettings {
        if (!hostname.matches("[A-Za-z0-9._-]{1,253}")) {
            throw new InvalidSettingException("hostname", "'" + hostname + "' is not a host name");
        }
    }
}
