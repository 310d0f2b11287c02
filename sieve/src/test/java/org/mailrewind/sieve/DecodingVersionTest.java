package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;

/** A single quote stands for a double one, and a tilde for a line break. */
class DecodingVersionTest {
    private static final String SENDER = "sender@example.org";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            body :contains 'wire'         | Content-Type: multipart/mixed; boundary*1=b; boundary*0='a'~~--ab~~wire~--ab--~
            body :contains 'wire'         | Content-Type: multipart/mixed; boundary*0*=%61; boundary*1*=%24~~--a$~~wire~--a$--~
            body :contains 'é'            | Content-Type: text/plain; charset*0=iso-; charset*1=8859-1~Content-Transfer-Encoding: base64~~6Q==~
            body :contains 'é'            | Content-Type: text/plain; charset=macintosh~Content-Transfer-Encoding: base64~~jg==~
            body :contains 'wire é'       | Content-Type: text/plain; charset=utf-7~~+AHcAaQ-re +AOk~
            body :contains 'wire'         | Content-Type: text/html; charset=utf-7~~+AHcAaQ-<b>re~
            body :contains 'wire'         | Content-Type: text/html~~&#00000119;&#x000000069;re~
            not body :raw :contains ''    | Subject: a~
            not body :text :contains ''   | Subject: a~
            not body :content '' :is ''   | Subject: a
            header :is 'Subject' 'prize'  | Subject: =?utf-8?q?_prize_?=~~
            header :is 'Subject' '①'      | Subject: =?cp932?B?h0A=?=~~
            header :is 'Subject' '똠'     | Subject: =?ks_c_5601-1987?B?jGM=?=~~
            address :is 'From' '\\'a b\\'@c' | From: 'a b'@c~~
            address :is 'From' '\\'a..b\\'@c' | From: Ann <'a..b'@c>~~
            address :is 'From' '\\'a[b\\'@c' | From: 'a[b'@c~~
            allof (address :is 'From' '\\'.a\\'@c', address :is 'From' 'a..b@c') | From: '.a'@c, 'Ann' <a..b@c>~~
            """)
    void testHoldsOnlyFromRelease3(String test, String email) throws SieveSyntaxException {
        assertThat(holds(test, SENDER, email, DecodingVersion.RELEASE_0_3)).isTrue();
        assertThat(holds(test, SENDER, email, DecodingVersion.RELEASE_0_2)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            envelope :is 'from' 'spammer@example.org' | 'spam\\mer'@example.org
            envelope :detail :is 'from' 'shop'        | 'ann+shop'@example.org
            envelope :localpart :is 'from' 'a b'      | 'a b'@example.org
            envelope :count 'eq' 'from' '0'           | ``
            """)
    void envelopeTestHoldsOnlyFromRelease3(String test, String sender) throws SieveSyntaxException {
        assertThat(holds(test, sender, "~", DecodingVersion.RELEASE_0_3)).isTrue();
        assertThat(holds(test, sender, "~", DecodingVersion.RELEASE_0_2)).isFalse();
    }

    @Test
    void emptyBodyAndNullSenderStillMatchTheEmptyKey() throws SieveSyntaxException {
        assertThat(holds(
                        "allof (body :raw :is '', body :is '', envelope :is 'from' '')",
                        "",
                        "Subject: a~~",
                        DecodingVersion.LATEST))
                .isTrue();
    }

    @Test
    void onlyANewScriptIsRefusedForAnEscapedAngleBracket() throws SieveSyntaxException {
        String test = "header :regex \"Subject\" \"\\\\<a\\\\>\"";

        assertThatThrownBy(() -> SieveScript.compileNewTest(test, _ -> {})).hasMessageContaining("word boundary");
        assertThat(holds(test, SENDER, "Subject: <a>~~", DecodingVersion.LATEST))
                .isTrue();
    }

    @Test
    void onlyAnUploadIsRefusedForARepetitionWithoutAMinimum() throws SieveSyntaxException {
        String source = "require \"regex\"; if header :regex \"Subject\" \"a{,2}\" { discard; }";

        assertThatThrownBy(() -> SieveScript.compileNew(source, _ -> {})).hasMessageContaining("{0,N}");
        assertThatThrownBy(() -> UserScript.compileNew(source, true, FeatureLevel.LATEST, _ -> {}))
                .hasMessageContaining("{0,N}");
        SieveScript.compileNew(source.replace("{,2}", "[{,2}]"), _ -> {});
        SieveScript.compile(source);
        UserScript.compileStored(source, FeatureLevel.LATEST, _ -> {}, _ -> {});
    }

    @Test
    void errorNamesAnUnmatchedParenthesis() {
        assertThatThrownBy(() -> SieveScript.compileNewTest("header :regex \"Subject\" \"a)\"", _ -> {}))
                .hasMessageContaining("unmatched )");
    }

    @Test
    void excessKeywordsAreARuntimeError() throws SieveSyntaxException {
        SieveScript script = SieveScript.compile("""
                require ["imap4flags", "variables", "fileinto"];
                addflag ["\\\\Seen", "$Filtered"];
                if header :matches "Subject" "*" { addflag "${1}"; fileinto "Junk"; }
                """);

        assertThat(evaluate(script, SENDER, createSubject(255)).getFirst().flags())
                .hasSize(257);
        assertThat(evaluate(script, SENDER, createSubject(256)))
                .containsExactly(new SieveTarget("INBOX", List.of(), false));
    }

    private static String createSubject(int wordCount) {
        return IntStream.range(0, wordCount)
                .mapToObj(index -> "w" + index)
                .collect(Collectors.joining(" ", "Subject: ", "~~"));
    }

    private static boolean holds(String test, String sender, String email, DecodingVersion version)
            throws SieveSyntaxException {
        return !evaluate(
                        SieveScript.compileTest(test.replace('\'', '"'), _ -> {})
                                .withVersion(version),
                        sender,
                        email)
                .isEmpty();
    }

    private static List<SieveTarget> evaluate(SieveScript script, String sender, String email) {
        ByteBuffer bytes =
                ByteBuffer.wrap(email.replace('\'', '"').replace("~", "\r\n").getBytes(UTF_8));
        return script.evaluate(new SieveInput(
                sender.replace('\'', '"'), "ann@example.org", bytes.remaining(), bytes, () -> bytes, _ -> true));
    }
}
