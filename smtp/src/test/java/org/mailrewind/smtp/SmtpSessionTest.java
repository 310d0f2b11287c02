package org.mailrewind.smtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.DELIVER;
import static org.mailrewind.smtp.SmtpDialect.LMTP;
import static org.mailrewind.smtp.SmtpDialect.SMTP;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.SpoolThreads;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.security.CertificateAuthority;
import org.mailrewind.security.Identity;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.TlsMode;

class SmtpSessionTest extends SmtpFixture {
    private static final String RCPT = "RCPT TO:<bob@example.com>";

    private SmtpOptions createOptions(int maxEmailBytes) {
        return new SmtpOptions("mx.example.com", spoolDirectory, maxEmailBytes, Duration.ofMinutes(5));
    }

    @Test
    void storesPipelinedEmailBehindTraceHeaders() throws Exception {
        openSession(SMTP)
                .send(
                        "mail from: <@relay:jörg@example.net> size=40 BODY=8BITMIME SMTPUTF8",
                        "rcpt to:Bob+Tag@EXAMPLE.com")
                .send("DATA", EMAIL, "..dot", ".", "QUIT")
                .expect("250 2.1.0", "250 2.1.5", "354", "250 2.0.0 Accepted as M", "221")
                .expectClose();

        assertThat(shards.listDeliveredEmails())
                .singleElement()
                .asString()
                .startsWith("""
                        Return-Path: <jörg@example.net>\r
                        Delivered-To: bob@example.com\r
                        Received: from client.example ([127.0.0.1])\r
                        \tby mx.example.com (Mailrewind) with UTF8SMTP\r
                        \tfor <Bob+Tag@EXAMPLE.com>;\s""")
                .endsWith(" +0000\r\n" + EMAIL + "\r\n.dot\r\n");
        MailboxRequest request = shards.listRequests(DELIVER).getFirst();
        assertThat(request.getClientAddress()).isEqualTo("127.0.0.1");
        assertThat(request.getDeliver().getEnvelope().getRecipient()).isEqualTo("Bob+Tag@EXAMPLE.com");
    }

    @Test
    void lmtpRepliesPerRecipientAndStoresOneCopyPerMailbox() throws Exception {
        openSession(LMTP)
                .send(MAIL, RCPT, "RCPT TO:<sales+x@example.org>", "RCPT TO:<\"BOB\"@example.com>")
                .send("RCPT TO:<c++@example.com>", "RCPT TO:<bob@elsewhere.example>", "RCPT TO:<>", "DATA")
                .expect("250", "250", "250", "250", "250", "550 5.1.1", "550 5.1.1", "354")
                .send(EMAIL, ".", "QUIT")
                .expect("250", "250", "250", "250", "221");
        assertThat(shards.listRequests(DELIVER))
                .map(MailboxRequest::getAddress)
                .containsExactly("bob@example.com", "c++@example.com");
    }

    @Test
    void refusesInvalidCommandsAndContinues() throws Exception {
        startServer(SMTP, getDefaultOptions(), ListenerOptions.onLoopback("smtp", 0));
        connect()
                .send(MAIL, "LHLO a", "EHLO", "HELO a", RCPT, "DATA", "BDAT 6", "QUIT", "STARTTLS", "x".repeat(100_000))
                .expect("503", "500", "501", "250 mx", "503", "503", "503", "502", "500 5.5.2 A command line")
                .send("MAIL FROM:<a", "MAIL FROM:<\"a\rb\"@c>", MAIL + " RET=FULL", MAIL + " SIZE=" + "9".repeat(20))
                .expect("501", "501", "555", "552 5.3.4")
                .send("MAIL FROM:<>", MAIL, "DATA", RCPT, "RSET", "DATA", "VRFY bob", "NOOP")
                .expect("250", "503", "503", "250", "250", "503", "252", "250");
        assertThat(shards.listRequests(DELIVER)).isEmpty();
    }

    @Test
    void closesAfterTooManySyntaxErrors() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        for (int count = 0; count < SmtpHandler.MAX_SYNTAX_ERROR_COUNT; count++) {
            client.send("BOGUS").expect("500");
        }
        client.expect("421").expectClose();
    }

    @Test
    void bareLineFeedDoesNotEndData() throws Exception {
        String content = EMAIL + "\n.\n" + MAIL + "\n.\r\n" + RCPT + "\r\n.\nDATA\r.\r";
        startData(openSession(SMTP), "bob").send(content, ".", "QUIT").expect("250", "221");
        assertThat(shards.listDeliveredEmails()).singleElement().asString().endsWith(content + "\r\n");
    }

    @Test
    void headerFieldsOfANoticeAreRenamedEvenAcrossChunks() throws Exception {
        String first = "X-Mailrewind-Undo: u1\r\nSubject: X-Mailrewind-Undo\nx-MAILREWIND";
        String second = "-Follow-Up: yes\r\n\r\nX-Mailrewind-Undo: in the body";
        openSession(SMTP)
                .send(MAIL, RCPT, "BDAT " + first.length(), first + "BDAT " + (second.length() + 2) + " LAST", second)
                .expect("250", "250", "250", "250");

        assertThat(shards.listDeliveredEmails())
                .singleElement()
                .asString()
                .contains("\r\nX-Mailrewind_Undo: u1\r\nSubject: X-Mailrewind-Undo\nx-MAILREWIND_Follow-Up: yes\r\n")
                .endsWith("\r\n\r\nX-Mailrewind-Undo: in the body\r\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200_000})
    void scanRecordLeavesTheContentButNotTheFingerprints(int bodyLineCount) throws Exception {
        String prefix = "Envelope-to: bob@example.com\r\nReceived: by mx\r\n";
        String suffix = "Subject: a\r\n\r\n" + "text\r\n".repeat(bodyLineCount);
        SmtpTestClient client = openSession(SMTP);
        for (String record : List.of("cmVj\r\n\tb3Jk", "cmVj\r\n\tb3Jk", "b3RoZXI=")) {
            startData(client, "bob")
                    .send(prefix + "X-Mailrewind-Scan: " + record + "\r\n" + suffix + ".")
                    .expect("250");
        }

        assertThat(shards.listDeliveredEmails()).allMatch(email -> email.endsWith("+0000\r\n" + prefix + suffix));
        DeliverEmail first = shards.listRequests(DELIVER).getFirst().getDeliver();
        DeliverEmail second = shards.listRequests(DELIVER).getLast().getDeliver();
        assertThat(first.getScanRecord().toStringUtf8()).isEqualTo("record");
        DeliverEmail retry = shards.listRequests(DELIVER).get(1).getDeliver();
        assertThat(retry.getFingerprint()).isEqualTo(first.getFingerprint());
        assertThat(retry.getIdentity()).isEqualTo(first.getIdentity());
        assertThat(second.getScanRecord().toStringUtf8()).isEqualTo("other");
        assertThat(second.getFingerprint()).isNotEqualTo(first.getFingerprint());
    }

    @Test
    void chunksAreStoredVerbatimUnderTheSameFingerprintAsData() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        client.send(MAIL, RCPT, "BDAT " + (EMAIL.length() + 2), EMAIL, RCPT, "DATA", "BDAT 3", ".", "bdat 0 last")
                .expect("250", "250", "250", "503", "503", "250", "250 2.0.0 Accepted");
        startData(client, "bob").send(EMAIL, "..", ".").expect("250");
        client.send("MAIL FROM:<>", RCPT, "DATA", EMAIL, "..", ".").expect("250", "250", "354", "250");

        assertThat(shards.listDeliveredEmails()).hasSize(3).allMatch(email -> email.endsWith(EMAIL + "\r\n.\r\n"));
        List<MailboxRequest> requests = shards.listRequests(DELIVER);
        assertThat(requests.get(0).getDeliver().getFingerprint())
                .isEqualTo(requests.get(1).getDeliver().getFingerprint())
                .isNotEqualTo(requests.get(2).getDeliver().getFingerprint());
    }

    @Test
    void largeEmailPassesThroughTheSpoolFile() throws Exception {
        String content = EMAIL + "0123456789".repeat(300_000);
        CompletableFuture<MailboxResponse> lastDelivery = shards.intercept(DELIVER, "c");
        long initialReservedBytes = MemoryBudget.PROCESS.getReservedBytes();
        SmtpTestClient client = startData(openSession(SMTP, createOptions(content.length() + 2)), "a", "b", "c")
                .send(content, ".");

        // The spool holds the whole email until lastDelivery completes.
        shards.awaitRequestCount(DELIVER, 3);
        assertThat(MemoryBudget.PROCESS.getReservedBytes() - initialReservedBytes)
                .isLessThanOrEqualTo(200_000);
        lastDelivery.complete(MailboxResponse.newBuilder()
                .setDelivered(Delivered.newBuilder().setEmailId(1))
                .build());
        client.expect("250");
        assertThat(shards.listDeliveredEmails()).hasSize(3).allMatch(email -> email.endsWith(content + "\r\n"));
        assertThat(spoolDirectory).isEmptyDirectory();
    }

    @Test
    void oversizedEmailIsConsumedAndRefusedPerRecipient() throws Exception {
        startData(openSession(LMTP, createOptions(100)), "a", "b")
                .send("x".repeat(99), ".")
                .expect("552 5.3.4", "552 5.3.4")
                .send(MAIL, RCPT, "BDAT 101", "x".repeat(99), "BDAT 0 LAST")
                .expect("250", "250", "552", "552")
                .send(MAIL, RCPT, "DATA", "x".repeat(98), ".")
                .expect("250", "250", "354", "250");
        assertThat(shards.listRequests(DELIVER)).hasSize(1);
    }

    @Test
    void emailBeyondTheMemoryBudgetIsSpooledToAFile() throws Exception {
        Files.delete(spoolDirectory);
        SmtpTestClient client = openSession(SMTP);
        List<MemoryBudget.Reservation> reservations = spendMemoryBudget();
        try {
            startData(client, "bob").send(EMAIL, ".").expect("452 4.3.1");

            Files.createDirectory(spoolDirectory);
            client.send(MAIL, RCPT, "BDAT " + (EMAIL.length() + 2), EMAIL).expect("250", "250", "250");
        } finally {
            reservations.forEach(MemoryBudget.Reservation::close);
        }
        client.send("BDAT 6 LAST", ".dot").expect("250");
        assertThat(shards.listDeliveredEmails()).singleElement().asString().endsWith(EMAIL + "\r\n.dot\r\n");
    }

    @Test
    void stalledSpoolDelaysNoOtherConnection() throws Exception {
        SmtpTestClient large = startData(openSession(SMTP), "bob");
        CompletableFuture<Void> diskRecovered = new CompletableFuture<>();
        for (int index = 0; index < 100; index++) {
            SpoolThreads.EXECUTOR.execute(diskRecovered::join);
        }
        try {
            large.send(EMAIL + "x".repeat(EmailUploader.CHUNK_SIZE_BYTES), ".");
            SmtpTestClient small = connect().send("EHLO a").expect("250");
            for (int index = 0; index < 20; index++) {
                startData(small, "ann").send(EMAIL, ".").expect("250");
            }
            assertThat(shards.listRequests(DELIVER)).hasSize(20);
        } finally {
            diskRecovered.complete(null);
        }
        large.expect("250");
    }

    @Test
    void spoolFailureDefersEmail() throws Exception {
        SmtpOptions options = SmtpOptions.defaults("mx.example.com", spoolDirectory.resolve("missing"));
        startData(openSession(SMTP, options), "bob")
                .send("x".repeat(500_000), ".")
                .expect("452 4.3.1");
    }

    @Test
    void limitsRecipients() throws Exception {
        SmtpTestClient client = openSession(SMTP).send(MAIL).expect("250");
        for (int index = 0; index < SmtpSession.MAX_RECIPIENT_COUNT; index++) {
            client.send("RCPT TO:<user" + index + "@example.com>").expect("250");
        }
        client.send(RCPT, "DATA", EMAIL, ".").expect("452 4.5.3", "354", "250");
        assertThat(shards.listRequests(DELIVER)).hasSize(SmtpSession.MAX_RECIPIENT_COUNT);
    }

    @Test
    void answersEveryCommandOfAPipelineLargerThanTheBuffers() throws Exception {
        int commandCount = 200_000;
        SmtpTestClient client = openSession(SMTP);
        Thread writer = Thread.ofVirtual()
                .start(() -> assertThatCode(() -> client.send("VRFY a\r\n".repeat(commandCount) + "QUIT"))
                        .doesNotThrowAnyException());
        client.expect(Collections.nCopies(commandCount, "252").toArray(String[]::new))
                .expect("221");
        writer.join();
    }

    @Test
    void startTlsDiscardsStateAndPipelinedPlaintext() throws Exception {
        CertificateAuthority authority = CertificateAuthority.create("test");
        Identity identity = authority.issueCertificate("mx", List.of("localhost"), Duration.ofDays(1));
        SslContext serverContext =
                SslContextBuilder.forServer(identity.key(), identity.chain()).build();
        JdkSslContext clientContext = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.identity().chain())
                .build();
        startServer(
                SMTP,
                getDefaultOptions(),
                ListenerOptions.onLoopback("smtp", 0).withTls(TlsMode.STARTTLS, () -> serverContext));

        SmtpTestClient client = connect();
        assertThat(client.send("EHLO a").readReply()).contains("250-STARTTLS");
        client.send("STARTTLS", "EHLO injected").expect("220").startTls(clientContext.context());
        assertThat(client.send(MAIL, "EHLO a").expect("503").readReply()).doesNotContain("STARTTLS");
        startData(client, "bob").send(EMAIL, ".", "STARTTLS").expect("250", "503");
        assertThat(shards.listDeliveredEmails()).singleElement().asString().contains(" with ESMTPS\r\n");
    }

    @Test
    void idleConnectionIsClosed() throws Exception {
        startServer(
                SMTP,
                new SmtpOptions("mx.example.com", spoolDirectory, 100, Duration.ofMillis(50)),
                ListenerOptions.onLoopback("smtp", 0));
        connect().expect("421 4.4.2").expectClose();
    }

    @Test
    void drainFinishesTheEmailInTransit() throws Exception {
        SmtpTestClient busy = startData(openSession(SMTP), "bob");
        SmtpTestClient idle = connect();
        CompletableFuture<Void> drain = CompletableFuture.runAsync(() -> listener.drain(Duration.ofMinutes(1)));
        idle.expect("421 4.3.2").expectClose();
        busy.send(EMAIL, ".").expect("250", "421 4.3.2").expectClose();
        drain.join();
    }
}
