package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import jakarta.mail.Flags;
import jakarta.mail.MessagingException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.eclipse.angus.mail.imap.IMAPFolder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.Exim;
import org.mailrewind.systemtests.fixture.ExternalProgram;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.PostfixInstance;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Mail enters through SMTP and LMTP, from swaks, Postfix and raw sessions, and is read back over IMAP. */
class MailDeliveryIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start();

    private static final int MAX_EMAIL_BYTES = 50 * 1024 * 1024;

    @Test
    void swaksReachesAliasesAndTaggedAddressesOncePerMailbox() throws Exception {
        List<String> users = CLUSTER.createMailboxes(2);
        CLUSTER.run("alias", "add", "sales@example.com", users.get(1));
        String recipients =
                String.join(",", users.get(0), addTag(users.get(0), "x"), "SALES+y@example.com", "nobody@example.com");

        assertThat(runSwaks(getPort("smtp"), recipients, "over SMTP", "--pipeline"))
                .contains("550 5.1.1");
        assertThat(runSwaks(getPort("lmtp"), recipients, "over LMTP", "--protocol", "LMTP"))
                .contains("550 5.1.1");
        for (String user : users) {
            assertThat(listSubjects(user, "INBOX")).containsExactly("over SMTP", "over LMTP");
        }
    }

    @Test
    void postfixDeliversOverLmtpAndBouncesOnlyUnknownRecipients(@TempDir Path directory) throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can start Postfix");
        List<String> users = CLUSTER.createMailboxes(3);
        int port = CLUSTER.getBasePort() + 200;
        try (PostfixInstance postfix = new PostfixInstance(directory, port, CLUSTER.getAddress("lmtp", 1))) {
            runSwaks(port, "nobody@example.com," + String.join(",", users), "through Postfix");
            TestCluster.waitUntil(
                    "Postfix has logged every recipient",
                    () -> postfix.readLog()
                                    .lines()
                                    .filter(line -> line.contains("postfix/lmtp") && line.contains("status="))
                                    .count()
                            == 4);
            assertThat(postfix.readLog()).containsPattern("to=<nobody@example.com>.* dsn=5.1.1, status=bounced");
            for (String user : users) {
                assertThat(postfix.readLog()).containsPattern("to=<" + user + ">.* status=sent");
                assertThat(listSubjects(user, "INBOX")).containsExactly("through Postfix");
            }
        }
    }

    @Test
    void repeatedTransactionCompletesWithoutDuplicates() throws Exception {
        List<String> users = CLUSTER.createMailboxes(2);
        String email = Emails.build(users.getFirst(), "repeated");
        assertThat(sendEmail(0, users.subList(0, 1), email)).startsWith("250 2.0.0 Accepted");
        assertThat(sendEmail(1, users, email)).startsWith("250 2.0.0 Already accepted");
        assertThat(sendEmail(1, users, email + "another body, same Message-ID\r\n"))
                .startsWith("250 2.0.0 Accepted");
        for (String user : users) {
            assertThat(listSubjects(user, "INBOX")).hasSize(2);
        }
    }

    @Test
    void acknowledgedEmailWithoutMessageIdOrReceivedMayRepeat() throws Exception {
        String user = CLUSTER.createMailbox();
        for (int frontendIndex : List.of(0, 1, 0)) {
            assertThat(sendEmail(frontendIndex, List.of(user), "Subject: alert\r\n\r\ndisk full\r\n"))
                    .startsWith("250");
        }
        assertThat(listSubjects(user, "INBOX")).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"smtp", "lmtp"})
    void eximGetsItsReplyAfterClosingItsOutput(String protocol, @TempDir Path directory) throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can configure Exim");
        String user = CLUSTER.createMailbox();
        String log = Exim.deliverEmail(
                directory, protocol, CLUSTER.getAddress(protocol, 0), user, "Subject: through Exim\n\ntext\n");
        assertThat(log).contains("=> " + user, "Completed");
        assertThat(listSubjects(user, "INBOX")).containsExactly("through Exim");
    }

    @Test
    void concurrentTransactionsWithoutMessageIdEachStoreAnEmail() throws Exception {
        List<String> users = CLUSTER.createMailboxes(3);
        Callable<String> send = () -> sendEmail(0, users, "Subject: alert\r\n\r\n" + "disk full\r\n".repeat(30_000));
        try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> reply : senders.invokeAll(Collections.nCopies(8, send))) {
                assertThat(reply.get()).startsWith("250");
            }
        }
        for (String user : users) {
            assertThat(listSubjects(user, "INBOX")).hasSize(8);
        }
    }

    @Test
    void retryMayChangePerAttemptFieldsButNotTheTag() throws Exception {
        String user = CLUSTER.createMailbox();
        String email = Emails.build(user, "tagged");
        sendEmail(0, List.of(addTag(user, "a"), addTag(user, "b")), "Delivery-date: 1\r\n" + email);
        assertThat(sendEmail(1, List.of(addTag(user, "b")), "Delivery-date: 2\r\n" + email))
                .startsWith("250 2.0.0 Already accepted");
        assertThat(sendEmail(1, List.of(addTag(user, "c")), email)).startsWith("250 2.0.0 Accepted");
        assertThat(listSubjects(user, "INBOX")).hasSize(2);
    }

    @Test
    void fullMailboxDefersAtRecipient() throws Exception {
        String user = CLUSTER.createMailbox();
        CLUSTER.run("mailbox", "set-quota", user, "1KiB");
        try (Transcript smtp = openSmtp(0)) {
            assertThat(smtp.exchangeSmtp("MAIL FROM:<> SIZE=2000")).startsWith("250");
            assertThat(smtp.exchangeSmtp("RCPT TO:<" + addTag(user, "x") + ">")).startsWith("452 4.2.2");
        }
    }

    @Test
    void imperfectEmailIsServedIntact() throws Exception {
        String user = CLUSTER.createMailbox();
        String email = "Subject: caf\u00e9 " + "x".repeat(300_000) + "\nno colon\r\n"
                + "Content-Type: multipart/mixed; boundary=missing\r\n\r\nbare\nLF\n.\nand\rCR \u00ff\r\n";
        assertThat(sendEmail(0, List.of(user), email)).startsWith("250");
        assertStoredIntact(user, "INBOX", email);
    }

    @Test
    void largestEmailIsFilteredByItsBodyAndServedIntact() throws Exception {
        String user = CLUSTER.createMailbox();
        CLUSTER.setFilter("""
                require ["body", "envelope", "fileinto", "imap4flags", "mailbox", "subaddress"];
                if allof (envelope :detail "to" "large", body :contains "last words") {
                    fileinto :create :flags "\\\\Flagged" "Large/Mail";
                }
                """);
        byte[] content = new byte[MAX_EMAIL_BYTES];
        new Random(1).nextBytes(content);
        String ending = "\r\nthe last words\r\n";
        String email = (Emails.build(user, "large") + Base64.getMimeEncoder().encodeToString(content))
                        .substring(0, MAX_EMAIL_BYTES - ending.length())
                + ending;

        assertThat(sendEmail(0, List.of(addTag(user, "large")), "X" + email)).startsWith("552 5.3.4");
        assertThat(sendEmail(0, List.of(addTag(user, "large")), email)).startsWith("250");
        assertStoredIntact(user, "Large/Mail", email);
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.getMessage("Large/Mail", "large").flags()).isEqualTo(new Flags(Flags.Flag.FLAGGED));
        }
    }

    private static void assertStoredIntact(String user, String folderName, String email) throws Exception {
        try (MailClient client = CLUSTER.login(user, 1)) {
            IMAPFolder folder = client.openFolder(folderName);
            assertThat(folder.getMessageCount()).isOne();
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            folder.doCommand(protocol -> {
                var body = protocol.peekBody(1, "").getByteArray();
                output.write(body.getBytes(), body.getStart(), body.getCount());
                return null;
            });
            byte[] stored = output.toByteArray();
            assertThat(folder.getMessage(1).getSize()).isEqualTo(stored.length);
            int traceBytes = stored.length - email.length();
            assertThat(new String(stored, 0, traceBytes, ISO_8859_1))
                    .startsWith("Return-Path: ")
                    .endsWith("+0000\r\n");
            assertThat(Arrays.mismatch(
                            stored, traceBytes, stored.length, email.getBytes(ISO_8859_1), 0, email.length()))
                    .as("index of the first difference")
                    .isEqualTo(-1);
        }
    }

    /** Returns the reply to the content, which ends with CRLF and needs no dot-stuffing. */
    private static String sendEmail(int frontendIndex, List<String> recipients, String email) throws IOException {
        try (Transcript smtp = openSmtp(frontendIndex)) {
            assertThat(smtp.exchangeSmtp("MAIL FROM:<" + Emails.SENDER + ">")).startsWith("250");
            for (String recipient : recipients) {
                assertThat(smtp.exchangeSmtp("RCPT TO:<" + recipient + ">")).startsWith("250");
            }
            assertThat(smtp.exchangeSmtp("DATA")).startsWith("354");
            return smtp.exchangeSmtp(email + ".");
        }
    }

    private static Transcript openSmtp(int frontendIndex) throws IOException {
        Transcript smtp = new Transcript(CLUSTER.getAddress("smtp", frontendIndex));
        assertThat(smtp.readLine()).startsWith("220");
        assertThat(smtp.exchangeSmtp("EHLO client.example.org")).startsWith("250");
        return smtp;
    }

    private static String runSwaks(int port, String recipients, String subject, String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of("/usr/bin/swaks", "--server", "127.0.0.1:" + port));
        command.addAll(List.of("--helo", "client.example.org", "--from", Emails.SENDER, "--to", recipients));
        command.addAll(
                List.of("--header", "Subject: " + subject, "--header", "Message-Id: <" + port + "@example.org>"));
        command.addAll(List.of(options));
        return ExternalProgram.run(CLUSTER.getDirectory(), command.toArray(String[]::new));
    }

    private static List<String> listSubjects(String user, String folderName) throws MessagingException {
        try (MailClient client = CLUSTER.login(user)) {
            return client.listSubjects(folderName);
        }
    }

    private static int getPort(String protocol) {
        return CLUSTER.getAddress(protocol, 0).getPort();
    }

    private static String addTag(String address, String tag) {
        return address.replace("@", "+" + tag + "@");
    }
}
