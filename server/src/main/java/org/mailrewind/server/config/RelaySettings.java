package org.mailrewind.server.config;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/** The {@code relay} section. */
public record RelaySettings(
        @Setting(
                "The MTA that takes forwards, vacation replies and rejections over SMTP, as `HOST:PORT`. Without it, scripts that send mail are refused.")
        @Nullable
        NodeAddress address,

        @Setting(
                value = "How long a rejection waits before it is sent, so that an undo can withdraw it. May be `0s`.",
                defaultValue = "1h",
                minimum = 0)
        Duration rejectDelay) {}
