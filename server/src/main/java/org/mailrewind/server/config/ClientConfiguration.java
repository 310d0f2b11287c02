package org.mailrewind.server.config;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The file that {@code --cluster} names: how the command line reaches the admin API. */
public record ClientConfiguration(
        @Setting("The admin ports of some storage nodes, as `https://HOST:PORT` or `http://HOST:PORT`.")
        List<String> adminUrls,

        @Setting("A file with the bearer token.") Path tokenFile,

        @Setting("The PEM certificates to trust for HTTPS. Default: the JDK's trust store.") @Nullable
        Path authorityFile) {
    public ClientConfiguration {
        if (adminUrls.isEmpty()) {
            throw new InvalidSettingException("admin_urls", "list at least one URL");
        }
        for (int index = 0; index < adminUrls.size(); index++) {
            if (!adminUrls.get(index).matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?/?")) {
                throw new InvalidSettingException(
                        "admin_urls." + index, "'" + adminUrls.get(index) + "' is not like https://HOST:PORT");
            }
        }
    }
}
