package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.DomainNames;

/** Posts emails to rspamd's {@code /checkv2}. Thread-safe. */
final class RspamdClient implements AutoCloseable {
    private static final int MAX_REPLY_BYTES = 1 << 20;

    /** rspamd refuses a request whose header exceeds 80 KiB. */
    private static final int MAX_RECIPIENT_BYTES = 64 * 1024;

    private static final Pattern NOT_PRINTABLE_ASCII = Pattern.compile("[^ -~]");

    private final URI endpoint;
    private final Duration timeout;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    RspamdClient(URI url, Duration timeout) {
        this.endpoint = URI.create(url.toString().replaceFirst("(/checkv2)?/?$", "/checkv2"));
        this.timeout = timeout;
    }

    /** Throws {@link IOException}, with a message for the operator, if the scanner gives no verdict in time. */
    RspamdReply scan(ScanRequest input) throws IOException, InterruptedException, UnknownInputException {
        CompletableFuture<HttpResponse<byte[]>> exchange = http.sendAsync(
                createRequest(input),
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_REPLY_BYTES));
        try {
            HttpResponse<byte[]> response = exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            if (response.statusCode() != 200) {
                throw new IOException("the reply has HTTP status " + response.statusCode());
            }
            return RspamdReplies.parse(response.body());
        } catch (TimeoutException e) {
            throw createFailure("no reply within " + timeout.toMillis() + " ms (scanner.timeout)", e);
        } catch (ExecutionException e) {
            throw createFailure(e.getCause() instanceof ConnectException ? "cannot connect" : e.getMessage(), e);
        } catch (IOException e) {
            throw createFailure(e.getMessage(), e);
        } finally {
            exchange.cancel(true);
        }
    }

    private IOException createFailure(@Nullable String reason, Exception cause) {
        return new IOException("the scanner at " + endpoint + " failed: " + reason, cause);
    }

    private HttpRequest createRequest(ScanRequest input) throws UnknownInputException {
        if (input.recipients().stream()
                        .mapToLong(recipient -> "Rcpt: \r\n".length() + recipient.length())
                        .sum()
                > MAX_RECIPIENT_BYTES) {
            throw new UnknownInputException("its recipients exceed " + MAX_RECIPIENT_BYTES + " bytes");
        }
        if (NOT_PRINTABLE_ASCII.matcher(input.sender()).find()) {
            // rspamd scores the A-label of a sender's domain differently.
            throw new UnknownInputException("its envelope sender is not ASCII");
        }
        SmtpClient client = input.client();
        HttpRequest.Builder request = HttpRequest.newBuilder(endpoint)
                // For this user agent rspamd skips greylisting, rate limits, reputation, neural training and DMARC
                // reports. A Settings header could do that too, but it would displace the operator's own settings.
                .header("User-Agent", "rspamc")
                .header("Flags", client.usedTls() ? "no_stat,ssl" : "no_stat")
                .header("X-Mailrewind-Rescan", "yes")
                .header("IP", client.address());
        addHeader(request, "From", input.sender().isEmpty() ? "<>" : input.sender());
        addHeader(request, "Helo", client.helo());
        addHeader(request, "Hostname", client.hostName());
        addHeader(request, "User", client.user());
        for (String recipient : input.recipients()) {
            addHeader(request, "Rcpt", recipient);
        }
        return request.POST(
                        HttpRequest.BodyPublishers.ofByteArray(input.content().toByteArray()))
                .build();
    }

    /** The HTTP client sends only ASCII, so a domain goes as its A-label. */
    private static void addHeader(HttpRequest.Builder request, String name, String value) throws UnknownInputException {
        if (!value.isEmpty()) {
            int domainStart = value.lastIndexOf('@') + 1;
            String domain = value.substring(domainStart);
            String encoded = NOT_PRINTABLE_ASCII.matcher(domain).find()
                    ? value.substring(0, domainStart) + DomainNames.toAscii(domain)
                    : value;
            if (NOT_PRINTABLE_ASCII.matcher(encoded).find()) {
                throw new UnknownInputException("the request header " + name + " would not be ASCII");
            }
            request.header(name, encoded);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
