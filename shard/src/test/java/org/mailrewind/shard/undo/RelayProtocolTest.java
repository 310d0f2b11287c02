package org.mailrewind.shard.undo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.security.CertificateAuthority;
import org.mailrewind.security.Identity;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.outbox.RelayOptions;

/** What the relay receives: the SMTP dialogue, and the composed mail. */
class RelayProtocolTest extends UserFilterFixture {
    private static final String TO_USER = "To: ann@example.org";
    private static final String UTF8_TRACE = "Received: by mx (Mailrewind) with UTF8LMTP";

    @Test
    void contentNeedsTheReply354() {
        activateScript(FORWARD);
        deliverEmail("a");
        relay.dataReply = "250 ok";
        try (var _ = startOutbox(Duration.ZERO)) {
            waitUntil(() -> countCommands("DATA") > 1 || countQueuedMail() == 0);
        }
        assertThat(countQueuedMail()).isOne();
        assertThat(countCommands("Subject")).isZero();
    }

    @Test
    void onlyACompletionReplyEndsAnEntry() {
        activateScript(FORWARD);
        deliverEmail("a");
        relay.finalReply = List.of("354 more", "250 queued").iterator()::next;
        assertThat(sendQueuedMail()).containsExactly("home@example.com: a");
    }

    @Test
    void sizeIsDeclaredAndChecked() {
        relay.extensions = List.of("SIZE 100");
        activateScript(FORWARD);
        deliverEmail("small");
        deliverEmail("large", "X-Padding: " + "x".repeat(100));
        assertThat(sendQueuedMail()).containsExactly("home@example.com: small");
        assertThat(relay.commands)
                .contains("MAIL FROM:<bob@example.net> SIZE="
                        + relay.acceptedMail.getFirst().data().length());
        assertThat(listMessages()).containsExactly("INBOX: large");
    }

    @Test
    void refusalDuringTheDataKeepsTheEmail() {
        activateScript(FORWARD);
        deliverEmail("a", "X-Padding: x\r\n".repeat(10_000) + "X-Padding: x");
        relay.earlyReply = "552 too large";
        assertThat(sendQueuedMail()).isEmpty();
        assertThat(listMessages()).containsExactly("INBOX: a");
    }

    @Test
    void bareCarriageReturnEndsNoLineAndTheOriginalIsKept() {
        activateScript(FORWARD);
        deliverEmail("a", "X-Mailer: b\r\r.\rFrom: c");
        assertThat(sendQueuedMail()).containsExactly("home@example.com: a");
        assertThat(relay.acceptedMail.getFirst().data()).contains("X-Mailer: b  . From: c\r\n");
        assertThat(listMessages()).containsExactly("INBOX: a");
        assertThat(runUndo(createFilterRepair("keep;")).getMailboxesChanged()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        // The target, a header field, the relay's extension, and what it gets.
        "ann@bücher.example, X: x, HELP, '', ann@xn--bcher-kva.example",
        "änn@bücher.example, X: x, SMTPUTF8, ' SMTPUTF8', änn@xn--bcher-kva.example",
        "änn@example.com, X: x, 8BITMIME, , ",
        "ann@example.com, X: ü, HELP, , ",
        "ann@example.com, X: ü, SMTPUTF8, '', ann@example.com",
        "ann@example.com, " + UTF8_TRACE + " ü, SMTPUTF8, ' SMTPUTF8', ann@example.com",
        "ann@example.com, " + UTF8_TRACE + " ü, 8BITMIME, , ",
        "ann@example.com, " + UTF8_TRACE + ", 8BITMIME, ' BODY=8BITMIME', ann@example.com"
    })
    void forwardUsesOnlyTheRelaysExtensions(
            String target, String field, String extension, String parameters, String recipient) {
        relay.extensions = List.of(extension);
        activateScript("redirect \"" + target + "\";");
        deliverEmail("a", field);
        if (recipient == null) {
            assertThat(sendQueuedMail()).isEmpty();
            assertThat(listMessages()).containsExactly("INBOX: a");
        } else {
            assertThat(sendQueuedMail()).containsExactly(recipient + ": a");
            assertThat(relay.commands).contains("MAIL FROM:<bob@example.net>" + parameters);
        }
    }

    /** A relay without a key fails the handshake. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tlsIsUsedWhereItWorks(boolean hasKey) throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        if (hasKey) {
            Identity identity =
                    CertificateAuthority.create("test").issueCertificate("relay", List.of("relay"), Duration.ofDays(1));
            store.setKeyEntry(
                    "relay", identity.key(), new char[0], identity.chain().toArray(Certificate[]::new));
        }
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        relay.tls = context.getSocketFactory();
        activateScript(FORWARD);
        deliverEmail("a");
        assertThat(sendQueuedMail()).hasSize(1);
        assertThat(relay.commands).contains("STARTTLS", hasKey ? "TLS DATA" : "DATA");
    }

    @Test
    void connectionEndsBeforeItsTenthTransaction() {
        activateScript(FORWARD);
        IntStream.range(0, 180).forEach(index -> deliverEmail("m" + index));
        assertThat(sendQueuedMail()).hasSize(180);
        assertThat(countCommands("EHLO")).isGreaterThanOrEqualTo(20);
    }

    /** The retry interval exceeds the test's timeout. */
    @Test
    void connectionLimitStopsOnlyTheSurplusSenders() {
        relay.connectionPermits.drainPermits();
        relay.connectionPermits.release(2);
        activateScript(FORWARD);
        IntStream.range(0, 100).forEach(index -> deliverEmail("m" + index));
        try (var _ = shard.startOutbox(new RelayOptions(relay.getAddress(), Duration.ZERO, Duration.ofHours(1)))) {
            waitUntil(() -> countQueuedMail() == 0);
        }
        assertThat(relay.acceptedMail).hasSize(100);
    }

    @Test
    void pendingReportsOccupyNoConnection() {
        activateScript(FORWARD);
        IntStream.range(0, 20).forEach(index -> deliverEmail("m" + index));
        CompletableFuture<Boolean> isAvailable = new CompletableFuture<>();
        MailboxClient client = request -> request.getUpdateOutbox().getEvent() == OutboxEvent.OUTBOX_EVENT_CLAIM
                ? shard.call(request)
                : isAvailable.thenCompose(_ -> shard.call(request));
        try (var _ = shard.startOutbox(new RelayOptions(relay.getAddress(), Duration.ZERO, Duration.ZERO), client)) {
            waitUntil(() -> relay.acceptedMail.size() >= 20);
            isAvailable.complete(true);
        }
        assertThat(sendQueuedMail()).hasSize(20);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Doe, Ann <ann@example.org>            | "Doe, Ann" <ann@example.org>
            ann@example.org <ann@example.org>     | "ann@example.org" <ann@example.org>
            "Ann <Sales>" <ann@example.org>       | "Ann <Sales>" <ann@example.org>
            O"Neil :-( <ann@example.org>          | "O\\"Neil :-(" <ann@example.org>
            "Änn \\"A\\"" <ann@bücher.example>    | Änn "A" <ann@xn--bcher-kva.example>
            =?UTF-8?Q?=C3=84nn?= <a@example.org>  | Änn <a@example.org>
            ann@example.org (Ann (at <home>))     | <ann@example.org>
            """)
    void replyHasOneValidAuthor(String argument, String expected) {
        activateScript("vacation :from \"" + argument.replaceAll("[\"\\\\]", "\\\\$0") + "\" \"away\";");
        deliverEmail("a", TO_USER);
        sendQueuedMail();
        HeaderBlock header = HeaderBlock.of(relay.acceptedMail.getFirst().data().getBytes(UTF_8));
        assertThat(header.findText("From")).isEqualTo(expected);
        assertThat(header.parseMailboxes("From")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Außer Haus", "=?UTF-8?Q?Au=C3=9Fer=20Haus?=", "Außer =?ISO-8859-1?Q?Haus?="})
    void subjectIsEncodedOnce(String subject) {
        activateScript("vacation :subject \"" + subject + "\" \"away\";");
        deliverEmail("a", TO_USER);
        assertThat(sendQueuedMail()).containsExactly("bob@example.net: Außer Haus");
    }

    @ParameterizedTest
    @ValueSource(strings = {"vacation \"ü\";", "vacation :mime \"Content-Type: text/html\r\n\r\nü\";", "reject \"ü\";"})
    void replyToASevenBitRelayIsAscii(String commands) {
        relay.extensions = List.of("DSN");
        activateScript(commands);
        deliverEmail("ü", TO_USER);
        assertThat(sendQueuedMail()).hasSize(1);
        assertThat(relay.acceptedMail.getFirst().data()).isASCII();
        assertThat(relay.commands).contains("RCPT TO:<bob@example.net> NOTIFY=NEVER");
    }

    @Test
    void erejectSendsADeliveryStatusNotification() {
        call(Requests.putScript("main", "require \"ereject\"; ereject \"no\";", true));
        deliverEmail("a");
        sendQueuedMail();
        assertThat(relay.acceptedMail.getFirst().data())
                .contains("report-type=delivery-status", "rfc822; ann@example.org\r\nAction: failed\r\nStatus: 5.7.1");
    }

    private long countCommands(String prefix) {
        return relay.commands.stream()
                .filter(command -> command.startsWith(prefix))
                .count();
    }

    @Test
    void firstAttemptPrecedesABacklog() {
        activateScript(FORWARD);
        IntStream.range(0, 200).forEach(index -> deliverEmail("m" + index));
        CompletableFuture<String> answer = new CompletableFuture<>();
        relay.finalReply = answer::join;
        try (var _ = startOutbox(Duration.ZERO)) {
            waitUntil(() -> countCommands("DATA") > 0);
            activateScript("redirect \"new@example.com\";");
            deliverEmail("new");
            waitUntil(() -> countCommands("RCPT TO:<new@") > 0);
            answer.complete("250 queued");
        }
    }
}
