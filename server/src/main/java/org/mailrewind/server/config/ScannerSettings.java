package org.mailrewind.server.config;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code scanner} section. */
public record ScannerSettings(
        @Setting(
                "The address of rspamd's normal worker, such as `http://127.0.0.1:11333`. A rescan needs it on every storage node.")
        @Nullable
        URI url,

        @Setting("A copy of rspamd's `mailrewind.key`, which decrypts the recorded input of each scan.") @Nullable
        Path keyFile,

        @Setting("The keys that rspamd used earlier in the retention window.")
        List<Path> previousKeyFiles,

        @Setting(
                value =
                        "The most scans that this node has in flight. It uses fewer if more would only raise the scanner's latency.",
                defaultValue = "64",
                minimum = 1)
        int concurrency,

        @Setting(value = "The time after which a scan is abandoned and retried.", defaultValue = "20s")
        Duration timeout) {
    private static final int MAX_CONCURRENCY = 1024;

    public ScannerSettings {
        if (url != null
                && (!("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
                        || url.getHost() == null
                        || url.getUserInfo() != null
                        || url.getQuery() != null
                        || url.getFragment() != null)) {
            throw new InvalidSettingException(
                    "url", "expected http://HOST:PORT or https://HOST:PORT, with an optional path");
        }
        if (concurrency > MAX_CONCURRENCY) {
            throw new InvalidSettingException("concurrency", "the maximum is " + MAX_CONCURRENCY);
        }
    }
}
