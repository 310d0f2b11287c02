package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.PostfixInstance;
import org.mailrewind.systemtests.fixture.RelayGuide;
import org.mailrewind.systemtests.fixture.RspamdInstance;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Postfix and rspamd with the settings of {@link RelayGuide}: refusals, scan records, and rescans with and without one. */
class RelayGuideIT {
    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start("--shards", "3", "--frontends", "1");

    private static final int RSPAMD_PORT = CLUSTER.getBasePort() + 200;
    private static final int MILTER_PORT = RSPAMD_PORT + 1;
    private static final int POSTFIX_PORT = RSPAMD_PORT + 2;
    private static final String REMOTE_CLIENT = "ADDR=192.0.2.7 NAME=mail.example.org";
    private static final String HIDDEN_RECIPIENTS = "undisclosed-recipients:;";

    @TempDir
    private Path directory;

    @AutoClose
    private RspamdInstance rspamd;

    @AutoClose
    private PostfixInstance postfix;

    private String point;
    private int recipientCount;

    @BeforeAll
    static void configureCluster() throws IOException {
        CLUSTER.setFilter(RelayGuide.readCodeBlock("fileinto"));
        RspamdInstance.configureNodes(CLUSTER, RSPAMD_PORT);
    }

    @BeforeEach
    void startRelay() throws IOException {
        point = CLUSTER.createSnapshot();
        rspamd = new RspamdInstance(directory.resolve("rspamd"), RSPAMD_PORT, MILTER_PORT, 0.5);
        postfix = new PostfixInstance(
                directory,
                POSTFIX_PORT,
                CLUSTER.getAddress("lmtp", 0),
                RelayGuide.readCodeBlock("virtual_transport")
                        .replace(":24", ":" + CLUSTER.getAddress("lmtp", 0).getPort())
                        .replace(
                                ":7024:",
                                ":" + CLUSTER.getAddress("socketmap", 0).getPort() + ":"),
                RelayGuide.readCodeBlock("smtpd_milters").replace(":11332", ":" + MILTER_PORT),
                "smtpd_authorized_xclient_hosts = 127.0.0.1",
                "default_transport = discard",
                "relay_domains = example.net",
                "relay_transport = discard",
                "mydestination = relay.example.org",
                "mail_spool_directory = " + directory);
    }

    @Test
    void deletedMailboxIsRefusedInsteadOfBounced() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of(user), Emails.build(user, "Lunch"));
        CLUSTER.run("mailbox", "delete", user);

        try (Transcript smtp = startTransaction(REMOTE_CLIENT, Emails.SENDER)) {
            assertThat(smtp.exchangeSmtp("RCPT TO:<" + user + ">")).startsWith("550");
            assertThat(smtp.exchangeSmtp("RCPT TO:<nobody@example.com>")).startsWith("550");
        }
    }

    @Test
    void aliasIsAcceptedAndFullMailboxIsDeferred() throws Exception {
        String user = CLUSTER.createMailbox();
        CLUSTER.run("alias", "add", "alias-" + user, user);
        sendEmail(List.of("Alias-" + user.replace("@", "+tag@")), Emails.build(user, "Lunch"));
        CLUSTER.run("mailbox", "set-quota", user, "1");

        try (Transcript smtp = startTransaction(REMOTE_CLIENT, Emails.SENDER)) {
            assertThat(smtp.exchangeSmtp("RCPT TO:<" + user + ">")).startsWith("451");
            assertThat(smtp.exchangeSmtp("RCPT TO:<" + CLUSTER.createMailbox() + ">"))
                    .startsWith("250");
        }
    }

    @Test
    void localDeliveryWorksAndOnlyUsersMayRelay() throws Exception {
        sendEmail(List.of("root@relay.example.org"), Emails.build("root@relay.example.org", "Cron"));
        assertThat(directory.resolve("root")).content().contains("Subject: Cron");

        String outside = "friend@outside.example";
        sendEmail("ADDR=127.0.0.2", "ann@example.com", List.of(outside), Emails.build(outside, "Lunch"));
        try (Transcript smtp = startTransaction(REMOTE_CLIENT, Emails.SENDER)) {
            assertThat(smtp.exchangeSmtp("RCPT TO:<" + outside + ">")).contains("Relay access denied");
        }
    }

    @Test
    void scanContinuesAboveTheSpamThreshold() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of(user), Emails.build(user, "Lunch"));
        sendEmail(List.of(user), Emails.build(user, "Blocklisted"));

        assertThat(listSymbols(fetchEmails(user, "Junk"))).containsAll(listSymbols(fetchEmails(user, "INBOX")));
    }

    @Test
    void blindCopiesOfSpamMoveInEveryScopeAndShard() throws Exception {
        List<String> users = CLUSTER.createMailboxes(4);
        sendEmail(users, Emails.build(HIDDEN_RECIPIENTS, "Newsletter"));
        restartRspamd(9, RspamdInstance.KEY);

        assertThat(runRescan("--mailbox", users.getFirst()).get("changes").asInt())
                .isEqualTo(1);
        JsonNode undo = runRescan();

        assertThat(undo.get("changes").asInt()).isEqualTo(3);
        assertThat(undo.at("/rescan/scans_done").asInt()).isLessThanOrEqualTo(3);
        assertThat(CLUSTER.run("undo", "verify").at("/verification/state").asText())
                .isEqualTo("passed");
        for (String user : users) {
            try (MailClient client = CLUSTER.login(user)) {
                assertThat(client.listSubjects("Junk")).containsExactly("Newsletter");
            }
            assertThat(fetchEmails(user, "Junk")).doesNotContainIgnoringCase("X-Mailrewind");
        }
    }

    @Test
    void revisedRepairScansAnewAndAppliesItsFilter() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of(user), Emails.build(user, "Newsletter"));
        restartRspamd(9, RspamdInstance.KEY);
        CLUSTER.run("undo", "rewind", "--to", point);
        CLUSTER.run("undo", "repair", "--rescan");
        assertThat(CLUSTER.run("undo", "replay").get("changes").asInt()).isEqualTo(1);
        restartRspamd(0.5, RspamdInstance.KEY);
        String filter = CLUSTER.writeFile(RelayGuide.readCodeBlock("fileinto").replace("Junk", "Trash"));

        CLUSTER.run("undo", "repair", "--rescan", "--filter", filter);

        assertThat(CLUSTER.run("undo", "replay").get("changes").asInt()).isZero();

        restartRspamd(9, RspamdInstance.KEY);
        CLUSTER.run("undo", "repair", "--rescan", "--filter", filter);

        assertThat(CLUSTER.run("undo", "replay").get("changes").asInt()).isEqualTo(1);
        assertThat(CLUSTER.execute("undo", "report").stdout()).containsPattern("moved +INBOX +Trash");
        CLUSTER.run("undo", "abort");
    }

    @Test
    void emailForSeveralShardsIsScannedOnce() throws Exception {
        sendEmail(CLUSTER.createMailboxes(8), Emails.build(HIDDEN_RECIPIENTS, "Newsletter"));
        int lineCount = rspamd.listScans().size();
        restartRspamd(9, RspamdInstance.KEY);

        JsonNode undo = runRescan();

        assertThat(undo.get("changes").asInt()).isEqualTo(8);
        assertThat(undo.at("/rescan/scans_total").asInt()).isGreaterThan(1);
        assertThat(rspamd.listScans()).hasSize(lineCount);
    }

    @Test
    void rescoreRestoresClippedAndRemovedSymbols() throws Exception {
        String user = CLUSTER.createMailbox();
        restartRspamd(9, RspamdInstance.KEY, """
                group "topics" { max_score = 1; symbols { LOTTERY { weight = 10; } } }
                composites { WRONG { expression = "NEWSLETTER & MIME_TRACE | NEWSLETTER & RCPT_COUNT_ONE"; score = 8; } }
                """);
        for (int index = 0; index < 8; index++) {
            sendEmail(List.of(user), Emails.build(user, "Newsletter " + index));
            sendEmail(List.of(user), Emails.build(user, "Lottery " + index));
        }
        sendEmail(List.of(user), Emails.build(user, "Rewrite newsletter"));
        sendEmail(List.of(user, RspamdInstance.EXEMPT_RECIPIENT), Emails.build(user, "Lottery exempt"));
        restartRspamd(0.5, RspamdInstance.KEY);
        String filter = CLUSTER.writeFile(RelayGuide.readCodeBlock("fileinto") + """
                elsif allof (header :contains "X-Spamd-Result" "NEWSLETTER(0.50)[]",
                             header :contains "X-Spamd-Result" "RCPT_COUNT_ONE(0.00)[1]") { fileinto "Archive"; }
                """);

        JsonNode undo =
                CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--filter", filter, "--yes");

        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(16);
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("Junk")).hasSize(8).allMatch(subject -> subject.matches("Lottery \\d"));
            assertThat(client.listSubjects("Archive"))
                    .filteredOn(subject -> subject.startsWith("Newsletter"))
                    .hasSize(8);
        }
        assertThat(runRescan().get("changes").asInt()).isZero();
    }

    @Test
    void rescoreEvaluatesCompositesOfPostfilterSymbols() throws Exception {
        String user = CLUSTER.createMailbox();
        for (int index = 0; index < 6; index++) {
            sendEmail(List.of(user), Emails.build(user, "Newsletter " + index));
            sendEmail(List.of(user), Emails.build(user, "Postfiltered newsletter " + index));
        }
        restartRspamd(0.5, RspamdInstance.KEY, """
                composites { FRAUD { expression = "NEWSLETTER & POSTFILTERED"; score = 8; } }
                """);

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes");

        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(12);
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("Junk")).hasSize(6).allMatch(subject -> subject.startsWith("Postfiltered"));
        }
    }

    @Test
    void rescoreScansWhatAGroupLimitClips() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of(user), Emails.build(user, "Repeated"));
        sendEmail(List.of(user), Emails.build(user, "Lunch"));
        // A scan gives REPEATED 5 and INTERLEAVED 5 points. One insertion of REPEATED would give them 10 and 0.
        restartRspamd(0.5, RspamdInstance.KEY, """
                group "limited" { max_score = 10; symbols { REPEATED { weight = 5; } INTERLEAVED { weight = 5; } } }
                composites { EXCUSED { expression = "REPEATED"; score = 3; } }
                """);

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes");

        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(1);
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("Junk")).containsExactly("Repeated");
        }
    }

    @Test
    void rescoreScansWhatAGroupLimitClipsOnlyInTheOrderOfTheScan() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of(user), Emails.build(user, "Repeated"));
        sendEmail(List.of(user), Emails.build(user, "Lunch"));
        // A scan adds -6, 20 clipped to 14, and -6. With both negative insertions first, the total would be 8.
        restartRspamd(0.5, RspamdInstance.KEY, """
                group "limited" { max_score = 8; symbols { REPEATED { weight = -6; } INTERLEAVED { weight = 20; } } }
                """);

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes");

        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(1);
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("INBOX")).containsExactly("Repeated", "Lunch");
        }
    }

    @Test
    void rescoreScansWhatItWouldDiscard() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of(user), Emails.build(user, "Newsletter"));
        sendEmail(List.of(user), Emails.build(user, "Lunch"));
        restartRspamd(9, RspamdInstance.KEY);
        String filter = CLUSTER.writeFile("if header :is \"X-Spam\" \"Yes\" { discard; }");

        JsonNode undo =
                CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--filter", filter, "--yes");

        assertThat(undo.get("changes").asInt()).isEqualTo(1);
        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(1);
    }

    @Test
    void rescoreScansOnlyForUsersWhoseScriptsCouldDiscard() throws Exception {
        List<String> users = CLUSTER.createMailboxes(2);
        String filingScript = CLUSTER.writeFile("require \"fileinto\"; fileinto \"Archive\";");
        CLUSTER.run("sieve", "put", users.getFirst(), "--name=main", filingScript, "--activate");
        CLUSTER.run(
                "sieve",
                "put",
                users.getLast(),
                "--name=main",
                CLUSTER.writeFile("if false { DISCARD; }"),
                "--activate");
        for (String user : users) {
            sendEmail(List.of(user), Emails.build(user, "Newsletter"));
        }
        CLUSTER.run("sieve", "put", users.getLast(), "--name=main", filingScript);
        restartRspamd(9, RspamdInstance.KEY);

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--rescore", "--yes");

        assertThat(undo.get("changes").asInt()).isEqualTo(2);
        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(1);
    }

    @Test
    void rescoreScansAfterARuleOrAMapHasChanged() throws Exception {
        String user = CLUSTER.createMailbox();
        Path map = Files.writeString(directory.resolve("subjects.map"), "Invoice\n");
        String settings = """
                modules { path = "$PLUGINSDIR/multimap.lua"; }
                multimap { LISTED { type = "header"; header = "Subject"; map = "%s"; score = 10; } }
                """.formatted(map);
        sendEmail(List.of(user), Emails.build(user, "Invoice"));
        restartRspamd(0.5, RspamdInstance.KEY, settings);
        sendEmail(List.of(user), Emails.build(user, "Lunch"));
        Files.writeString(map, "Invoice\nLunch\n");
        restartRspamd(0.5, RspamdInstance.KEY, settings);
        sendEmail(List.of(user), Emails.build(user, "Dinner"));

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes");

        assertThat(undo.get("changes").asInt()).isEqualTo(2);
        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(1);
    }

    @Test
    void rescoreScansAfterALuaRuleHasChanged() throws Exception {
        String user = CLUSTER.createMailbox();
        Path file = directory.resolve("listed.lua");
        String rule = """
                rspamd_config:register_symbol({ name = 'LISTED', score = 10, callback = function(task)
                  return task:get_subject() == '%s'
                end })
                """;
        String settings = "listed { } modules { path = \"" + file + "\"; }";
        Files.writeString(file, rule.formatted("Invoice"));
        restartRspamd(0.5, RspamdInstance.KEY, settings);
        sendEmail(List.of(user), Emails.build(user, "Lunch"));
        Files.writeString(file, rule.formatted("Lunch"));
        restartRspamd(0.5, RspamdInstance.KEY, settings);
        sendEmail(List.of(user), Emails.build(user, "Dinner"));

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes");

        assertThat(undo.get("changes").asInt()).isEqualTo(1);
        assertThat(undo.at("/rescan/rescored").asInt()).isEqualTo(1);
    }

    @Test
    void rescoreScansAnEmailWhoseMapValuesAreUnknown() throws Exception {
        String user = CLUSTER.createMailbox();
        Path file = Files.writeString(directory.resolve("subjects.map"), "Prize LISTED:1\n");
        String settings = """
                modules { path = "$PLUGINSDIR/multimap.lua"; }
                multimap { LISTED { type = "header"; header = "Subject"; symbols = ["LISTED"]; map = "%s"; } }
                """;
        restartRspamd(0.5, RspamdInstance.KEY, settings.formatted(file));
        sendEmail(List.of(user), Emails.build(user, "Before the change"));
        Files.writeString(file, "Prize LISTED:0.5\n");
        sendEmail(List.of(user), Emails.build(user, "Perhaps before the reload"));
        restartRspamd(0.5, RspamdInstance.KEY, settings.formatted(file));
        sendEmail(List.of(user), Emails.build(user, "After the restart"));
        String[] command = {"undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes"};
        assertThat(CLUSTER.run(command).at("/rescan/rescored").asInt()).isEqualTo(1);

        restartRspamd(0.5, RspamdInstance.KEY, settings.formatted("redis://subjects"));
        sendEmail(List.of(user), Emails.build(user, "With a map in Redis"));
        assertThat(CLUSTER.run(command).at("/rescan/rescored").asInt()).isZero();
    }

    @Test
    void rescoreScansAnEmailWhoseScoreARuleHasRead() throws Exception {
        String user = CLUSTER.createMailbox();
        String settings = """
                modules { path = "$PLUGINSDIR/force_actions.lua"; }
                force_actions { rules {
                  EXEMPT { action = "no action"; expression = "NEWSLETTER"; require_action = ["add header"]; }
                } }
                """;
        restartRspamd(0.5, RspamdInstance.KEY, settings);
        sendEmail(List.of(user), Emails.build(user, "Newsletter"));
        restartRspamd(10, RspamdInstance.KEY, settings);

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes");

        assertThat(undo.get("changes").asInt()).isZero();
        assertThat(undo.at("/rescan/rescored").asInt()).isZero();
    }

    @Test
    void rescoreScansAnEmailWhoseClientWasReplaced() throws Exception {
        String user = CLUSTER.createMailbox();
        restartRspamd(0.5, RspamdInstance.KEY, """
                modules { path = "$PLUGINSDIR/external_relay.lua"; }
                external_relay { enabled = true; rules { EXTERNAL_RELAY_LOCAL { strategy = "local"; } } }
                """);
        String received = "Received: from mail.example.org (mail.example.org [192.0.2.7]) by gateway id 1\r\n";
        sendEmail("ADDR=127.0.0.2", Emails.SENDER, List.of(user), received + Emails.build(user, "Lunch"));

        JsonNode undo = CLUSTER.run("undo", "run", "--to", point, "--mailbox", user, "--rescore", "--yes");

        assertThat(undo.at("/rescan/scans_done").asInt()).isEqualTo(1);
        assertThat(undo.at("/rescan/rescored").asInt()).isZero();
    }

    @Test
    void rescoreIsRefusedAfterRemoteDataHasChanged() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of(user), Emails.build(user, "Blocklisted"));
        Files.writeString(directory.resolve("rspamd/delisted"), "");

        assertThat(CLUSTER.execute("undo", "run", "--to", point, "--rescore", "--yes")
                        .stderr())
                .contains("is aborted", "BLOCKLISTED", user, "--rescan");

        assertThat(runRescan().get("changes").asInt()).isEqualTo(1);
    }

    @Test
    void blindCopiesWithoutARecordAreListedInEveryShard() throws Exception {
        List<String> users = CLUSTER.createMailboxes(4);
        restartRspamd(0.5, "");
        sendEmail(users, Emails.build(HIDDEN_RECIPIENTS, "Newsletter"));
        restartRspamd(9, RspamdInstance.KEY);

        assertThat(runRescan().get("changes").asInt()).isZero();

        assertThat(directory.resolve("rspamd/rspamd.log")).content().contains("mailrewind.lua writes no scan records");
        JsonNode listing = CLUSTER.run("undo", "report", "--unchanged");
        assertThat(listing.findValuesAsText("mailbox")).containsExactlyInAnyOrderElementsOf(users);
        assertThat(listing.findValuesAsText("detail")).allMatch(detail -> detail.contains("unknown recipient"));
    }

    @Test
    void rescanRepeatsTheInputAndResultOfTheFirstScan() throws Exception {
        String user = CLUSTER.createMailbox();
        List<String> onlyUser = List.of(user);
        String email = Emails.build(user, "Lottery");
        for (String content : List.of(
                "X-Spam: Yes\r\nX-Spamd-Result: upstream\r\nX-Spam-Flag: YES\r\n" + email,
                "X-Mailrewind-Scan: AAAA\r\nX-Mailrewind_Scan: BBBB\r\nX-Mailrewind-Undo: u1\r\n" + email,
                "A:b\r\nB:\tc\r\nC:   d \r\n e\r\nD:\r\nE:\r\n f\r\nF : g\r\nA:b\r\nG: größer\r\nBcc: x@y\r\n" + email,
                "Return-Path: <a@b>\r\nDelivered-To: c@d\r\nReceived: from a (a [192.0.2.9]) by b id 1\r\n" + email,
                "Long: " + "x".repeat(3000) + "\r\n" + email + "y".repeat(5000) + "\r\n..dot\r\n\r\n",
                email + "spooled to a file\r\n".repeat(60_000),
                "Subject: no body\r\n",
                "\r\nno header\r\n",
                Emails.build(user, "=?UTF-8?Q?Rewrite_=C3=A4?="))) {
            sendEmail(onlyUser, content);
        }
        sendEmail(REMOTE_CLIENT, "", List.of(user.replace("@", "+tag@"), "\"a b\"@example.net"), email);
        sendEmail(
                REMOTE_CLIENT, encodeUtf8("jörg@bücher.example"), List.of(user, encodeUtf8("zoë@example.net")), email);
        sendEmail(List.of(user, RspamdInstance.EXEMPT_RECIPIENT), email);
        List<String> manyRecipients = new ArrayList<>(onlyUser);
        IntStream.range(1, 1000).forEach(index -> manyRecipients.add("recipient" + index + "@example.net"));
        sendEmail("ADDR=127.0.0.2 NAME=[UNAVAILABLE] LOGIN=ann", Emails.SENDER, manyRecipients, email);
        // rspamd adds DATE_IN_PAST after 24 hours, which end between the scans.
        String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(
                ZonedDateTime.now(ZoneOffset.UTC).minusDays(1).plusSeconds(3));
        sendEmail(onlyUser, "Date: " + date + "\r\nSubject: late\r\n\r\ntext\r\n");
        Thread.sleep(Duration.ofSeconds(4));
        List<String> firstScans = rspamd.listScans();
        restartRspamd(0.5, RspamdInstance.KEY);

        JsonNode undo = runRescan();

        assertThat(rspamd.listScans()).containsExactlyInAnyOrderElementsOf(firstScans);
        assertThat(undo.at("/rescan/selected").asInt()).isEqualTo(14);
        assertThat(undo.get("changes").asInt()).isZero();
    }

    @Test
    void recordIsUnreadableAndValidOnlyForItsOwnTransactionAndContent() throws Exception {
        String user = CLUSTER.createMailbox();
        sendEmail(List.of("root@relay.example.org", "secret@example.net"), Emails.build(HIDDEN_RECIPIENTS, "Lunch"));
        String mbox = Files.readString(directory.resolve("root"));
        String relayed =
                mbox.substring(mbox.indexOf("Received: "), mbox.length() - 1).replace("\n", "\r\n");
        Matcher record = Pattern.compile("X-Mailrewind-Scan: .{40}(.{8})").matcher(relayed);
        assertThat(record.find()).isTrue();
        assertThat(relayed).doesNotContain("secret");
        for (String content : List.of(
                relayed,
                relayed,
                relayed + "more\r\n",
                relayed.replace("Subject: Lunch", "Subject: Dinner"),
                relayed.replace(" id ", " id 0"),
                relayed.replace(record.group(1), "AAAAAAAA"))) {
            CLUSTER.deliverRaw(user, content);
        }
        restartRspamd(0.5, RspamdInstance.KEY);

        assertThat(runRescan().at("/rescan/selected").asInt())
                .as("the retry is stored once")
                .isEqualTo(5);
        assertThat(rspamd.listScans())
                .filteredOn(scan -> scan.contains("secret@"))
                .hasSize(1);
    }

    @Test
    void scannerWithAnotherKeyPausesTheRescan() throws Exception {
        String user = CLUSTER.createMailbox();
        restartRspamd(9, "another-key-of-sufficient-length");
        sendEmail(List.of(user), Emails.build(user, "Newsletter"));
        assertThat(fetchEmails(user, "Junk")).contains("Newsletter").doesNotContainIgnoringCase("X-Mailrewind");
        CLUSTER.run("undo", "rewind", "--to", point);
        CLUSTER.run("undo", "repair", "--rescan");
        CLUSTER.createAdminClient().post(Resource.of("undo", "replay"), Json.createObject());
        TestCluster.waitUntil(
                "the rescan names the setting",
                () -> CLUSTER.execute("undo", "status").stdout().contains("scanner.key_file"));

        restartRspamd(0.5, RspamdInstance.KEY);

        CLUSTER.run("undo", "status", "--wait");
        assertThat(CLUSTER.run("undo", "commit").get("changes").asInt()).isEqualTo(1);
    }

    private void restartRspamd(double newsletterScore, String key) throws IOException {
        restartRspamd(newsletterScore, key, "");
    }

    private void restartRspamd(double newsletterScore, String key, String furtherSettings) throws IOException {
        rspamd.close();
        rspamd = new RspamdInstance(
                directory.resolve("rspamd"), RSPAMD_PORT, MILTER_PORT, newsletterScore, key, furtherSettings);
    }

    private JsonNode runRescan(String... scope) throws IOException {
        return CLUSTER.run(Stream.concat(Stream.of("undo", "run", "--to", point, "--rescan", "--yes"), Stream.of(scope))
                .toArray(String[]::new));
    }

    /** A {@link Transcript} sends each character as one byte. */
    private static String encodeUtf8(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    private static List<String> listSymbols(String email) {
        return Pattern.compile("\\t([A-Z_]+)\\(")
                .matcher(email)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static String fetchEmails(String user, String folder) throws IOException {
        try (Transcript imap = CLUSTER.openImap(user)) {
            imap.runImap("EXAMINE " + folder);
            return String.join("\n", imap.runImap("FETCH 1:* BODY.PEEK[]"));
        }
    }

    private void sendEmail(List<String> recipients, String content) throws IOException {
        sendEmail(REMOTE_CLIENT, Emails.SENDER, recipients, content);
    }

    private void sendEmail(String client, String sender, List<String> recipients, String content) throws IOException {
        try (Transcript smtp = startTransaction(client, sender)) {
            for (String recipient : recipients) {
                assertThat(smtp.exchangeSmtp("RCPT TO:<" + recipient + ">")).startsWith("250");
            }
            smtp.exchangeSmtp("DATA");
            assertThat(smtp.exchangeSmtp(content + ".")).startsWith("250");
        }
        recipientCount += recipients.size();
        postfix.waitForDeliveries(recipientCount);
    }

    private static Transcript startTransaction(String client, String sender) throws IOException {
        Transcript smtp = new Transcript(new InetSocketAddress(InetAddress.getLoopbackAddress(), POSTFIX_PORT));
        smtp.readLine();
        assertThat(smtp.exchangeSmtp("XCLIENT " + client)).startsWith("220");
        smtp.exchangeSmtp("EHLO mail.example.org");
        assertThat(smtp.exchangeSmtp("MAIL FROM:<" + sender + "> SMTPUTF8")).startsWith("250");
        return smtp;
    }
}
