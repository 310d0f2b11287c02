package org.mailrewind.sieve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A comparison counts the work for its keys, however short the value is. */
final class StepCountTest {
    private static final int FIELD_COUNT = 1000;

    @Test
    void emptyValueCountsEachPattern() throws SieveSyntaxException {
        assertThat(countSteps("header :matches 'a' [" + "'*x*y',".repeat(499) + "'*x*y']", ""))
                .isGreaterThan(FIELD_COUNT * 500L);
    }

    @Test
    void numericComparisonCountsTheKeysDigits() throws SieveSyntaxException {
        String test = "header :comparator 'i;ascii-numeric' :is 'a' '" + "0".repeat(5000);

        assertThat(countSteps(test + "'", "1")).isGreaterThan(FIELD_COUNT * 5000L);
        assertThat(countSteps(test + "${empty}'", "1")).isGreaterThan(FIELD_COUNT * 5000L);
    }

    private static long countSteps(String test, String value) throws SieveSyntaxException {
        String extensions = test.contains("numeric") ? "require ['comparator-i;ascii-numeric', 'variables'];" : "";
        AtomicLong stepCount = new AtomicLong();
        SieveScript.compile((extensions + "if " + test + " {}").replace('\'', '"'))
                .evaluate(
                        UserScriptTest.createInput(("a:" + value + "\n").repeat(FIELD_COUNT) + "\n"),
                        _ -> {},
                        stepCount::addAndGet);
        return stepCount.get();
    }
}
