package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.mime.DecodingVersion;

/** {@code variables}, {@code regex}, {@code spamtest} and {@code duplicate}. A single quote stands for a double one. */
class ExtensionTest {
    static final String HEADER = """
            From: Ann <ann+news@lists.example.org>
            To: bob@example.com, Team: carol@example.net;
            Subject: [acme-users] [fwd] version 1.0 is out
            List-ID: Acme <acme-users.lists.example.org>
            Message-ID: <1@example.org>
            X-Spam-Status: No, score=2.9 required=10.0 tests=NONE
            """;

    /** {@link DovecotAgreementTest} runs these scripts too. */
    static final Map<String, String> FOLDERS_BY_SCRIPT = Map.ofEntries(
            Map.entry(
                    "if header :matches 'Subject' '[*] *' { fileinto '${1}-${2}'; }",
                    "acme-users-[fwd] version 1.0 is out"),
            Map.entry(
                    "if header :matches 'List-ID' '*<*.*' { set :upperfirst 'L' '${2}'; } fileinto '${l}';",
                    "Acme-users"),
            Map.entry("if string :matches 'abc' '?b?' { fileinto '${0}${02}${1}${3}'; }", "abcca"),
            Map.entry("if string :matches 'a-b' '*-*' { if string :matches 'c' 'd*' {} fileinto '${2}'; }", "b"),
            Map.entry(
                    "if envelope :detail :matches 'to' '*' { set :lower :upperfirst 't' '${1}'; fileinto '${t}'; }",
                    "Shop"),
            Map.entry("set 'a' 'x'; set 'b' '$'; fileinto '${b}{a}${${a}}${}${missing}';", "${a}${x}${}"),
            Map.entry("set :length :quotewildcard 'n' 'a*'; fileinto 'n${n}';", "n3"),
            Map.entry(
                    "if string :count 'eq' :comparator 'i;ascii-numeric' ['a', '${e}', 'b'] '2' { fileinto 'Two'; }",
                    "Two"),
            Map.entry(
                    "set 'h' 'To'; set 'd' 'net'; if address :domain '${h}' 'example.${d}' { fileinto 'Net'; }", "Net"),
            Map.entry(
                    "set 'h' 'subject'; if allof (exists '${h}', header :contains '${h}' 'FWD') { fileinto 'F'; }",
                    "F"),
            Map.entry("addflag 'v' ['a b', 'c']; removeflag 'v' 'B'; if hasflag 'v' 'c' { fileinto '${v}'; }", "a c"),
            Map.entry(
                    "if header :regex 'Subject' 'VERSION ([[:digit:]]+)[.]([0-9]{1,3})( beta)?' { fileinto 'v${1}${2}${3}'; }",
                    "v10"),
            Map.entry("if header :regex :comparator 'i;octet' 'Subject' 'VERSION' { discard; }", "INBOX"),
            Map.entry("if address :regex :localpart 'From' ['^bob', '^(a|ann)[+]'] { fileinto '${1}'; }", "ann"),
            Map.entry("if body :regex 'wire +(transfer)' { fileinto 'Body${1}'; }", "Body"),
            Map.entry("if spamtest :matches '*' { fileinto 'Level${1}'; }", "Level3"),
            Map.entry(
                    "if spamtest :percent :value 'eq' :comparator 'i;ascii-numeric' '29' { fileinto 'Junk'; }", "Junk"),
            Map.entry("if not duplicate :seconds 60 :handle 'h' :last { fileinto 'First'; }", "First"));

    @Test
    void scriptsFileIntoTheExpectedFolder() throws SieveSyntaxException {
        for (Map.Entry<String, String> entry : FOLDERS_BY_SCRIPT.entrySet()) {
            assertThat(listFolders(entry.getKey(), HEADER)).as(entry.getKey()).containsExactly(entry.getValue());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Subject: none                                        | 0-0
            X-Spamd-Result: default: False [7.50 / 15.00]; A(1)  | 5-50
            X-Spam-Status: Yes, hits=31 required=5               | 10-100
            X-Spam-Score: -2.1                                   | 1-0
            X-Spam-Level: ************                           | 8-80
            X-Spam-Score: 0~X-Rspamd-Score: 12.0~X-Spam-Score: 1 | 8-80
            X-Spamd-Result: default: False [16.00 / 20.00]~X-Spam-Level: **************** | 8-80
            X-Spam-Status: No, score=16.0 required=20.0~X-Spam-Level: ***************     | 8-80
            X-Spam-Status: No, score=16.1 required=20.0~X-Spam-Level: ***************     | 10-100
            X-Spam-Status: No, score=4 required=20~X-Spam-Score: 4~X-Rspamd-Score: 4      | 2-20
            X-Spam-Status: No, score=0 required=1000~X-Spam-Level: ************           | 8-80
            X-Spam-Status: No, score=4.9 required=5.0~X-Spam-Level: ****                  | 9-98
            X-Spam-Score: unknown                                | 0-0
            """)
    void spamTestScalesTheHighestScore(String fields, String expected) throws SieveSyntaxException {
        String script =
                "if spamtest :matches '*' { set 'v' '${1}'; } if spamtest :percent :matches '*' { fileinto '${v}-${1}'; }";
        assertThat(listFolders(script, fields.replace('~', '\n') + "\n")).containsExactly(expected);
    }

    @Test
    void spamTestOfRelease03KeepsItsResult() throws SieveSyntaxException {
        SieveScript script =
                SieveScript.compile(completeScript("if spamtest :percent :matches '*' { fileinto '${1}'; }"));
        SieveInput input =
                createInput("X-Spam-Status: No, score=6 required=20\nX-Spam-Level: ******\n", DuplicateTracker.EMPTY);
        assertThat(script.evaluate(input)).map(SieveTarget::folder).containsExactly("30");
        assertThat(script.withVersion(DecodingVersion.RELEASE_0_3).evaluate(input))
                .map(SieveTarget::folder)
                .containsExactly("40");
        assertThat(script.mayReadSpamScore()).isTrue();
    }

    @Test
    void invalidValueOfAVariableCancelsEveryAction() throws SieveSyntaxException {
        for (String command : List.of(
                "fileinto '${empty}';",
                "set 'r' '('; if string :regex 'a' '${r}' {}",
                "set 'a' 'x';" + "set 'a' '${a}${a}';".repeat(40) + "set 'a' '" + "${a}".repeat(100) + "';")) {
            assertThat(listFolders("discard; fileinto 'Work';" + command, HEADER))
                    .containsExactly("INBOX");
        }
    }

    @Test
    void quotedTextIsLiteralInARegex() throws SieveSyntaxException {
        assertThat(listFolders(
                        "set :quoteregex 'r' '[fwd]'; if header :regex 'Subject' '${r} (v)' { fileinto '${1}'; }",
                        HEADER))
                .containsExactly("v");
    }

    @Test
    void referencesAreLiteralWithoutTheExtension() throws SieveSyntaxException {
        SieveScript script = SieveScript.compile("require \"fileinto\"; fileinto \"${a}\";");
        assertThat(script.evaluate(createInput(HEADER, DuplicateTracker.EMPTY)))
                .map(SieveTarget::folder)
                .containsExactly("${a}");
    }

    @Test
    void regexThatWouldBacktrackExponentiallyEnds() throws SieveSyntaxException {
        assertThat(listFolders("if header :regex 'X' '^(a+)+$' { discard; }", "X: " + "a".repeat(50_000) + "b\n"))
                .containsExactly("INBOX");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            if header :regex 'X' '(a' {}                      | invalid regular expression
            if header :regex 'X' '((a{999}){999}){1,999}' {}  | 4096 elements
            set '1a' 'x';                                     | invalid variable name
            set :lower :upper 'a' 'x';                        | conflicts
            if duplicate :header 'a' :uniqueid 'b' {}         | only one of
            """)
    void invalidScriptIsRefused(String script, String expected) {
        assertThatThrownBy(() -> SieveScript.compile(completeScript(script))).hasMessageContaining(expected);
    }

    @Test
    void singleTestCannotUseDuplicate() {
        assertThatThrownBy(() -> SieveScript.compileTest("not duplicate", _ -> {}))
                .hasMessageContaining("only a filter");
    }

    @Test
    void duplicateAsksOnlyAboutNonEmptyIds() throws SieveSyntaxException {
        List<String> calls = new ArrayList<>();
        DuplicateTracker tracker =
                (handle, id, window, renews) -> !calls.add(handle + " " + id + " " + window + " " + renews);
        SieveScript.compile(completeScript("""
                        set 'v' 'x';
                        if anyof (duplicate, duplicate :header 'Missing', duplicate :uniqueid '', duplicate :seconds 0,
                                  duplicate :handle 'h' :uniqueid '${v}' :seconds 60 :last) {}
                        """)).evaluate(createInput(HEADER, tracker));
        assertThat(calls).containsExactly(" <1@example.org> PT168H false", "h x PT1M true");
    }

    static String completeScript(String commands) {
        return ("require ['fileinto', 'variables', 'regex', 'spamtestplus', 'duplicate', 'envelope', 'subaddress', 'body',"
                        + " 'imap4flags', 'relational', 'comparator-i;ascii-numeric'];" + commands)
                .replace('\'', '"');
    }

    static SieveInput createInput(String header, DuplicateTracker duplicates) {
        ByteBuffer email = ByteBuffer.wrap(
                (header + "\na wire  transfer\n").replace("\n", "\r\n").getBytes(UTF_8));
        return new SieveInput(
                "ann@example.org", "bob+SHOP@example.com", email.limit(), email, () -> email, _ -> false, duplicates);
    }

    private static List<String> listFolders(String commands, String header) throws SieveSyntaxException {
        return SieveScript.compile(completeScript(commands))
                .evaluate(createInput(header, DuplicateTracker.EMPTY))
                .stream()
                .map(SieveTarget::folder)
                .toList();
    }
}
