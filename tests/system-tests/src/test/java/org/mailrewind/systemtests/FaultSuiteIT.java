package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs the fixed fault suite of docs/reference/reliability.md. Each of its waits has its own timeout. */
class FaultSuiteIT {
    @Test
    void everyPromiseHoldsUnderTheFixedFaults() throws IOException, InterruptedException {
        assumeTrue(
                System.getProperty("user.name").equals("root") && Files.exists(Path.of("/usr/sbin/nft")),
                "the fault suite needs root and nftables");
        Path script = Path.of(System.getProperty("mailrewind.launcher")).resolveSibling("../tests/fault-tests/run");
        Path outputDirectory = Files.createDirectories(Path.of("target", "cluster-logs", "FaultSuiteIT"));
        Path outputFile = outputDirectory.resolve("suite.log");
        int exitStatus = new ProcessBuilder(script.toString(), "suite", "--output", outputDirectory.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start()
                .waitFor();
        assertThat(exitStatus).as(Files.readString(outputFile)).isZero();
    }
}
