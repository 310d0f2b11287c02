package org.mailrewind.bench.incident;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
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
        for (MailKind kind : MailKind.DELIVERED) {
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

    /** Figures are comparable only while these checksums of release 0.4.0 hold. */
    @ParameterizedTest
    @CsvSource({"false, 200, 3877908912", "true, 72750, 3892372978"})
    void theStandardIncidentKeepsItsMailAndScripts(boolean testsBody, int bodyBytes, long expectedChecksum)
            throws IOException {
        Incident incident = new Incident(1, 0, 1, bodyBytes, testsBody);
        EmailGenerator emails = new EmailGenerator(incident);
        SplittableRandom random = new SplittableRandom(1);
        CRC32 checksum = new CRC32();
        for (int index = 0; index < 500; index++) {
            checksum.update(emails.generate(index % 7, index, incident.sampleKind(index % 7, random))
                    .content());
        }
        for (Filter filter : Filter.values()) {
            checksum.update(filter.buildScript(incident, ScriptForm.EDITED).getBytes(US_ASCII));
        }
        assertThat(checksum.getValue()).isEqualTo(expectedChecksum);
    }

    @Test
    void theRealisticIncidentHasDormantMailboxesAndUnevenChanges() {
        Incident incident = new Incident(1, 1_000_000, 8000, 4000, false, Variant.REALISTIC);
        LongSummaryStatistics activeCounts = IntStream.range(0, 8000)
                .mapToLong(incident::getVerbCount)
                .filter(count -> count > 0)
                .summaryStatistics();
        assertThat(activeCounts.getCount()).isEqualTo(4000);
        assertThat(activeCounts.getSum()).isEqualTo(1_000_000);
        DoubleSummaryStatistics shares = IntStream.range(0, 4000)
                .mapToDouble(incident::getChangeProbability)
                .summaryStatistics();
        assertThat(shares.getMin()).isBetween(0.01, 0.011);
        assertThat(shares.getMax()).isBetween(0.59, 0.6);
    }

    @Test
    void aSharedEmailHasTheSameBytesInEveryMailbox() {
        EmailGenerator emails = new EmailGenerator(new Incident(1, 0, 10, 4000, false, Variant.REALISTIC));
        long key = Email.buildSharedKey(3, 8);
        assertThat(emails.generate(5, key, MailKind.PERSONAL)).isEqualTo(emails.generate(3, key, MailKind.PERSONAL));
    }

    @Test
    void htmlBodiesAreHalfAttachment() {
        EmailGenerator emails = new EmailGenerator(new Incident(1, 0, 1, 72_750, true, Variant.REALISTIC));
        double bodyBytes = 0;
        double attachmentBytes = 0;
        for (int index = 0; index < 300; index++) {
            String text = US_ASCII.decode(
                            emails.generate(0, index, MailKind.PERSONAL).content())
                    .toString();
            assertThat(text).contains("text/html").doesNotContain("\n.");
            bodyBytes += text.length() - text.indexOf("\r\n\r\n");
            attachmentBytes += text.contains("application/pdf") ? text.length() - text.indexOf("application/pdf") : 0;
        }
        assertThat(attachmentBytes / bodyBytes).isCloseTo(0.5, withinPercentage(2));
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
