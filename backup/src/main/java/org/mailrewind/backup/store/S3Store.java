package org.mailrewind.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** Objects under a prefix of an S3 bucket. It uses no credentials, profile or endpoint of the environment. */
public final class S3Store implements ObjectStore {
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** @throws BackupException if {@code credentialsFile} is unusable */
    public S3Store(URI url, @Nullable URI endpoint, String region, Path credentialsFile) {
        readCredentials(credentialsFile);
        bucket = url.getAuthority();
        prefix = (url.getPath() + "/").replaceAll("/+", "/").substring(1);
        client = S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
                .credentialsProvider(() -> readCredentials(credentialsFile))
                .region(Region.of(region))
                .defaultsMode(DefaultsMode.STANDARD)
                .endpointOverride(
                        endpoint != null
                                ? endpoint
                                : URI.create(
                                        "https://" + S3Client.serviceMetadata().endpointFor(Region.of(region))))
                .forcePathStyle(endpoint != null)
                // Not every S3 server understands the SDK's trailing checksums. Decryption detects damage.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(override -> override.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .apiCallTimeout(CALL_TIMEOUT))
                .build();
    }

    /** Each request reads the file, so rotated credentials need no restart. */
    static AwsCredentials readCredentials(Path file) {
        Map<String, Profile> profiles;
        try {
            profiles = ProfileFile.builder()
                    .type(ProfileFile.Type.CREDENTIALS)
                    .content(Files.readString(file).replace("\uFEFF", ""))
                    .build()
                    .profiles();
        } catch (IOException | IllegalArgumentException e) {
            throw new BackupException("cannot read backup.credentials_file " + file + ": " + e, e);
        }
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
        String token = properties.get(ProfileProperty.AWS_SESSION_TOKEN);
        return token == null
                ? AwsBasicCredentials.create(keyId, secret)
                : AwsSessionCredentials.create(keyId, secret, token);
    }

    @Override
    public void putObject(String name, byte[] content) {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
        callStore(
                "write", name, () -> client.putObject(put -> put.bucket(bucket).key(prefix + name), body));
    }

    @Override
    public Optional<byte[]> findObject(String name) {
        return callStore("read", name, () -> {
            try {
                return Optional.of(
                        client.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name))
                                .asByteArrayUnsafe());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public void deleteObject(String name) {
        callStore(
                "delete",
                name,
                () -> client.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
    }

    @Override
    public Stream<String> listObjects(String directory, String startAfter) {
        String keyPrefix = prefix + directory + "/";
        return listPages(directory + "/", startAfter)
                .flatMap(page -> page.contents().stream())
                .map(object -> object.key().substring(keyPrefix.length()))
                .filter(name -> !name.isEmpty());
    }

    @Override
    public Stream<String> listRootDirectories() {
        return listPages("", "")
                .flatMap(page -> page.commonPrefixes().stream())
                .map(common -> common.prefix()
                        .substring(prefix.length(), common.prefix().length() - 1));
    }

    private Stream<ListObjectsV2Response> listPages(String directoryPrefix, String startAfter) {
        ListObjectsV2Request.Builder request = ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(prefix + directoryPrefix)
                .delimiter("/")
                .startAfter(startAfter.isEmpty() ? null : prefix + directoryPrefix + startAfter);
        Supplier<ListObjectsV2Response> readPage =
                () -> callStore("list", directoryPrefix, () -> client.listObjectsV2(request.build()));
        return Stream.iterate(readPage.get(), Objects::nonNull, page -> {
            request.continuationToken(page.nextContinuationToken());
            return page.isTruncated() ? readPage.get() : null;
        });
    }

    private <T> T callStore(String action, String name, Supplier<T> call) {
        try {
            return call.get();
        } catch (SdkException e) {
            throw new BackupException(
                    "cannot " + action + " s3://" + bucket + "/" + prefix + name + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
