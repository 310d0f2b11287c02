package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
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

    /** A front-end's admin port presents the mail certificate, which neither names the node nor has the cluster's authority. */
    @Test
    void frontendJobExpectsTheMailCertificateAndHasTheLabelOfTheAlerts() throws IOException {
        JsonNode jobs = new YAMLMapper()
                .readTree(Files.readString(Path.of("../../packaging/monitoring/prometheus.yaml")))
                .required("scrape_configs");

        assertThat(jobs.valueStream()
                        .filter(job -> job.findValues("targets").toString().contains("frontend")))
                .singleElement()
                .satisfies(job -> {
                    assertThat(job.findValues("targets").toString()).doesNotContain("storage");
                    assertThat(job.at("/tls_config/server_name").asText()).isEqualTo("mail.example.com");
                    assertThat(job.at("/tls_config/ca_file").isMissingNode()).isTrue();
                    assertThat(job.at("/static_configs/0/labels/job").asText()).isEqualTo("mailrewind");
                });
    }
}
