package org.mailrewind.backup.store;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Replies of real S3 servers, from a scripted server on loopback. */
final class S3StoreTest {
    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile HttpHandler handler;
    private Path credentialsFile;
    private HttpServer server;
    private S3Store store;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            requestCount.incrementAndGet();
            handler.handle(exchange);
        });
        server.start();
        credentialsFile = Files.writeString(
                directory.resolve("credentials"),
                "[default]\naws_access_key_id = id\naws_secret_access_key = secret\n");
        store = new S3Store(
                URI.create("s3://bucket/site"),
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
                "us-east-1",
                credentialsFile);
    }

    @AfterEach
    void stopServer() {
        store.close();
        server.stop(0);
    }

    private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private static String formatError(String code) {
        return "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>";
    }

    @Test
    void writeHasTheChecksumThatObjectLockRequires() {
        AtomicReference<String> checksum = new AtomicReference<>();
        handler = exchange -> {
            checksum.set(exchange.getRequestHeaders().getFirst("Content-MD5"));
            exchange.getResponseHeaders().add("ETag", "\"900150983cd24fb0d6963f7d28e17f72\"");
            sendReply(exchange, 200, "");
        };

        store.putObject("name", "abc".getBytes(UTF_8));

        assertThat(checksum).hasValue("kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void errorWithStatus200IsNoWrite() {
        handler = exchange -> sendReply(exchange, 200, formatError("InternalError"));

        assertThatThrownBy(() -> store.putObject("name", new byte[1])).isInstanceOf(BackupException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<NextContinuationToken>same</NextContinuationToken>"})
    void listingThatRepeatsItsPageFails(String token) {
        handler = exchange -> sendReply(
                exchange,
                200,
                "<ListBucketResult><IsTruncated>" + (requestCount.get() < 10) + "</IsTruncated>" + token
                        + "<Contents><Key>site/runs/a</Key></Contents></ListBucketResult>");

        assertThatThrownBy(() -> store.listObjects("runs", "").toList()).hasMessageContaining("ListObjectsV2");
    }

    @Test
    void truncatedListingWithoutATokenContinuesAfterItsLastKey() {
        handler = exchange -> {
            boolean isFirstPage = !exchange.getRequestURI().getQuery().contains("marker=site/runs/a");
            sendReply(
                    exchange,
                    200,
                    "<ListBucketResult><IsTruncated>%b</IsTruncated><Contents><Key>site/runs/%s</Key></Contents></ListBucketResult>"
                            .formatted(isFirstPage, isFirstPage ? "a" : "b"));
        };

        assertThat(store.listObjects("runs", "").limit(3)).containsExactly("a", "b");
    }

    @Test
    void listingWithoutIsTruncatedIsComplete() {
        handler = exchange -> sendReply(
                exchange, 200, "<ListBucketResult><Contents><Key>site/runs/a</Key></Contents></ListBucketResult>");

        assertThat(store.listObjects("runs", "")).containsExactly("a");
    }

    @Test
    void restoreOutlastsThrottling() {
        handler = exchange -> {
            boolean isThrottled = requestCount.get() <= 3;
            sendReply(exchange, isThrottled ? 503 : 200, isThrottled ? formatError("SlowDown") : "abc");
        };

        assertThat(new RetryingStore(store).findObject("name")).contains("abc".getBytes(UTF_8));
    }

    @Test
    void refusalIsReportedWithoutARetry() {
        handler = exchange -> sendReply(exchange, 403, formatError("AccessDenied"));

        assertThatThrownBy(() -> new RetryingStore(store).findObject("name")).hasMessageContaining("AccessDenied");
        assertThat(requestCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[default]\nAWS_ACCESS_KEY_ID=Id\nAWS_SECRET_ACCESS_KEY=a:B=\n",
                "  [default]\r\n  aws_access_key_id = Id\r\n\taws_secret_access_key = a:B=\r\n",
                "[default]\n  # comment\naws_access_key_id: Id\naws_secret_access_key : a:B=\naws_session_token =\n"
            })
    void credentialsFileOfTheAwsCliIsAccepted(String content) throws IOException {
        assertThat(CredentialsFile.readCredentials(Files.writeString(credentialsFile, content)))
                .isEqualTo(AwsBasicCredentials.create("Id", "a:B="));
    }

    @Test
    void undecodableCredentialsFileIsNamed() throws IOException {
        Files.writeString(credentialsFile, "[default]", UTF_16);

        assertThatThrownBy(() -> CredentialsFile.readCredentials(credentialsFile))
                .hasMessageContainingAll(credentialsFile.toString(), "UTF-8");
    }
}
