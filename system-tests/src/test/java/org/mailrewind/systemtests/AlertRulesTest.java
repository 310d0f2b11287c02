package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;

class AlertRulesTest {
    private static final String PROMTOOL = "/usr/bin/promtool";

    @Test
    void criticalAlertsFireWhenNoStorageNodeAnswers() throws IOException {
        assumeTrue(Files.isExecutable(Path.of(PROMTOOL)), "install prometheus to run this test");

        CommandResult result = CommandLineClient.capture(
                new ProcessBuilder(PROMTOOL, "test", "rules", "src/test/resources/alerts-test.yaml"),
                Duration.ofMinutes(1));

        assertThat(result.exitStatus()).as(result.stdout() + result.stderr()).isZero();
    }
}
