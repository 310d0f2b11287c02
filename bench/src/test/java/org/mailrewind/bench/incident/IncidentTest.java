package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.sieve.SieveInput;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.sieve.SieveTarget;

class IncidentTest {
    static Stream<Arguments> listScripts() {
        Variant rawBody = new Variant(true, 50, 100, 1, 60, Variant.BodyTransform.RAW, true);
        return Stream.of(
                        new Incident(1, 0, 1, 200, false),
                        new Incident(1, 0, 1, 20_000, true),
                        new Incident(1, 0, 1, 200, false, Variant.REALISTIC),
                        new Incident(1, 0, 1, 20_000, true, Variant.REALISTIC),
                        new Incident(1, 0, 1, 20_000, true, rawBody))
                .map(EmailGenerator::new)
                .flatMap(emails -> Stream.of(Filter.values())
                        .flatMap(filter ->
                                Stream.of(ScriptForm.values()).map(form -> Arguments.of(emails, filter, form))));
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void eachKindOfMailGetsItsDeclaredVerdict(EmailGenerator emails, Filter filter, ScriptForm form) throws Exception {
        SieveScript script = SieveScript.compile(filter.buildScript(emails.getIncident(), form));
        assertThat(script.readsBody()).isEqualTo(emails.getIncident().testsBody());
        for (MailKind kind : EnumSet.complementOf(EnumSet.of(MailKind.SENT, MailKind.DRAFT))) {
            Folder folder = kind.getFolder(filter);
            for (int index = 0; index < 300; index++) {
                Email email = emails.generate(0, index, kind);
                SieveInput input = new SieveInput(
                        email.sender(),
                        email.recipients().getFirst(),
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
