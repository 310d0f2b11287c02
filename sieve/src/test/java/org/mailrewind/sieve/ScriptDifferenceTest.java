package org.mailrewind.sieve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptDifferenceTest {
    private static final String COMMON_RULES = """
            require ["fileinto", "body", "mailbox", "imap4flags"];
            if body :contains "virus" { discard; stop; }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            if exists "a" { stop; }                  | IF exists /* same */ "a" {stop;}                          | ''
            if exists "a" { stop; }                  | if exists "b" { stop; }                                   | a b
            if exists "a" { stop; }                  | ''                                                        | a ab
            if exists "a" { stop; }                  | if exists "b" { keep; } if exists "a" { stop; }           | b ab
            if exists "a" { fileinto "X"; }          | if exists "a" { fileinto "x"; }                           | a ab
            if exists "a" { stop; } else { discard; }| if exists "a" {stop;} elsif exists "b" {} else {discard;} | b ab
            if exists "a" { if exists "b" {stop;} }  | if exists "a" { }                                         | ab
            if header :is "a" "\\"\\\\" { stop; }    | if header :is "a" "1" { stop; }                           | a ab
            """)
    void reportsOnlyEmailsThatReachAnEdit(String oldRules, String newRules, String expectedReports) {
        SieveScript detector =
                Objects.requireNonNull(compileDetector(COMMON_RULES + oldRules, COMMON_RULES + newRules));

        List<String> reports = new ArrayList<>();
        for (String fieldNames : List.of("c", "a", "b", "ab")) {
            if (evaluate(detector, fieldNames.replaceAll("[a-z]", "$0: 1\r\n").getBytes(UTF_8))
                    .isEmpty()) {
                reports.add(fieldNames);
            }
        }
        assertThat(String.join(" ", reports)).isEqualTo(expectedReports);
        assertThat(detector.readsBody()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            if mailboxexists "A" { stop; }  | if mailboxexists "A" { stop; }
            if hasflag "a" { stop; }        | if hasflag "b" { stop; }
            if body :contains "a" { stop; } | if body :contains "b" { stop; }
            fileinto "A";                   | fileinto "B";
            if exists "a" { stop; }         | if exists "a" { stop; } else { discard; }
            """)
    void hasNoDetectorUnlessHeadersDecide(String oldRules, String newRules) {
        assertThat(compileDetector(COMMON_RULES + oldRules, COMMON_RULES + newRules))
                .isNull();
    }

    @Test
    void reportsEveryChangedVerdictOfRandomEdits() throws SieveSyntaxException {
        int changedCount = 0;
        int unreportedCount = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            ScriptGenerator scripts = new ScriptGenerator(random);
            List<String> rules = new ArrayList<>();
            for (int index = 0; index < 8; index++) {
                rules.add(scripts.generateRule());
            }
            String oldSource = ScriptGenerator.joinRules(rules);
            for (int editCount = random.nextInt(1, 4); editCount > 0; editCount--) {
                editRules(rules, scripts.generateRule(), random);
            }
            String newSource = ScriptGenerator.joinRules(rules);
            SieveScript oldScript = SieveScript.compile(oldSource);
            SieveScript newScript = SieveScript.compile(newSource);
            SieveScript detector = compileDetector(oldSource, newSource);
            for (int index = 0; detector != null && index < 20; index++) {
                byte[] email = new EmailGenerator(random).generateEmail();
                boolean isChanged = !evaluate(oldScript, email).equals(evaluate(newScript, email));
                boolean isReported = evaluate(detector, email).isEmpty();
                assertThat(isChanged && !isReported)
                        .as("unreported change with seed %d", seed)
                        .isFalse();
                changedCount += isChanged ? 1 : 0;
                unreportedCount += isReported ? 0 : 1;
            }
        }
        assertThat(changedCount).isGreaterThan(1000);
        assertThat(unreportedCount).isGreaterThan(5000);
    }

    @Test
    void residualHasTheVerdictOfTheNewScript() throws SieveSyntaxException {
        int comparisonCount = 0;
        for (int seed = 0; seed < 1000; seed++) {
            Random random = new Random(seed);
            ScriptGenerator scripts = new ScriptGenerator(random);
            List<String> rules = new ArrayList<>();
            for (int index = 0; index < 8; index++) {
                rules.add(scripts.generateRule());
            }
            String oldSource = ScriptGenerator.joinRules(rules);
            editRules(rules, scripts.generateRule(), random);
            String newSource = ScriptGenerator.joinRules(rules);
            HeaderTests tests = HeaderTests.compile(oldSource, _ -> {});
            ScriptSpecializer specializer = ScriptSpecializer.create(oldSource, newSource);
            SieveScript newScript = SieveScript.compile(newSource);
            for (int index = 0; tests != null && specializer != null && index < 5; index++) {
                byte[] email = new EmailGenerator(random).generateEmail();
                String residual = specializer.buildResidual(tests.computeResults(createInput(email)));
                assertThat(evaluate(SieveScript.compile(residual), email))
                        .as("seed %d", seed)
                        .isEqualTo(evaluate(newScript, email));
                comparisonCount++;
            }
        }
        assertThat(comparisonCount).isGreaterThan(1000);
    }

    @Test
    void residualKeepsOnlyUnknownTests() throws SieveSyntaxException {
        String oldSource = "if anyof (exists \"a\", exists [\"b\", \"c\"]) { stop; }";
        String newSource =
                "if allof (exists \"a\", exists \"d\") { discard; } elsif not exists [\"b\", \"c\"] { stop; } else { discard; }";
        BitSet results = Objects.requireNonNull(HeaderTests.compile(oldSource, _ -> {}))
                .computeResults(createInput("a: 1\r\n".getBytes(UTF_8)));

        String residual = Objects.requireNonNull(ScriptSpecializer.create(oldSource, newSource))
                .buildResidual(results);

        assertThat(SieveScript.compile(residual).findHeaderNames()).containsExactly("d");
    }

    @Test
    void spamTestReadsOnlyTheScoreFields() throws SieveSyntaxException {
        String source = "require \"spamtest\"; if spamtest \"5\" { discard; }";

        SieveScript script = SieveScript.compile(source);

        assertThat(script.findHeaderNames()).contains("x-spamd-result", "x-spam-level");
        assertThat(script.readsEnvelope()).isFalse();
        assertThat(HeaderTests.compile(source, _ -> {})).isNotNull();
    }

    private static void editRules(List<String> rules, String newRule, Random random) {
        int index = random.nextInt(rules.size());
        String rule = rules.get(index);
        switch (random.nextInt(5)) {
            case 0 -> rules.remove(index);
            case 1 -> rules.add(index, newRule);
            case 2 -> Collections.swap(rules, index, random.nextInt(rules.size()));
            case 3 -> rules.set(index, combineRules(rule, newRule));
            default -> rules.set(index, combineRules(newRule, rule));
        }
    }

    private static String combineRules(String testSource, String blockSource) {
        return testSource.substring(0, testSource.indexOf('{')) + blockSource.substring(blockSource.indexOf('{'));
    }

    private static List<SieveTarget> evaluate(SieveScript script, byte[] bytes) {
        return script.evaluate(createInput(bytes));
    }

    private static SieveInput createInput(byte[] bytes) {
        ByteBuffer email = ByteBuffer.wrap(bytes);
        return new SieveInput("ann@example.com", "bob+news@example.org", bytes.length, email, () -> email, _ -> true);
    }

    private static @Nullable SieveScript compileDetector(String oldSource, String newSource) {
        return ScriptDifference.compileDetector(oldSource, newSource, readsBody(newSource), _ -> {});
    }

    private static boolean readsBody(String source) {
        try {
            return SieveScript.compile(source).readsBody();
        } catch (SieveSyntaxException _) {
            return false;
        }
    }
}
