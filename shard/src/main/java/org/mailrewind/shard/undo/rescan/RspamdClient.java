package org.mailrewind.shard.undo.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.RescoreRequest;
import org.mailrewind.shard.proto.RescoreResult;

/**
 * Posts emails to rspamd's {@code /checkv2}. It uses {@link HttpURLConnection}, which writes headers in UTF-8;
 * {@code HttpClient} cannot send an international address. Thread-safe.
 */
final class RspamdClient implements AutoCloseable {
    private static final int MAX_REPLY_BYTES = 4 << 20;

    /** rspamd refuses a request whose header exceeds 80 KiB. */
    private static final int MAX_ENVELOPE_BYTES = 76 * 1024;

    private final URI endpoint;
    private final Duration timeout;
    private final RecordKeys keys;

    /** An interrupt closes the socket of a virtual thread, which bounds a whole exchange. */
    private final ExecutorService exchanges = Executors.newVirtualThreadPerTaskExecutor();

    RspamdClient(URI url, Duration timeout, RecordKeys keys) {
        this.endpoint = URI.create(url.toString().replaceFirst("(/checkv2)?/?$", "/checkv2"));
        this.timeout = timeout;
        this.keys = keys;
    }

    /** Throws {@link IOException}, with a message for the operator, if the scanner gives no verdict in time. */
    RspamdReply scan(ScanRequest request) throws IOException, InterruptedException, UnknownInputException {
        checkEnvelope(request);
        return runExchange(() -> {
            RspamdReply reply = RspamdReplies.parse(postRequest(request));
            checkKey(reply.keyCheck());
            return reply;
        });
    }

    /** Returns one result for each of the records. It fails as {@link #scan} does. */
    List<RescoreResult> rescore(RescoreRequest records) throws IOException, InterruptedException {
        ScanRequest request = new ScanRequest(
                List.of(Map.entry("Flags", "no_stat,no_log"), Map.entry("X-Mailrewind-Rescore", "yes")),
                ByteString.copyFromUtf8(
                                "Content-Type: application/octet-stream\r\nContent-Transfer-Encoding: 8bit\r\n\r\n")
                        .concat(records.toByteString()));
        return runExchange(() -> {
            Map.Entry<List<RescoreResult>, ByteString> reply = RspamdReplies.parseResults(postRequest(request));
            checkKey(reply.getValue());
            if (reply.getKey().size() != records.getRecordsCount()) {
                throw new IOException("its mailrewind.lua rescored "
                        + reply.getKey().size() + " of " + records.getRecordsCount() + " emails");
            }
            return reply.getKey();
        });
    }

    private <T> T runExchange(Callable<T> work) throws IOException, InterruptedException {
        Future<T> exchange = exchanges.submit(work);
        try {
            return exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw createFailure("no reply within " + timeout.toMillis() + " ms (scanner.timeout)", e);
        } catch (ExecutionException e) {
            throw createFailure(
                    switch (e.getCause()) {
                        case ConnectException _ -> "cannot connect";
                        case IOException cause when cause.getClass() == IOException.class -> cause.getMessage();
                        case null, default -> e.getMessage();
                    },
                    e);
        } finally {
            exchange.cancel(true);
        }
    }

    private IOException createFailure(@Nullable String reason, Exception cause) {
        return new IOException("the scanner at " + endpoint + " failed: " + reason, cause);
    }

    private static void checkEnvelope(ScanRequest request) throws UnknownInputException {
        long sizeBytes = 0;
        for (Map.Entry<String, String> header : request.headers()) {
            if (header.getValue()
                    .chars()
                    .anyMatch(character -> (character < ' ' && character != '\t') || character == 0x7f)) {
                throw new UnknownInputException(
                        "the request header " + header.getKey() + " would have a control character");
            }
            sizeBytes += (header.getKey() + ": " + header.getValue() + "\r\n").getBytes(UTF_8).length;
        }
        if (sizeBytes > MAX_ENVELOPE_BYTES) {
            throw new UnknownInputException("its envelope exceeds " + MAX_ENVELOPE_BYTES + " bytes");
        }
    }

    /** Without the scanner's key, this node would silently take all new mail for mail without a record. */
    private void checkKey(ByteString keyCheck) throws IOException {
        if (!keyCheck.isEmpty() && !keys.canDecrypt(keyCheck)) {
            throw new IOException("its mailrewind.key differs from this node's scanner.key_file");
        }
    }

    private byte[] postRequest(ScanRequest request) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) endpoint.toURL().openConnection(Proxy.NO_PROXY);
        try {
            // For this user agent rspamd skips greylisting, rate limits, reputation, neural training and DMARC
            // reports. A Settings header could do that too, but it would displace the operator's own settings.
            connection.setRequestProperty("User-Agent", "rspamc");
            connection.setRequestProperty("Content-Type", "message/rfc822");
            connection.setRequestProperty("Connection", "close");
            connection.setRequestProperty("X-Mailrewind-Rescan", "yes");
            request.headers().forEach(header -> connection.addRequestProperty(header.getKey(), header.getValue()));
            connection.setInstanceFollowRedirects(false);
            connection.setDoOutput(true);
            connection.setFixedLengthStreamingMode(request.content().size());
            try (OutputStream output = connection.getOutputStream()) {
                request.content().writeTo(output);
            }
            if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
                throw new IOException("the reply has HTTP status " + connection.getResponseCode()
                        + Optional.ofNullable(connection.getResponseMessage())
                                .map(reason -> " (" + reason + ")")
                                .orElse(""));
            }
            byte[] reply = connection.getInputStream().readNBytes(MAX_REPLY_BYTES + 1);
            if (reply.length > MAX_REPLY_BYTES) {
                throw new IOException("the reply exceeds " + MAX_REPLY_BYTES + " bytes");
            }
            return reply;
        } finally {
            connection.disconnect();
        }
    }

    @Override
    public void close() {
        exchanges.shutdownNow();
    }
}
