package org.mailrewind.server.config;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The {@code backup} section. */
public record BackupSettings(
        @Setting(
                "`file:///PATH` of a directory that all storage nodes share, or `s3://BUCKET/PREFIX`. Without it, there is no backup.")
        @Nullable
        URI url,

        @Setting("The encryption key, from `token create`. Nothing can be restored without it.") @Nullable
        Path keyFile,

        @Setting("The S3 server, as `https://HOST:PORT`, if it is not Amazon's.") @Nullable
        URI endpoint,

        @Setting(value = "The S3 region.", defaultValue = "us-east-1")
        String region,

        @Setting("The S3 keys, in AWS's profile format: its only profile, or `[default]`. A changed file is reloaded.")
        @Nullable
        Path credentialsFile,

        @Setting(value = "How far back the cluster can be restored.", defaultValue = "30d")
        Duration retention) {
    public BackupSettings {
        if (url == null) {
            if (keyFile != null || endpoint != null || credentialsFile != null) {
                throw new InvalidSettingException("url", "a backup needs this setting");
            }
        } else if (keyFile == null) {
            throw new InvalidSettingException(
                    "key_file", "a backup needs this setting; create a key with `token create`");
        } else if (url.isOpaque()
                || url.getQuery() != null
                || url.getFragment() != null
                || url.getUserInfo() != null
                || !(url.getAuthority() == null ? "file" : "s3").equals(url.getScheme())) {
            throw new InvalidSettingException("url", "expected file:///PATH or s3://BUCKET/PREFIX");
        } else if (url.getAuthority() != null && credentialsFile == null) {
            throw new InvalidSettingException("credentials_file", "an s3:// URL needs this setting");
        }
        if (!region.matches("[\\w.-]+")) {
            throw new InvalidSettingException("region", "expected a name such as us-east-1");
        }
        if (url != null && url.getPath().contains("\0")) {
            throw new InvalidSettingException("url", "a path cannot contain %00");
        }
        if (endpoint != null
                && (endpoint.getHost() == null
                        || !String.valueOf(endpoint.getScheme()).matches("https?"))) {
            throw new InvalidSettingException("endpoint", "expected https://HOST:PORT or http://HOST:PORT");
        }
    }
}
