package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mailrewind.mime.ByteRange;

/** Compares the matchers with the JDK's on random strings over a small alphabet, where keys overlap often. */
class MatcherTest {
    private final Random random = new Random(1);

    private String generateString(String alphabet, int minLength, int maxLength) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(minLength, maxLength + 1), 0, alphabet.length())
                .forEach(index -> text.append(alphabet.charAt(index)));
        return text.toString();
    }

    @Test
    void substringSearchAgreesWithStringContains() {
        for (int round = 0; round < 10_000; round++) {
            int minLength = round % 14;
            boolean ignoresCase = random.nextBoolean();
            List<String> keys = Stream.generate(() -> generateString("abA@`", minLength, minLength + 2))
                    .limit(random.nextInt(1, 65))
                    .toList();
            String value =
                    generateString("abAB@`z", 0, 40) + keys.get(round % keys.size()) + generateString("abAB@`z", 0, 12);
            long expected = 0;
            for (int test = 0; test < keys.size(); test++) {
                boolean contains = ignoresCase
                        ? value.toLowerCase(Locale.ROOT).contains(keys.get(test).toLowerCase(Locale.ROOT))
                        : value.contains(keys.get(test));
                expected |= contains ? 1L << test : 0;
            }
            SubstringSearch search = new SubstringSearch(
                    keys.stream().map(key -> List.of(ByteRange.of(key))).toList(),
                    ignoresCase ? Collation.ASCII_CASEMAP : Collation.OCTET);
            assertThat(search.search(ByteRange.of(value)))
                    .as("%s in %s", keys, value)
                    .isEqualTo(expected);
        }
    }

    @Test
    void wildcardPatternAgreesWithRegularExpression() {
        for (int round = 0; round < 50_000; round++) {
            String pattern = generateString("ab*?", 0, 7);
            String value = generateString("ab", 0, 9);
            assertThat(new WildcardPattern(pattern, Collation.OCTET).matches(ByteRange.of(value)))
                    .as("%s against %s", pattern, value)
                    .isEqualTo(value.matches(pattern.replace("?", ".").replace("*", ".*")));
        }
    }

    /** The values are long enough for Shift-And, and the body test adds the prefilters. */
    @Test
    void bodyPatternAgreesWithRegularExpression() throws SieveSyntaxException {
        for (int round = 0; round < 5_000; round++) {
            String pattern = "*" + generateString("aB", 1, 2) + generateString("aB?", 0, 3) + "*"
                    + generateString("Ab?", 1, 4) + "?".repeat(round % 70) + "*";
            String body = generateString("abA", 0, 8) + "x".repeat(1100) + generateString("abB", 0, 80);
            ByteBuffer email = UTF_8.encode("\r\n" + body);
            SieveScript script =
                    SieveScript.compile("require \"body\"; if body :raw :matches \"" + pattern + "\" { discard; }");
            String expression =
                    pattern.substring(1, pattern.length() - 1).replace("?", ".").replace("*", ".*");

            assertThat(script.evaluate(
                                    new SieveInput("", "a@example.org", email.limit(), email, () -> email, _ -> true))
                            .isEmpty())
                    .as("%s against %s", pattern, body)
                    .isEqualTo(Pattern.compile(expression, Pattern.CASE_INSENSITIVE)
                            .matcher(body)
                            .find());
        }
    }

    @Test
    void wildcardPatternDoesNotBacktrack() {
        WildcardPattern pattern = new WildcardPattern("*a".repeat(100) + "*b*", Collation.OCTET);
        assertThat(pattern.matches(ByteRange.of("a".repeat(1_000_000)))).isFalse();
    }
}
