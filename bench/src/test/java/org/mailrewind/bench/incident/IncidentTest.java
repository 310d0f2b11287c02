package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveTarget;

class IncidentTest {
    @ParameterizedTest
    @CsvSource({"FAULTY, false, 200", "REPAIRED, false, 200", "FAULTY, true, 20000", "REPAIRED, true, 20000"})
    void eachKindOfMailGetsItsDeclaredVerdict(Filter filter, boolean testsBody, int bodyBytes) throws Exception {
        EmailGenerator emails = new EmailGenerator(new Incident(1, 0, 1, bodyBytes, testsBody));
        SieveScript script = SieveScript.compile(filter.buildScript(testsBody));
        assertThat(script.readsBody()).isEqualTo(testsBody);
        for (MailKind kind : MailKind.values()) {
            Folder folder = kind.getFolder(filter);
            for (int index = 0; index < 300; index++) {
                Email email = emails.generate(0, index, kind);
                SieveInput input = new SieveInput(
                        email.sender(),
                        email.recipient(),
                        email.content().remaining(),
                        email.content(),
                        email::content,
                        _ -> true);
                assertThat(script.evaluate(input).stream().map(SieveTarget::folder))
                        .as("%s email %d", kind, index)
                        .containsExactlyElementsOf(folder == Folder.NONE ? List.of() : List.of(folder.getImapName()));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"200", "1896", "75000"})
    void emailsAreReproducibleAndHaveTheStatedSizes(int bodyBytes) {
        EmailGenerator emails = new EmailGenerator(new Incident(1, 0, 1, bodyBytes, false));
        SplittableRandom random = new SplittableRandom(1);
        LongSummaryStatistics headerSizes = new LongSummaryStatistics();
        LongSummaryStatistics bodySizes = new LongSummaryStatistics();
        for (int index = 0; index < 2000; index++) {
            MailKind kind = MailKind.sample(random);
            Email email = emails.generate(3, index, kind);
            assertThat(emails.generate(3, index, kind)).isEqualTo(email);
            String text = US_ASCII.decode(email.content()).toString();
            assertThat(text).endsWith("\r\n").doesNotContain("\n.");
            int headerBytes = text.indexOf("\r\n\r\n") + 4;
            headerSizes.accept(headerBytes);
            bodySizes.accept(text.length() - headerBytes);
        }
        assertThat(headerSizes.getMin()).isGreaterThanOrEqualTo(2048);
        assertThat(headerSizes.getAverage()).isCloseTo(EmailGenerator.MEAN_HEADER_BYTES, withinPercentage(2));
        assertThat(bodySizes.getAverage()).isCloseTo(bodyBytes, withinPercentage(8));
    }

    @Test
    void verbsAddUpAndNoMailboxDominates() {
        Incident incident = new Incident(1, 500_000_000, 2_000_000, 200, false);
        LongSummaryStatistics counts = IntStream.range(0, incident.mailboxCount())
                .mapToLong(incident::getVerbCount)
                .summaryStatistics();
        assertThat(counts.getSum()).isEqualTo(500_000_000);
        assertThat(counts.getMax()).isCloseTo(5000, withinPercentage(1));
        assertThat(counts.getMin()).isBetween(42L, 44L);
    }

    @Test
    void sampledMailboxesFollowTheSameDistribution() {
        SplittableRandom random = new SplittableRandom(1);
        long topTenthCount = IntStream.range(0, 100_000)
                .filter(_ -> Popularity.sample(random, 10_000) < 1000)
                .count();
        assertThat(topTenthCount / 1e5).isCloseTo(Popularity.getShareBelow(1000, 10_000), withinPercentage(2));
    }
}
