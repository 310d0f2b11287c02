package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.ExternalProgram;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** What senders, mail clients and operators are told while no storage node answers, and what is stored afterwards. */
class OutageIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.startWithDefaultTimeout("--shards", "3", "--frontends", "1");

    private static final List<String> STORAGE_NODES = List.of("storage1", "storage2", "storage3");

    @Test
    void stoppedStorageCausesTemporaryRefusalsAndStoresNothing() throws Exception {
        String address = CLUSTER.createMailbox();
        try (Transcript smtp = startData("smtp", address);
                Transcript lmtp = startData("lmtp", address);
                Transcript imap = CLUSTER.openImap(address)) {
            try {
                for (String name : STORAGE_NODES) {
                    CLUSTER.killNode(name);
                }

                assertThat(imap.exchangeImap("STATUS INBOX (MESSAGES)").getLast())
                        .contains(" NO [UNAVAILABLE]");
                checkNewSessionsAreDeferred(address);
                for (Transcript session : List.of(smtp, lmtp)) {
                    assertThat(session.exchangeSmtp(Emails.build(address, "deferred") + "."))
                            .startsWith("451 4.3.0");
                }
                checkCommandsDescribeTheOutage();
            } finally {
                CLUSTER.run("cluster", "up");
                CLUSTER.waitUntilHealthy();
            }
            assertThat(imap.runImap("STATUS INBOX (MESSAGES)").getFirst()).contains("(MESSAGES 0)");
        }
    }

    @Test
    void unknownOutcomeClosesTheConnectionAndTheRetryIsStoredOnce() throws Exception {
        String address = CLUSTER.createMailbox();
        String smtpEmail = Emails.build(address, "over SMTP");
        String lmtpEmail = Emails.build(address, "over LMTP");
        List<ClusterStatus.Node> storageNodes = CLUSTER.getStatus().getStorageNodes();
        try (Transcript smtp = startData("smtp", address);
                Transcript lmtp = startData("lmtp", address);
                Transcript imap = CLUSTER.openImap(address)) {
            try {
                sendSignal("STOP", storageNodes);
                smtp.sendLine(smtpEmail + ".");
                lmtp.sendLine(lmtpEmail + ".");
                imap.sendLine("write CREATE Unknown");

                assertThat(imap.readLine()).startsWith("* BYE [UNAVAILABLE]");
                for (Transcript session : List.of(smtp, lmtp, imap)) {
                    assertThatThrownBy(session::readLine).isInstanceOf(EOFException.class);
                }
            } finally {
                sendSignal("CONT", storageNodes);
                CLUSTER.waitUntilHealthy();
            }
        }

        try (Transcript smtp = startData("smtp", address);
                Transcript lmtp = startData("lmtp", address)) {
            assertThat(smtp.exchangeSmtp(smtpEmail + ".")).startsWith("250");
            assertThat(lmtp.exchangeSmtp(lmtpEmail + ".")).startsWith("250");
        }
        try (MailClient client = CLUSTER.login(address)) {
            assertThat(client.listSubjects("INBOX")).containsExactlyInAnyOrder("over SMTP", "over LMTP");
        }
    }

    /** An unknown address is deferred too, because only its shard may declare that it does not exist. */
    private static void checkNewSessionsAreDeferred(String address) throws IOException {
        try (Transcript smtp = startTransaction("smtp");
                Transcript imap = new Transcript(CLUSTER.getAddress("imap", 0))) {
            for (String recipient : List.of(address, "nobody@example.com")) {
                assertThat(smtp.exchangeSmtp("RCPT TO:<" + recipient + ">")).startsWith("451 4.3.0");
            }
            assertThat(smtp.exchangeSmtp("DATA")).startsWith("451");
            assertThat(imap.exchangeImap("LOGIN " + address + " " + TestCluster.PASSWORD)
                            .getLast())
                    .contains(" NO [UNAVAILABLE]");
        }
    }

    private static void checkCommandsDescribeTheOutage() throws IOException {
        JsonNode status = CLUSTER.run("cluster", "status");
        assertThat(status.required("healthy").asBoolean()).isFalse();
        assertThat(status.required("nodes").findValuesAsText("state")).containsExactly("down", "down", "down", "up");
        CommandResult result = CLUSTER.execute("snapshot", "create", "refused", "--retry-timeout", "1s");
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.stderr()).contains("cluster status");
    }

    private static Transcript startTransaction(String protocol) throws IOException {
        Transcript session = new Transcript(CLUSTER.getAddress(protocol, 0));
        assertThat(session.readLine()).startsWith("220");
        assertThat(session.exchangeSmtp(protocol.equals("lmtp") ? "LHLO client" : "EHLO client"))
                .startsWith("250");
        assertThat(session.exchangeSmtp("MAIL FROM:<" + Emails.SENDER + ">")).startsWith("250");
        return session;
    }

    private static Transcript startData(String protocol, String recipient) throws IOException {
        Transcript session = startTransaction(protocol);
        assertThat(session.exchangeSmtp("RCPT TO:<" + recipient + ">")).startsWith("250");
        assertThat(session.exchangeSmtp("DATA")).startsWith("354");
        return session;
    }

    private static void sendSignal(String signal, List<ClusterStatus.Node> nodes) throws IOException {
        for (ClusterStatus.Node node : nodes) {
            ExternalProgram.run(CLUSTER.getDirectory(), "/bin/sh", "-c", "kill -" + signal + " " + node.getPid());
        }
    }
}
