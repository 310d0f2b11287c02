package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyImplicationsTest {
    private static final String REQUIRE =
            "require [\"comparator-i;ascii-numeric\", \"envelope\", \"regex\", \"relational\", \"spamtest\"];";
    private static final String NUMERIC = " :comparator \"i;ascii-numeric\"";
    private static final List<String> MATCH_TYPES = List.of(
            ":is",
            ":contains",
            ":matches",
            ":matches :comparator \"i;octet\"",
            ":is" + NUMERIC,
            ":value \"ge\"",
            ":value \"gt\"" + NUMERIC,
            ":value \"le\"" + NUMERIC,
            ":value \"ne\"",
            ":count \"lt\"" + NUMERIC);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            header :matches "a"       | "*mail.example" | "spam-*mail.example" | other     | ''
            header :contains "a"      | "phishing"      | "phish"              | phishing  | discard ;
            header :contains "a"      | "phishing"      | "phish"              | other     | if header :contains "a" "phish" {discard ;}
            header :value "ge" "a"    | "2"             | "6"                  | 1         | ''
            header :is "a"            | ["x", "y"]      | ["Y", "z\\"", "x"]    | other     | if header :is "a" ["z\\"" ] {discard ;}
            header :regex "a"         | ["x", "y+"]     | "y+"                 | other     | ''
            spamtest :value "ge"      | "2"             | "6"                  | other     | ''
            envelope :contains "from" | "y"             | "xy"                 | other     | ''
            """)
    void residualLacksWhatAnOldResultDecides(
            String prefix, String oldKeys, String newKeys, String value, String expected) {
        String residual = buildResidual(
                createScript(prefix, oldKeys), createScript(prefix, newKeys), createInput("a: " + value + "\r\n"));

        assertThat(residual.replaceAll("require \"[^\"]*\" ;", "")).isEqualTo(expected);
    }

    @Test
    void residualHasTheVerdictOfTheNewKeys() throws SieveSyntaxException {
        Random random = new Random(1);
        int decidedCount = 0;
        for (int round = 0; round < 5000; round++) {
            String prefix = "header " + MATCH_TYPES.get(random.nextInt(MATCH_TYPES.size())) + " \"a\"";
            String oldSource = createScript(prefix, generateKeys(random));
            String newSource = createScript(prefix, generateKeys(random));
            String header = Stream.generate(() -> "a: " + generateText(random) + "\r\n")
                    .limit(random.nextInt(3))
                    .collect(Collectors.joining());
            SieveInput input = createInput(header);

            SieveScript residual = SieveScript.compile(buildResidual(oldSource, newSource, input));

            assertThat(residual.evaluate(input))
                    .as("%s, then %s, on %s", oldSource, newSource, header)
                    .isEqualTo(SieveScript.compile(newSource).evaluate(input));
            decidedCount += residual.isUnconditional() ? 1 : 0;
        }
        assertThat(decidedCount).isGreaterThan(500);
    }

    private static String generateKeys(Random random) {
        return Stream.generate(() -> '"' + generateText(random).replace("\\", "\\\\") + '"')
                .limit(random.nextInt(1, 3))
                .collect(Collectors.joining(",", "[", "]"));
    }

    private static String generateText(Random random) {
        String alphabet = "**?\\012aA";
        return random.ints(random.nextInt(4), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private static String createScript(String prefix, String keys) {
        return REQUIRE + "if " + prefix + " " + keys + " { discard; }";
    }

    private static String buildResidual(String oldSource, String newSource, SieveInput input) {
        return Objects.requireNonNull(ScriptSpecializer.create(oldSource, newSource))
                .buildResidual(Objects.requireNonNull(HeaderTests.compile(oldSource, _ -> {}))
                        .computeResults(input));
    }

    private static SieveInput createInput(String header) {
        ByteBuffer bytes = ByteBuffer.wrap(header.getBytes(UTF_8));
        return new SieveInput("a@b.c", "d@e.f", header.length(), bytes, () -> bytes, _ -> true);
    }
}
