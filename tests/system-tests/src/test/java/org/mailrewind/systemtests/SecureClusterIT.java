package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jakarta.mail.Folder;
import jakarta.mail.Session;
import jakarta.mail.Store;
import jakarta.mail.Transport;
import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayInputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.mailrewind.security.ClientTls;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** A cluster with TLS on every port and mutual TLS between its nodes. */
class SecureClusterIT {
    @AutoClose
    static final TestCluster CLUSTER = TestCluster.start("--tls", "--shards", "3");

    private static final Path DIRECTORY = CLUSTER.getCommandLine().getCluster();

    @Test
    void clientsUseImplicitTlsAndStartTls() throws Exception {
        String address = CLUSTER.createMailbox();
        Properties properties = new Properties();
        for (String protocol : List.of("imap", "imaps", "smtp", "smtps")) {
            properties.put(
                    "mail." + protocol + ".ssl.socketFactory",
                    ClientTls.createContext(DIRECTORY.resolve("tls/ca.crt")).getSocketFactory());
            properties.put("mail." + protocol + ".starttls.required", Boolean.toString(!protocol.endsWith("s")));
        }
        Session session = Session.getInstance(properties);
        for (String protocol : List.of("smtp", "smtps")) {
            try (Transport transport = session.getTransport(protocol)) {
                transport.connect("localhost", CLUSTER.getAddress(protocol, 0).getPort(), null, null);
                MimeMessage message = new MimeMessage(
                        session,
                        new ByteArrayInputStream(Emails.build(address, protocol).getBytes(UTF_8)));
                transport.sendMessage(message, message.getAllRecipients());
            }
        }
        for (String protocol : List.of("imap", "imaps")) {
            try (Store store = session.getStore(protocol)) {
                store.connect("localhost", CLUSTER.getAddress(protocol, 0).getPort(), address, TestCluster.PASSWORD);
                Folder inbox = store.getFolder("INBOX");
                inbox.open(Folder.READ_ONLY);
                assertThat(inbox.getMessages())
                        .hasSize(2)
                        .allSatisfy(message ->
                                assertThat(message.getHeader("Received")[0]).contains("ESMTPS"));
            }
        }
    }

    @Test
    void theInternalPortRequiresAClientCertificate() throws Exception {
        InetSocketAddress rpc = CLUSTER.getStatus().getNode("storage1").getAddress("rpc");
        try (SSLSocket socket = (SSLSocket) ClientTls.createContext(DIRECTORY.resolve("tls/ca.crt"))
                .getSocketFactory()
                .createSocket(rpc.getAddress(), rpc.getPort())) {
            assertThatThrownBy(() -> socket.getInputStream().read())
                    .isInstanceOf(SSLException.class)
                    .hasMessageMatching(".*certificate.*");
        }
    }

    @Test
    void aTrustedProxyNamesTheClientWhichThenNeedsTlsToLogIn() throws Exception {
        String address = CLUSTER.createMailbox();
        Path configuration = DIRECTORY.resolve("config/frontend2.yaml");
        Files.writeString(
                configuration,
                Files.readString(configuration).replaceAll("(- protocol: \\w+)", "$1\n  trusted_proxies: [127.0.0.1]"));
        CLUSTER.run("cluster", "restart", "frontend2");
        String header = "PROXY TCP4 192.0.2.7 192.0.2.1 4000 143";
        try (Transcript imap = new Transcript(CLUSTER.getAddress("imap", 1))) {
            imap.sendLine(header);
            assertThat(imap.readLine()).contains("LOGINDISABLED", "STARTTLS");
            assertThat(imap.exchangeImap("LOGIN " + address + " " + TestCluster.PASSWORD)
                            .getLast())
                    .contains(" NO [PRIVACYREQUIRED]");
        }
        try (Transcript smtp = new Transcript(CLUSTER.getAddress("smtp", 1))) {
            assertThat(smtp.exchangeSmtp(header)).startsWith("220");
            assertThat(smtp.exchangeSmtp("EHLO client")).startsWith("250");
            assertThat(smtp.exchangeSmtp("MAIL FROM:<>")).startsWith("250");
            assertThat(smtp.exchangeSmtp("RCPT TO:<" + address + ">")).startsWith("250");
            assertThat(smtp.exchangeSmtp("DATA")).startsWith("354");
            assertThat(smtp.exchangeSmtp(Emails.build(address, "proxied") + "."))
                    .startsWith("250");
        }
        try (Transcript imap = CLUSTER.openImap(address)) {
            imap.runImap("EXAMINE INBOX");
            assertThat(String.join("\n", imap.runImap("FETCH 1 BODY[HEADER.FIELDS (Received)]")))
                    .contains("[192.0.2.7]");
        }
    }

    @Test
    void theDashboardAndAlertsUseOnlyMetricsThatNodesPublish() throws Exception {
        String address = CLUSTER.createMailbox();
        CLUSTER.deliver(address, "counted");
        CLUSTER.login(address).close();
        String token = Files.readString(DIRECTORY.resolve("monitoring.token")).strip();
        StringBuilder published = new StringBuilder();
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(ClientTls.createContext(DIRECTORY.resolve("tls/ca.crt")))
                .build()) {
            for (String name : List.of("storage1", "frontend1")) {
                int port = CLUSTER.getStatus().getNode(name).getAddress("admin").getPort();
                HttpRequest.Builder request =
                        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + "/metrics"));
                assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(401);
                published.append(http.send(
                                request.header("Authorization", "Bearer " + token)
                                        .build(),
                                HttpResponse.BodyHandlers.ofString())
                        .body());
            }
        }
        String queries = Files.readString(Path.of("../../packaging/monitoring/alerts.yaml"))
                + Files.readString(Path.of("../../packaging/monitoring/grafana-dashboard.json"));
        assertThat(listMetricNames(queries)).isNotEmpty().isSubsetOf(listMetricNames(published.toString()));
    }

    private static List<String> listMetricNames(String text) {
        return Pattern.compile("\\b(mailrewind|jvm|disk)_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}
