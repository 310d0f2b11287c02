package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.mime.EmailSource;
import org.mailrewind.mime.TextQuery;
import org.mailrewind.mime.TextSummary;

/** A body test has the same result with a summary of the email as without. */
class TextSummaryPropertyTest {
    private static final List<String> WORDS = List.of(
            "verify ",
            "your ",
            "ACCOUNT ",
            "Grüße ",
            "İstanbul",
            "привет ",
            "日本語",
            "<b>",
            "</b>",
            "<br>",
            "&amp;",
            "&#00000000065;",
            "&nbsp;",
            "<!-- note -->",
            "\r\n",
            "  ",
            "[x]",
            "{x}",
            "@",
            "`",
            "*",
            "?",
            "\\",
            "007",
            "7");
    private static final List<String> CHARSETS =
            List.of("utf-8", "utf-8", "iso-8859-1", "koi8-r", "utf-16", "shift_jis", "cp1251");
    private static final List<String> TYPES =
            List.of("text/plain", "text/plain", "text/html", "application/xhtml+xml", "application/pdf");
    private static final List<String> TRANSFORMS = List.of("", ":text", ":text", ":raw", ":content \"\"");
    private static final List<String> MATCHES = List.of(
            ":contains",
            ":contains",
            ":contains :comparator \"i;octet\"",
            ":matches",
            ":matches :comparator \"i;octet\"",
            ":is",
            ":is :comparator \"i;ascii-numeric\"",
            ":regex",
            ":value \"ge\"",
            ":count \"ne\"");

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void summaryNeverChangesAResult(long seed) throws SieveSyntaxException {
        Random random = new Random(seed);
        int[] answerCounts = new int[3];
        for (int index = 0; index < 10_000; index++) {
            String text = generateText(random);
            byte[] email = generateEmail(text, random).getBytes(ISO_8859_1);
            String source = generateScript(text, random);
            SieveScript script = SieveScript.compile(source);
            TextSummary.Factory factory = SieveScript.compile(
                            random.nextInt(3) == 0 ? source : generateScript(text, random))
                    .createSummaryFactory();
            TextSummary summary = factory.summarizeEmail(() -> ByteBuffer.wrap(email), email.length, _ -> {});
            EmailSource summarized = new EmailSource() {
                @Override
                public ByteBuffer readWhole() {
                    return ByteBuffer.wrap(email);
                }

                @Override
                public TextQuery.Answer answerQuery(TextQuery query) {
                    boolean mayMatch = false;
                    boolean usesSignature = false;
                    for (TextQuery.Term term : query.getTerms()) {
                        int keyIndex =
                                term.key() == null ? -1 : factory.getKeys().indexOf(term.key());
                        if (keyIndex >= 0 && summary.matchedKeys().get(keyIndex)) {
                            answerCounts[0]++;
                            return TextQuery.Answer.MATCH;
                        }
                        usesSignature |= keyIndex < 0;
                        mayMatch |= keyIndex < 0
                                && term.gramHashes().stream().allMatch(summary.signature()::mayContainGram);
                    }
                    answerCounts[usesSignature ? 1 : 2] += mayMatch ? 0 : 1;
                    return mayMatch ? TextQuery.Answer.UNKNOWN : TextQuery.Answer.NO_MATCH;
                }
            };
            for (DecodingVersion version : DecodingVersion.values()) {
                assertThat(runScript(script.withVersion(version), email, summarized))
                        .as("%s: %s on %s", version, source, new String(email, ISO_8859_1))
                        .isEqualTo(runScript(script.withVersion(version), email, () -> ByteBuffer.wrap(email)));
            }
        }
        for (int answerCount : answerCounts) {
            assertThat(answerCount).isGreaterThan(100);
        }
    }

    private static List<SieveTarget> runScript(SieveScript script, byte[] email, EmailSource source) {
        return script.evaluate(new SieveInput("", "", email.length, ByteBuffer.wrap(email), source, _ -> true));
    }

    private static String generateText(Random random) {
        return Stream.generate(() -> sampleElement(WORDS, random))
                .limit(random.nextInt(16))
                .collect(Collectors.joining());
    }

    private static String generateEmail(String text, Random random) {
        return switch (random.nextInt(8)) {
            case 0 -> "Subject: no body\r\n";
            case 1 -> "Content-Type: message/rfc822\r\n\r\n" + generateEmail(text, random);
            case 2, 3 ->
                "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n" + generatePart(generateText(random), random)
                        + "\r\n--b\r\n" + generatePart(text, random) + "\r\n--b--\r\n";
            default -> generatePart(text, random);
        };
    }

    private static String generatePart(String text, Random random) {
        String charset = sampleElement(CHARSETS, random);
        byte[] bytes = text.getBytes(Charset.forName(charset));
        String encoded = switch (random.nextInt(3)) {
            case 0 -> "base64\r\n\r\n" + Base64.getMimeEncoder().encodeToString(bytes);
            case 1 ->
                "quoted-printable\r\n\r\n"
                        + HexFormat.ofDelimiter("=\r\n")
                                .withPrefix("=")
                                .withUpperCase()
                                .formatHex(bytes);
            default -> "8bit\r\n\r\n" + new String(bytes, ISO_8859_1);
        };
        return "Content-Type: " + sampleElement(TYPES, random) + (random.nextBoolean() ? "; charset=" : "; charset*0=")
                + charset + "\r\nContent-Transfer-Encoding: " + encoded;
    }

    private static String generateScript(String text, Random random) {
        String match = sampleElement(MATCHES, random);
        String keys = Stream.generate(
                        () -> generateKey(random.nextBoolean() ? text : generateText(random), match, random))
                .limit(random.nextInt(1, 3))
                .collect(Collectors.joining(", "));
        return "require [\"body\", \"regex\", \"relational\", \"variables\", \"comparator-i;ascii-numeric\"]; set \"variable\" "
                + generateKey(text, match, random) + "; if body " + sampleElement(TRANSFORMS, random) + " " + match
                + " ["
                + (random.nextInt(10) == 0 ? "\"${variable}\"" : keys) + "] { discard; }";
    }

    private static String generateKey(String text, String match, Random random) {
        int start = random.nextInt(text.length() / 2 + 1);
        String key = random.nextInt(4) == 0 ? text : text.substring(start, random.nextInt(start, text.length() + 1));
        key = random.nextInt(4) == 0 ? key.toUpperCase(Locale.ROOT) : key;
        key = random.nextBoolean() ? key.replaceAll("<[^>]*>", "") : key;
        if (match.startsWith(":matches")) {
            key = "*" + key.replace('u', '?').replace("CC", "*") + "*";
        } else if (match.equals(":regex")) {
            key = key.replaceAll("[^a-zA-Z ]", ".") + ".?";
        }
        return '"' + key.replace("\\", "\\\\").replace("\"", "\\\"").replaceAll("\r(?!\n)", "") + '"';
    }

    private static String sampleElement(List<String> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
