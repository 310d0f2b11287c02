package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.codec.digest.Md5Crypt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.security.CertificateAuthority;
import org.mailrewind.security.Identity;
import org.mailrewind.security.IpNetwork;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.LoginVerifier;
import org.mailrewind.security.PasswordHashes;
import org.mailrewind.security.TlsMode;

/** Login, TLS, limits and timeouts. */
class ConnectionTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private static final ListenerOptions LOOPBACK = ListenerOptions.onLoopback("imap", 0);
    private static final String REVOKED_RESPONSE =
            "* BYE The password has changed, or the mailbox has been deleted or recovered; log in again";

    private final String address = SERVER.createMailbox();

    @Test
    void loginNeedsMailboxAddressAndPassword() throws IOException {
        SERVER.createAlias("alias@example.com", address);
        try (TestClient client = SERVER.connect()) {
            for (String credentials : List.of(
                    address + " wrong", "alias@example.com " + TestServer.PASSWORD, "nobody@example.com x", "\"\" x")) {
                assertThat(client.exchange("LOGIN " + credentials))
                        .containsExactly("t NO [AUTHENTICATIONFAILED] Wrong address or password");
            }
            assertThat(client.exchange("LIST \"\" *")).containsExactly("t BAD LIST needs a login first");
            client.run("LOGIN " + address.toUpperCase(Locale.ROOT) + " \"" + TestServer.PASSWORD + "\"");
        }
    }

    @Test
    void loginReplacesAWeakHashAndEndsNoSession() throws Exception {
        SERVER.setPasswordHash(address, "{SHA}" + DigestUtils.sha1Hex(TestServer.PASSWORD));
        try (TestClient client = SERVER.logIn(address)) {
            long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
            while (!SERVER.readPasswordHash(address).startsWith("{ARGON2ID}")) {
                assertThat(deadlineNanos - System.nanoTime())
                        .as("time left for the rehash")
                        .isPositive();
                Thread.sleep(100);
                SERVER.logIn(address).close();
            }
            client.run("SELECT INBOX");
        }
        assertThat(PasswordHashes.verifyPassword(TestServer.PASSWORD, SERVER.readPasswordHash(address)))
                .isTrue();
    }

    @Test
    void passwordIsVerifiedAndRehashedAsBytes() throws Exception {
        byte[] password = "Grüße".getBytes(ISO_8859_1);
        SERVER.setPasswordHash(address, Md5Crypt.md5Crypt(password));
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (!SERVER.readPasswordHash(address).startsWith("{ARGON2ID}")) {
            assertThat(deadlineNanos - System.nanoTime()).isPositive();
            assertThat(authenticateInLatin1("Grüße")).startsWith("t OK");
            Thread.sleep(100);
        }

        assertThat(authenticateInLatin1("Grüße")).startsWith("t OK");
        assertThat(authenticateInLatin1("Größe")).startsWith("t NO [AUTHENTICATIONFAILED]");
    }

    private String authenticateInLatin1(String password) throws IOException {
        byte[] response = ("\0" + address + "\0" + password).getBytes(ISO_8859_1);
        try (TestClient client = SERVER.connect()) {
            return client.exchange("AUTHENTICATE PLAIN " + Base64.getEncoder().encodeToString(response))
                    .getLast();
        }
    }

    @Test
    void failedLoginAdoptsTheFailuresOfOtherFrontends() throws Exception {
        String bucketName = DigestUtils.sha256Hex("sprayed").substring(0, 5);
        try (LoginVerifier verifier = new LoginVerifier(1, new SimpleMeterRegistry());
                Listener frontend = SERVER.bindFrontend(verifier);
                TestClient client = new TestClient(frontend.getLocalAddress())) {
            SERVER.chargeLoginBucket(bucketName, Duration.ofMinutes(2));

            // A front-end waits at most 500 ms per failure for the shard. By itself it would allow 30 failures.
            int failureCount = 0;
            while (client.exchange("LOGIN missing" + failureCount + "@example.com sprayed")
                    .getLast()
                    .startsWith("t NO [AUTHENTICATIONFAILED]")) {
                failureCount++;
                assertThat(failureCount).isLessThan(30);
            }
            assertThat(failureCount).isPositive();
            client.run("LOGIN " + address + " " + TestServer.PASSWORD);
        }
    }

    @Test
    void authenticatePlainTakesInitialResponseOrContinuation() throws IOException {
        try (TestClient client = SERVER.connect()) {
            assertThat(client.exchange("AUTHENTICATE PLAIN " + encodePlain("admin@example.com"))
                            .getLast())
                    .startsWith("t NO [AUTHORIZATIONFAILED]");
            assertThat(client.exchange("AUTHENTICATE PLAIN\r\n*").getLast()).startsWith("t BAD");
            client.run("AUTHENTICATE PLAIN\r\n" + encodePlain(""));
        }
        try (TestClient client = SERVER.connect()) {
            client.run("authenticate plain " + encodePlain(address));
        }
    }

    @Test
    void startTlsDiscardsPipelinedCommands() throws IOException {
        CertificateAuthority authority = CertificateAuthority.create("test");
        Identity identity = authority.issueCertificate("imap", List.of("localhost"), Duration.ofDays(1));
        SslContext serverContext = SslContextBuilder.forServer(
                        identity.key(), identity.chain().toArray(X509Certificate[]::new))
                .build();
        JdkSslContext clientContext = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.identity().chain())
                .build();
        try (Listener listener =
                        SERVER.bind(LOOPBACK.withTls(TlsMode.STARTTLS, () -> serverContext), SERVER.getOptions());
                TestClient client = new TestClient(listener.getLocalAddress())) {
            assertThat(client.getGreeting()).contains(" STARTTLS");
            client.run("STARTTLS\r\ninjected LOGOUT");
            client.startTls(clientContext.context());
            assertThat(client.run("CAPABILITY").getFirst())
                    .startsWith("* CAPABILITY")
                    .doesNotContain("STARTTLS");
            assertThat(client.exchange("STARTTLS").getLast()).startsWith("t BAD");
            client.run("LOGIN " + address + " " + TestServer.PASSWORD);
        }
    }

    @Test
    void remoteClientCannotSendPasswordInPlaintext() throws IOException {
        try (Listener listener = SERVER.bind(
                        LOOPBACK.withTrustedProxies(List.of(IpNetwork.parse("127.0.0.1"))), SERVER.getOptions());
                Socket socket = new Socket(
                        listener.getLocalAddress().getAddress(),
                        listener.getLocalAddress().getPort())) {
            String input = "PROXY TCP4 192.0.2.1 192.0.2.2 1000 143\r\na LOGIN " + address + " " + TestServer.PASSWORD
                    + "\r\nb AUTHENTICATE PLAIN\r\nc LOGOUT\r\n";
            socket.getOutputStream().write(input.getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("LOGINDISABLED", "a NO [PRIVACYREQUIRED]", "b NO [PRIVACYREQUIRED]")
                    .doesNotContain("AUTH=PLAIN");
        }
    }

    /** The literals hold a command, which must not run. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ID (%s)",
                "ID (%s {10}",
                "ID (%s {10+}\r\nx LOGOUT\r\n)",
                "ID ({1+}\r\nx %s)",
                "ID (%1$s {1+}\r\nx %1$s {10+}\r\nx LOGOUT\r\n)"
            })
    void oversizedLineGetsTaggedBadAndKeepsTheConnection(String template) throws IOException {
        try (TestClient anonymous = SERVER.connect();
                TestClient authenticated = SERVER.logIn(address)) {
            for (TestClient client : List.of(anonymous, authenticated)) {
                assertThat(client.exchange(template.formatted("x".repeat(3_000_000))))
                        .singleElement()
                        .asString()
                        .startsWith("t BAD [TOOBIG]");
                assertThat(client.run("NOOP")).containsExactly("t OK Done");
            }
        }
    }

    @Test
    void literalIsSkippedWhereverTheLimitCutsItsAnnouncement() throws IOException {
        try (TestClient client = SERVER.connect()) {
            for (int length = 65_520; length < 65_540; length++) {
                assertThat(client.exchange("ID (" + "x".repeat(length) + " {10+}\r\nx LOGOUT\r\n)"))
                        .containsExactly("t BAD [TOOBIG] Command is longer than 65536 bytes");
            }
            client.run("ID (a " + "x".repeat(65_536 - "t ID (a )".length()) + ")");
        }
    }

    @Test
    void oversizedContinuationGetsTaggedBad() throws IOException {
        String line = "x".repeat(100_000);
        try (TestClient client = SERVER.connect()) {
            assertThat(client.exchange("AUTHENTICATE PLAIN\r\n" + line).getLast())
                    .startsWith("t BAD [TOOBIG]");
            client.run("LOGIN " + address + " " + TestServer.PASSWORD);
            assertThat(client.exchange("IDLE\r\n" + line)).endsWith("t BAD Expected DONE");
            assertThat(client.run("NOOP")).containsExactly("t OK Done");
        }
    }

    @Test
    void clientWithoutLoginTimesOut() throws IOException {
        ImapOptions options = new ImapOptions(
                SERVER.getOptions().spoolDirectory(), 1000, Duration.ofMillis(50), Duration.ofHours(1), 10);
        try (Listener listener = SERVER.bind(LOOPBACK, options);
                TestClient client = new TestClient(listener.getLocalAddress())) {
            assertThat(client.readRemaining()).startsWith("* BYE No login within");
        }
    }

    @Test
    void silentClientIsLoggedOutAlsoWhileItIdles() throws IOException {
        ImapOptions options = new ImapOptions(
                SERVER.getOptions().spoolDirectory(), 1000, Duration.ofHours(1), Duration.ofSeconds(1), 10);
        try (Listener listener = SERVER.bind(LOOPBACK, options)) {
            for (String command : List.of("NOOP", "IDLE")) {
                try (TestClient client = new TestClient(listener.getLocalAddress())) {
                    client.sendLine("a LOGIN " + address + " " + TestServer.PASSWORD + "\r\nb " + command);
                    assertThat(client.readRemaining())
                            .startsWith("a OK")
                            .endsWith("* BYE Logged out after 1 seconds of inactivity\r\n");
                }
            }
        }
    }

    @Test
    void drainEndsIdlingSessionWithBye() throws IOException {
        try (Listener listener = SERVER.bind(LOOPBACK, SERVER.getOptions());
                TestClient client = new TestClient(listener.getLocalAddress())) {
            client.run("LOGIN " + address + " " + TestServer.PASSWORD);
            client.sendLine("t IDLE");
            assertThat(client.readLine()).startsWith("+");
            listener.drain(Duration.ofMinutes(1));
            assertThat(client.readRemaining()).startsWith("* BYE [UNAVAILABLE]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOOP",
                "CAPABILITY",
                "UNSELECT",
                "FETCH 1 BODY.PEEK[]",
                "SEARCH ALL",
                "LIST \"\" *",
                "GETQUOTAROOT INBOX",
                "MOVE 1 Trash",
                "APPEND INBOX {1+}\r\nx",
                "IDLE"
            })
    void passwordChangeEndsSessionAtItsNextCommand(String command) throws IOException {
        try (TestClient client = SERVER.logIn(address);
                TestClient owner = SERVER.connect()) {
            client.appendMessages("INBOX", 1);
            client.run("SELECT INBOX");
            SERVER.setPassword(address, "changed");

            client.sendLine("t " + command);
            assertThat(client.readRemaining().lines())
                    .filteredOn(line -> !line.startsWith("* CAPABILITY") && !line.startsWith("+"))
                    .containsExactly(REVOKED_RESPONSE);
            assertThat(owner.exchange("LOGIN " + address + " " + TestServer.PASSWORD)
                            .getLast())
                    .startsWith("t NO [AUTHENTICATIONFAILED]");
            owner.run("LOGIN " + address + " changed");
            assertThat(owner.run("SELECT INBOX")).contains("* 1 EXISTS");
        }
    }

    @ParameterizedTest
    @CsvSource({"SELECT INBOX, false", "SELECT INBOX, true", "NOOP, false", "NOOP, true"})
    void passwordChangeOrDeletionEndsIdlingSession(String firstCommand, boolean deletesMailbox) throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.run(firstCommand);
            // The Watch of the first IDLE is outstanding when the second begins.
            client.run("IDLE\r\nDONE");
            client.sendLine("t IDLE");
            assertThat(client.readLine()).startsWith("+");
            if (deletesMailbox) {
                SERVER.deleteMailbox(address);
            } else {
                SERVER.setPassword(address, "changed");
            }
            assertThat(client.readRemaining().lines()).containsExactly(REVOKED_RESPONSE);
        }
    }

    @Test
    void quotaIsReportedAndEnforced() throws IOException {
        SERVER.setQuota(address, 2048);
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX", "x".repeat(1500).getBytes(UTF_8));
            assertThat(client.run("GETQUOTAROOT inbox"))
                    .containsExactly("* QUOTAROOT INBOX \"\"", "* QUOTA \"\" (STORAGE 2 2)", "t OK Done");
            assertThat(client.exchange("APPEND INBOX {1000+}\r\n" + "x".repeat(1000))
                            .getLast())
                    .startsWith("t NO [OVERQUOTA]");
            assertThat(client.exchange("SETQUOTA \"\" (STORAGE 99)").getLast()).startsWith("t NO [NOPERM]");
        }
    }

    private String encodePlain(String authorizationId) {
        return Base64.getEncoder()
                .encodeToString((authorizationId + "\0" + address + "\0" + TestServer.PASSWORD).getBytes(UTF_8));
    }
}
