package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares verdicts with those of Dovecot's {@code sieve-test} (Debian package dovecot-sieve), and is skipped without
 * it. {@code -Dsieve.caseCount=N} runs more cases.
 */
class DovecotAgreementTest {
    private static final Path SIEVE_TEST = Path.of("/usr/bin/sieve-test");
    private static final int CASE_COUNT = Integer.getInteger("sieve.caseCount", 150);
    private static final int TESTS_PER_SCRIPT = 30;

    @TempDir
    Path directory;

    @BeforeEach
    void configureDovecot() throws Exception {
        assumeTrue(Files.isExecutable(SIEVE_TEST), "install the Debian package dovecot-sieve to run this test");
        // Dovecot refuses to handle mail as root, and switches to this user instead.
        String user = System.getProperty("user.name").equals("root") ? "mail_uid = nobody\nmail_gid = nogroup\n" : "";
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        Files.writeString(directory.resolve("dovecot.conf"), user + """
                base_dir = %1$s/run
                mail_location = maildir:%1$s/mail
                stats_writer_socket_path =
                ssl = no
                plugin {
                  sieve_extensions = +spamtest +spamtestplus +vacation-seconds
                  sieve = file:%1$s/scripts;active=%1$s/active.sieve
                  sieve_spamtest_status_type = score
                  sieve_spamtest_status_header = X-Spam-Status: [[:alnum:]]+, score=(-?[0-9.]+)
                  sieve_spamtest_max_header = X-Spam-Status: .* required=([0-9.]+)
                }
                """.formatted(directory));
    }

    @Test
    void testsAgree() throws Exception {
        compareVerdicts(generator -> generator.generateTestScript(TESTS_PER_SCRIPT));
    }

    @Test
    void actionsAgree() throws Exception {
        compareVerdicts(ScriptGenerator::generateActionScript);
    }

    @Test
    void extensionsAgree() throws Exception {
        for (String commands : ExtensionTest.FOLDERS_BY_SCRIPT.keySet()) {
            compareVerdict(
                    commands,
                    ExtensionTest.completeScript(commands),
                    ExtensionTest.createInput(ExtensionTest.HEADER, DuplicateTracker.EMPTY));
        }
    }

    @Test
    void userScriptsAgree() throws Exception {
        Path scripts = Files.createDirectory(directory.resolve("scripts"));
        for (Map.Entry<String, String> script : UserScriptTest.INCLUDED_SCRIPTS.entrySet()) {
            Files.writeString(scripts.resolve(script.getKey() + ".sieve"), toDovecotScript(script.getValue()));
        }
        for (Map.Entry<String, String> expected : UserScriptTest.ACTIONS_BY_SCRIPT.entrySet()) {
            String output =
                    runDovecot(toDovecotScript(expected.getKey()), UserScriptTest.createInput(UserScriptTest.EMAIL));
            Set<String> actions = new TreeSet<>(parseVerdict(output).keySet());
            Pattern.compile("\\* (?:redirect message to: <(.*)>|(reject) message|send (vacation))")
                    .matcher(output)
                    .results()
                    .forEach(match -> IntStream.rangeClosed(1, 3)
                            .mapToObj(match::group)
                            .filter(Objects::nonNull)
                            .forEach(actions::add));
            assertThat(String.join(" ", actions))
                    .as("%s%n%s", expected.getKey(), output)
                    .isEqualTo(expected.getValue());
        }
    }

    /** Dovecot lacks {@code ereject}. */
    private static String toDovecotScript(String text) {
        return UserScriptTest.completeScript(text).replace("ereject", "reject");
    }

    private void compareVerdicts(Function<ScriptGenerator, String> generateScript) throws Exception {
        for (int seed = 0; seed < CASE_COUNT; seed++) {
            Random random = new Random(seed);
            EmailGenerator emails = new EmailGenerator(random);
            ByteBuffer email = ByteBuffer.wrap(emails.generateEmail());
            SieveInput input = new SieveInput(
                    emails.generateAddress(), emails.generateAddress(), email.limit(), email, () -> email, _ -> false);
            compareVerdict("seed " + seed, generateScript.apply(new ScriptGenerator(random)), input);
        }
    }

    private void compareVerdict(String name, String script, SieveInput input) throws Exception {

        Map<String, Set<String>> actual = new TreeMap<>();
        for (SieveTarget target : SieveScript.compile(script).evaluate(input)) {
            Set<String> attributes = new TreeSet<>(target.create() ? Set.of(":create") : Set.of());
            target.flags().forEach(flag -> attributes.add(flag.toLowerCase(Locale.ROOT)));
            actual.put(target.folder(), attributes);
        }
        Map<String, Set<String>> expected = parseVerdict(runDovecot(script, input));
        assertThat(actual)
                .as(
                        "%s, %s to %s%n%s%n%s",
                        name,
                        input.sender(),
                        input.recipient(),
                        script,
                        UTF_8.decode(input.email().readWhole().duplicate()))
                .isEqualTo(expected);
    }

    private String runDovecot(String script, SieveInput input) throws Exception {
        Files.writeString(directory.resolve("script.sieve"), script);
        Files.write(directory.resolve("email.eml"), input.email().readWhole().array());
        List<String> command = new ArrayList<>(List.of(SIEVE_TEST.toString(), "-C", "-c", "dovecot.conf"));
        command.addAll(List.of("-f", input.sender(), "-a", input.recipient(), "-r", input.recipient()));
        command.addAll(List.of(directory + "/script.sieve", directory + "/email.eml"));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s%n%s", output, script).isZero();
        return output;
    }

    /** Maps each folder to its lower-case flags and {@code :create}. */
    private static Map<String, Set<String>> parseVerdict(String output) {
        Map<String, Set<String>> verdict = new TreeMap<>();
        Set<String> attributes = new TreeSet<>();
        for (String line : output.lines().map(String::strip).toList()) {
            String value = line.substring(line.indexOf(':') + 1).strip();
            if (line.startsWith("* store message in folder:")) {
                attributes = verdict.computeIfAbsent(value, _ -> new TreeSet<>());
            } else if (line.startsWith("+ add IMAP flags:")) {
                attributes.addAll(List.of(value.toLowerCase(Locale.ROOT).split(" ")));
            } else if (line.startsWith("+ create mailbox")) {
                attributes.add(":create");
            }
        }
        return verdict;
    }
}
