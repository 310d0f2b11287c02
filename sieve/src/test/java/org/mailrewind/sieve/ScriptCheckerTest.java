package org.mailrewind.sieve;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.ScriptSet;

final class ScriptCheckerTest implements ScriptChecker.StoredScripts<RuntimeException> {
    private static final String REQUIRE = "require [\"include\", \"regex\"];";
    private static final Map<String, String> SOURCES_BY_NAME = Map.of(
            "first",
            createRule("(abcdefghij){300}", 100) + "include \"main\";",
            "second",
            createRule("(abcdefghij){300}", 100) + "include \"third\";",
            "third",
            createRule("(abcdefghij){300}", 2),
            "repetition",
            createRule("a{,2}", 1),
            "main",
            createRule("(abcdefghij){300}", 100));

    private FeatureLevel level = FeatureLevel.LATEST;

    @Test
    void includedScriptsCountTowardsTheCompiledSize() throws SieveSyntaxException {
        checkScript(REQUIRE + "include \"first\"; include \"third\"; include \"missing\";");

        assertThatThrownBy(() -> checkScript(REQUIRE + "include \"first\"; include \"second\";"))
                .hasMessageContaining("those that it includes exceed 64 MiB");
    }

    @ParameterizedTest
    @ValueSource(strings = {"[\u0100-\ufffd]", "[\\\\x{100}-\\\\x{0fffd}]"})
    void wideRangesCountTowardsTheCompileSteps(String range) throws SieveSyntaxException {
        checkScript(createRule(range, 10));

        assertThatThrownBy(() -> checkScript(createRule(range.repeat(100), 4)))
                .hasMessageContaining("more than 50000000 steps");
    }

    @Test
    void exportedOrIncludedScriptMayHaveARepetitionWithoutAMinimum() throws SieveSyntaxException {
        String source = readSource("repetition");

        ScriptChecker.checkUserScript(this, "main", source, true, true, this);
        checkScript(REQUIRE + "include \"repetition\";");
        assertThatThrownBy(() -> checkScript(source)).hasMessageContaining("{0,N}");
    }

    @Test
    void checkRunsOnAThreadOfItsOwn() throws SieveSyntaxException {
        assertThat(ScriptChecker.<Thread>runCheck(this, _ -> Thread.currentThread()))
                .isNotSameAs(Thread.currentThread())
                .matches(thread -> !thread.isVirtual());
    }

    @Test
    void invalidHeaderNameIsAWarningOnceEveryNodeAcceptsIt() throws SieveSyntaxException {
        String source = "if exists \"X-Spam-Flag:\" { discard; }";
        assertThat(ScriptChecker.checkUserScript(this, "", source, true, this)).contains("invalid header name");

        level = FeatureLevel.RELEASE_0_4;
        assertThatThrownBy(() -> checkScript(source)).hasMessageContaining("invalid header name");
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return level;
    }

    @Override
    public ScriptSet listScripts() {
        ScriptSet.Builder scripts = ScriptSet.newBuilder();
        SOURCES_BY_NAME.keySet().forEach(name -> scripts.addScriptsBuilder().setName(name));
        return scripts.build();
    }

    @Override
    public String readSource(String name) {
        return SOURCES_BY_NAME.get(name);
    }

    private void checkScript(String source) throws SieveSyntaxException {
        ScriptChecker.checkUserScript(this, "main", source, true, this);
    }

    private static String createRule(String key, int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> "\"x" + index + key + "\"")
                .collect(joining(",", REQUIRE + "if header :regex \"Subject\" [", "] {}"));
    }
}
