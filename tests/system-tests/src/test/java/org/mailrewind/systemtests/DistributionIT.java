package org.mailrewind.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.CommandResult;
import org.mailrewind.systemtests.fixture.TestCluster;

/** The archive works outside the checkout, in a directory whose name has a space, through a symbolic link. */
class DistributionIT {
    @TempDir
    Path directory;

    @Test
    void theUnpackedArchiveRunsTheDemo() throws IOException {
        Path installation = Files.createDirectory(directory.resolve("my programs"));
        String version = runProgram(System.getProperty("mailrewind.launcher"), "--version")
                .strip()
                .replace(' ', '-');
        runProgram(
                "tar",
                "-xzf",
                Path.of("../../target", version + ".tar.gz").toAbsolutePath().toString(),
                "-C",
                installation.toString());
        Path root = installation.resolve(version);
        for (String file : List.of(
                "systemd/mailrewind@.service",
                "examples/storage.yaml",
                "monitoring/alerts.yaml",
                "completion/mailrewind",
                "rspamd/mailrewind.lua",
                "rspamd/mailrewind/record.lua",
                "docs/guide/install.md")) {
            assertThat(root.resolve(file)).isNotEmptyFile();
        }
        String launcher = Files.createSymbolicLink(directory.resolve("mailrewind"), root.resolve("bin/mailrewind"))
                .toString();
        assertThat(runProgram(launcher, "completion")).contains("--cancel-operation");
        assertThat(new ObjectMapper()
                        .readTree(runProgram(launcher, "demo", "--json"))
                        .required("wrong_mailboxes")
                        .asInt())
                .isZero();
    }

    private String runProgram(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        builder.environment().put("MAILREWIND_SKIP_BUILD", "1");
        CommandResult result = CommandLineClient.capture(builder, TestCluster.TIMEOUT.multipliedBy(2));
        assertThat(result.exitStatus())
                .as("%s: %s", builder.command(), result.stderr())
                .isZero();
        return result.stdout();
    }
}
