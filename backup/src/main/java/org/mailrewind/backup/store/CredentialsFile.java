package org.mailrewind.backup.store;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;

/** Reads {@code backup.credentials_file}. */
final class CredentialsFile {
    /** Unlike the SDK, the AWS CLI accepts indentation, any letter case in a key, and a colon as the delimiter. */
    private static final Pattern LINE_START = Pattern.compile("^\\h*(?:([\\w.-]+)\\h*[=:])?", Pattern.MULTILINE);

    private CredentialsFile() {}

    /** Each request reads the file, so rotated credentials need no restart. */
    static AwsCredentials readCredentials(Path file) {
        Map<String, Profile> profiles = readProfiles(file);
        Map<String, String> properties = Optional.ofNullable(
                        profiles.size() == 1 ? profiles.values().iterator().next() : profiles.get("default"))
                .map(Profile::properties)
                .orElse(Map.of());
        String keyId = properties.getOrDefault(ProfileProperty.AWS_ACCESS_KEY_ID, "");
        String secret = properties.getOrDefault(ProfileProperty.AWS_SECRET_ACCESS_KEY, "");
        if (keyId.isEmpty() || secret.isEmpty()) {
            throw new BackupException("backup.credentials_file " + file
                    + " needs aws_access_key_id and aws_secret_access_key, in its only profile or in [default]");
        }
        String token = properties.getOrDefault(ProfileProperty.AWS_SESSION_TOKEN, "");
        return token.isEmpty()
                ? AwsBasicCredentials.create(keyId, secret)
                : AwsSessionCredentials.create(keyId, secret, token);
    }

    private static Map<String, Profile> readProfiles(Path file) {
        String failure = "cannot read backup.credentials_file " + file + ": ";
        try {
            String content = LINE_START
                    .matcher(Files.readString(file).replace("\uFEFF", ""))
                    .replaceAll(match ->
                            match.group(1) == null ? "" : match.group(1).toLowerCase(Locale.ROOT) + "=");
            return ProfileFile.builder()
                    .type(ProfileFile.Type.CREDENTIALS)
                    .content(content)
                    .build()
                    .profiles();
        } catch (CharacterCodingException e) {
            throw new BackupException(failure + "it is not UTF-8 text", e);
        } catch (IllegalArgumentException e) {
            throw new BackupException(failure + e.getMessage(), e);
        } catch (IOException e) {
            throw new BackupException(failure + e, e);
        }
    }
}
