package org.mailrewind.backup.store;

import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects under a prefix of an S3 bucket. It uses no credentials, profile or endpoint of the environment. */
public final class S3Store implements ObjectStore {
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** @throws BackupException if {@code credentialsFile} is unusable */
    public S3Store(URI url, @Nullable URI endpoint, String region, Path credentialsFile) {
        CredentialsFile.readCredentials(credentialsFile);
        bucket = url.getAuthority();
        prefix = (url.getPath() + "/").replaceAll("/+", "/").substring(1);
        client = S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
                .credentialsProvider(() -> CredentialsFile.readCredentials(credentialsFile))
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

    @Override
    public void putObject(String name, byte[] content) {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
        // A bucket with Object Lock refuses a write without a checksum.
        String checksum = Md5Utils.md5AsBase64(content);
        PutObjectResponse response = callStore(
                "write",
                name,
                () -> client.putObject(
                        put -> put.bucket(bucket).key(prefix + name).contentMD5(checksum), body));
        if (response.eTag() == null) {
            throw new BackupException(describeCall("write", name) + "the reply has no ETag");
        }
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
                .filter(name -> name.compareTo(startAfter) > 0);
    }

    @Override
    public Stream<String> listDirectories(String directory) {
        String directoryPrefix = directory.isEmpty() ? "" : directory + "/";
        return listPages(directoryPrefix, "")
                .flatMap(page -> page.commonPrefixes().stream())
                .map(common -> common.prefix()
                        .substring(
                                prefix.length() + directoryPrefix.length(),
                                common.prefix().length() - 1));
    }

    private Stream<ListObjectsV2Response> listPages(String directoryPrefix, String startAfter) {
        ListObjectsV2Request.Builder request = ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(prefix + directoryPrefix)
                .delimiter("/")
                .startAfter(startAfter.isEmpty() ? null : prefix + directoryPrefix + startAfter);
        Supplier<ListObjectsV2Response> readPage =
                () -> callStore("list", directoryPrefix, () -> client.listObjectsV2(request.build()));
        Set<String> usedCursors = new HashSet<>();
        return Stream.iterate(readPage.get(), Objects::nonNull, page -> {
            String token = Objects.requireNonNullElse(page.nextContinuationToken(), "");
            if (!Objects.requireNonNullElse(page.isTruncated(), !token.isEmpty())) {
                return null;
            }
            String cursor = token.isEmpty() ? getLastKey(page) : token;
            if (cursor.isEmpty() || !usedCursors.add(cursor)) {
                throw new BackupException(describeCall("list", directoryPrefix)
                        + "the server repeats a truncated page; it must support ListObjectsV2");
            }
            request.continuationToken(token.isEmpty() ? null : token);
            if (token.isEmpty()) {
                // A server that has only the first version of ListObjects ignores start-after.
                request.startAfter(cursor)
                        .overrideConfiguration(override -> override.putRawQueryParameter("marker", cursor));
            }
            return readPage.get();
        });
    }

    private static String getLastKey(ListObjectsV2Response page) {
        return Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix))
                .max(String::compareTo)
                .orElse("");
    }

    private <T> T callStore(String action, String name, Supplier<T> call) {
        try {
            return call.get();
        } catch (SdkException | UncheckedIOException e) {
            String message = describeCall(action, name) + e.getMessage();
            throw e instanceof SdkServiceException reply && isRefusal(reply)
                    ? new BackupException(message, e)
                    : new BackupException.TransientException(message, e);
        }
    }

    private static boolean isRefusal(SdkServiceException reply) {
        return reply.statusCode() < HttpStatusCode.INTERNAL_SERVER_ERROR
                && reply.statusCode() != HttpStatusCode.REQUEST_TIMEOUT
                && !reply.isThrottlingException()
                && !reply.isRetryableException();
    }

    private String describeCall(String action, String name) {
        return "cannot " + action + " s3://" + bucket + "/" + prefix + name + ": ";
    }

    @Override
    public void close() {
        client.close();
    }
}
