package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.cli.api.AdminClient;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.MailboxScripts;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.Emails;
import org.mailrewind.systemtests.fixture.MailClient;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/** Users' scripts through ManageSieve, the command line and an import, on a cluster without a relay. */
class ManageSieveIT {
    @AutoClose
    private static final TestCluster CLUSTER =
            TestCluster.start("--storage-nodes", "1", "--shards", "1", "--frontends", "1", "--tls");

    private static final String SCRIPT = "require \"fileinto\";\r\nfileinto \"Archive\";\r\n";

    @TempDir
    private Path directory;

    private String user;

    @BeforeEach
    void createMailbox() throws IOException {
        user = CLUSTER.createMailbox();
    }

    @Test
    void commandsChangeTheScripts() throws Exception {
        try (Transcript sieve = openSession()) {
            assertThat(exchangeCommand(sieve, "HAVESPACE \"a\" 100")).startsWith("OK");
            assertThat(exchangeCommand(sieve, "putscript \"a\" " + formatLiteral(SCRIPT)))
                    .startsWith("OK");
            assertThat(exchangeCommand(sieve, "PUTSCRIPT \"b \\\"c\\\"\" \"keep;\""))
                    .startsWith("OK");
            assertThat(exchangeCommand(sieve, "SETACTIVE \"a\"")).startsWith("OK");
            assertThat(exchangeCommand(sieve, "DELETESCRIPT \"a\"")).startsWith("NO (ACTIVE)");
            assertThat(exchangeCommand(sieve, "RENAMESCRIPT \"a\" \"b \\\"c\\\"\""))
                    .startsWith("NO (ALREADYEXISTS)");
            assertThat(exchangeCommand(sieve, "RENAMESCRIPT \"a\" \"d\"")).startsWith("OK");
            assertThat(exchangeCommand(sieve, "LISTSCRIPTS")).startsWith("\"b \\\"c\\\"\"\r\n\"d\" ACTIVE\r\nOK");
            assertThat(exchangeCommand(sieve, "GETSCRIPT \"a\"")).startsWith("NO (NONEXISTENT)");
            assertThat(exchangeCommand(sieve, "GETSCRIPT \"d\""))
                    .startsWith("{" + SCRIPT.length() + "}\r\n" + SCRIPT + "\r\nOK");
            assertThat(exchangeCommand(sieve, "SETACTIVE \"\"")).startsWith("OK");
            assertThat(exchangeCommand(sieve, "DELETESCRIPT \"d\"")).startsWith("OK");
            assertThat(exchangeCommand(sieve, "LOGOUT")).startsWith("OK");
        }
        assertThat(CLUSTER.run("sieve", "list", user).findValuesAsText("name")).containsExactly("b \"c\"");
    }

    @Test
    void refusedCommandKeepsTheScriptAndTheSession() throws Exception {
        CLUSTER.run("sieve", "put", user, CLUSTER.writeFile("\uFEFF" + SCRIPT), "--name", "a/b", "--activate");
        try (Transcript sieve = openSession()) {
            String put = "PUTSCRIPT \"a/b\" ";
            assertThat(exchangeCommand(sieve, put + formatLiteral("keep;\r\nkept;")))
                    .startsWith("NO \"line 2: column 1");
            assertThat(exchangeCommand(sieve, put + formatLiteral("redirect \"a@example.org\";")))
                    .startsWith("NO")
                    .contains("relay.address");
            assertThat(exchangeCommand(sieve, put + formatLiteral("LOGOUT\r\n".repeat(30_000))))
                    .startsWith("NO (QUOTA/MAXSIZE)");
            assertThat(exchangeCommand(sieve, put + formatLiteral("# ä")))
                    .startsWith("NO")
                    .contains("UTF-8");
            assertThat(exchangeCommand(sieve, put + "\"keep;")).startsWith("NO").contains("closing quote");
            assertThat(exchangeCommand(sieve, "HAVESPACE \"a\" 4000000000")).startsWith("NO (QUOTA/MAXSIZE)");
            assertThat(exchangeCommand(sieve, "NOOP \"t\"")).startsWith("OK (TAG \"t\")");
        }
        assertThat(CLUSTER.run("sieve", "get", user).get("source").asText()).isEqualTo(SCRIPT);
    }

    @Test
    void scriptsNeedTheCurrentPassword() throws Exception {
        try (Transcript sieve = new Transcript(CLUSTER.getAddress("sieve", 0))) {
            assertThat(readResponse(sieve))
                    .contains("\"SASL\" \"PLAIN\"", "\"STARTTLS\"", " include ")
                    .doesNotContain("vacation");
            assertThat(exchangeCommand(sieve, "AUTHENTICATE \"PLAIN\" " + formatCredentials("wrong")))
                    .startsWith("NO");
            assertThat(exchangeCommand(sieve, "LISTSCRIPTS")).startsWith("NO");
            sieve.sendLine("AUTHENTICATE \"plain\"");
            assertThat(sieve.readLine()).isEqualTo("\"\"");
            assertThat(exchangeCommand(sieve, formatCredentials(TestCluster.PASSWORD)))
                    .startsWith("OK");

            CLUSTER.createAdminClient()
                    .send(
                            "PATCH",
                            Resource.of("mailboxes", user),
                            Json.createObject().put("password", "{PLAIN}another"));

            assertThat(exchangeCommand(sieve, "PUTSCRIPT \"a\" \"keep;\"")).startsWith("BYE");
        }
        assertThat(CLUSTER.run("sieve", "list", user).get("scripts")).isEmpty();
    }

    @Test
    void sieveConnectUploadsOverTls() throws Exception {
        Process process = new ProcessBuilder(
                        "sieve-connect",
                        "--nosrv",
                        "--server",
                        "localhost",
                        "-4",
                        "--port",
                        Integer.toString(CLUSTER.getAddress("sieve", 0).getPort()),
                        "--tlscafile",
                        CLUSTER.getCommandLine()
                                .getCluster()
                                .resolve("tls/ca.crt")
                                .toString(),
                        "--user",
                        user,
                        "--passwordfd",
                        "0",
                        "--localsieve",
                        CLUSTER.writeFile(SCRIPT),
                        "--remotesieve",
                        "main",
                        "--upload")
                .redirectInput(
                        Path.of(CLUSTER.writeFile(TestCluster.PASSWORD + "\n")).toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(CLUSTER.run("sieve", "get", user, "main").get("source").asText())
                .isEqualTo(SCRIPT);
    }

    @Test
    void importCopiesDovecotsScriptsAndReplacesNone() throws Exception {
        String maildir = Files.createDirectories(directory.resolve("Maildir/cur"))
                .getParent()
                .toString();
        Path scripts = Files.createDirectory(directory.resolve("sieve"));
        Files.writeString(scripts.resolve("old.sieve"), "");
        Files.createSymbolicLink(
                directory.resolve(".dovecot.sieve"), Files.writeString(scripts.resolve("main.sieve"), SCRIPT));

        assertThat(CLUSTER.run("mailbox", "import", user, "--maildir", maildir, "--folder", "Bob")
                        .get("scripts")
                        .asInt())
                .isZero();
        assertThat(CLUSTER.run("mailbox", "import", user, "--maildir", maildir)
                        .get("scripts")
                        .asInt())
                .isEqualTo(2);
        assertThat(CLUSTER.run("sieve", "get", user).get("name").asText()).isEqualTo("main");

        CLUSTER.run("sieve", "put", user, CLUSTER.writeFile("keep;"), "--name", "old", "--activate");
        CommandResult repeat = CLUSTER.execute("mailbox", "import", user, "--maildir", maildir);

        assertThat(repeat.exitStatus()).isEqualTo(1);
        assertThat(repeat.stdout()).contains("a different script named old").doesNotContain("main.sieve");
        assertThat(CLUSTER.run("sieve", "get", user).get("source").asText()).isEqualTo("keep;");
    }

    @Test
    void importOfAnExportRestoresTheCurrentScripts() throws Exception {
        String maildir = directory.resolve("backup").toString();
        String unusualName = "../Gr\u00fc\u00dfe/" + "\u65e5".repeat(100);
        AdminClient client = CLUSTER.createAdminClient();
        MailboxScripts source = new MailboxScripts(client, user);
        source.putScript("deleted", "discard;", true);
        source.putScript("main.sieve", "stop;", false);
        CLUSTER.run("mailbox", "export", user, "--maildir", maildir);
        source.putScript(unusualName, "require \"fileinto\";\r\nfileinto \"Release 1.0\";\r\n", true);
        source.putScript("main.sieve", SCRIPT, false);
        source.putScript(".dovecot", "", false);
        source.deleteScript("deleted");

        for (String activeName : List.of(unusualName, "main.sieve", "")) {
            source.activateScript(activeName);
            MailboxScripts restored = new MailboxScripts(client, CLUSTER.createMailbox());
            CLUSTER.run("mailbox", "export", user, "--maildir", maildir);
            CLUSTER.run("mailbox", "import", restored.address(), "--maildir", maildir);

            assertThat(restored.listScripts().get("scripts"))
                    .containsExactlyInAnyOrderElementsOf(source.listScripts().get("scripts"));
            assertThat(restored.getScript(unusualName)).isEqualTo(source.getScript(unusualName));
            assertThat(restored.getScript("main.sieve")).isEqualTo(source.getScript("main.sieve"));
        }
    }

    @Test
    void repeatedImportFollowsDovecotsActiveScriptUntilTheUserChooses() throws Exception {
        Files.createDirectories(directory.resolve("Maildir/cur"));
        Path scripts = Files.createDirectory(directory.resolve("sieve"));
        Files.writeString(scripts.resolve("a.sieve"), "discard;");
        Files.writeString(scripts.resolve("b.sieve"), "keep;");

        assertThat(importWithActiveScript("")).isEmpty();
        assertThat(importWithActiveScript("a")).isEqualTo("a");
        assertThat(importWithActiveScript("b")).isEqualTo("b");
        assertThat(importWithActiveScript("")).isEmpty();
        assertThat(importWithActiveScript("a")).isEqualTo("a");
        Files.writeString(scripts.resolve("refused.sieve"), "require \"editheader\";");
        assertThat(importWithActiveScript("refused")).isEmpty();

        CLUSTER.run("sieve", "activate", user, "b");
        assertThat(importWithActiveScript("a")).isEqualTo("b");
        assertThat(importWithActiveScript("")).isEqualTo("b");
        CLUSTER.run("sieve", "deactivate", user);
        assertThat(importWithActiveScript("a")).isEmpty();
    }

    @Test
    void scriptAndFolderThatALaterImportHasTooOutlastTheFirstOnesCancellation() throws Exception {
        Files.createDirectories(directory.resolve("Maildir/cur"));
        Path folder = Files.createDirectories(directory.resolve("Maildir/.Lists/cur"));
        Files.writeString(folder.resolve("1600000000.M1P1.host:2,S"), Emails.build(user, "Shared"));
        Files.writeString(directory.resolve(".sieve"), "keep;");
        JsonNode first = CLUSTER.run("mailbox", "import", user, "--maildir", directory + "/Maildir");
        JsonNode second = CLUSTER.run("mailbox", "import", user, "--maildir", directory + "/Maildir");

        CLUSTER.run(
                "undo",
                "run",
                "--yes",
                "--to",
                first.get("rewind_point").asText(),
                "--cancel-operation",
                first.get("operation_id").asText());

        JsonNode scripts = CLUSTER.run("sieve", "list", user);
        assertThat(scripts.findValuesAsText("active")).containsExactly("true");
        assertThat(scripts.get("has_local_choice").asBoolean()).isFalse();
        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("Lists")).containsExactly("Shared");
        }
        Resource matches = Resource.of("mailboxes", user, "matches")
                .with("operation_id", second.get("operation_id").asText())
                .with("folder", "Lists")
                .with("uids", "1,2");
        assertThat(CLUSTER.createAdminClient()
                        .post(matches, Json.createObject())
                        .get("missing_uids"))
                .hasToString("[2]");
    }

    @Test
    void laterImportConfirmsTheEmailsOfEqualFilesThatTheOwnerHasMoved() throws Exception {
        String email = Emails.build(user, "Shared");
        for (String path : List.of("Maildir/cur", "Maildir/.Lists/cur")) {
            Files.writeString(
                    Files.createDirectories(directory.resolve(path)).resolve("1600000000.M1P1.host:2,S"), email);
        }
        JsonNode first = CLUSTER.run("mailbox", "import", user, "--maildir", directory + "/Maildir");
        try (MailClient client = CLUSTER.login(user)) {
            client.moveMessage("Lists", "Shared", "Archive");
            client.moveMessage("INBOX", "Shared", "Lists");
        }
        JsonNode second = CLUSTER.run("mailbox", "import", user, "--maildir", directory + "/Maildir");
        assertThat(second.get("existing").asInt()).isEqualTo(2);

        CLUSTER.run(
                "undo",
                "run",
                "--yes",
                "--to",
                first.get("rewind_point").asText(),
                "--cancel-operation",
                first.get("operation_id").asText());

        try (MailClient client = CLUSTER.login(user)) {
            assertThat(client.listSubjects("Archive")).containsExactly("Shared");
            assertThat(client.listSubjects("Lists")).containsExactly("Shared");
        }
    }

    @Test
    void traceTellsTheUsersDiscardFromTheSiteFilters() throws Exception {
        CLUSTER.run("sieve", "put", user, CLUSTER.writeFile("discard;"), "--name", "a", "--activate");
        CLUSTER.deliver(user, "Invoice");

        assertThat(CLUSTER.execute("message", "trace", "--recipient", user).stdout())
                .containsPattern("INBOX.*, then discard by the user's script");
    }

    @Test
    void importTranslatesDottedFolderNames() throws Exception {
        Files.createDirectories(directory.resolve("Maildir/cur"));
        Files.createDirectories(directory.resolve("Maildir/.Lists.dev/cur"));
        Files.writeString(directory.resolve(".dovecot.sieve"), "require \"fileinto\"; fileinto \"Lists.dev\";");

        CLUSTER.run("mailbox", "import", user, "--maildir", directory + "/Maildir");
        CLUSTER.run("mailbox", "import", user, "--maildir", directory + "/Maildir");

        assertThat(CLUSTER.run("mailbox", "show", user).findValuesAsText("name"))
                .contains("Lists/dev");
        assertThat(CLUSTER.run("sieve", "get", user).get("source").asText()).endsWith("fileinto \"Lists/dev\";");
    }

    /** Returns the name of the mailbox's active script afterwards. The empty name stands for none. */
    private String importWithActiveScript(String name) throws Exception {
        Path link = directory.resolve(".dovecot.sieve");
        Files.deleteIfExists(link);
        if (!name.isEmpty()) {
            Files.createSymbolicLink(link, Path.of("sieve", name + ".sieve"));
        }
        CLUSTER.execute("mailbox", "import", user, "--maildir", directory + "/Maildir");
        return CLUSTER.run("sieve", "list", user)
                .get("scripts")
                .valueStream()
                .filter(script -> script.get("active").asBoolean())
                .map(script -> script.get("name").asText())
                .findFirst()
                .orElse("");
    }

    @Test
    void getPrintsTheScriptWithItsLineBreaksAndTabs() throws Exception {
        String source = "# Rules\nif true {\n\tkeep;\n}\n";
        CLUSTER.run("sieve", "put", user, CLUSTER.writeFile(source), "--name", "a", "--activate");

        assertThat(CLUSTER.execute("sieve", "get", user).stdout()).isEqualTo(source);
    }

    @Test
    void importDoesNotActivateALinkToASharedScript() throws Exception {
        Files.createDirectories(directory.resolve("Maildir/cur"));
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("sieve")).resolve("closed.sieve"),
                Files.writeString(directory.resolve("closed.sieve"), "discard;"));

        CLUSTER.run("mailbox", "import", user, "--maildir", directory + "/Maildir");

        assertThat(CLUSTER.run("sieve", "list", user).findValuesAsText("active"))
                .containsExactly("false");
    }

    @Test
    void importOmitsAnActiveScriptWhoseIncludedScriptIsRefused() throws Exception {
        Files.createDirectories(directory.resolve("Maildir/cur"));
        Files.writeString(
                Files.createDirectory(directory.resolve("sieve")).resolve("allow.sieve"),
                "require \"editheader\"; keep; stop;");
        Files.writeString(
                directory.resolve(".dovecot.sieve"), "require \"include\"; include :optional \"allow\"; discard;");

        CommandResult result = CLUSTER.execute("mailbox", "import", user, "--maildir", directory + "/Maildir");

        assertThat(CLUSTER.run("sieve", "list", user).get("scripts")).isEmpty();
        assertThat(result.stdout()).contains("may include a script that was not imported");
    }

    private Transcript openSession() throws IOException {
        Transcript sieve = new Transcript(CLUSTER.getAddress("sieve", 0));
        readResponse(sieve);
        assertThat(exchangeCommand(sieve, "AUTHENTICATE \"PLAIN\" " + formatCredentials(TestCluster.PASSWORD)))
                .startsWith("OK");
        return sieve;
    }

    private String formatCredentials(String password) {
        return '"' + Base64.getEncoder().encodeToString(("\0" + user + "\0" + password).getBytes(UTF_8)) + '"';
    }

    private static String formatLiteral(String text) {
        return "{" + text.length() + "+}\r\n" + text;
    }

    private static String exchangeCommand(Transcript sieve, String command) throws IOException {
        sieve.sendLine(command);
        return readResponse(sieve);
    }

    private static String readResponse(Transcript sieve) throws IOException {
        return String.join("\r\n", sieve.readUntil(line -> line.matches("(OK|NO|BYE) .*")));
    }
}
