package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SieveScriptTest {
    private static final String REQUIRE = """
            require ["fileinto", "envelope", "body", "imap4flags", "mailbox", "copy", "relational", "subaddress",
                     "comparator-i;ascii-numeric"];
            """;
    private static final String EMAIL = """
            Received: from a
            Received: from b
            From: "Doe, Jane" <jane+news@Example.ORG>
            To: Team: a@x.example, b@y.example;, local
            Subject: =?iso-8859-1?q?Caf=E9?= 50% *off*
            \ttoday
            X-Spam-Score: 007.5
            X-Empty:
            Cc: Nobody:;
            Content-Type: multipart/mixed; boundary=b

            preamble
            --b
            Content-Transfer-Encoding: base64

            Y2hlYXAgcGlsbHM=
            --b
            Content-Type: text/html
            Content-Transfer-Encoding: quoted-printable

            <style>p {}</style><p title=3D"a>b">Fr<b>e=
            e</b>&nbsp; m<!-- x -->&#111;ney</p>caf&eacute; &bogus; 1 < 2
            --b
            Content-Type: application/pdf

            attachment
            --b--
            """.replace("\n", "\r\n");

    private static List<SieveTarget> evaluate(String source) throws SieveSyntaxException {
        ByteBuffer email = ByteBuffer.wrap(EMAIL.getBytes(UTF_8)).asReadOnlyBuffer();
        return SieveScript.compile(source)
                .evaluate(new SieveInput("", "bob+tag@example.com", 2048, email, () -> email, "INBOX/Work"::equals));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | header :is "SUBJECT" "café 50% *OFF* today"
            false | header :comparator "i;octet" :contains "subject" "OFF"
            true  | header :matches "subject" "caf?? *\\\\*off\\\\**y"
            false | header :matches "subject" ["*off", "*today*today"]
            true  | header :contains "x-empty" ""
            false | header :contains "x-missing" ""
            true  | header :count "eq" :comparator "i;ascii-numeric" ["received", "from"] "3"
            true  | header :value "ge" :comparator "i;ascii-numeric" "x-spam-score" "7"
            false | header :value "gt" :comparator "i;ascii-numeric" "x-spam-score" "7"
            true  | header :value "gt" :comparator "i;ascii-numeric" "subject" "99999999999999999999999"
            true  | address :domain "from" ["z", "example.org", "a"]
            true  | allof (address :user "from" "jane", address :detail "from" "news")
            false | address :contains "from" "Doe"
            true  | allof (address "to" "b@y.example", address "to" "local", not address :localpart "to" "local")
            true  | address :count "eq" :comparator "i;ascii-numeric" ["to", "cc"] "3"
            false | address :detail :matches "to" "*"
            true  | allof (envelope :domain "from" "", envelope :detail "to" "tag")
            true  | exists ["from", "x-empty"]
            false | exists ["from", "x-missing"]
            false | anyof (size :over 2K, size :under 2048)
            true  | allof (mailboxexists "inbox/Work", not mailboxexists "Work")
            true  | body :contains "CHEAP PILLS"
            true  | body :text :is "free money café &bogus; 1 < 2"
            false | body :contains ["attachment", "preamble", "title"]
            true  | body :content "application" :is "attachment"
            true  | body :content "text/html" :contains "title=\\""
            true  | body :content "multipart" :contains "preamble"
            true  | body :raw :contains "Y2hlYXAg"
            """)
    void evaluatesTests(boolean expected, String test) throws Exception {
        assertThat(evaluate(REQUIRE + "if " + test + " { discard; }")).hasSize(expected ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INBOX[]                | # nothing
            ''                     | discard;
            A[]                    | discard; fileinto "A"; stop; fileinto "B";
            A[] INBOX[\\Seen]      | fileinto :copy "A"; addflag "\\\\seen";
            +A[y] INBOX[]          | fileinto :create :flags "x" "A"; keep; fileinto :flags "y" "A"; fileinto "inbox";
            INBOX[b]               | setflag "a b"; removeflag "A"; addflag ["$undonotice", "\\\\Recent", "(", ""];
            B[a]                   | addflag "a"; if hasflag "b" { stop; } elsif hasflag "A" { fileinto "B"; } else { keep; }
            """)
    void runsActions(String expected, String commands) throws Exception {
        assertThat(evaluate(REQUIRE + commands).stream()
                        .map(target -> (target.create() ? "+" : "") + target.folder() + target.flags())
                        .collect(joining(" ")))
                .isEqualTo(expected);
    }

    @Test
    void tooManyTargetsKeepTheEmailInInbox() throws Exception {
        String actions = IntStream.range(0, SieveScript.MAX_TARGET_COUNT)
                .mapToObj(index -> "fileinto \"F" + index + "\";")
                .collect(joining());
        assertThat(evaluate(REQUIRE + actions)).hasSize(SieveScript.MAX_TARGET_COUNT);
        assertThat(evaluate(REQUIRE + actions + "fileinto \"Extra\";"))
                .containsExactly(new SieveTarget("INBOX", List.of(), false));
    }

    @Test
    void distinguishesMoreSubstringTestsThanOneSearchHolds() throws Exception {
        String rules = IntStream.range(0, 200)
                .mapToObj(index -> "if header :contains \"subject\" \"%s\" { fileinto \"F%d\"; }"
                        .formatted(index % 63 == 0 ? "today" : "key" + index, index))
                .collect(joining());
        assertThat(evaluate(REQUIRE + rules)).map(SieveTarget::folder).containsExactly("F0", "F63", "F126", "F189");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void acceptsByteOrderMarkLineEndingsAndLetterCase(String lineEnding) throws Exception {
        String script = """
                \uFEFF# comment
                REQUIRE "body"; /* two
                lines */ IF Body :RAW :Contains TEXT: # comment
                preamble
                --b
                .
                { Discard; } # no final line ending""";
        assertThat(evaluate(script.replace("\n", lineEnding))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fileinto "A";                            | 1  | add require "fileinto";
            require "vacation";                      | 9  | "vacation" is not supported
            redirect "a@example.com";                | 1  | sends no mail
            keep                                     | 5  | expected ';', found the end of the script
            if true { keep; } }                      | 19 | expected a command, found '}'
            keep; require "copy";                    | 7  | must come before
            if header :is :contains "a" "b" {}       | 15 | only one match type
            if header :domain "a" "b" {}             | 11 | does not take ':domain'
            if header "Subject:" "b" {}              | 11 | invalid header name
            if header “Subject” "b" {}               | 11 | LEFT DOUBLE QUOTATION MARK
            if size :over 1MB {}                     | 15 | K, M or G
            require "fileinto"; fileinto "a//b";     | 30 | invalid folder
            if header "a" "b {}                      | 15 | no closing quote
            """)
    void reportsErrorsWithLineAndColumn(String script, int column, String reason) {
        assertThatThrownBy(() -> SieveScript.compile("# first line\r\n" + script))
                .isInstanceOf(SieveSyntaxException.class)
                .hasMessageStartingWith("line 2, column " + column + ": ")
                .hasMessageContaining(reason);
    }

    @Test
    void refusesScriptsBeyondTheLimits() {
        assertThatThrownBy(() -> SieveScript.compile("if " + "not ".repeat(10_000)))
                .hasMessageContaining("nest deeper");
        assertThatThrownBy(() -> SieveScript.compile("if true {".repeat(10_000)))
                .hasMessageContaining("nest deeper");
        assertThatThrownBy(() -> SieveScript.compile("#".repeat(200_000))).hasMessageContaining("the limit is");
        assertThatThrownBy(() -> SieveScript.compile(
                        "if header :contains [\"a\", \"b\", \"c\"] \"" + "x".repeat(100_000) + "\" {}"))
                .hasMessageContaining(":contains keys");
    }

    @Test
    void ignoresFieldsBeyondTheHeaderLimit() throws Exception {
        String headers = "First: a\r\n" + "To: a\r\n".repeat(SieveScript.MAX_HEADER_BYTES) + "Last: a\r\n";
        ByteBuffer email = ByteBuffer.wrap(headers.getBytes(UTF_8));
        SieveScript script = SieveScript.compile("if allof (exists \"first\", not exists \"last\") { discard; }");
        assertThat(script.evaluate(new SieveInput("", "", email.limit(), email, () -> email, _ -> true)))
                .isEmpty();
    }

    @Test
    void reportsWhatAScriptReads() throws Exception {
        SieveScript headerScript = SieveScript.compile(REQUIRE + "if exists \"a\" {}");
        assertThat(headerScript.readsBody()).isFalse();
        assertThat(headerScript.readsFolders()).isFalse();
        SieveScript script = SieveScript.compile(REQUIRE + "if anyof (body \"a\", mailboxexists \"a\") {}");
        assertThat(script.readsBody()).isTrue();
        assertThat(script.readsFolders()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "-2.1, INBOX",
        "-9, INBOX",
        "0.4, INBOX",
        "7.9, INBOX",
        "none, INBOX",
        "'', INBOX",
        "8, Junk",
        "12.5, Junk"
    })
    void documentedExampleFilesOnlyHighScoresIntoJunk(String score, String expectedFolder) throws Exception {
        String example = Files.readString(Path.of("../docs/guide/filters.md")).split("```(sieve)?", -1)[1];
        ByteBuffer email = ByteBuffer.wrap(("X-Spam-Score: " + score + "\r\n\r\n").getBytes(UTF_8));
        assertThat(SieveScript.compile(example)
                        .evaluate(new SieveInput("", "", email.limit(), email, () -> email, _ -> true)))
                .extracting(SieveTarget::folder)
                .containsExactly(expectedFolder);
    }
}
